#include "simulation/simulated_search_node.h"

namespace kestrel::simulation {

pb::ReadResponse SimulatedSearchNode::answer_read(const pb::ReadRequest& request) {
  // Stands for the wait of a real node for the read position.
  follow_log();
  pb::ReadResponse response;
  response.set_applied_position(get_state().position);
  response.set_applied_time_ms(get_state().time_ms);
  for (const pb::SegmentTarget& target : request.targets()) {
    const pb::TargetOutcome outcome = admit_target(target.segment_id(), request);
    response.add_outcomes(outcome);
    const int previous_count = response.images_size();
    if (outcome == pb::TARGET_OUTCOME_COMPLETE) {
      LoadedSegment& segment = segments_.at(target.segment_id());
      replay_uploads(segment);
      for (const LogPosition row : segment.rows) {
        if ((is_hot() && row <= request.watermark()) || row > request.read_position() ||
            cluster_.history.is_masked(row, segment.assignment.segment.reflected_position(),
                                       request.read_position())) {
          continue;
        }
        pb::Image& image = *response.add_images();
        image.set_image_id(cluster_.history.get_row(row).image_id);
        image.set_position(row);
      }
    }
    if (request.has_count()) response.add_image_counts(response.images_size() - previous_count);
  }
  if (request.has_count()) response.clear_images();
  return response;
}

pb::ProbeResponse SimulatedSearchNode::answer_probe() const {
  pb::ProbeResponse response;
  response.set_applied_position(get_state().position);
  response.set_applied_time_ms(get_state().time_ms);
  for (const auto& [id, segment] : segments_) {
    if (get_time_ms() >= segment.ready_time_ms) response.add_ready_segment_ids(id);
  }
  return response;
}

void SimulatedSearchNode::handle_tick() {
  status_.clear_segments();
  const auto tier = is_hot() ? Tier::kHot : Tier::kCold;
  for (const auto& assignment :
       search_node::list_assignments(get_state().manifest, tier, get_name())) {
    const SegmentId id = assignment.segment.id();
    if (!segments_.contains(id) && !load_segment(assignment)) continue;
    segments_[id].release_time_ms = get_time_ms() + cluster_.scheduler.draw_option({1, 3000});
  }
  std::erase_if(segments_,
                [&](const auto& entry) { return get_time_ms() >= entry.second.release_time_ms; });
  for (auto& [id, segment] : segments_) {
    replay_uploads(segment);
    pb::SegmentStatus& status = *status_.add_segments();
    status.set_segment_id(id);
    status.set_partition_id(segment.assignment.partition_id);
    status.set_is_ready(get_time_ms() >= segment.ready_time_ms);
    if (is_hot() && status.is_ready()) evict_rows(segment, status);
    status.set_row_count(segment.rows.size());
  }
}

bool SimulatedSearchNode::load_segment(const search_node::SegmentAssignment& assignment) {
  const pb::Segment& descriptor = assignment.segment;
  Rows rows;
  if (descriptor.has_index_file()) {
    const auto object = cluster_.objects.find(descriptor.index_file().key());
    if (object == cluster_.objects.end()) return false;
    rows = object->second[assignment.partition_id];
  }
  Scheduler& scheduler = cluster_.scheduler;
  const TimeMs load_time_ms = scheduler.draw_between(0, scheduler.draw_option({100, 100, 2000}));
  segments_[descriptor.id()] = {assignment, routing::Router::create(*assignment.routing).value(),
                                std::move(rows), descriptor.reflected_position(),
                                get_time_ms() + load_time_ms};
  return true;
}

void SimulatedSearchNode::replay_uploads(LoadedSegment& segment) const {
  const RecordHistory& history = cluster_.history;
  if (!is_hot() || segment.applied_position >= get_state().position) return;
  for (const auto row :
       history.list_uploaded_rows(segment.applied_position, get_state().position)) {
    const PartitionId partition_id = segment.router->assign_partition(history.get_row(row).vector);
    if (partition_id == segment.assignment.partition_id) segment.rows.push_back(row);
  }
  segment.applied_position = get_state().position;
}

// Unlike a real node, it does not wait for the reads that pinned an earlier watermark.
void SimulatedSearchNode::evict_rows(LoadedSegment& segment, pb::SegmentStatus& status) {
  const LogPosition watermark = get_state().manifest->watermark();
  if (segment.evicted_position < watermark && cluster_.scheduler.draw_between(0, 3) == 0) {
    segment.evicted_position = watermark;
    const std::size_t row_count =
        std::erase_if(segment.rows, [&](LogPosition row) { return row <= watermark; });
    segment.evicted_row_count += row_count;
    cluster_.scheduler.counters["evicted_rows"] += row_count;
  }
  status.set_evicted_position(segment.evicted_position);
  status.set_evicted_row_count(segment.evicted_row_count);
}

pb::TargetOutcome SimulatedSearchNode::admit_target(SegmentId segment_id,
                                                    const pb::ReadRequest& request) const {
  if (request.read_position() > get_state().position) return pb::TARGET_OUTCOME_LAGGING;
  const auto entry = segments_.find(segment_id);
  if (entry == segments_.end() || get_time_ms() < entry->second.ready_time_ms ||
      request.watermark() < entry->second.evicted_position) {
    return pb::TARGET_OUTCOME_NOT_HELD;
  }
  // A real node refuses these too, but a correct gateway never asks.
  const pb::Segment& descriptor = entry->second.assignment.segment;
  check_property(request.read_position() >= descriptor.reflected_position() &&
                     request.watermark() >= descriptor.after_position(),
                 "a read precedes its segment: segment_id={}", segment_id);
  return pb::TARGET_OUTCOME_COMPLETE;
}

}  // namespace kestrel::simulation
