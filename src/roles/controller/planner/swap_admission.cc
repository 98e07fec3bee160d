#include "roles/controller/planner/swap_admission.h"

#include <absl/container/flat_hash_set.h>

namespace kestrel::planner {
namespace {

// A pool starts another swap only while it holds fewer rows than this twice.
constexpr std::uint64_t kMaxConcurrentSwapRows = 250'000;

std::vector<std::string> list_pool_names(const ClusterView& view, const pb::Partition& partition) {
  std::vector<std::string> pool_names;
  for (const auto* names : {&partition.replicas(), &partition.pending_replicas()}) {
    for (const std::string& name : *names) pool_names.push_back(get_memory_pool_name(view, name));
  }
  return pool_names;
}

// Counts the rows of staged and retired segments in each memory pool.
std::map<std::string, std::uint64_t> count_swap_rows(const ClusterView& view,
                                                     const pb::Manifest& manifest) {
  absl::flat_hash_set<SegmentId> segment_ids;
  for (const pb::Partition* partition : manifest::list_partitions(manifest)) {
    for (const auto& segment : partition->segments()) segment_ids.insert(segment.id());
  }
  std::map<std::string, std::uint64_t> row_counts;
  for (const pb::Job& job : manifest.jobs()) {
    for (const pb::Partition* partition : manifest::list_staged_partitions(job)) {
      for (const auto& segment : partition->segments()) {
        if (!segment_ids.insert(segment.id()).second) continue;
        for (const auto& name : list_pool_names(view, *partition)) {
          row_counts[name] += segment.row_count();
        }
      }
    }
  }
  for (const auto& node : manifest.nodes()) {
    const pb::NodeStatus* status = view.nodes.find_status(node.name());
    if (status == nullptr || !view.nodes.is_responsive(node.name())) continue;
    for (const auto& segment : status->segments()) {
      if (segment_ids.contains(segment.segment_id())) continue;
      row_counts[get_memory_pool_name(view, node.name())] += segment.row_count();
    }
  }
  return row_counts;
}

}  // namespace

bool SwapAdmission::admit_rewrite(const pb::Partition& nodes) const {
  auto row_counts = count_swap_rows(view_, manifest_);
  return std::ranges::all_of(list_pool_names(view_, nodes), [&](const std::string& name) {
    return row_counts[name] < kMaxConcurrentSwapRows;
  });
}

bool SwapAdmission::admit_handoff(const pb::Partition& committed, const pb::Partition& output) {
  if (!pools_) pools_.emplace(view_, manifest_);
  Footprint footprint;
  for (const pb::Segment& segment : output.segments()) {
    footprint += measure_segment(view_, Tier::kCold, output, segment);
  }
  const std::vector<std::string> pool_names = list_pool_names(view_, committed);
  for (const auto& [name, node] : pools_->get_nodes()) {
    const ResourcePool& pool = *node.memory;
    const double required_bytes = pool.get_used_bytes() + pool.staged_bytes[Tier::kHot] +
                                  pool.staged_bytes[Tier::kCold] + footprint.memory_bytes;
    // A swap that is stuck may itself be waiting for the memory that the handoff frees.
    if (node.tier == Tier::kHot && pool.staged_bytes[Tier::kHot] > 0 &&
        required_bytes > pool.capacity_bytes && view_.nodes.is_responsive(name) &&
        !view_.nodes.is_out_of_memory(name) && !view_.is_node_stalled(name) &&
        manifest::contains_name(pool_names, get_memory_pool_name(view_, name))) {
      return false;
    }
  }
  pools_->add_staged_bytes(Tier::kCold, committed, footprint.memory_bytes);
  return true;
}

}  // namespace kestrel::planner
