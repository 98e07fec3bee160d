// Numbers the keys of one column densely, such as an index's merchants, and lists the rows of each.
// A run is a maximal sequence of consecutive rows with one key, and a list holds only its first
// row. One writer at a time calls the non-const methods, and readers take no lock.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "index/hot/hash_chains.h"
#include "index/simd/prefetch_batch.h"

namespace kestrel::hot {

class RunLists {
 public:
  RunLists(std::size_t max_key_count, std::size_t max_row_count);

  // Returns the index of the key's list, which is new if the key is.
  std::uint32_t add_key(std::uint64_t key);
  // Row indexes must ascend.
  void add_row(std::uint32_t list_index, std::uint32_t row_index, bool starts_run);
  // Lets add_row reuse the result of detach_chunks.
  void release_chunks(std::span<const std::uint32_t> chunk_indexes);
  // The next two may overlap the writer.
  void uncount_row(std::uint32_t list_index) { --row_counts_[list_index]; }
  // Returns, once, each chunk that holds only runs before the last one that starts at or before
  // `first_row`. Requires that every visit_runs call stops there at the latest.
  std::vector<std::uint32_t> detach_chunks(std::uint32_t list_index, std::uint32_t first_row);
  void rehash_keys(std::uint64_t seed);  // See HashChains::rehash_items.

  std::optional<std::uint32_t> find_list(std::uint64_t key) const;
  std::size_t get_list_count() const { return lists_.size(); }
  std::uint64_t get_key(std::uint32_t list_index) const { return lists_[list_index].key; }
  template <typename Prefetcher = simd::DirectPrefetcher>
  [[gnu::always_inline]] void prefetch_key(std::uint32_t list_index,
                                           Prefetcher&& prefetcher = {}) const {
    prefetcher.add_address(&lists_[list_index]);
  }
  std::uint32_t get_row_count(std::uint32_t list_index) const { return row_counts_[list_index]; }

  // Calls visit(first_row_index) for each run, newest first, until it returns false.
  template <typename Visit>
  void visit_runs(std::uint32_t list_index, const Visit& visit) const {
    auto [run_count, chunk_index] = lists_[list_index].head.load();
    while (run_count > 0) {
      const Chunk& chunk = chunks_[chunk_index];
      chunk_index = chunk.previous_index;
      __builtin_prefetch(&chunks_[chunk_index]);
      do {
        if (!visit(chunk.row_indexes[--run_count % kRunsPerChunk])) return;
      } while (run_count % kRunsPerChunk != 0);
    }
  }

  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    visit(lists_);
    visit(row_counts_);
    visit(chunks_);
    lists_by_key_.visit_arrays(visit);
  }

 private:
  static constexpr std::uint32_t kRunsPerChunk = 15;

  // One cache line.
  struct Chunk {
    std::uint32_t previous_index;
    std::array<std::uint32_t, kRunsPerChunk> row_indexes;
  };
  struct ListHead {
    std::uint32_t run_count;
    std::uint32_t last_chunk_index;
  };
  struct List {
    std::uint64_t key;
    std::atomic<ListHead> head;  // Its store publishes the runs that it counts.
  };

  simd::GrowingArray<List> lists_;
  simd::GrowingArray<std::atomic<std::uint32_t>> row_counts_;
  simd::GrowingArray<Chunk> chunks_;
  HashChains lists_by_key_;
  std::vector<std::uint32_t> free_chunks_;
  std::vector<std::uint32_t> detached_counts_;  // By list. Only detach_chunks uses it.
};

}  // namespace kestrel::hot
