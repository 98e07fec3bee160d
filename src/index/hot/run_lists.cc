#include "index/hot/run_lists.h"

#include "base/bytes.h"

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
  lists_by_key_.add_item(mix_bits(key),
                         [&](std::uint32_t item) { return mix_bits(get_key(item)); });
  return list_index;
}

void RunLists::add_row(std::uint32_t list_index, std::uint32_t row_index, bool starts_run) {
  row_counts_[list_index].store(get_row_count(list_index) + 1, std::memory_order_relaxed);
  if (!starts_run) return;
  ListHead head = lists_[list_index].head.load(std::memory_order_relaxed);
  if (head.run_count % kRunsPerChunk == 0) {
    chunks_.push_back({.previous_index = head.last_chunk_index});
    head.last_chunk_index = chunks_.size() - 1;
  }
  chunks_[head.last_chunk_index].row_indexes[head.run_count++ % kRunsPerChunk] = row_index;
  lists_[list_index].head.store(head, std::memory_order_release);
}

std::optional<std::uint32_t> RunLists::find_list(std::uint64_t key) const {
  std::optional<std::uint32_t> match;
  lists_by_key_.visit_candidates(mix_bits(key), [&](std::uint32_t item) {
    if (get_key(item) == key) match = item;
    return !match;
  });
  return match;
}

}  // namespace kestrel::hot
