// The part of SegmentManager that evicts handed-off and deleted rows from hot segments.
#include <spdlog/spdlog.h>

#include "roles/search_node/segment_manager.h"

namespace kestrel::search_node {
namespace {

constexpr auto kRetryDelay = std::chrono::seconds(1);

const HotSegment& get_hot_segment(const std::shared_ptr<ServedSegment>& segment) {
  return static_cast<const HotSegment&>(*segment);
}

}  // namespace

void SegmentManager::advance_evictions() {
  horizon_.add_sample(Clock::now(), {watermark_, table_.get_state().applied_position});
  std::optional<index::ReadView> view = horizon_.get_view();
  if (!view) return;
  view->read_position = std::max(view->read_position, table_.get_oldest_readable_position());
  // Restoring a replica is more urgent.
  bool is_busy = false;
  std::uint64_t live_bytes = 0;
  for (const auto& [segment_id, entry] : entries_) {
    if (entry.compaction) is_busy = true;
    if (!entry.load || !entry.assignment.is_live || entry.retirement_time) continue;
    is_busy = is_busy || !entry.is_served;
    live_bytes += entry.estimate_memory_bytes(options_.tier);
  }
  for (auto& [segment_id, entry] : entries_) {
    entry.is_eviction_blocked = false;
    if (!entry.is_served || entry.retirement_time || entry.compaction) continue;
    const HotSegment& segment = get_hot_segment(entry.get_segment());
    if (view->read_position < segment.get_initial_position()) continue;
    if (!segment.is_compaction_due(*view)) {
      entry.evicted_position = view->after_position;
    } else if (!segment.is_healthy() ||
               live_bytes + entry.estimate_memory_bytes(options_.tier) > memory_limit_bytes_) {
      entry.is_eviction_blocked = true;
    } else if (!is_busy && !is_superseded(entry) && has_memory_for(entry) &&
               Clock::now() >= entry.next_compaction_time) {
      start_compaction(entry, *view);
      is_busy = true;
    }
  }
}

void SegmentManager::start_compaction(Entry& entry, index::ReadView view) {
  // The entry keeps the source until the compaction has finished.
  const HotSegment* source = &get_hot_segment(entry.get_segment());
  entry.compaction = std::make_unique<SegmentLoad>(
      table_,
      SegmentLoad::Steps{.open_segment = [this, source, view](const std::stop_token& stop_token)
                             -> Result<std::shared_ptr<ServedSegment>> {
                           return source->make_compacted_copy(view, table_, stop_token);
                         },
                         .on_finished = [this] { request_reconciliation(); }});
}

bool SegmentManager::finish_compaction(Entry& entry) {
  if (entry.retirement_time || is_superseded(entry)) entry.compaction->request_stop();
  const std::optional<Status> result = entry.compaction->get_result();
  if (!result) return false;
  std::unique_ptr<SegmentLoad> compaction = std::move(entry.compaction);
  if (!result->ok()) {
    spdlog::info("compaction ended early: segment_id={}: {}", entry.assignment.segment.id(),
                 get_message(*result));
    entry.next_compaction_time = make_deadline(kRetryDelay);
    return true;
  }
  const HotSegment& source = get_hot_segment(entry.get_segment());
  const HotSegment& copy = get_hot_segment(compaction->get_segment());
  const std::uint64_t source_bytes = source.get_usage().memory_bytes;
  evicted_row_count_ += copy.get_evicted_row_count() - source.get_evicted_row_count();
  evicted_bytes_ += source_bytes - std::min(source_bytes, copy.get_usage().memory_bytes);
  spdlog::info("compacted segment_id={}", entry.assignment.segment.id());
  unloaded_segments_.push_back(entry.get_segment());
  entry.load = std::move(compaction);
  have_segments_changed_ = true;
  return true;
}

void SegmentManager::fill_eviction_status(const Entry& entry, pb::SegmentStatus& status) const {
  if (!entry.is_served) return;
  status.set_evicted_position(entry.evicted_position);
  status.set_evicted_row_count(get_hot_segment(entry.get_segment()).get_evicted_row_count());
  status.set_is_eviction_blocked(entry.is_eviction_blocked);
}

}  // namespace kestrel::search_node
