#include "roles/controller/planner/node_table.h"

#include <algorithm>
#include <utility>

namespace kestrel::planner {
namespace {

// The most that one gap between observations adds to the observed clock.
constexpr TimeMs kMaxObservationGapMs = 1000;
// Gateways probe a node several times within this delay.
constexpr TimeMs kReadmissionDelayMs = 1000;
// A gateway that restarts needs this long to find a node unreachable again.
constexpr TimeMs kMaxUnreachabilityGapMs = 6000;

bool is_running(const pb::NodeStatus& status) {
  return std::cmp_less(status.age_ms(), kUnresponsiveTimeoutMs) && !status.is_disconnected();
}

// A restarted replica holds evicted rows again for a while, which must start no split or handoff.
std::uint64_t count_unevicted_rows(std::uint64_t row_count, const pb::Segment& segment) {
  return row_count - std::min(row_count, segment.evicted_row_count());
}

}  // namespace

void NodeTable::update_statuses(std::span<const pb::NodeStatus> statuses,
                                TimeMs monotonic_time_ms) {
  if (last_update_time_ms_ >= 0) {
    observed_time_ms_ += std::min(monotonic_time_ms - last_update_time_ms_, kMaxObservationGapMs);
  }
  last_update_time_ms_ = monotonic_time_ms;
  // By role: the running nodes that gateways reach, minus those that they do not.
  std::map<std::string, int> reach_balances;
  for (const pb::NodeStatus& status : statuses) {
    if (is_running(status)) reach_balances[status.role()] += status.is_unreachable() ? -1 : 1;
  }
  for (const pb::NodeStatus& status : statuses) {
    Entry& entry = entries_[status.name()];
    const auto has_become_ready = [&](const pb::SegmentStatus& segment) {
      const pb::SegmentStatus* previous = find_segment(status.name(), segment.segment_id());
      return segment.is_ready() && (previous == nullptr || !previous->is_ready());
    };
    if (entry.segments.empty() ||
        std::ranges::all_of(status.segments(), &pb::SegmentStatus::is_ready) ||
        std::ranges::any_of(status.segments(), has_become_ready)) {
      entry.load_progress_time_ms = observed_time_ms_;
    }
    if (!entry.status.name().empty() && entry.status.zone() != status.zone())
      zone_change_time_ms_ = observed_time_ms_;
    entry.status = status;
    const TimeMs time_ms = observed_time_ms_ - static_cast<TimeMs>(status.age_ms());
    // Each log leader counts a stalled node's age_ms from the start of its own term.
    entry.heartbeat_time_ms =
        status.stalled_component().empty() ? time_ms : std::min(time_ms, entry.heartbeat_time_ms);
    update_reachability(
        status.is_unreachable() && is_running(status) && reach_balances[status.role()] >= 0, entry);
    if (!is_responsive(status.name()))
      entry.readmission_time_ms = observed_time_ms_ + kReadmissionDelayMs;
    entry.segments.clear();
    auto refusal_times_ms = std::exchange(entry.refusal_times_ms, {});
    for (const auto& segment : entry.status.segments()) {
      entry.segments.emplace(segment.segment_id(), &segment);
      if (!segment.is_out_of_memory() && !segment.is_out_of_disk()) continue;
      entry.refusal_times_ms.insert(
          *refusal_times_ms.try_emplace(segment.segment_id(), observed_time_ms_).first);
    }
  }
}

// A gap in the reports ends the silence once it is longer than they have lasted, or than the limit.
void NodeTable::update_reachability(bool is_unreachable, Entry& entry) const {
  auto& times_ms = entry.unreachable_times_ms;
  if (is_unreachable)
    times_ms = {times_ms ? times_ms->first : observed_time_ms_, observed_time_ms_};
  if (!times_ms) return;
  const auto [first_ms, last_ms] = *times_ms;
  if (observed_time_ms_ - last_ms > std::min(last_ms - first_ms, kMaxUnreachabilityGapMs)) {
    times_ms.reset();
  } else {
    entry.heartbeat_time_ms = std::min(entry.heartbeat_time_ms, first_ms);
  }
}

TimeMs NodeTable::get_silence_ms(const std::string& name) const {
  const auto entry = entries_.find(name);
  return observed_time_ms_ - (entry == entries_.end() ? 0 : entry->second.heartbeat_time_ms);
}

TimeMs NodeTable::get_load_stall_ms(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? 0 : observed_time_ms_ - entry->second.load_progress_time_ms;
}

bool NodeTable::has_recently_resumed(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry != entries_.end() && observed_time_ms_ < entry->second.readmission_time_ms;
}

bool NodeTable::has_outlived(const std::string& name, const std::string& silent_name) const {
  const auto entry = entries_.find(name);
  if (entry == entries_.end() || get_silence_ms(name) > kUnresponsiveTimeoutMs / 2) return false;
  const TimeMs silence_start_ms = observed_time_ms_ - get_silence_ms(silent_name);
  return entry->second.readmission_time_ms <= std::max<TimeMs>(silence_start_ms, 0);
}

const pb::NodeStatus* NodeTable::find_status(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second.status;
}

std::vector<const pb::NodeStatus*> NodeTable::list_nodes(std::string_view role,
                                                         TimeMs timeout_ms) const {
  std::vector<const pb::NodeStatus*> nodes;
  for (const auto& [name, entry] : entries_) {
    if (entry.status.role() == role && get_silence_ms(name) < timeout_ms) {
      nodes.push_back(&entry.status);
    }
  }
  return nodes;
}

const pb::SegmentStatus* NodeTable::find_segment(const std::string& name,
                                                 SegmentId segment_id) const {
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) return nullptr;
  const auto segment = entry->second.segments.find(segment_id);
  return segment == entry->second.segments.end() ? nullptr : segment->second;
}

bool NodeTable::is_partition_ready(const std::string& name, const pb::Partition& partition) const {
  return find_status(name) != nullptr && is_responsive(name) &&
         std::ranges::all_of(partition.segments(), [&](const pb::Segment& segment) {
           const pb::SegmentStatus* status = find_segment(name, segment.id());
           return status != nullptr && status->is_ready();
         });
}

PartitionUsage NodeTable::get_usage(const pb::Partition& partition,
                                    const pb::Segment& segment) const {
  PartitionUsage usage{.row_count = count_unevicted_rows(segment.row_count(), segment)};
  for (const auto& name : partition.replicas()) {
    if (const pb::SegmentStatus* status = find_segment(name, segment.id())) {
      const std::uint64_t row_count =
          count_unevicted_rows(status->row_count() + status->evicted_row_count(), segment);
      const double kept_share =
          row_count < status->row_count() ? 1.0 * row_count / status->row_count() : 1;
      usage.row_count = std::max(usage.row_count, row_count);
      usage.masked_row_count = std::max(usage.masked_row_count, status->masked_row_count());
      usage.memory_bytes =
          std::max<std::uint64_t>(usage.memory_bytes, status->memory_bytes() * kept_share);
    }
  }
  return usage;
}

PartitionUsage NodeTable::get_usage(const pb::Partition& partition) const {
  PartitionUsage total;
  for (const auto& segment : partition.segments()) {
    const PartitionUsage usage = get_usage(partition, segment);
    total.row_count += usage.row_count;
    total.masked_row_count += usage.masked_row_count;
    total.memory_bytes += usage.memory_bytes;
  }
  return total;
}

bool NodeTable::has_corrupt_object(const pb::Partition& partition) const {
  for (const auto* names : {&partition.replicas(), &partition.pending_replicas()}) {
    for (const auto& name : *names) {
      for (const auto& segment : partition.segments()) {
        const pb::SegmentStatus* status = find_segment(name, segment.id());
        if (status != nullptr && status->is_object_corrupt()) return true;
      }
    }
  }
  return false;
}

bool NodeTable::lacks_space_for(const std::string& name, const pb::Partition& partition,
                                TimeMs duration_ms) const {
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) return false;
  const auto& times_ms = entry->second.refusal_times_ms;
  return std::ranges::any_of(partition.segments(), [&](const pb::Segment& segment) {
    const auto refusal = times_ms.find(segment.id());
    return refusal != times_ms.end() && observed_time_ms_ - refusal->second >= duration_ms;
  });
}

bool NodeTable::is_out_of_memory(const std::string& name) const {
  const pb::NodeStatus* status = find_status(name);
  return status != nullptr && status->is_out_of_memory();
}

}  // namespace kestrel::planner
