#include "roles/search_node/mask_checkpointer.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/sleep.h"
#include "cluster/delta/hot_delta.h"

namespace kestrel::search_node {
namespace {

constexpr auto kPollingInterval = std::chrono::milliseconds(500);
// A checkpoint with attributes is about this many times as large, so it is as much rarer.
constexpr LogPosition kAttributeIntervalFactor = 8;

// Garbage collection removes this key together with the segment's file. Replicas overwrite each
// other's checkpoints, which are interchangeable.
std::string get_checkpoint_key(const pb::Segment& segment) {
  return segment.index_file().key() + ".masks";
}

// Returns the position of each served segment's last checkpoint or load.
std::map<SegmentId, LogPosition> update_saved_positions(
    const ServingState& state, const std::map<SegmentId, LogPosition>& saved_positions) {
  std::map<SegmentId, LogPosition> positions;
  for (const auto& [segment_id, segment] : *state.segments) {
    if (segment->get_checkpoint_target() == nullptr) continue;
    const auto saved = saved_positions.find(segment_id);
    positions[segment_id] =
        saved != saved_positions.end() ? saved->second : segment->get_initial_position();
  }
  return positions;
}

bool has_changed_attributes(const ServingState& state, SegmentId segment_id) {
  const auto entry = state.segments->find(segment_id);
  return entry != state.segments->end() &&
         entry->second->get_checkpoint_target()->has_changed_attributes();
}

}  // namespace

MaskCheckpointer::MaskCheckpointer(const NodeOptions& options, const SegmentCache& cache,
                                   const SegmentTable& table)
    : options_(options),
      cache_(cache),
      table_(table),
      thread_([this](const std::stop_token& stop_token) { save_checkpoints(stop_token); }) {}

void MaskCheckpointer::restore_masks(ServedSegment& segment) const {
  if (segment.get_checkpoint_target() == nullptr ||
      !is_checkpoint_due(segment.get_initial_position())) {
    return;
  }
  const pb::Segment& descriptor = segment.get_descriptor();
  const Path path = cache_.get_checkpoint_path(descriptor);
  if (const auto bytes = read_file(path); bytes.ok() && restore_checkpoint(segment, *bytes).ok())
    return;
  const Status status = cache_.fetch_optional_file(
      descriptor, path, get_checkpoint_key(descriptor),
      [&](std::string_view bytes) { return restore_checkpoint(segment, bytes); });
  if (status.ok()) return;
  spdlog::info("replaying without a mask checkpoint: segment_id={}: {}", descriptor.id(),
               get_message(status));
}

bool MaskCheckpointer::is_checkpoint_due(LogPosition last_position) const {
  return table_.get_state().applied_position > last_position + options_.checkpoint_interval;
}

Status MaskCheckpointer::restore_checkpoint(ServedSegment& segment, std::string_view bytes) const {
  ASSIGN_OR_RETURN(const MaskCheckpoint checkpoint, decode_checkpoint(bytes));
  if (checkpoint.position > table_.get_state().applied_position) {
    return make_error(StatusCode::kFailedPrecondition, "the log ends before position={}",
                      checkpoint.position);
  }
  RETURN_IF_ERROR(delta::verify_record(options_.read_records,
                                       {checkpoint.position, checkpoint.time_ms, checkpoint.term}));
  return segment.get_checkpoint_target()->restore_checkpoint(checkpoint);
}

void MaskCheckpointer::save_checkpoints(const std::stop_token& stop_token) {
  std::map<SegmentId, LogPosition> saved_positions;
  while (sleep_unless_stopped(stop_token, kPollingInterval)) {
    saved_positions = update_saved_positions(table_.get_state(), saved_positions);
    for (auto& [segment_id, position] : saved_positions) {
      const LogPosition delay = has_changed_attributes(table_.get_state(), segment_id)
                                    ? (kAttributeIntervalFactor - 1) * options_.checkpoint_interval
                                    : 0;
      if (!is_checkpoint_due(position + delay)) continue;
      position = table_.get_state().applied_position;  // A failure waits for the next interval.
      const Status status = save_checkpoint(segment_id);
      if (status.ok()) continue;
      spdlog::warn("mask checkpoint failed: segment_id={}: {}", segment_id, get_message(status));
    }
  }
}

Status MaskCheckpointer::save_checkpoint(SegmentId segment_id) const {
  ServingState state = table_.get_state();
  const auto entry = state.segments->find(segment_id);
  if (entry == state.segments->end() || entry->second->is_corrupt()) return {};
  const pb::Segment descriptor = entry->second->get_descriptor();
  MaskCheckpoint checkpoint = entry->second->get_checkpoint_target()->make_checkpoint(
      state.applied_position, state.applied_time_ms);
  checkpoint.term = state.applied_term;
  const std::string bytes = encode_checkpoint(checkpoint);
  if (state.applied_position < table_.get_oldest_readable_position()) {
    return absl::AbortedError("the position expired while the flags were read");
  }
  state.segments.reset();  // A store outage must not keep retired segments in memory.

  Status status = write_file_atomically(cache_.get_checkpoint_path(descriptor), bytes);
  if (!table_.get_state().segments->contains(segment_id)) {
    cache_.remove_checkpoint(descriptor);  // The release may have preceded the write.
    return {};
  }
  status.Update(options_.store->put_object(get_checkpoint_key(descriptor), bytes));
  return status;
}

}  // namespace kestrel::search_node
