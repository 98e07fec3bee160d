#include "roles/search_node/segment_manager.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "index/common/row_costs.h"
#include "roles/search_node/disk_space.h"

namespace kestrel::search_node {
namespace {

constexpr auto kReconciliationInterval = std::chrono::milliseconds(100);
constexpr auto kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr std::uint32_t kMaxRetryDoublings = 5;
constexpr std::ptrdiff_t kMaxConcurrentLoads = 8;
// A segment that stopped indexing is reloaded when memory falls below this share of the limit.
constexpr double kReloadMemoryShare = 0.95;

}  // namespace

std::uint64_t SegmentManager::Entry::estimate_memory_bytes(Tier tier) const {
  if (const auto segment = get_segment()) return segment->get_usage().memory_bytes;
  return tier == Tier::kHot ? assignment.segment.index_file().size_bytes()
                            : assignment.segment.row_count() * index::kResidentBytesPerRow[tier];
}

SegmentManager::SegmentManager(const NodeOptions& options, SegmentTable& table)
    : options_(options),
      table_(table),
      cache_(options),
      checkpointer_(options, cache_, table),
      delta_store_(options, cache_, table),
      horizon_(options.retirement_delay),
      thread_([this](const std::stop_token& stop_token) { run_reconciliations(stop_token); }) {}

void SegmentManager::set_manifest(std::shared_ptr<const pb::Manifest> manifest) {
  const std::lock_guard lock(mutex_);
  new_manifest_ = std::move(manifest);
  condition_.notify_one();
}

void SegmentManager::fill_status(pb::NodeStatus& status) const {
  status.set_cached_bytes(measure_directory_bytes(options_.cache_directory));
  const std::lock_guard lock(mutex_);
  status.MergeFrom(status_);
  status.set_is_ready(status_.is_ready());
}

void SegmentManager::request_reconciliation() {
  const std::lock_guard lock(mutex_);
  is_reconciliation_requested_ = true;
  condition_.notify_one();
}

void SegmentManager::run_reconciliations(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kReconciliationInterval,
                        [&] { return is_reconciliation_requested_ || new_manifest_; });
    is_reconciliation_requested_ = false;
    const auto manifest = std::exchange(new_manifest_, nullptr);
    lock.unlock();

    if (manifest) update_assignments(manifest);
    for (auto entry = entries_.begin(); entry != entries_.end();) {
      entry = advance_entry(entry->second) ? entries_.erase(entry) : std::next(entry);
    }
    const auto is_unused = [](const auto& segment) { return segment.use_count() == 1; };
    if (std::erase_if(unloaded_segments_, is_unused) > 0 || have_segments_changed_)
      ::malloc_trim(0);
    if (options_.tier == Tier::kHot) enforce_memory_limit();
    if (options_.tier == Tier::kHot) release_disk_space();
    start_loads();
    if (options_.tier == Tier::kHot && has_manifest_) advance_evictions();
    publish_status();
  }
}

void SegmentManager::update_assignments(const std::shared_ptr<const pb::Manifest>& manifest) {
  watermark_ = manifest->watermark();
  const auto assignments = list_assignments(manifest, options_.tier, options_.name);
  if (!std::exchange(has_manifest_, true)) cache_.remove_unassigned_files(assignments);
  disk_reserve_bytes_ = compute_disk_reserve_bytes(*manifest);
  memory_limit_bytes_ = options_.index_memory_limit_bytes;
  for (const pb::SearchNode& node : manifest->nodes()) {
    if (node.name() != options_.name || node.memory_limit_bytes() == 0) continue;
    memory_limit_bytes_ = std::min(memory_limit_bytes_, node.memory_limit_bytes());
  }
  for (auto& [segment_id, entry] : entries_) {
    if (!entry.retirement_time) entry.retirement_time = make_deadline(options_.retirement_delay);
  }
  for (const SegmentAssignment& assignment : assignments) {
    Entry& entry = entries_[assignment.segment.id()];
    entry.assignment = assignment;
    entry.retirement_time.reset();
  }
}

bool SegmentManager::advance_entry(Entry& entry) {
  if (entry.compaction && !finish_compaction(entry)) return false;
  if (entry.load && !entry.is_served) {
    if (entry.retirement_time) entry.load->request_stop();
    const std::optional<Status> result = entry.load->get_result();
    if (!result) return false;
    finish_load(entry, *result);
  }
  if (entry.is_served && entry.get_segment()->is_corrupt()) {
    ++corrupt_segment_count_;
    unload_segment(entry);
    cache_.remove_file(entry.assignment.segment);
  }
  if (!entry.retirement_time || Clock::now() < *entry.retirement_time) return false;
  unload_segment(entry);
  cache_.remove_file(entry.assignment.segment);
  if (options_.tier == Tier::kHot) delta_store_.remove_deltas(entry.assignment.segment);
  spdlog::info("released segment_id={}", entry.assignment.segment.id());
  return true;
}

void SegmentManager::finish_load(Entry& entry, const Status& result) {
  entry.is_object_corrupt = is_object_corrupt(result);
  if (result.ok()) {
    entry.is_served = true;
    entry.failure_count = 0;
    have_segments_changed_ = true;
    return;
  }
  unload_segment(entry);
  if (absl::IsCancelled(result)) return;
  if (has_unknown_version(result)) {
    spdlog::error("segment_id={} needs a later release of this node: {}",
                  entry.assignment.segment.id(), get_message(result));
    entry.has_unknown_version = true;
    return;
  }
  spdlog::warn("load failed and will be retried: segment_id={}: {}", entry.assignment.segment.id(),
               get_message(result));
  ++failed_load_count_;
  if (absl::IsDataLoss(result)) ++corrupt_segment_count_;
  // An outage of the log or a shortage says nothing against the cached file.
  if (!absl::IsUnavailable(result) && !absl::IsResourceExhausted(result)) {
    cache_.remove_file(entry.assignment.segment);
  }
  entry.next_load_time =
      make_deadline(kFirstRetryDelay * (1 << std::min(entry.failure_count++, kMaxRetryDoublings)));
}

void SegmentManager::unload_segment(Entry& entry) {
  if (std::exchange(entry.is_served, false)) {
    table_.remove_segment(entry.assignment.segment.id());
    have_segments_changed_ = true;
  }
  if (auto segment = entry.get_segment()) unloaded_segments_.push_back(std::move(segment));
  entry.load.reset();
}

void SegmentManager::enforce_memory_limit() {
  const std::uint64_t limit_bytes = memory_limit_bytes_;
  std::uint64_t waiting_bytes = 0;
  for (auto& [segment_id, entry] : entries_) {
    entry.is_displaced = entry.is_displaced && is_superseded(entry);
    if (is_load_due(entry))
      waiting_bytes = std::max(waiting_bytes, entry.estimate_memory_bytes(options_.tier));
  }
  std::uint64_t used_bytes = sum_memory_bytes(/*includes_retired=*/false);
  for (auto& [segment_id, entry] : entries_) {
    if (!entry.is_served || entry.retirement_time || entry.compaction) continue;
    if (used_bytes + waiting_bytes > limit_bytes && is_superseded(entry)) {
      spdlog::warn("unloading segment_id={} for a newer snapshot: used_bytes={} limit_bytes={}",
                   segment_id, used_bytes, limit_bytes);
      used_bytes -= std::min(used_bytes, entry.estimate_memory_bytes(options_.tier));
      entry.is_displaced = true;
      unload_segment(entry);
    } else if (entry.get_segment()->has_stopped_indexing() &&
               used_bytes < kReloadMemoryShare * limit_bytes) {
      unload_segment(entry);
    }
  }
  table_.set_memory_full(used_bytes > limit_bytes);
}

void SegmentManager::release_disk_space() {
  for (const auto& [segment_id, entry] : entries_) {
    if (measure_free_bytes(options_.cache_directory) >= disk_reserve_bytes_) return;
    if (entry.get_segment()) cache_.remove_index_file(entry.assignment.segment);
  }
}

void SegmentManager::start_loads() {
  auto load_count = std::ranges::count_if(
      entries_, [](const auto& entry) { return entry.second.load && !entry.second.is_served; });
  for (const bool is_live : {true, false}) {
    for (auto& [segment_id, entry] : entries_) {
      if (load_count >= kMaxConcurrentLoads) return;
      if (entry.assignment.is_live != is_live || !is_load_due(entry)) continue;
      if (!has_memory_for(entry) || !has_disk_for(entry)) continue;
      entry.load = std::make_unique<SegmentLoad>(table_, make_load_steps(entry.assignment));
      ++load_count;
    }
  }
}

SegmentLoad::Steps SegmentManager::make_load_steps(const SegmentAssignment& assignment) {
  return {
      .open_segment = [this, assignment](const auto&) { return cache_.open_segment(assignment); },
      .restore_segment =
          [this](ServedSegment& segment, const std::stop_token& stop_token) {
            checkpointer_.restore_masks(segment);
            if (options_.tier == Tier::kCold) return Status();
            return delta_store_.restore_deltas(static_cast<HotSegment&>(segment), stop_token);
          },
      .on_finished = [this] { request_reconciliation(); }};
}

void SegmentManager::publish_status() {
  pb::NodeStatus status;
  status.set_is_ready(has_manifest_);
  auto& metrics = *status.mutable_metrics();
  metrics["segment_load_failures_total"] = failed_load_count_;
  metrics["corrupt_segments_total"] = corrupt_segment_count_;
  metrics["evicted_rows_total"] = evicted_row_count_;
  metrics["evicted_bytes_total"] = evicted_bytes_;
  metrics["segments_not_ready"] = 0;
  metrics["segments_out_of_memory"] = 0;
  metrics["segments_with_unknown_version"] = std::ranges::count_if(
      entries_, [](const auto& entry) { return entry.second.has_unknown_version; });
  // A load that waits for a compaction's memory gets it within seconds.
  const bool is_compacting = std::ranges::any_of(
      entries_, [](const auto& entry) { return entry.second.compaction != nullptr; });
  for (const auto& [segment_id, entry] : entries_) {
    pb::SegmentStatus& segment_status = *status.add_segments();
    segment_status.set_segment_id(segment_id);
    segment_status.set_partition_id(entry.assignment.partition_id);
    segment_status.set_is_object_corrupt(entry.is_object_corrupt);
    if (const auto segment = entry.get_segment()) {
      const index::IndexUsage usage = segment->get_usage();
      segment_status.set_is_ready(entry.is_served && segment->is_healthy());
      segment_status.set_row_count(usage.row_count);
      segment_status.set_masked_row_count(usage.masked_row_count);
      segment_status.set_memory_bytes(usage.memory_bytes);
      segment_status.set_disk_bytes(entry.assignment.segment.index_file().size_bytes());
      segment_status.set_search_count(segment->get_search_count());
      if (segment->has_stopped_indexing()) ++metrics["segments_out_of_memory"];
    }
    if (options_.tier == Tier::kHot) fill_eviction_status(entry, segment_status);
    if (!is_compacting && is_load_due(entry) && !has_memory_for(entry))
      ++metrics["segments_out_of_memory"];
    if (entry.retirement_time || segment_status.is_ready()) continue;
    ++metrics["segments_not_ready"];
    if (entry.assignment.is_live) status.set_is_ready(false);
  }
  std::uint64_t search_count = 0;
  for (const auto& segment : status.segments()) search_count += segment.search_count();
  cache_.get_pacer().record_search_count(search_count, Clock::now());
  status.set_is_out_of_memory(metrics["segments_out_of_memory"] > 0);
  {
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
  }
  if (std::exchange(have_segments_changed_, false)) options_.request_heartbeat();
}

bool SegmentManager::is_load_due(const Entry& entry) const {
  return !entry.load && !entry.retirement_time && !entry.is_displaced &&
         !entry.has_unknown_version && Clock::now() >= entry.next_load_time;
}

bool SegmentManager::is_superseded(const Entry& entry) const {
  return entry.assignment.is_live && std::ranges::any_of(entries_, [&](const auto& other) {
           const SegmentAssignment& assignment = other.second.assignment;
           return !other.second.retirement_time && !assignment.is_live &&
                  (assignment.replaces_tier ||
                   assignment.replaced_partition_id == entry.assignment.partition_id);
         });
}

bool SegmentManager::has_memory_for(const Entry& entry) const {
  // A cold segment does not grow, so one that is live has fitted before.
  if (options_.tier == Tier::kCold && entry.assignment.is_live) return true;
  return sum_memory_bytes(/*includes_retired=*/true) + entry.estimate_memory_bytes(options_.tier) <=
         memory_limit_bytes_;
}

// Downloads that do not fit together would all fail. One by itself starts, and reports a full disk.
bool SegmentManager::has_disk_for(const Entry& entry) const {
  std::uint64_t loading_bytes = 0;
  for (const auto& [segment_id, other] : entries_) {
    if (!other.load || other.get_segment()) continue;
    loading_bytes += other.assignment.segment.index_file().size_bytes();
  }
  const pb::Segment& segment = entry.assignment.segment;
  return loading_bytes == 0 || !cache_.needs_download(segment) ||
         loading_bytes + segment.index_file().size_bytes() <=
             measure_free_bytes(options_.cache_directory);
}

std::uint64_t SegmentManager::sum_memory_bytes(bool includes_retired) const {
  std::uint64_t total_bytes = 0;
  for (const auto& [segment_id, entry] : entries_) {
    if (entry.load && (includes_retired || !entry.retirement_time)) {
      total_bytes += entry.estimate_memory_bytes(options_.tier);
    }
    if (entry.compaction && includes_retired)
      total_bytes += entry.estimate_memory_bytes(options_.tier);
  }
  if (includes_retired) {
    for (const auto& segment : unloaded_segments_) total_bytes += segment->get_usage().memory_bytes;
  }
  return total_bytes;
}

}  // namespace kestrel::search_node
