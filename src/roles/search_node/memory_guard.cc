#include "roles/search_node/memory_guard.h"

#include <spdlog/spdlog.h>

namespace kestrel::search_node {
namespace {

// A segment that stopped indexing is reloaded when memory falls below this share of the limit.
constexpr double kReloadMemoryShare = 0.95;
// Longer than the controller waits before it acts on a refusal.
constexpr auto kHeadroomDuration = std::chrono::seconds(60);

// The controller may be committing a segment that was reported as ready, so that report is
// withdrawn first. A segment that becomes live meanwhile stays.
//
// The load itself may have caused the excess, and would cause it again. Each withdrawal therefore
// raises the memory that the next load requires, until that load succeeds or is refused.
void withdraw_staged_segment(const SegmentPolicy::Context& context, SegmentSlot& slot) {
  slot.expected_memory_bytes = slot.estimate_memory_bytes();
  slot.headroom_expiry_time = make_deadline(kHeadroomDuration);
  if (!slot.is_served) slot.load->request_stop();
  if (slot.withdrawal_time) return;
  slot.withdrawal_time = make_deadline(context.options.withdrawal_delay);
  slot.headroom_bytes += context.memory.get_margin_bytes();
}

// Returns null if the served segment of `slot` stays.
const char* find_unload_reason(const SegmentSlot& slot, bool has_free_memory) {
  if (slot.assignment.is_unloaded) return "its replacement needs the memory";
  if (slot.withdrawal_time && Clock::now() >= *slot.withdrawal_time) {
    return "live segments need the memory";
  }
  if (has_free_memory && slot.get_segment()->has_stopped_indexing()) {
    return "there is memory to index it again";
  }
  return nullptr;
}

}  // namespace

void enforce_memory_limit(const SegmentPolicy::Context& context) {
  const std::uint64_t used_bytes = context.slots.count_total_bytes();
  const auto exceeds_margins = [&](int margin_count) {
    return used_bytes > context.memory.get_index_limit_bytes(margin_count);
  };
  // Retired segments are about to be freed.
  const bool must_withdraw =
      context.slots.count_assigned_bytes() > context.memory.get_index_limit_bytes(1);
  const bool has_free_memory =
      used_bytes < kReloadMemoryShare * context.memory.get_index_limit_bytes();
  for (auto& [segment_id, slot] : context.slots.get_slots()) {
    if (!slot.load) continue;
    if (slot.retirement_time) {
      if (exceeds_margins(2)) slot.retirement_time = Clock::now();
      continue;
    }
    if (slot.assignment.is_live) {
      slot.withdrawal_time.reset();
    } else if (must_withdraw) {
      withdraw_staged_segment(context, slot);
    }
    if (!slot.is_served) {
      if (slot.assignment.is_unloaded) slot.load->request_stop();
    } else if (const char* reason = find_unload_reason(slot, has_free_memory)) {
      spdlog::warn("unloading segment_id={} because {}: used_bytes={} limit_bytes={}", segment_id,
                   reason, used_bytes, context.memory.get_index_limit_bytes());
      context.slots.unload_segment(slot);
    }
  }
  context.table.set_memory_full(exceeds_margins(3));
}

}  // namespace kestrel::search_node
