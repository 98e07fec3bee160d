// The newest values of the runs whose nodes are mixed in a NodeSummary, as reposts are. A list of
// the passing nodes takes the rows of those from here, instead of reading all copies of each.
//
// It may keep outdated values of a run whose node is no longer mixed. One writer at a time calls
// the non-const methods, after it has stored the node. Any threads call the const ones meanwhile.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "index/columns/condition.h"
#include "index/columns/node_summary.h"

namespace kestrel::columns {

class MixedRuns {
 public:
  explicit MixedRuns(std::uint32_t max_run_count) : values_(max_run_count), runs_(max_run_count) {
    values_.publish_rows(0);
  }

  void store_run(std::uint32_t run_index, AttributeSpan values);
  // Reuses the entries of the runs below `first_run`, which never falls.
  void release_runs(std::uint32_t first_run);

  std::size_t get_entry_count() const { return runs_.size(); }
  // Returns a superset of the runs that have values and pass, in ascending order.
  std::vector<std::uint32_t> list_runs(std::span<const Condition> conditions) const;
  std::uint64_t get_memory_bytes() const;

 private:
  NodeSummary values_;  // By entry.
  simd::GrowingArray<std::atomic<std::uint32_t>> runs_;
  std::atomic<std::size_t> table_bytes_ = 0;
  // Only the writer uses the next three fields.
  absl::flat_hash_map<std::uint32_t, std::uint32_t> entries_by_run_;
  std::vector<std::uint32_t> free_entries_;
  std::uint32_t first_run_ = 0;
};

}  // namespace kestrel::columns
