#include "roles/controller/planner/eviction.h"

#include "cluster/manifest/requests.h"

namespace kestrel::planner {
namespace {

void record_eviction(const ClusterView& view, pb::Partition& partition) {
  // Each update of the manifest reaches every node, so deletes are recorded only in batches.
  pb::Segment& snapshot = *partition.mutable_segments(0);
  const std::uint64_t min_row_count = std::max<std::uint64_t>(100, snapshot.row_count() / 256);
  LogPosition position = UINT64_MAX;
  std::uint64_t row_count = UINT64_MAX;
  for (const std::string& name : partition.replicas()) {
    const pb::SegmentStatus* status = view.nodes.find_segment(name, snapshot.id());
    if (!view.nodes.is_responsive(name)) continue;
    if (status == nullptr) return;
    position = std::min(position, status->evicted_position());
    row_count = std::min(row_count, status->evicted_row_count());
  }
  if (position == UINT64_MAX || (position <= manifest::get_evicted_position(snapshot) &&
                                 row_count < snapshot.evicted_row_count() + min_row_count)) {
    return;
  }
  snapshot.set_evicted_position(std::max(snapshot.evicted_position(), position));
  snapshot.set_evicted_row_count(std::max(snapshot.evicted_row_count(), row_count));
}

}  // namespace

void record_evictions(const ClusterView& view, pb::Manifest& manifest) {
  for (pb::Partition& partition : *manifest.mutable_hot()->mutable_partitions()) {
    record_eviction(view, partition);
  }
}

bool needs_snapshot_for_memory(const ClusterView& view, const pb::Manifest& manifest,
                               const pb::Partition& partition) {
  const pb::Segment& snapshot = partition.segments(0);
  if (snapshot.after_position() >= manifest.watermark()) return false;
  const auto is_blocked = [&](const std::string& name) {
    const pb::SegmentStatus* status = view.nodes.find_segment(name, snapshot.id());
    return view.nodes.is_responsive(name) && view.nodes.is_out_of_memory(name) &&
           status != nullptr && (!status->is_ready() || status->reusable_memory_bytes() > 0);
  };
  return std::ranges::any_of(partition.replicas(), is_blocked) ||
         std::ranges::any_of(partition.pending_replicas(), is_blocked);
}

}  // namespace kestrel::planner
