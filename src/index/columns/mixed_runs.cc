#include "index/columns/mixed_runs.h"

#include "index/columns/node_matcher.h"

namespace kestrel::columns {

void MixedRuns::store_run(std::uint32_t run_index, AttributeSpan values) {
  if (values.empty()) return;
  const auto [element, is_new] = entries_by_run_.try_emplace(run_index, runs_.size());
  std::uint32_t& entry = element->second;
  if (is_new && !free_entries_.empty()) {
    entry = free_entries_.back();
    free_entries_.pop_back();
  }
  runs_[entry] = run_index;
  values_.store_node(entry, values, 0);
  if (entry == runs_.size()) runs_.resize(entry + 1);
  table_bytes_ = entries_by_run_.capacity() * (sizeof(*element) + 1);
}

void MixedRuns::release_runs(std::uint32_t first_run) {
  if (std::exchange(first_run_, first_run) == first_run) return;
  absl::erase_if(entries_by_run_, [&](const auto& element) {
    if (element.first < first_run) free_entries_.push_back(element.second);
    return element.first < first_run;
  });
}

std::vector<std::uint32_t> MixedRuns::list_runs(std::span<const Condition> conditions) const {
  const std::uint32_t entry_count = runs_.size();
  std::vector<std::uint32_t> indexes;
  NodeMatcher(values_, conditions).append_nodes(0, entry_count, indexes);
  for (std::uint32_t& index : indexes) index = runs_[index];
  std::ranges::sort(indexes);
  return indexes;
}

std::uint64_t MixedRuns::get_memory_bytes() const {
  return values_.get_memory_bytes() + runs_.get_memory_bytes() + table_bytes_;
}

}  // namespace kestrel::columns
