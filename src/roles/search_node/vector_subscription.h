#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/types.h"

namespace kestrel::search_node {

// Tracks the hot partitions whose vectors the live record stream carries. Not thread-safe.
class VectorSubscription {
 public:
  // A joining segment is registered until it is served or has failed.
  void add_joining_partition(PartitionId id) { joining_ids_.insert(id); }
  void remove_joining_partition(PartitionId id) { joining_ids_.erase(joining_ids_.find(id)); }

  // Returns the served and the joining partitions. The records after `position` have their vectors.
  std::vector<PartitionId> select_partitions(std::vector<PartitionId> served_ids,
                                             LogPosition position) {
    served_ids.insert(served_ids.end(), joining_ids_.begin(), joining_ids_.end());
    std::map<PartitionId, LogPosition> next;
    for (const PartitionId id : served_ids)
      next.emplace(id, find_start_position(id).value_or(position));
    start_positions_ = std::move(next);
    served_ids.clear();
    for (const auto& entry : *start_positions_) served_ids.push_back(entry.first);
    return served_ids;
  }

  // Every record of the stream after the result has the partition's vectors, the future ones too.
  std::optional<LogPosition> find_start_position(PartitionId id) const {
    if (!start_positions_) return 0;
    const auto entry = start_positions_->find(id);
    return entry != start_positions_->end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  std::multiset<PartitionId> joining_ids_;
  // Absent while the stream is not filtered.
  std::optional<std::map<PartitionId, LogPosition>> start_positions_;
};

}  // namespace kestrel::search_node
