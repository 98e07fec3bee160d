#include "roles/search_node/segment_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "roles/search_node/disk_space.h"

namespace kestrel::search_node {
namespace {

constexpr auto kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr std::uint32_t kMaxRetryDoublings = 5;
constexpr std::ptrdiff_t kMaxConcurrentLoads = 8;
// What a running load may use besides its index: download buffers, a delta and log records.
constexpr std::uint64_t kLoadBufferBytes = 8 << 20;

std::uint64_t compute_required_bytes(const SegmentSlot& slot) {
  const bool needs_headroom = !slot.assignment.is_live && Clock::now() < slot.headroom_expiry_time;
  return slot.expected_memory_bytes + (needs_headroom ? slot.headroom_bytes : 0);
}

}  // namespace

void SegmentLoader::update_assignments(std::span<const SegmentAssignment> assignments) {
  const Deadline retirement_time = make_deadline(context_.options.retirement_delay);
  for (auto& [segment_id, slot] : context_.slots.get_slots()) {
    if (!slot.retirement_time) slot.retirement_time = retirement_time;
  }
  for (const SegmentAssignment& assignment : assignments) {
    const auto [entry, is_new] = context_.slots.get_slots().try_emplace(assignment.segment.id());
    SegmentSlot& slot = entry->second;
    if (is_new) slot.expected_memory_bytes = policy_.estimate_memory_bytes(assignment.segment);
    slot.assignment = assignment;
    slot.retirement_time.reset();
  }
}

void SegmentLoader::advance_slots() {
  auto& slots = context_.slots.get_slots();
  for (auto entry = slots.begin(); entry != slots.end();) {
    entry = advance_slot(entry->second) ? slots.erase(entry) : std::next(entry);
  }
}

bool SegmentLoader::advance_slot(SegmentSlot& slot) {
  if (slot.load && !slot.is_served) {
    if (slot.retirement_time && !slot.load->get_result()) slot.load->request_stop();
    const std::optional<Status> result = slot.load->get_result();
    if (!result) return false;
    finish_load(slot, *result);
  }
  if (slot.is_served && slot.get_segment()->is_corrupt()) {
    ++corrupt_segment_count_;
    context_.slots.unload_segment(slot);
    context_.cache.remove_file(slot.assignment.segment);
  }
  if (!slot.retirement_time || Clock::now() < *slot.retirement_time) return false;
  context_.slots.unload_segment(slot);
  context_.cache.remove_file(slot.assignment.segment);
  policy_.release_segment(slot.assignment.segment);
  spdlog::info("released segment_id={}", slot.assignment.segment.id());
  return true;
}

void SegmentLoader::finish_load(SegmentSlot& slot, const Status& result) {
  slot.is_object_corrupt = is_object_corrupt(result);
  if (result.ok()) {
    slot.is_served = true;
    slot.failure_count = 0;
    return;
  }
  context_.slots.unload_segment(slot);
  if (absl::IsCancelled(result)) {
    spdlog::info("cancelled the load of segment_id={}", slot.assignment.segment.id());
    return;
  }
  if (has_unknown_version(result)) {
    spdlog::error("segment_id={} needs a later release of this node: {}",
                  slot.assignment.segment.id(), get_message(result));
    slot.has_unknown_version = true;
    return;
  }
  spdlog::warn("load failed and will be retried: segment_id={}: {}", slot.assignment.segment.id(),
               get_message(result));
  ++failed_load_count_;
  if (absl::IsDataLoss(result)) ++corrupt_segment_count_;
  // An outage of the log or a shortage says nothing against the cached file.
  if (!absl::IsUnavailable(result) && !absl::IsResourceExhausted(result)) {
    context_.cache.remove_file(slot.assignment.segment);
  }
  slot.next_load_time =
      make_deadline(kFirstRetryDelay * (1 << std::min(slot.failure_count++, kMaxRetryDoublings)));
}

void SegmentLoader::start_loads() {
  auto& slots = context_.slots.get_slots();
  auto load_count = std::ranges::count_if(
      slots, [](const auto& entry) { return entry.second.load && !entry.second.is_served; });
  for (const bool is_live : {true, false}) {
    for (auto& [segment_id, slot] : slots) {
      if (load_count >= kMaxConcurrentLoads) return;
      if (slot.assignment.is_live != is_live || !slot.is_load_due()) continue;
      const std::uint64_t total_bytes = context_.slots.count_total_bytes() +
                                        load_count * kLoadBufferBytes +
                                        compute_required_bytes(slot);
      if (total_bytes > policy_.get_load_limit_bytes(slot.assignment) || !has_disk_for(slot))
        continue;
      // A hot node streams such a file.
      slot.is_out_of_disk = context_.options.tier == Tier::kCold &&
                            context_.cache.lacks_space_for(slot.assignment.segment, 0);
      slot.load =
          std::make_unique<SegmentLoad>(context_.table, policy_.make_open_function(slot.assignment),
                                        context_.request_reconciliation);
      ++load_count;
    }
  }
}

bool SegmentLoader::lacks_memory_for(const SegmentSlot& slot) const {
  if (!slot.is_load_due()) return false;
  const std::uint64_t total_bytes =
      context_.slots.count_assigned_bytes() + compute_required_bytes(slot);
  return total_bytes - std::min(total_bytes, context_.memory.get_burst_bytes()) >
         policy_.get_load_limit_bytes(slot.assignment);
}

void SegmentLoader::fill_metrics(pb::NodeStatus& status) const {
  (*status.mutable_metrics())["segment_load_failures_total"] = failed_load_count_;
  (*status.mutable_metrics())["corrupt_segments_total"] = corrupt_segment_count_;
}

// Downloads that do not fit together would all fail. One by itself starts, and reports a full disk.
bool SegmentLoader::has_disk_for(const SegmentSlot& slot) const {
  std::uint64_t loading_bytes = 0;
  for (const auto& [segment_id, other] : context_.slots.get_slots()) {
    if (!other.load || other.get_segment()) continue;
    loading_bytes += other.assignment.segment.index_file().size_bytes();
  }
  const pb::Segment& segment = slot.assignment.segment;
  return loading_bytes == 0 || !context_.cache.needs_download(segment) ||
         loading_bytes + segment.index_file().size_bytes() <=
             measure_free_bytes(context_.options.cache_directory);
}

}  // namespace kestrel::search_node
