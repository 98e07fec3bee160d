#include "roles/controller/planner/partition_joiner.h"

#include <map>

#include "cluster/manifest/task_factory.h"
#include "cluster/routing/adjacency.h"
#include "cluster/routing/joining.h"
#include "roles/controller/planner/partition_size.h"
#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {
namespace {

// Joined partitions have at most this share of the partition limit, so that no split follows, and
// of their peak rows, so that partitions that were made small on purpose stay.
constexpr double kMaxJoinedShare = 0.5;
// Partitions of this mean size also join without having shrunk, because the limit has risen. All
// children of a node may then reach the first share of the limit, and some of them the second.
constexpr std::uint64_t kMinLargePartitionRows = 2'000'000;
constexpr double kMaxShareOfAllChildren = 0.9;
constexpr double kMaxShareOfSomeChildren = 0.75;
// A peak is recorded again once it has grown by this factor.
constexpr double kPeakGrowth = 1.125;
constexpr TimeMs kMaxSearchIntervalMs = 10'000;
constexpr std::uint32_t kMaxFailureCount = 3;

struct Group {
  std::vector<PartitionId> ids;
  std::uint64_t row_count = 0;  // Without masked rows.
  std::uint64_t peak_row_count = 0;
  PartitionId joined_id = 0;  // Set if the group has all children of a node.

  Group operator+(const Group& other) const {
    Group sum{ids, row_count + other.row_count, peak_row_count + other.peak_row_count};
    sum.ids.insert(sum.ids.end(), other.ids.begin(), other.ids.end());
    return sum;
  }
  bool has_shrunk(std::uint64_t max_rows) const {
    return peak_row_count > 0 && row_count <= kMaxJoinedShare * std::min(max_rows, peak_row_count);
  }
};

// Decides which groups of a tier may join.
class JoinRule {
 public:
  JoinRule(const ClusterView& view, const pb::Manifest& manifest, Tier tier)
      : manifest_(manifest),
        tier_(tier),
        pools_(view, manifest),
        row_(compute_row_footprint(tier, pools_.get_total(tier))),
        max_rows_(manifest::get_partition_max_rows(manifest, tier)),
        fitting_rows_(std::min<double>(
            max_rows_, compute_fitting_partition_rows(
                           manifest.memory_capacity(), tier, row_,
                           {pools_.get_total(Tier::kHot), pools_.get_total(Tier::kCold)}))) {}

  bool may_join(const Group& group, double max_share) const {
    return group.has_shrunk(max_rows_) ||
           (group.row_count >= kMinLargePartitionRows * group.ids.size() &&
            group.row_count <= max_share * fitting_rows_ && fits_on_replicas(group));
  }

 private:
  bool fits_on_replicas(const Group& group) const {
    const auto has_capacity = [&](const std::string& name) {
      const auto node = pools_.get_nodes().find(name);
      return node != pools_.get_nodes().end() && node->second.is_usable &&
             node->second.has_capacity_for_repair(row_ * group.row_count);
    };
    const auto& partitions = manifest::get_layout(manifest_, tier_).partitions();
    return std::ranges::all_of(group.ids, [&](PartitionId id) {
      return std::ranges::all_of(manifest::find_by_id(partitions, id)->replicas(), has_capacity);
    });
  }

  const pb::Manifest& manifest_;
  const Tier tier_;
  const ResourcePools pools_;
  const Footprint row_;
  const std::uint64_t max_rows_;
  const double fitting_rows_;  // Unlike max_rows_, it follows the free disk space.
};

// A group of one for each partition that no job or repair is changing.
std::map<PartitionId, Group> list_idle_partitions(const ClusterView& view,
                                                  const pb::Manifest& manifest, Tier tier) {
  std::map<PartitionId, Group> groups;
  for (const pb::Partition& partition : manifest::get_layout(manifest, tier).partitions()) {
    if (partition.segments().empty() || !partition.pending_replicas().empty() ||
        manifest::find_partition_job(manifest, partition.id()) != nullptr) {
      continue;
    }
    const PartitionUsage usage = view.nodes.get_usage(partition);
    groups[partition.id()] = {{partition.id()},
                              usage.row_count - std::min(usage.row_count, usage.masked_row_count),
                              partition.peak_row_count()};
  }
  return groups;
}

// Starts with each of `siblings` that may join, and adds the nearest ones that fit.
std::optional<Group> find_nearby_group(const pb::RoutingTree& tree,
                                       const std::vector<Group>& siblings, const JoinRule& rule) {
  std::vector<PartitionId> ids(siblings.size());
  std::ranges::transform(siblings, ids.begin(), [](const Group& group) { return group.ids[0]; });
  std::vector<std::vector<int>> neighbors;
  for (std::size_t index = 0; index < siblings.size(); ++index) {
    Group group = siblings[index];
    if (!rule.may_join(group, kMaxShareOfSomeChildren)) continue;
    if (neighbors.empty()) neighbors = routing::list_nearest_partitions(tree, ids, ids.size());
    for (const int neighbor : neighbors[index]) {
      if (Group sum = group + siblings[neighbor]; rule.may_join(sum, kMaxShareOfSomeChildren))
        group = std::move(sum);
    }
    if (group.ids.size() > 1) return group;
  }
  return std::nullopt;
}

std::optional<Group> find_group(const ClusterView& view, const pb::Manifest& manifest, Tier tier) {
  const pb::RoutingTree& tree = manifest::get_layout(manifest, tier).routing();
  const JoinRule rule(view, manifest, tier);
  const std::map<PartitionId, Group> idle_partitions = list_idle_partitions(view, manifest, tier);
  const bool can_join_some = routing::can_join_some_children(tree);
  for (const pb::RoutingNode& node : tree.nodes()) {
    const std::vector<PartitionId> child_ids = routing::list_distinct_children(node);
    std::vector<Group> siblings;
    Group all;
    for (const PartitionId id : child_ids) {
      const auto sibling = idle_partitions.find(id);
      if (sibling != idle_partitions.end()) all = all + siblings.emplace_back(sibling->second);
    }
    if (siblings.size() == child_ids.size() && rule.may_join(all, kMaxShareOfAllChildren)) {
      all.joined_id = node.id();
      return all;
    }
    if (!can_join_some) continue;
    if (auto group = find_nearby_group(tree, siblings, rule)) return group;
  }
  return std::nullopt;
}

void join_routing(const pb::Job& job, pb::RoutingTree& tree, pb::Manifest& manifest) {
  const std::vector<PartitionId> ids(job.joined_partition_ids().begin(),
                                     job.joined_partition_ids().end());
  routing::join_leaves(
      ids, job.partition_id(), [&] { return manifest::allocate_ids(manifest); }, tree);
}

void start_join(const ClusterView& view, Tier tier, const Group& group, pb::Manifest& manifest) {
  const pb::TierLayout& layout = manifest::get_layout(manifest, tier);
  std::vector<const pb::Partition*> partitions;
  partitions.reserve(group.ids.size());
  for (const PartitionId id : group.ids) {
    partitions.push_back(manifest::find_by_id(layout.partitions(), id));
  }
  // The nodes of the largest partition gain the fewest rows.
  std::ranges::stable_sort(partitions, std::greater(), [&](const pb::Partition* partition) {
    return view.nodes.get_usage(*partition).row_count;
  });
  pb::Job& job = manifest::add_job(manifest, pb::JOB_KIND_JOIN, view.log.time_ms);
  job.set_partition_id(group.joined_id != 0 ? group.joined_id : manifest::allocate_ids(manifest));
  for (const pb::Partition* partition : partitions) job.add_joined_partition_ids(partition->id());
  pb::Task& task = *job.add_tasks();
  task = manifest::make_join_task(manifest, tier, job.partition_id(), partitions);
  task.set_estimated_row_count(group.row_count);
  pb::RoutingTree& tree = *manifest::get_mutable_staged_layout(job, tier).mutable_routing();
  tree = layout.routing();
  join_routing(job, tree, manifest);
}

// Its partitions get no snapshot or repair while the job exists.
bool is_stuck(const ClusterView& view, const pb::Job& job) {
  return job.tasks(0).failure_count() >= kMaxFailureCount ||
         view.log.time_ms > job.started_at_ms() + 4 * kMaxLoadTimeoutMs ||
         std::ranges::any_of(manifest::list_staged_partitions(job), [&](const auto* partition) {
           return std::ranges::any_of(partition->replicas(), [&](const std::string& name) {
             return view.nodes.is_out_of_memory(name) ||
                    view.nodes.lacks_space_for(name, *partition);
           });
         });
}

}  // namespace

void PartitionJoiner::update_tier(const ClusterView& view, Tier tier, pb::Manifest& manifest) {
  Timers& timers = timers_[tier];
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  const TimeMs delay_ms = view.settings.controller_join_delay_s * 1000;
  auto& jobs = *manifest.mutable_jobs();
  const auto running = std::ranges::find_if(jobs, [&](const pb::Job& job) {
    return job.kind() == pb::JOB_KIND_JOIN && manifest::get_tier(job.tasks(0).build()) == tier;
  });
  if (running != jobs.end()) {
    if (!is_stuck(view, *running)) return;
    jobs.erase(running);
    timers = {.next_search_time_ms = now_ms + kMaxSearchIntervalMs};
  }
  if (now_ms < timers.next_search_time_ms || manifest.has_pending_import() ||
      (tier == Tier::kCold && (!manifest.handoff_requests().empty() ||
                               manifest::find_job(manifest, pb::JOB_KIND_HANDOFF) != nullptr))) {
    return;
  }
  timers.next_search_time_ms = now_ms + std::min(delay_ms, kMaxSearchIntervalMs);
  const std::optional<Group> group = find_group(view, manifest, tier);
  if (!group) return timers.due_time_ms.reset();
  if (!timers.due_time_ms) timers.due_time_ms = now_ms + delay_ms;
  if (now_ms >= *timers.due_time_ms) start_join(view, tier, *group, manifest);
}

void PartitionJoiner::update_joins(const ClusterView& view, pb::Manifest& manifest) {
  for (const Tier tier : kTiers) {
    for (auto& partition : *manifest::get_mutable_layout(manifest, tier).mutable_partitions()) {
      const std::uint64_t row_count = manifest::count_built_rows(partition);
      if (row_count > partition.peak_row_count() * kPeakGrowth) {
        partition.set_peak_row_count(row_count);
      }
    }
    update_tier(view, tier, manifest);
  }
}

void commit_join(const pb::Job& job, pb::Manifest& manifest) {
  const Tier tier = manifest::get_tier(job.tasks(0).build());
  pb::TierLayout& layout = manifest::get_mutable_layout(manifest, tier);
  // Other partitions may have been split since the job's tree was staged.
  join_routing(job, *layout.mutable_routing(), manifest);
  // A removed node's ID may be split again, so no staged tree may keep that node.
  for (pb::Job& other : *manifest.mutable_jobs()) {
    if (other.kind() == pb::JOB_KIND_IMPORT ||
        !manifest::get_staged_layout(other, tier).has_routing()) {
      continue;
    }
    pb::RoutingTree& staged = *manifest::get_mutable_staged_layout(other, tier).mutable_routing();
    const pb::RoutingNode split = *manifest::find_by_id(staged.nodes(), other.partition_id());
    staged = layout.routing();
    *staged.add_nodes() = split;
  }
  pb::Partition& joined =
      *manifest::find_by_id(*layout.mutable_partitions(), job.joined_partition_ids(0));
  joined.set_id(job.partition_id());
  *joined.mutable_segments() = manifest::get_staged_layout(job, tier).partitions(0).segments();
  joined.clear_unsplittable_row_count();
  const auto is_joined = [&](const pb::Partition& partition) {
    return std::ranges::count(job.joined_partition_ids(), partition.id()) > 0;
  };
  for (const pb::Partition& partition : layout.partitions()) {
    if (!is_joined(partition)) continue;
    joined.set_peak_row_count(joined.peak_row_count() + partition.peak_row_count());
    joined.set_search_share(joined.search_share() + partition.search_share());
    joined.set_needs_rebuild(joined.needs_rebuild() || partition.needs_rebuild());
  }
  manifest::erase_matching(*layout.mutable_partitions(), is_joined);
}

}  // namespace kestrel::planner
