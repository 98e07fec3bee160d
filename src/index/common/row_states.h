// The masked and delisted flags of one index's rows, readable at any recent log position.
//
// A row takes 4 bits: its current flags, and whether the history holds a single change or a bulk
// mask of it. A reader locks the history only for such a row, and only if some change follows its
// read position.
//
// One writer at a time calls the non-const methods, in record order; positions may be unordered
// within a record. Any number of threads call the const methods meanwhile, with a read_position
// that the writer has completely applied. Not durable: recovery replays the log.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "index/simd/prefetch_batch.h"

namespace kestrel::index {

struct RowState {
  bool is_masked = false;
  bool is_delisted = false;

  bool operator==(const RowState&) const = default;
};

class RowStates {
 public:
  // Rows [0, max_row_count) start unmasked and listed. The constructor only reserves address
  // space, so a growing index passes the largest row count that it may reach.
  explicit RowStates(std::uint32_t max_row_count);
  ~RowStates();
  RowStates(const RowStates&) = delete;
  RowStates& operator=(const RowStates&) = delete;

  // Sets the flag without history, for a row that readers cannot reach yet.
  void initialize_delisted(std::uint32_t row_index);
  // Replaces the flags of the first rows with an encode_flags result. Requires that no row has
  // changed. A concurrent reader may get the earlier flags.
  void restore_flags(std::string_view encoded_flags);
  // The next two methods have no effect if the row is masked or already has the flag value.
  void mask_row(std::uint32_t row_index, LogPosition position);
  void set_delisted(std::uint32_t row_index, bool is_delisted, LogPosition position);
  // Equals mask_row for each of the distinct `row_indexes`. For many rows it takes a tenth of the
  // time and memory. Requires that `position` follows every earlier change.
  void mask_rows(std::vector<std::uint32_t> row_indexes, LogPosition position);
  // Frees the history that only reads before `position` need.
  void expire_history(LogPosition position);

  RowState get_state(std::uint32_t row_index, LogPosition read_position) const {
    const unsigned flags = get_flags(row_index, read_position);
    return {.is_masked = (flags & kMasked) != 0, .is_delisted = (flags & kDelisted) != 0};
  }
  bool is_masked(std::uint32_t row_index, LogPosition read_position) const {
    return get_state(row_index, read_position).is_masked;
  }
  // True if the row is neither masked nor delisted.
  bool is_searchable(std::uint32_t row_index, LogPosition read_position) const {
    return (get_flags(row_index, read_position) & (kMasked | kDelisted)) == 0;
  }
  template <typename Prefetcher = simd::DirectPrefetcher>
  [[gnu::always_inline]] void prefetch_row(std::uint32_t row_index,
                                           Prefetcher&& prefetcher = {}) const {
    prefetcher.add_address(&words_[row_index / kRowsPerWord]);
  }

  // Calls visit(row_index) for the rows in [begin, end) that are masked at every read position.
  void visit_final_masks(std::uint32_t begin, std::uint32_t end,
                         absl::FunctionRef<void(std::uint32_t)> visit) const;
  // Frees the flags of the rows below `end`, which are undefined afterwards. Any thread may call
  // it.
  void release_rows(std::uint32_t end);

  // O(changes after read_position).
  std::uint64_t count_masked(LogPosition read_position) const;
  // Counts within rows [begin, end). Also reads one word per 16 rows, and blocks the writer.
  std::uint64_t count_masked(std::uint32_t begin, std::uint32_t end,
                             LogPosition read_position) const;
  // Returns 2 bits for each of rows [0, row_count), lowest bits first: masked, then delisted.
  std::string encode_flags(std::uint32_t row_count, LogPosition read_position) const;
  static std::size_t get_encoded_size(std::uint32_t row_count) {
    return (std::size_t{row_count} + kRowsPerEncodedByte - 1) / kRowsPerEncodedByte;
  }
  // An upper bound for an index that uses `row_count` consecutive rows.
  std::uint64_t get_memory_bytes(std::uint32_t row_count) const;

 private:
  static constexpr unsigned kMasked = 1;
  static constexpr unsigned kDelisted = 2;
  static constexpr unsigned kHasHistory = 4;
  static constexpr unsigned kInBulkMask = 8;
  static constexpr unsigned kRowMask = 15;
  static constexpr unsigned kBitsPerRow = 4;
  static constexpr unsigned kRowsPerWord = 16;
  static constexpr unsigned kRowsPerEncodedByte = 4;
  static constexpr std::uint64_t kMaskedBits = 0x1111'1111'1111'1111ULL * kMasked;

  struct Change {
    LogPosition position;
    std::uint64_t previous_sequence;  // The row's preceding change, or 0.
    std::uint32_t row_index;
    unsigned previous_flags;
  };

  struct BulkMask {
    LogPosition position;
    std::vector<std::uint32_t> row_indexes;  // Ascending.
  };

  static unsigned get_shift(std::uint32_t row_index) {
    return row_index % kRowsPerWord * kBitsPerRow;
  }
  // The acquire load matches the release store in store_flags.
  unsigned load_flags(std::uint32_t row_index) const {
    const std::uint64_t word = words_[row_index / kRowsPerWord].load(std::memory_order_acquire);
    return (word >> get_shift(row_index)) & kRowMask;
  }
  unsigned get_flags(std::uint32_t row_index, LogPosition read_position) const {
    const unsigned flags = load_flags(row_index);
    if ((flags & (kHasHistory | kInBulkMask)) == 0 ||
        last_change_position_.load(std::memory_order_relaxed) <= read_position) [[likely]] {
      return flags;
    }
    return find_historical_flags(row_index, read_position);
  }
  unsigned find_historical_flags(std::uint32_t row_index, LogPosition read_position) const;
  void store_flags(std::uint32_t row_index, unsigned flags);
  void change_flags(std::uint32_t row_index, unsigned flags, LogPosition position);
  // Requires mutex_.
  std::uint64_t count_later_masks(std::uint32_t begin, std::uint32_t end,
                                  LogPosition read_position) const;

  const std::uint32_t max_row_count_;
  const std::size_t mapping_bytes_;
  std::atomic<std::uint64_t>* words_;

  // Stored before the flags of each change, so a reader that sees those flags sees it too.
  alignas(64) std::atomic<LogPosition> last_change_position_ = 0;
  mutable std::mutex mutex_;  // Guards the fields below.
  std::deque<Change> changes_;
  std::uint64_t first_sequence_ = 1;  // The sequence number of changes_.front().
  absl::flat_hash_map<std::uint32_t, std::uint64_t> last_sequence_by_row_;
  std::deque<BulkMask> bulk_masks_;
  std::uint64_t masked_count_ = 0;
};

}  // namespace kestrel::index
