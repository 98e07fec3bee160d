#include "roles/log/apply_backlog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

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
  const bool is_cold = status.role() == get_tier_name(Tier::kCold);
  if (!is_cold && status.role() != get_tier_name(Tier::kHot)) return;
  Node& node = nodes_[status.name()];
  node.is_cold = is_cold;
  node.segment_ids.clear();
  for (const pb::SegmentStatus& segment : status.segments()) {
    if (segment.is_ready()) node.segment_ids.push_back(segment.segment_id());
  }
  const auto unlinked_rows = status.metrics().find("unlinked_rows");
  node.unlinked_row_count = unlinked_rows == status.metrics().end() ? 0 : unlinked_rows->second;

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
  if (!has_full_window(node)) node.ignored_until = {};
}

bool ApplyBacklog::has_full_window(const Node& node) const {
  const std::uint64_t applied_work = node.reports.back().work;
  const std::uint64_t window = std::max(kMinWindow, applied_work - node.reports.front().work);
  return admitted_work_ - applied_work >= window;
}

bool ApplyBacklog::has_capacity(bool is_upload, Clock::time_point now) const {
  const std::uint64_t recent_work =
      admitted_work_ -
      sum_completed_work([&](const Sample& completion) { return now - completion.time > 1s; });
  std::vector<const Node*> full_nodes;
  std::vector<const Node*> other_nodes;
  for (const auto& [name, node] : nodes_) {
    if (now - node.reports.back().time > kSilenceTimeout || now < node.ignored_until ||
        (node.is_cold && recent_work < kMinWindow)) {
      continue;
    }
    const bool has_link_backlog =
        is_upload && !node.is_cold &&
        node.unlinked_row_count + admitted_work_ - node.reports.back().work >= kMaxUnlinkedRowCount;
    (has_full_window(node) || has_link_backlog ? full_nodes : other_nodes).push_back(&node);
  }
  if (full_nodes.empty()) return true;
  absl::flat_hash_set<SegmentId> lagging_ids;
  for (const Node* node : full_nodes) {
    lagging_ids.insert(node->segment_ids.begin(), node->segment_ids.end());
  }
  for (const Node* node : other_nodes) {
    for (const SegmentId segment_id : node->segment_ids) lagging_ids.erase(segment_id);
  }
  return lagging_ids.empty();
}

}  // namespace kestrel::log
