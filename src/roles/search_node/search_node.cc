#include "roles/search_node/search_node.h"

#include "index/common/row_history.h"

namespace kestrel::search_node {
namespace {

constexpr auto kMaxReadyLag = std::chrono::seconds(5);
constexpr LogPosition kPositionsPerReport = 1000;
// The log leader admits only this many repeated relistings ahead of a report.
constexpr std::size_t kRelistingsPerReport = 4;
constexpr auto kMinReportInterval = std::chrono::milliseconds(50);
// Searches scan unlinked rows, and scanning this many costs less than waking a thread for each.
constexpr std::size_t kRowsPerLinkTask = 32;
constexpr auto kRemainderLinkInterval = std::chrono::seconds(1);
constexpr std::size_t kLinkQueueLimit = 256;

std::size_t get_link_thread_count(const NodeOptions& options) {
  return options.tier == Tier::kHot ? (options.thread_count + 1) / 2 : 0;
}

}  // namespace

SearchNode::SearchNode(NodeOptions options)
    : options_(std::move(options)),
      table_(options_),
      link_pool_("graph-link", get_link_thread_count(options_), kLinkQueueLimit),
      scheduler_(options_, table_),
      manager_(options_, table_) {}

void SearchNode::bootstrap(const log_client::LogState& state) {
  table_.bootstrap(state);
  manifest_ = state.manifest;
  manager_.set_manifest(manifest_);
}

void SearchNode::apply_record(const pb::Record& record, const log_client::LogState& state) {
  if (record.write().has_relist_products()) ++unreported_relisting_count_;
  const bool is_batch_full = table_.add_record(record, state);
  if (is_batch_full || state.manifest != manifest_) apply_pending_batch();
  if (state.manifest == manifest_) return;
  manifest_ = state.manifest;
  manager_.set_manifest(manifest_);
}

void SearchNode::finish_batch(bool is_caught_up) {
  apply_pending_batch();
  const Clock::time_point now = Clock::now();
  if (is_caught_up) readiness_deadline_ = now + kMaxReadyLag;
  table_.expire_history(now);
}

void SearchNode::apply_pending_batch() {
  table_.apply_pending_batch();
  const ServingState state = table_.get_state();
  scheduler_.resume_reads(state.applied_position);
  if ((state.applied_position >= reported_position_ + kPositionsPerReport ||
       unreported_relisting_count_ >= kRelistingsPerReport) &&
      Clock::now() >= reported_at_ + kMinReportInterval) {
    reported_position_ = state.applied_position;
    unreported_relisting_count_ = 0;
    reported_at_ = Clock::now();
    options_.request_heartbeat();
  }
  schedule_linking(state);
}

void SearchNode::schedule_linking(const ServingState& state) {
  std::size_t rounding_row_count = 0;
  if (Clock::now() >= next_remainder_link_at_) {
    next_remainder_link_at_ = make_deadline(kRemainderLinkInterval);
    rounding_row_count = kRowsPerLinkTask - 1;
  }
  for (const auto& entry : *state.segments) {
    if (entry.second->has_link_backlog()) continue;
    const std::size_t task_count =
        std::min((entry.second->get_unlinked_row_count() + rounding_row_count) / kRowsPerLinkTask,
                 get_link_thread_count(options_));
    for (std::size_t index = 0; index < task_count; ++index) {
      // The rows of a refused task are submitted again after the next batch.
      link_pool_.try_submit([segment = entry.second] { segment->link_rows({}, SIZE_MAX); });
    }
  }
}

pb::ProbeResponse SearchNode::answer_probe() const {
  const ServingState state = table_.get_state();
  pb::ProbeResponse response;
  response.set_applied_position(state.applied_position);
  response.set_applied_time_ms(state.applied_time_ms);
  for (const auto& [segment_id, segment] : *state.segments) {
    if (segment->is_ready()) response.add_ready_segment_ids(segment_id);
  }
  return response;
}

void SearchNode::fill_status(pb::NodeStatus& status) const {
  manager_.fill_status(status);
  scheduler_.fill_metrics(status);
  status.set_is_ready(status.is_ready() && Clock::now() < readiness_deadline_.load());
  const ServingState state = table_.get_state();
  status.set_applied_position(state.applied_position);
  (*status.mutable_metrics())["retained_row_changes"] = index::count_retained_row_changes();
  double& unlinked_row_count = (*status.mutable_metrics())["unlinked_rows"];
  for (const auto& [segment_id, segment] : *state.segments) {
    // The log leader refuses uploads while this count is high, which a restart must not cause.
    if (!segment->has_link_backlog()) unlinked_row_count += segment->get_unlinked_row_count();
  }
}

}  // namespace kestrel::search_node
