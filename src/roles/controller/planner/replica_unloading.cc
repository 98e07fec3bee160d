#include "roles/controller/planner/replica_unloading.h"

#include "cluster/manifest/layout.h"

namespace kestrel::planner {
namespace {

bool is_waiting_for_memory(const ClusterView& view, const std::string& name, const pb::Job& job) {
  return view.nodes.is_responsive(name) &&
         std::ranges::any_of(job.staged_hot().partitions(), [&](const pb::Partition& staged) {
           return view.nodes.lacks_memory_for(name, staged);
         });
}

// A replica that lags behind the job's build may yet apply an earlier job's order to unload.
bool will_keep_serving(const ClusterView& view, const std::string& name,
                       const pb::Partition& partition, const pb::Job& job) {
  if (!view.nodes.is_partition_ready(name, partition)) return false;
  const LogPosition position = view.nodes.find_status(name)->applied_position();
  return std::ranges::all_of(job.staged_hot().partitions(), [&](const pb::Partition& staged) {
    return staged.segments().empty() || position >= staged.segments(0).reflected_position();
  });
}

// Takes the lowest name, so that the partitions that an import replaces choose the same node.
std::string select_replica(const ClusterView& view, const pb::Partition& partition,
                           const pb::Job& job) {
  std::string selected;
  for (const std::string& name : partition.replicas()) {
    if (!is_waiting_for_memory(view, name, job) || (!selected.empty() && selected < name)) continue;
    const auto is_other_serving = [&](const std::string& other) {
      return other != name && will_keep_serving(view, other, partition, job);
    };
    if (std::ranges::any_of(partition.replicas(), is_other_serving) ||
        view.nodes.lacks_memory_for(name, partition)) {
      selected = name;
    }
  }
  return selected;
}

}  // namespace

void update_unloaded_replicas(const ClusterView& view, pb::Manifest& manifest) {
  for (pb::Partition& partition : *manifest.mutable_hot()->mutable_partitions()) {
    const pb::Job* job = manifest::find_superseding_job(manifest, partition.id());
    const std::string& name = partition.unloaded_replica();
    if (job == nullptr) {
      partition.clear_unloaded_replica();
    } else if (!manifest::contains_name(partition.replicas(), name) ||
               !view.nodes.is_responsive(name)) {
      partition.set_unloaded_replica(select_replica(view, partition, *job));
    }
  }
}

bool needs_handoff_for_swap(const ClusterView& view, const pb::Manifest& manifest) {
  return std::ranges::any_of(manifest.hot().partitions(), [&](const pb::Partition& partition) {
    const pb::Job* job = manifest::find_superseding_job(manifest, partition.id());
    if (job == nullptr || job->tasks(0).after_position() < manifest.watermark() ||
        !partition.unloaded_replica().empty()) {
      return false;
    }
    std::vector<std::string> names(partition.replicas().begin(), partition.replicas().end());
    std::erase_if(names, [&](const std::string& name) { return view.is_node_dead(name); });
    return names.size() == 1 && is_waiting_for_memory(view, names[0], *job);
  });
}

}  // namespace kestrel::planner
