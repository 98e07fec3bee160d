#include "roles/controller/planner/blocked_jobs.h"

#include <fmt/ranges.h>

#include "base/version.h"
#include "cluster/manifest/append.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/job_phase.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {
namespace {

constexpr TimeMs kFirstHandoffBackoffMs = 2000;
constexpr TimeMs kFirstRewriteBackoffMs = 30'000;
constexpr int kMaxCancellationCount = 10;
constexpr double kFirstHandoffShare = 0.125;
constexpr int kMaxHandoffShareDoublings = 2;

// Also true if every replica is dead and placement has found no room for another.
bool is_refused(const ClusterView& view, const pb::Partition& partition) {
  return std::ranges::all_of(list_loading_nodes(view, partition), [&](const std::string& name) {
    return view.refuses_partition(name, partition) ||
           manifest::contains_name(partition.unloaded_replicas(), name);
  });
}

bool is_stalled(const ClusterView& view, const pb::Partition& partition) {
  return std::ranges::all_of(list_loading_nodes(view, partition), [&](const std::string& name) {
    return view.is_node_stalled(name) && !view.nodes.is_partition_ready(name, partition);
  });
}

// True if a replica of `output` lacks space for no more imported cold rows than the commit frees.
bool fits_after_import(const ClusterView& view, const pb::Manifest& manifest, const pb::Job& job,
                       const pb::Partition& output) {
  return std::ranges::any_of(list_loading_nodes(view, output), [&](const std::string& name) {
    std::uint64_t freed_row_count = 0;
    for (const pb::Partition& partition : manifest.cold().partitions()) {
      if (!manifest::contains_name(partition.replicas(), name)) continue;
      freed_row_count += manifest::count_built_rows(partition);
    }
    std::uint64_t refused_row_count = 0;
    for (const pb::Partition& partition : job.staged_cold().partitions()) {
      if (!view.nodes.lacks_space_for(name, partition)) continue;
      refused_row_count += manifest::count_built_rows(partition);
    }
    return refused_row_count <= freed_row_count;
  });
}

// True if a hot node that is no replica of `output` could hold it.
bool fits_on_another_hot_node(const ClusterView& view, const pb::Manifest& manifest,
                              const pb::Partition& output) {
  const Footprint footprint = measure_segment(view, Tier::kHot, output, output.segments(0));
  const ResourcePools pools(view, manifest);
  return std::ranges::any_of(pools.get_nodes(), [&](const auto& entry) {
    const auto& [name, node] = entry;
    return node.tier == Tier::kHot && node.is_usable && view.nodes.is_responsive(name) &&
           !manifest::contains_name(output.replicas(), name) && node.has_capacity_for(footprint);
  });
}

std::string describe_node(const ClusterView& view, const std::string& name,
                          const pb::Partition& output) {
  for (const pb::Segment& segment : output.segments()) {
    const pb::SegmentStatus* status = view.nodes.find_segment(name, segment.id());
    if (status != nullptr && status->is_out_of_memory()) return name + " lacks memory";
    if (status != nullptr && status->is_out_of_disk()) {
      return fmt::format("{} lacks disk space (required_bytes={} free_bytes={})", name,
                         segment.index_file().size_bytes(),
                         view.nodes.find_status(name)->disk_free_bytes());
    }
  }
  return name + " finishes no load (see its log)";
}

std::string describe_job(const ClusterView& view, const pb::Job& job, Tier tier,
                         const pb::Partition& output) {
  std::vector<std::string> reasons;
  for (const std::string& name : list_loading_nodes(view, output)) {
    reasons.push_back(describe_node(view, name, output));
  }
  if (reasons.empty()) reasons.emplace_back("no running node has the memory and disk space");
  return fmt::format(
      "{} is blocked at {} partition_id={} with row_count={}: {}; add {} nodes or {}",
      manifest::get_job_kind_name(job.kind()), get_tier_name(tier),
      job.partition_id() != 0 ? job.partition_id() : output.id(),
      manifest::count_built_rows(output), fmt::join(reasons, ", "), get_tier_name(tier),
      job.kind() == pb::JOB_KIND_IMPORT ? "run `kestrel import --abort`" : "delete images");
}

// Returns an empty string unless a task of `job` waits for the upgrade of a node.
std::string describe_awaited_upgrade(const ClusterView& view, const pb::Manifest& manifest,
                                     const pb::Job& job) {
  for (const Tier tier : kTiers) {
    const pb::NodeStatus* node = find_outdated_node(view, manifest, tier);
    if (node != nullptr && std::ranges::any_of(job.tasks(), [&](const pb::Task& task) {
          return task.has_build() && !task.has_result() && manifest::get_tier(task.build()) == tier;
        })) {
      return fmt::format("{} job_id={} is blocked: {} runs an earlier release; upgrade it",
                         manifest::get_job_kind_name(job.kind()), job.id(), node->name());
    }
  }
  return "";
}

// A job of the partition, a snapshot without the handed-off rows, or a move comes first.
bool needs_handoff_to_load(const ClusterView& view, const pb::Manifest& manifest,
                           const pb::Partition& partition) {
  const auto refuses = [&](const auto& name) { return view.refuses_partition(name, partition); };
  return std::ranges::any_of(partition.replicas(), refuses) && is_refused(view, partition) &&
         std::ranges::all_of(partition.pending_replicas(), refuses) &&
         partition.segments(0).after_position() == manifest.watermark() &&
         manifest::find_partition_job(manifest, partition.id()) == nullptr &&
         view.nodes.get_usage(partition).row_count <=
             std::max(manifest.partition_max_rows(), 2 * partition.unsplittable_row_count());
}

}  // namespace

pb::Partition select_new_segments(const pb::Manifest& manifest, pb::Partition staged) {
  if (const auto* committed = manifest::find_by_id(manifest.cold().partitions(), staged.id())) {
    manifest::erase_matching(*staged.mutable_segments(), [&](const pb::Segment& segment) {
      return manifest::find_by_id(committed->segments(), segment.id()) != nullptr;
    });
  }
  return staged;
}

std::vector<std::string> list_loading_nodes(const ClusterView& view,
                                            const pb::Partition& partition) {
  std::vector<std::string> names;
  std::ranges::copy_if(partition.replicas(), std::back_inserter(names),
                       [&](const std::string& name) { return !view.is_node_dead(name); });
  if (!names.empty()) return names;
  return {partition.pending_replicas().begin(), partition.pending_replicas().end()};
}

bool needs_commit_to_load(const ClusterView& view, const pb::Manifest& manifest, const pb::Job& job,
                          const pb::Partition& output) {
  if (manifest::extends_partitions(job) || job.kind() == pb::JOB_KIND_JOIN ||
      !is_refused(view, output)) {
    return false;
  }
  if (job.kind() == pb::JOB_KIND_IMPORT) {
    return manifest::find_by_id(job.staged_hot().partitions(), output.id()) != nullptr
               ? !list_loading_nodes(view, output).empty()
               : fits_after_import(view, manifest, job, output);
  }
  // The cancellation of a hot split starts a handoff, which cannot be undone. A sole replica cannot
  // unload the source, so its splits would be committed unloaded routinely; it gets the handoff.
  if (job.staged_hot().partitions_size() > 1 && output.replicas_size() > 1 &&
      fits_on_another_hot_node(view, manifest, output)) {
    return true;
  }
  const pb::TierLayout& layout =
      manifest::get_layout(manifest, manifest::get_tier(job.tasks(0).build()));
  return is_refused(view, *manifest::find_by_id(layout.partitions(), job.partition_id()));
}

const pb::NodeStatus* find_outdated_node(const ClusterView& view, const pb::Manifest& manifest,
                                         Tier tier) {
  // Once the level has risen, the cluster refuses such a node.
  if (manifest.feature_level() >= kFeatureLevel) return nullptr;
  for (const auto* node : view.nodes.list_nodes(get_tier_name(tier), view.get_node_timeout_ms())) {
    if (node->feature_level() < kFeatureLevel) return node;
  }
  return nullptr;
}

void BlockedJobs::record_commits(const pb::Manifest& manifest) {
  if (std::exchange(watermark_, manifest.watermark()) != manifest.watermark()) {
    for (auto& [id, backoff] : backoffs_) {
      if (manifest::find_by_id(manifest.cold().partitions(), id) == nullptr) {
        backoff.retry_time_ms = 0;
      }
      if (id != kHandoffId) continue;
      --backoff.cancellation_count;
      backoff.message.clear();
    }
  }
  std::erase_if(backoffs_, [&](const auto& entry) {
    if (entry.first == kHandoffId) return entry.second.cancellation_count == 0;
    return std::ranges::none_of(manifest::list_partitions(manifest), [&](const auto* partition) {
      return manifest::find_by_id(partition->segments(), entry.second.segment_id) != nullptr;
    });
  });
}

void BlockedJobs::record_cancellation(const ClusterView& view, const pb::Job& job,
                                      std::string message, pb::Manifest& manifest) {
  Backoff& backoff = backoffs_[job.partition_id()];
  const bool is_handoff = job.kind() == pb::JOB_KIND_HANDOFF;
  const TimeMs first_delay_ms = is_handoff ? kFirstHandoffBackoffMs : kFirstRewriteBackoffMs;
  // Each plan cancels the job again until the log has committed one of those plans.
  if (std::exchange(backoff.job_id, job.id()) != job.id()) {
    backoff.retry_time_ms =
        view.nodes.get_observed_time_ms() +
        std::min(first_delay_ms << backoff.cancellation_count, kMaxLoadTimeoutMs);
    backoff.cancellation_count = std::min(backoff.cancellation_count + 1, kMaxCancellationCount);
  }
  backoff.message = std::move(message);
  if (is_handoff) return;
  const Tier tier = manifest::get_tier(job.tasks(0).build());
  pb::Partition& partition = *manifest::find_by_id(
      *manifest::get_mutable_layout(manifest, tier).mutable_partitions(), job.partition_id());
  partition.set_needs_rebuild(true);
  backoff.segment_id = partition.segments(0).id();
  lacks_hot_memory_ |= tier == Tier::kHot;
}

void BlockedJobs::cancel_jobs(const ClusterView& view, pb::Manifest& manifest) {
  record_commits(manifest);
  lacks_hot_memory_ = std::ranges::any_of(manifest.hot().partitions(), [&](const auto& partition) {
    return needs_handoff_to_load(view, manifest, partition);
  });
  waiting_job_messages_.clear();
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& job) {
    // A join is optional, and PartitionJoiner cancels it.
    if (job.kind() == pb::JOB_KIND_JOIN) return false;
    std::string message = describe_awaited_upgrade(view, manifest, job);
    for (const Tier tier : kTiers) {
      for (const pb::Partition& staged : manifest::get_staged_layout(job, tier).partitions()) {
        if (!is_refused(view, staged) && !is_stalled(view, staged)) continue;
        const pb::Partition output = select_new_segments(manifest, staged);
        const bool lacks_space = is_refused(view, output);
        if (lacks_space ? needs_commit_to_load(view, manifest, job, output)
                        : !is_stalled(view, output)) {
          continue;
        }
        message = describe_job(view, job, tier, output);
        // Another build helps neither a stalled node nor a tier without nodes.
        if (lacks_space && job.kind() != pb::JOB_KIND_IMPORT &&
            !view.nodes.list_nodes(get_tier_name(tier), kUnresponsiveTimeoutMs).empty()) {
          record_cancellation(view, job, std::move(message), manifest);
          return true;
        }
      }
    }
    if (!message.empty()) waiting_job_messages_.push_back(std::move(message));
    return false;
  });
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  if (lacks_hot_memory_ || manifest::count_pending_builds(manifest) > 0) shortage_time_ms_ = now_ms;
  if (now_ms > shortage_time_ms_ + 2 * kRefusalTimeoutMs) shortage_handoff_count_ = 0;
}

bool BlockedJobs::is_backing_off(const ClusterView& view, PartitionId id) const {
  const auto backoff = backoffs_.find(id);
  return backoff != backoffs_.end() &&
         view.nodes.get_observed_time_ms() < backoff->second.retry_time_ms;
}

int BlockedJobs::count_handoff_halvings() const {
  const auto backoff = backoffs_.find(kHandoffId);
  return backoff == backoffs_.end() ? 0 : backoff->second.cancellation_count;
}

double BlockedJobs::take_handoff_share(const ClusterView& view) {
  if (!std::exchange(lacks_hot_memory_, false) || view.has_hot_outage) return 0;
  return kFirstHandoffShare * (1 << std::min(shortage_handoff_count_++, kMaxHandoffShareDoublings));
}

std::vector<std::string> BlockedJobs::list_messages() const {
  std::vector<std::string> messages = waiting_job_messages_;
  for (const auto& [id, backoff] : backoffs_) {
    if (!backoff.message.empty()) messages.push_back(backoff.message);
  }
  return messages;
}

}  // namespace kestrel::planner
