#include "roles/controller/planner/replica_unloading.h"

#include <set>

#include "cluster/manifest/layout.h"

namespace kestrel::planner {
namespace {

bool is_waiting_for_memory(const ClusterView& view, const std::string& name, const pb::Job& job) {
  return view.nodes.is_responsive(name) &&
         std::ranges::any_of(manifest::list_staged_partitions(job), [&](const auto* staged) {
           return view.nodes.lacks_space_for(name, *staged);
         });
}

// A replica that lags behind the job's build may yet apply an earlier job's order to unload.
bool will_keep_serving(const ClusterView& view, const std::string& name,
                       const pb::Partition& partition, const pb::Job& job) {
  if (!view.nodes.is_partition_ready(name, partition)) return false;
  const LogPosition position = view.nodes.find_status(name)->applied_position();
  return std::ranges::all_of(manifest::list_staged_partitions(job), [&](const auto* staged) {
    return staged->segments().empty() || position >= staged->segments(0).reflected_position();
  });
}

// Unloads replicas until half of them can load the replacement, so that as many serve after the
// commit as before it. Takes the lowest names, so that the partitions that an import replaces
// choose the same nodes.
void select_replicas(const ClusterView& view, const pb::Job& job, pb::Partition& partition) {
  const auto is_unloaded = [&](const std::string& name) {
    return manifest::contains_name(partition.unloaded_replicas(), name);
  };
  std::set<std::string> waiting_names;
  std::size_t responsive_count = 0;
  for (const std::string& name : partition.replicas()) {
    responsive_count += view.nodes.is_responsive(name) ? 1 : 0;
    if (!is_unloaded(name) && is_waiting_for_memory(view, name, job)) waiting_names.insert(name);
  }
  std::size_t waiting_count = waiting_names.size();
  for (const std::string& name : waiting_names) {
    if (!partition.unloaded_replicas().empty() && 2 * waiting_count <= responsive_count + 1) return;
    const auto is_other_serving = [&](const std::string& other) {
      return other != name && !is_unloaded(other) && will_keep_serving(view, other, partition, job);
    };
    if (std::ranges::any_of(partition.replicas(), is_other_serving) ||
        view.nodes.lacks_space_for(name, partition)) {
      partition.add_unloaded_replicas(name);
      --waiting_count;
    }
  }
}

void update_partition(const ClusterView& view, const pb::Job* job, pb::Partition& partition) {
  manifest::erase_matching(*partition.mutable_unloaded_replicas(), [&](const std::string& name) {
    return job == nullptr || !manifest::contains_name(partition.replicas(), name) ||
           !view.nodes.is_responsive(name);
  });
  if (job != nullptr) select_replicas(view, *job, partition);
}

}  // namespace

void update_unloaded_replicas(const ClusterView& view, pb::Manifest& manifest) {
  for (const Tier tier : kTiers) {
    for (auto& partition : *manifest::get_mutable_layout(manifest, tier).mutable_partitions()) {
      update_partition(view, manifest::find_superseding_job(manifest, partition.id()), partition);
    }
  }
}

}  // namespace kestrel::planner
