#include "roles/search_node/segment_evictor.h"

#include <spdlog/spdlog.h>

#include "roles/search_node/hot_segment.h"

namespace kestrel::search_node {
namespace {

constexpr auto kRetryDelay = std::chrono::seconds(1);

// The slot keeps `source` until the compaction has finished.
std::unique_ptr<SegmentLoad> make_compaction(const SegmentPolicy::Context& context,
                                             const HotSegment& source, index::ReadView view) {
  return std::make_unique<SegmentLoad>(
      context.table,
      [&table = context.table, &source, view](SegmentLoad& load,
                                              const std::stop_token& stop_token) -> Status {
        ASSIGN_OR_RETURN(const auto copy, source.make_compacted_copy(view, table, stop_token));
        load.set_segment(copy);
        return {};
      },
      context.request_reconciliation);
}

}  // namespace

void SegmentEvictor::start_compaction(LogPosition watermark) {
  horizon_.add_sample(Clock::now(), {watermark, context_.table.get_state().applied_position});
  std::optional<index::ReadView> view = horizon_.get_view();
  if (!view) return;
  view->read_position =
      std::max(view->read_position, context_.table.get_oldest_readable_position());
  // Restoring a replica is more urgent.
  bool is_busy = false;
  std::uint64_t live_bytes = 0;
  for (const auto& [segment_id, slot] : context_.slots.get_slots()) {
    if (slot.compaction) is_busy = true;
    if (!slot.load || !slot.assignment.is_live || slot.retirement_time) continue;
    is_busy = is_busy || !slot.is_served || slot.get_segment()->has_link_backlog();
    live_bytes += slot.estimate_memory_bytes();
  }
  const std::uint64_t total_bytes = context_.slots.count_total_bytes();
  const std::uint64_t limit_bytes = context_.memory.get_index_limit_bytes();
  for (auto& [segment_id, slot] : context_.slots.get_slots()) {
    slot.is_eviction_blocked = false;
    if (!slot.is_served || slot.retirement_time || slot.compaction) continue;
    const auto& segment = dynamic_cast<const HotSegment&>(*slot.get_segment());
    if (view->read_position < segment.get_initial_position()) continue;
    if (!segment.is_compaction_due(*view)) {
      slot.evicted_position = view->after_position;
    } else if (!segment.is_healthy() || live_bytes + slot.estimate_memory_bytes() > limit_bytes) {
      slot.is_eviction_blocked = true;
    } else if (!is_busy && slot.is_ready() && !slot.assignment.is_superseded &&
               total_bytes + slot.estimate_memory_bytes() <= limit_bytes &&
               Clock::now() >= slot.next_compaction_time) {
      slot.compaction = make_compaction(context_, segment, *view);
      is_busy = true;
    }
  }
}

void SegmentEvictor::finish_compactions() {
  for (auto& [segment_id, slot] : context_.slots.get_slots()) {
    if (!slot.compaction) continue;
    if (slot.retirement_time || slot.assignment.is_superseded) slot.compaction->request_stop();
    if (const auto result = slot.compaction->get_result()) finish_compaction(slot, *result);
  }
}

void SegmentEvictor::finish_compaction(SegmentSlot& slot, const Status& result) {
  std::unique_ptr<SegmentLoad> compaction = std::move(slot.compaction);
  if (!result.ok()) {
    spdlog::info("compaction ended early: segment_id={}: {}", slot.assignment.segment.id(),
                 get_message(result));
    slot.next_compaction_time = make_deadline(kRetryDelay);
    return;
  }
  const std::shared_ptr<ServedSegment> source = slot.get_segment();
  const std::shared_ptr<ServedSegment> copy = compaction->get_segment();
  const std::uint64_t source_bytes = source->get_usage().memory_bytes;
  evicted_row_count_ += copy->get_evicted_row_count() - source->get_evicted_row_count();
  evicted_bytes_ += source_bytes - std::min(source_bytes, copy->get_usage().memory_bytes);
  spdlog::info("compacted segment_id={}", slot.assignment.segment.id());
  context_.slots.replace_load(slot, std::move(compaction));
}

void SegmentEvictor::fill_metrics(pb::NodeStatus& status) const {
  (*status.mutable_metrics())["evicted_rows_total"] = evicted_row_count_;
  (*status.mutable_metrics())["evicted_bytes_total"] = evicted_bytes_;
}

}  // namespace kestrel::search_node
