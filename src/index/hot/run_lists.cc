#include "index/hot/run_lists.h"

namespace kestrel::hot {

RunLists::RunLists(std::size_t max_key_count, std::size_t max_row_count)
    : lists_(max_key_count),
      row_counts_(max_key_count),
      chunks_(max_key_count + max_row_count / kRunsPerChunk),
      lists_by_key_(max_key_count) {}

std::uint32_t RunLists::add_key(std::uint64_t key) {
  if (const auto existing = find_list(key)) return *existing;
  const std::uint32_t list_index = lists_.size();
  lists_[list_index].key = key;
  row_counts_.resize(list_index + 1);
  lists_.resize(list_index + 1);
  lists_by_key_.add_item(hash_id(key), [&](std::uint32_t item) { return hash_id(get_key(item)); });
  return list_index;
}

void RunLists::add_row(std::uint32_t list_index, std::uint32_t row_index, bool starts_run) {
  ++row_counts_[list_index];
  if (!starts_run) return;
  ListHead head = lists_[list_index].head.load(std::memory_order_relaxed);
  if (head.run_count % kRunsPerChunk == 0) {
    if (free_chunks_.empty()) {
      free_chunks_.push_back(chunks_.size());
      chunks_.resize(chunks_.size() + 1);
    }
    chunks_[free_chunks_.back()] = {.previous_index = head.last_chunk_index};
    head.last_chunk_index = free_chunks_.back();
    free_chunks_.pop_back();
  }
  chunks_[head.last_chunk_index].row_indexes[head.run_count++ % kRunsPerChunk] = row_index;
  lists_[list_index].head.store(head, std::memory_order_release);
}

void RunLists::release_chunks(std::span<const std::uint32_t> chunk_indexes) {
  free_chunks_.insert(free_chunks_.end(), chunk_indexes.begin(), chunk_indexes.end());
}

std::vector<std::uint32_t> RunLists::detach_chunks(std::uint32_t list_index,
                                                   std::uint32_t first_row) {
  detached_counts_.resize(get_list_count());
  auto [run_count, chunk_index] = lists_[list_index].head.load();
  const std::uint32_t chunk_count = (run_count + kRunsPerChunk - 1) / kRunsPerChunk;
  std::vector<std::uint32_t> chunk_indexes;
  bool is_needed = true;
  for (std::uint32_t rank = chunk_count; rank > detached_counts_[list_index]; --rank) {
    if (!is_needed) chunk_indexes.push_back(chunk_index);
    is_needed = is_needed && chunks_[chunk_index].row_indexes[0] > first_row;
    chunk_index = chunks_[chunk_index].previous_index;
  }
  detached_counts_[list_index] += chunk_indexes.size();
  return chunk_indexes;
}

void RunLists::rehash_keys(std::uint64_t seed) {
  lists_by_key_.rehash_items([&](std::uint32_t item) { return hash_id(get_key(item), seed); });
}

std::optional<std::uint32_t> RunLists::find_list(std::uint64_t key) const {
  std::optional<std::uint32_t> match;
  lists_by_key_.visit_candidates(hash_id(key), [&](std::uint32_t item) {
    if (get_key(item) == key) match = item;
    return !match;
  });
  return match;
}

}  // namespace kestrel::hot
