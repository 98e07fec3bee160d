// A model of a hot or cold node: it loads the segments that the manifest assigns to it, replays the
// log on them, and answers count and list reads.
#pragma once

#include "cluster/proto/search.pb.h"
#include "cluster/routing/router.h"
#include "roles/search_node/segment_assignment.h"
#include "simulation/simulated_node.h"

namespace kestrel::simulation {

class SimulatedSearchNode final : public SimulatedNode {
 public:
  using SimulatedNode::SimulatedNode;

  pb::ReadResponse answer_read(const pb::ReadRequest& request);
  pb::ProbeResponse answer_probe() const;

 private:
  struct LoadedSegment {
    search_node::SegmentAssignment assignment;
    std::shared_ptr<const routing::Router> router;
    Rows rows;
    LogPosition applied_position = 0;
    TimeMs ready_time_ms = 0;
    TimeMs release_time_ms = 0;
    LogPosition evicted_position = 0;
    std::uint64_t evicted_row_count = 0;
  };

  void reset_state() override { segments_.clear(); }
  void handle_tick() override;
  bool is_hot() const { return status_.role() == "hot"; }
  // Returns false if the segment's object is missing.
  bool load_segment(const search_node::SegmentAssignment& assignment);
  void replay_uploads(LoadedSegment& segment) const;
  void evict_rows(LoadedSegment& segment, pb::SegmentStatus& status);
  pb::TargetOutcome admit_target(SegmentId segment_id, const pb::ReadRequest& request) const;

  std::map<SegmentId, LoadedSegment> segments_;
};

}  // namespace kestrel::simulation
