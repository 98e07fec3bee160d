#include "roles/search_node/segment_manager.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

#include "cluster/manifest/erasure.h"
#include "roles/search_node/disk_space.h"

namespace kestrel::search_node {
namespace {

constexpr Clock::duration kReconciliationInterval = std::chrono::milliseconds(100);
constexpr PerTier<decltype(&make_hot_policy)> kPolicyFactories = {make_hot_policy,
                                                                  make_cold_policy};

}  // namespace

SegmentManager::SegmentManager(const NodeOptions& options, SegmentTable& table)
    : options_(options),
      cache_(options),
      memory_(options.memory_limit_bytes),
      slots_(table),
      policy_(kPolicyFactories[options.tier](make_context(table))),
      loader_(make_context(table), *policy_),
      thread_([this](const std::stop_token& stop_token) { run_reconciliations(stop_token); }) {}

// The loads borrow the policy, so they end first.
SegmentManager::~SegmentManager() {
  thread_ = {};
  slots_.get_slots().clear();
}

SegmentPolicy::Context SegmentManager::make_context(SegmentTable& table) {
  return {options_, table, cache_, slots_, memory_, [this] { request_reconciliation(); }};
}

void SegmentManager::set_manifest(std::shared_ptr<const pb::Manifest> manifest) {
  const MutexLock lock(mutex_);
  new_manifest_ = std::move(manifest);
  condition_.notify_one();
}

void SegmentManager::fill_status(pb::NodeStatus& status) const {
  status.set_cached_bytes(measure_directory_bytes(options_.cache_directory));
  if (reconciliation_timer_.is_stalled()) status.set_stalled_component("segment loader");
  const MutexLock lock(mutex_);
  status.MergeFrom(status_);
  status.set_is_ready(status_.is_ready());
}

void SegmentManager::request_reconciliation() {
  const MutexLock lock(mutex_);
  is_reconciliation_requested_ = true;
  condition_.notify_one();
}

std::shared_ptr<const pb::Manifest> SegmentManager::wait_for_request(
    const std::stop_token& stop_token, Clock::duration interval) {
  const MutexLock lock(mutex_);
  condition_.wait_for(mutex_, stop_token, interval, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return is_reconciliation_requested_ || new_manifest_;
  });
  is_reconciliation_requested_ = false;
  return std::exchange(new_manifest_, nullptr);
}

void SegmentManager::run_reconciliations(const std::stop_token& stop_token) {
  for (Clock::duration interval = kReconciliationInterval; !stop_token.stop_requested();) {
    if (const auto manifest = wait_for_request(stop_token, interval)) apply_manifest(manifest);
    reconciliation_timer_.record_progress();
    loader_.advance_slots();
    purge_erased_files();
    if (slots_.free_unloaded_segments()) ::malloc_trim(0);
    // A load that opens its segment in between must not make the sample look exact.
    const bool is_estimate = slots_.has_estimated_bytes();
    const std::uint64_t resident_bytes = options_.measure_resident_bytes();
    memory_.add_sample(Clock::now(), resident_bytes, slots_.count_total_bytes(), is_estimate);
    loader_.start_loads();
    if (has_manifest_) interval = std::min(kReconciliationInterval, policy_->maintain_segments());
    if (!publish_status()) continue;
    options_.request_heartbeat();
    ::malloc_trim(0);  // A load leaves free memory in the arena of its thread.
  }
}

void SegmentManager::apply_manifest(const std::shared_ptr<const pb::Manifest>& manifest) {
  const auto assignments = list_assignments(manifest, options_.tier, options_.name);
  if (!std::exchange(has_manifest_, true)) cache_.remove_unassigned_files(assignments);
  if (options_.peers) options_.peers->set_manifest(manifest);
  absl::flat_hash_set<std::string> live_keys;
  for (const SegmentAssignment& assignment : assignments) {
    if (assignment.is_live) live_keys.insert(assignment.segment.index_file().key());
  }
  cache_.get_pacer().set_urgent_keys(std::move(live_keys));
  const auto node = std::ranges::find(manifest->nodes(), options_.name, &pb::SearchNode::name);
  const bool has_pool_limit = node != manifest->nodes().end() && node->memory_limit_bytes() > 0;
  memory_.set_pool_limit(has_pool_limit ? node->memory_limit_bytes() : UINT64_MAX);
  policy_->set_manifest(*manifest);
  loader_.update_assignments(assignments);
  erasure_progress_ = manifest->erasure();
}

// The loader releases a replaced segment with its files, but does not repeat a failed removal.
void SegmentManager::purge_erased_files() {
  if (erasure_report_.position() >= erasure_progress_.rebuilt_position()) return;
  std::set<SegmentId> segment_ids;
  for (const auto& [segment_id, slot] : slots_.get_slots()) {
    const std::string& key = slot.assignment.segment.index_file().key();
    if (manifest::may_hold_erased_data(erasure_progress_, key)) return;
    segment_ids.insert(segment_id);
  }
  const Status status = cache_.remove_other_segments(segment_ids);
  erasure_report_.set_remaining(get_message(status));
  if (status.ok()) erasure_report_.set_position(erasure_progress_.rebuilt_position());
}

void SegmentManager::fill_segment_status(const SegmentSlot& slot, pb::SegmentStatus& status) const {
  status.set_segment_id(slot.assignment.segment.id());
  status.set_partition_id(slot.assignment.partition_id);
  status.set_is_ready(slot.is_ready());
  status.set_is_object_corrupt(slot.is_object_corrupt);
  status.set_is_out_of_disk(slot.is_out_of_disk);
  const std::shared_ptr<ServedSegment> segment = slot.get_segment();
  status.set_is_out_of_memory(segment ? segment->has_stopped_indexing()
                                      : loader_.lacks_memory_for(slot));
  if (!segment) return;
  const index::IndexUsage usage = segment->get_usage();
  status.set_row_count(usage.row_count);
  status.set_masked_row_count(usage.masked_row_count);
  status.set_memory_bytes(usage.get_used_bytes());
  status.set_reusable_memory_bytes(usage.reusable_bytes);
  status.set_disk_bytes(slot.assignment.segment.index_file().size_bytes());
  status.set_search_count(segment->get_search_count());
  if (!slot.is_served) return;
  status.set_evicted_position(slot.evicted_position);
  status.set_evicted_row_count(usage.evicted_row_count);
}

bool SegmentManager::publish_status() {
  pb::NodeStatus status;
  status.set_is_ready(has_manifest_);
  status.set_reserved_memory_bytes(memory_.get_reserved_bytes());
  *status.mutable_file_erasure() = erasure_report_;
  loader_.fill_metrics(status);
  policy_->fill_metrics(status);
  auto& metrics = *status.mutable_metrics();
  metrics["index_memory_limit_bytes"] = memory_.get_index_limit_bytes();
  metrics["reserved_memory_bytes"] = memory_.get_reserved_bytes();
  metrics["segments_not_ready"] = 0;
  std::uint64_t search_count = 0;
  decltype(reported_segments_) segments;
  for (const auto& [segment_id, slot] : slots_.get_slots()) {
    pb::SegmentStatus& segment = *status.add_segments();
    fill_segment_status(slot, segment);
    segments.emplace_back(segment_id, segment.is_ready(), segment.evicted_position());
    search_count += segment.search_count();
    if (slot.retirement_time || segment.is_ready()) continue;
    ++metrics["segments_not_ready"];
    if (slot.assignment.is_live) status.set_is_ready(false);
  }
  metrics["segments_with_unknown_version"] = std::ranges::count_if(
      slots_.get_slots(), [](const auto& entry) { return entry.second.has_unknown_version; });
  metrics["segments_out_of_memory"] =
      std::ranges::count_if(status.segments(), &pb::SegmentStatus::is_out_of_memory);
  status.set_is_out_of_memory(metrics["segments_out_of_memory"] > 0);
  cache_.get_pacer().record_search_count(search_count, Clock::now());
  const bool has_changed = std::exchange(reported_segments_, segments) != segments;
  const MutexLock lock(mutex_);
  status_ = std::move(status);
  return has_changed;
}

}  // namespace kestrel::search_node
