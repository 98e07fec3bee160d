#include "roles/search_node/segment_slots.h"

#include <algorithm>
#include <utility>

namespace kestrel::search_node {

std::shared_ptr<ServedSegment> SegmentSlot::get_segment() const {
  return load ? load->get_segment() : nullptr;
}

std::uint64_t SegmentSlot::estimate_memory_bytes() const {
  const auto segment = get_segment();
  return segment ? segment->get_usage().memory_bytes : expected_memory_bytes;
}

bool SegmentSlot::is_ready() const {
  return is_served && !withdrawal_time && get_segment()->is_ready();
}

bool SegmentSlot::is_load_due() const {
  return !load && !retirement_time && !assignment.is_unloaded && !has_unknown_version &&
         Clock::now() >= next_load_time;
}

void SegmentSlots::unload_segment(SegmentSlot& slot) {
  // A cancelled load may have joined the table too.
  if (slot.get_segment()) table_.remove_segment(slot.assignment.segment.id());
  slot.is_served = false;
  slot.withdrawal_time.reset();
  if (auto segment = slot.get_segment()) unloaded_segments_.push_back(std::move(segment));
  slot.load.reset();
}

bool SegmentSlots::free_unloaded_segments() {
  const auto is_unused = [](const auto& segment) { return segment.use_count() == 1; };
  return std::erase_if(unloaded_segments_, is_unused) > 0;
}

std::uint64_t SegmentSlots::count_assigned_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [segment_id, slot] : slots_) {
    if (slot.load && !slot.retirement_time) byte_count += slot.estimate_memory_bytes();
  }
  return byte_count;
}

std::uint64_t SegmentSlots::count_total_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [segment_id, slot] : slots_) {
    if (slot.load) byte_count += slot.estimate_memory_bytes();
  }
  for (const auto& segment : unloaded_segments_) byte_count += segment->get_usage().memory_bytes;
  return byte_count;
}

bool SegmentSlots::has_estimated_bytes() const {
  return std::ranges::any_of(slots_, [](const auto& entry) {
    const SegmentSlot& slot = entry.second;
    return slot.load && !slot.get_segment();
  });
}

}  // namespace kestrel::search_node
