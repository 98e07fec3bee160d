#include "roles/log/admission/apply_backlog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "base/tier.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

// Well below the 2 s of lag after which gateways stop using a node.
constexpr auto kWindowDuration = 700ms;
constexpr auto kSilenceTimeout = 1250ms;
constexpr auto kProgressTimeout = 3s;
constexpr auto kCatchUpTimeout = 5s;
constexpr auto kCompletionRetention = 30s;
constexpr SegmentId kGatewaySegmentId = std::numeric_limits<SegmentId>::max();

double get_metric(const pb::NodeStatus& status, const std::string& name) {
  const auto metric = status.metrics().find(name);
  return metric == status.metrics().end() ? 0 : metric->second;
}

}  // namespace

template <typename Predicate>
std::uint64_t ApplyBacklog::sum_completed_work(Predicate is_included) const {
  return std::prev(std::partition_point(completions_.begin() + 1, completions_.end(), is_included))
      ->work;
}

void ApplyBacklog::record_completion(std::uint64_t work, LogPosition position,
                                     Clock::time_point now) {
  const Sample last = completions_.back();
  completions_.push_back(
      {std::max(now, last.time), std::max(position, last.position), last.work + work});
  while (now - completions_[1].time > kCompletionRetention) completions_.pop_front();
}

void ApplyBacklog::record_heartbeat(const pb::NodeStatus& status, Clock::time_point now) {
  Node& node = nodes_[status.name()];
  node.is_cold = status.role() == get_tier_name(Tier::kCold);
  node.is_gateway = !node.is_cold && status.role() != get_tier_name(Tier::kHot);
  node.segment_ids.clear();
  if (node.is_gateway) node.segment_ids.push_back(kGatewaySegmentId);
  for (const pb::SegmentStatus& segment : status.segments()) {
    if (segment.is_ready()) node.segment_ids.push_back(segment.segment_id());
  }
  node.unlinked_row_count = get_metric(status, "unlinked_rows");
  node.retained_row_change_count = get_metric(status, "retained_row_changes");

  const LogPosition position = status.applied_position();
  const bool is_new = node.reports.empty();
  if (is_new || position != node.reports.back().position ||
      position >= completions_.back().position) {
    node.progressed_at = now;
  }
  if ((!is_new && now - node.reports.back().time > kSilenceTimeout) ||
      now - node.progressed_at > kProgressTimeout) {
    node.ignored_until = now + kCatchUpTimeout;
  }
  if (!is_new && position < node.reports.back().position) node.reports.clear();  // It restarted.
  node.reports.push_back({now, position, sum_completed_work([&](const Sample& completion) {
                            return completion.position <= position;
                          })});
  while (now - node.reports.front().time > kWindowDuration) node.reports.pop_front();
  if (!has_full_window(node, Priority::kLow)) node.ignored_until = {};
}

bool ApplyBacklog::has_full_window(const Node& node, Priority priority) const {
  const std::uint64_t applied_work = node.reports.back().work;
  const std::uint64_t window = std::max(kMinWindow, applied_work - node.reports.front().work);
  constexpr std::array kReserveQuarters = {0, 3, 4, 8};  // By Priority.
  const std::uint64_t reserve =
      kReserveQuarters[static_cast<std::size_t>(priority)] * std::max(kMinWindow, window / 2) / 4;
  return admitted_work_ - applied_work >= window + reserve;
}

bool ApplyBacklog::has_full_segment(NodePredicate is_counted, NodePredicate is_full) const {
  absl::flat_hash_set<SegmentId> full_ids;
  for (const auto& [name, node] : nodes_) {
    if (is_counted(node) && is_full(node)) {
      full_ids.insert(node.segment_ids.begin(), node.segment_ids.end());
    }
  }
  for (const auto& [name, node] : nodes_) {
    if (full_ids.empty()) break;
    if (!is_counted(node) || is_full(node)) continue;
    for (const SegmentId segment_id : node.segment_ids) full_ids.erase(segment_id);
  }
  return !full_ids.empty();
}

bool ApplyBacklog::has_capacity(Priority priority, bool is_upload, Clock::time_point now) const {
  const std::uint64_t recent_work =
      admitted_work_ -
      sum_completed_work([&](const Sample& completion) { return now - completion.time > 1s; });
  const auto is_counted = [&](const Node& node) {
    return now - node.reports.back().time <= kSilenceTimeout && now >= node.ignored_until &&
           (!node.is_cold || recent_work >= kMinWindow);
  };
  const std::uint64_t max_unlinked_row_count =
      kMaxUnlinkedRowCount + (priority == Priority::kLow ? 0 : kLightUploadRowCount);
  const auto is_full = [&](const Node& node) {
    const std::uint64_t unlinked_row_count =
        node.unlinked_row_count + admitted_work_ - node.reports.back().work;
    return has_full_window(node, priority) ||
           (is_upload && !node.is_cold && unlinked_row_count >= max_unlinked_row_count);
  };
  const auto is_full_gateway = [&](const auto& entry) {
    return entry.second.is_gateway && is_counted(entry.second) && is_full(entry.second);
  };
  if (priority == Priority::kLow && std::ranges::any_of(nodes_, is_full_gateway)) return false;
  return !has_full_segment(is_counted, is_full);
}

bool ApplyBacklog::has_applied_work(std::uint64_t total_work, Clock::time_point now) const {
  return !has_full_segment(
      [&](const Node& node) { return now - node.reports.back().time <= kSilenceTimeout; },
      [&](const Node& node) { return node.reports.back().work < total_work; });
}

bool ApplyBacklog::has_history_capacity(std::uint64_t total_work, Clock::time_point now) const {
  return !has_full_segment(
      [&](const Node& node) { return now - node.reports.back().time <= kSilenceTimeout; },
      [&](const Node& node) {
        return node.reports.back().work < total_work ||
               node.retained_row_change_count >= kMaxRetainedRowChangeCount;
      });
}

}  // namespace kestrel::log
