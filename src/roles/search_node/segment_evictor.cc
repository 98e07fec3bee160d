#include "roles/search_node/segment_evictor.h"

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

namespace kestrel::search_node {
namespace {

// Handoffs come in batches and are awaited, whereas deletes are continuous. They wait for this
// long per row of the segment, so that the sweeps of its edges take about 1% of a core.
constexpr auto kDelayPerRow = std::chrono::microseconds(1);
constexpr auto kMinDelay = std::chrono::seconds(1);
constexpr std::size_t kCoresPerThread = 4;

// Restoring a replica is more urgent than an eviction.
bool is_restoring(const SegmentSlot& slot) {
  return slot.load && slot.assignment.is_live && !slot.retirement_time &&
         (!slot.is_served || slot.get_segment()->has_link_backlog());
}

}  // namespace

void SegmentEvictor::advance_evictions(LogPosition watermark) {
  if (has_finished_.exchange(false)) {
    thread_.join();
    segment_.reset();
  }
  horizon_.add_sample(Clock::now(), watermark);
  watermark = horizon_.get_watermark();
  auto& slots = context_.slots.get_slots();
  const bool may_start =
      std::ranges::none_of(slots, [](const auto& entry) { return is_restoring(entry.second); });
  bool is_segment_served = false;
  std::shared_ptr<HotSegment> outdated_segment;
  for (auto& [segment_id, slot] : slots) {
    if (!slot.is_served) continue;
    const auto segment = std::static_pointer_cast<HotSegment>(slot.get_segment());
    if (segment != segment_ && !slot.retirement_time) {
      const hot::HotIndex& index = segment->get_hot_index();
      const bool has_handed_off_rows = index.count_handed_off_rows(watermark) > 0;
      if (!has_handed_off_rows) slot.evicted_position = watermark;
      if (!segment_ && may_start && slot.is_ready() &&
          (has_handed_off_rows ||
           (Clock::now() >= slot.next_eviction_time && index.count_deleted_rows() > 0))) {
        slot.next_eviction_time =
            make_deadline(kMinDelay + index.get_usage().row_count * kDelayPerRow);
        start_thread(segment, watermark);
      }
      if (index.needs_cell_rebuild()) outdated_segment = segment;
    }
    is_segment_served = is_segment_served || segment == segment_;
  }
  if (!is_segment_served) thread_.request_stop();
  if (!segment_ && may_start && outdated_segment) start_thread(outdated_segment, std::nullopt);
}

std::size_t SegmentEvictor::get_thread_count() const {
  return 1 + (context_.options.thread_count - 1) / kCoresPerThread;
}

void SegmentEvictor::start_thread(std::shared_ptr<HotSegment> segment,
                                  std::optional<LogPosition> watermark) {
  segment_ = std::move(segment);
  thread_ = std::jthread([this, watermark](const std::stop_token& stop_token) {
    enter_background_thread("segment-evict");
    if (watermark) {
      run_eviction(*segment_, *watermark, stop_token);
    } else {
      segment_->rebuild_cells(get_thread_count(), stop_token);
    }
    has_finished_ = true;
    context_.request_reconciliation();
  });
}

void SegmentEvictor::run_eviction(HotSegment& segment, LogPosition watermark,
                                  const std::stop_token& stop_token) {
  const spdlog::stopwatch stopwatch;
  const index::IndexUsage before = segment.get_usage();
  if (!segment.evict_rows(watermark, get_thread_count(), stop_token)) return;
  // Uploads may have refilled the freed memory already, so the bytes are those of mean rows.
  const std::uint64_t row_count = segment.get_usage().evicted_row_count - before.evicted_row_count;
  evicted_row_count_ += row_count;
  evicted_bytes_ +=
      row_count * (before.get_used_bytes() / std::max<std::uint64_t>(before.row_count, 1));
  spdlog::info("evicted rows: segment_id={} row_count={} duration_s={:.2f}",
               segment.get_descriptor().id(), row_count, stopwatch.elapsed().count());
}

void SegmentEvictor::fill_metrics(pb::NodeStatus& status) const {
  (*status.mutable_metrics())["evicted_rows_total"] = evicted_row_count_;
  (*status.mutable_metrics())["evicted_bytes_total"] = evicted_bytes_;
}

}  // namespace kestrel::search_node
