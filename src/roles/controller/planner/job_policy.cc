#include "roles/controller/planner/job_policy.h"

#include <numeric>
#include <optional>

#include "base/bytes.h"
#include "cluster/manifest/append.h"
#include "cluster/manifest/expiry.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/retention.h"
#include "cluster/manifest/task_factory.h"
#include "index/common/format_version.h"
#include "roles/controller/planner/capacity.h"
#include "roles/controller/planner/eviction.h"
#include "roles/controller/planner/handoff_shuffle.h"

namespace kestrel::planner {
namespace {

// Rows may exceed handoff.age_days by this fraction: 7.5 days at the default age.
constexpr double kHandoffBatchFraction = 0.05;
constexpr TimeMs kMinHandoffBatchMs = 1000;
constexpr double kMinMemoryHandoffStepShare = 0.125;
constexpr std::uint64_t kMinHalvedHandoffPositions = 1000;
constexpr std::uint64_t kMinHandoffStepPositions = 1'000'000;
// The log positions that a node may have to read for one segment, before staggering. It does so
// only if the segment's deltas or mask checkpoint are lost, or for an empty snapshot, which has
// none.
constexpr std::uint64_t kEmptySnapshotReplayPositions = 16'000'000;
constexpr std::uint64_t kReplayPositions = 512'000'000;
// The derived hot.max_replay_rows: about a minute of linking, within these two bounds.
constexpr std::uint64_t kReplayRowsPerThread = 1'000'000;
constexpr std::uint64_t kRowsPerReplayedRow = 8;
constexpr std::uint64_t kMinReplayRows = 500'000;
constexpr std::uint64_t kMinPurgedRows = 1000;
constexpr double kMaxMaskedFraction = 0.2;
// The other cold segments are merged once they have this fraction of the base one's rows, before
// staggering.
constexpr double kMergeFraction = 0.125;
// Files of an older format, or behind refresh_position, are rebuilt only while fewer jobs run.
constexpr int kMaxJobsForMigration = 4;

// Scales a threshold by a factor in [0.5, 1.5) that is fixed for the partition. All partitions grow
// and age at the same rate, so their rewrites would otherwise fall due together.
double stagger_threshold(double threshold, const pb::Partition& partition) {
  constexpr std::uint64_t kStepCount = 1024;
  return threshold *
         (0.5 + static_cast<double>(mix_bits(partition.id()) % kStepCount) / kStepCount);
}

std::uint64_t count_hot_rows(const ClusterView& view, const pb::Manifest& manifest) {
  std::uint64_t row_count = 0;
  for (const auto& partition : manifest.hot().partitions()) {
    row_count += view.nodes.get_usage(partition).row_count;
  }
  return row_count;
}

bool has_handed_off_rows(const pb::Manifest& manifest, const pb::Partition& partition) {
  return manifest::get_evicted_position(partition.segments(0)) < manifest.watermark();
}

// The rows in hot memory, handed-off ones included, beyond the capacity less the headroom.
std::uint64_t count_excess_hot_rows(const ClusterView& view, const pb::Manifest& manifest) {
  const std::uint64_t threshold_rows =
      manifest.hot_capacity_rows() - get_hot_headroom_rows(manifest);
  return std::max(count_hot_rows(view, manifest), threshold_rows) - threshold_rows;
}

// A restarted node links the rows that all its partitions have received since their snapshots.
std::uint64_t get_max_replay_rows(const ClusterView& view, const pb::Partition& partition) {
  if (view.settings.hot_max_replay_rows > 0) return view.settings.hot_max_replay_rows;
  std::uint64_t row_count = partition.segments(0).row_count() / kRowsPerReplayedRow;
  for (const std::string& name : partition.replicas()) {
    const pb::NodeStatus* node = view.nodes.find_status(name);
    if (node == nullptr || node->segments().empty()) continue;
    row_count =
        std::min(row_count, kReplayRowsPerThread * node->thread_count() / node->segments_size());
  }
  return std::max(row_count, kMinReplayRows);
}

bool needs_snapshot(const ClusterView& view, const pb::Manifest& manifest,
                    const pb::Partition& partition, std::uint64_t row_count) {
  const pb::Segment& snapshot = partition.segments(0);
  // From 50% to 100% of the limit.
  const double max_replay_rows =
      get_max_replay_rows(view, partition) * (0.25 + stagger_threshold(0.5, partition));
  const std::uint64_t max_replay_positions =
      snapshot.has_index_file() ? kReplayPositions : kEmptySnapshotReplayPositions;
  // upload_limit counts every upload since the oldest snapshot, even if it is counted in a newer
  // snapshot too. When the limit is near, that error must stay below the headroom.
  const std::uint64_t margin_rows = get_hot_headroom_rows(manifest) / 2;
  const std::uint64_t upload_count = view.log.uploaded_image_count;
  return manifest::is_snapshot_outdated(manifest, snapshot) ||
         row_count + snapshot.evicted_row_count() > snapshot.row_count() + max_replay_rows ||
         view.log.position >
             snapshot.through_position() + stagger_threshold(max_replay_positions, partition) ||
         (upload_count > snapshot.uploaded_image_count() + margin_rows &&
          upload_count + 2 * margin_rows > manifest.upload_limit());
}

bool has_older_format(Tier tier, const pb::Partition& partition) {
  return std::ranges::any_of(partition.segments(), [&](const pb::Segment& segment) {
    return segment.has_index_file() && segment.format_version() < index::kFormatVersion[tier];
  });
}

std::optional<pb::JobKind> select_rewrite(const ClusterView& view, const pb::Manifest& manifest,
                                          Tier tier, const pb::Partition& partition) {
  if (partition.segments().empty()) return std::nullopt;
  const PartitionUsage usage = view.nodes.get_usage(partition);
  if (usage.row_count > std::max(manifest::get_partition_max_rows(manifest, tier),
                                 2 * partition.unsplittable_row_count())) {
    return pb::JOB_KIND_SPLIT;
  }
  const pb::Segment& first = partition.segments(manifest::find_base_segment_index(partition));
  // Evicted rows are still in the snapshot's file and its deltas.
  const std::uint64_t stored_row_count = usage.row_count + first.evicted_row_count();
  if (partition.needs_rebuild() || view.nodes.has_corrupt_object(partition) ||
      usage.masked_row_count + first.evicted_row_count() >
          std::max<std::uint64_t>(kMinPurgedRows, stored_row_count * kMaxMaskedFraction)) {
    return pb::JOB_KIND_REBUILD;
  }
  if (tier == Tier::kHot) {
    if (needs_snapshot(view, manifest, partition, usage.row_count)) return pb::JOB_KIND_SNAPSHOT;
  } else if (usage.row_count >
                 first.row_count() * (1 + stagger_threshold(kMergeFraction, partition)) &&
             usage.row_count <= get_build_limit_rows(view, manifest, tier)) {
    return pb::JOB_KIND_MERGE;
  } else if (view.log.position >
             first.reflected_position() + stagger_threshold(kReplayPositions, partition)) {
    return pb::JOB_KIND_REBUILD;
  }
  if (manifest.jobs_size() >= kMaxJobsForMigration) return std::nullopt;
  if (manifest::find_replay_position(partition) < manifest.refresh_position())
    return pb::JOB_KIND_REBUILD;
  if (manifest.handoff_requests().empty() &&
      manifest.feature_level() >= manifest::kCellFormatLevel && has_older_format(tier, partition)) {
    return pb::JOB_KIND_REBUILD;
  }
  return std::nullopt;
}

void start_rewrites(const ClusterView& view, Tier tier, const BlockedJobs& blocked_jobs,
                    pb::Manifest& manifest) {
  for (auto& partition : *manifest::get_mutable_layout(manifest, tier).mutable_partitions()) {
    if (manifest::find_partition_job(manifest, partition.id()) != nullptr) continue;
    if (blocked_jobs.is_backing_off(view, partition.id())) continue;
    std::optional<pb::JobKind> kind = select_rewrite(view, manifest, tier, partition);
    if (!kind && tier == Tier::kHot && needs_snapshot_for_memory(view, manifest, partition)) {
      kind = pb::JOB_KIND_SNAPSHOT;
    }
    if (!kind) continue;
    partition.set_needs_rebuild(false);
    pb::Job& job = manifest::add_job(manifest, *kind, view.log.time_ms);
    job.set_partition_id(partition.id());
    pb::Task& task = *job.add_tasks();
    task = manifest::make_rewrite_task(manifest, tier, partition, kind == pb::JOB_KIND_SPLIT);
    task.set_estimated_row_count(view.nodes.get_usage(partition).row_count);
  }
}

LogPosition get_hot_start_position(const pb::Manifest& manifest) {
  return manifest::skip_unused_positions(manifest, manifest.watermark());
}

void request_handoff_by_age(const ClusterView& view, pb::Manifest& manifest) {
  // A watermark above the reserved positions would make every row of a later import cold.
  if (view.log.uploaded_image_count == 0 &&
      manifest.imported_through_position() < manifest.reserved_position_count()) {
    return;
  }
  const TimeMs age_ms = convert_days_to_ms(view.settings.handoff_age_days);
  const TimeMs batch_ms = std::max<TimeMs>(age_ms * kHandoffBatchFraction, kMinHandoffBatchMs);
  const TimeMs cutoff_time_ms = view.log.time_ms - age_ms;
  if (manifest.watermark_time_ms() + batch_ms > cutoff_time_ms) return;
  manifest::request_handoff_before_time(manifest, cutoff_time_ms, view.log.position).IgnoreError();
}

// Assumes that rows are spread evenly over positions. If they are not, another handoff follows.
void request_handoff_of_share(const ClusterView& view, double share, pb::Manifest& manifest) {
  if (share == 0) return;
  const LogPosition start_position = get_hot_start_position(manifest);
  const std::uint64_t position_count = (view.log.position - start_position) * share;
  const LogPosition position = std::min(start_position + position_count + 1, view.log.position);
  manifest::request_handoff_to_position(manifest, position, view.log.position).IgnoreError();
}

void request_handoff_by_memory(const ClusterView& view, pb::Manifest& manifest) {
  const std::uint64_t excess_rows = count_excess_hot_rows(view, manifest);
  // The previous handoff may not have freed its memory yet.
  if (excess_rows == 0 ||
      std::ranges::any_of(manifest.hot().partitions(), [&](const auto& partition) {
        return has_handed_off_rows(manifest, partition);
      })) {
    return;
  }
  // A request cannot be withdrawn, so a larger excess takes several: lost capacity may return.
  const std::uint64_t headroom_rows = get_hot_headroom_rows(manifest);
  const double row_count = count_hot_rows(view, manifest);
  const double step_rows = std::max<double>(headroom_rows, row_count * kMinMemoryHandoffStepShare);
  request_handoff_of_share(
      view, (std::min<double>(excess_rows, step_rows) + headroom_rows / 2.0) / row_count, manifest);
}

// The partition limit falls when the largest builder stops. A split then fits the others.
void cancel_oversized_hot_rewrites(const ClusterView& view, pb::Manifest& manifest) {
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& job) {
    pb::Partition* partition =
        manifest::find_by_id(*manifest.mutable_hot()->mutable_partitions(), job.partition_id());
    if (partition == nullptr || job.kind() == pb::JOB_KIND_SPLIT ||
        !job.tasks(0).has_exceeded_memory() ||
        select_rewrite(view, manifest, Tier::kHot, *partition) != pb::JOB_KIND_SPLIT) {
      return false;
    }
    partition->set_needs_rebuild(true);
    return true;
  });
}

// A hot partition is one snapshot. If identical vectors keep it from being split and no builder can
// hold it, only a handoff makes it smaller.
void request_handoff_for_oversized_partition(const ClusterView& view, pb::Manifest& manifest) {
  const std::uint64_t limit_rows = get_build_limit_rows(view, manifest, Tier::kHot);
  if (std::ranges::none_of(manifest.jobs(), [&](const pb::Job& job) {
        const pb::Task& task = job.tasks(0);
        return task.build().is_hot() && task.has_exceeded_memory() &&
               task.after_position() == manifest.watermark() &&
               task.estimated_row_count() > limit_rows;
      })) {
    return;
  }
  manifest::request_handoff_to_position(
      manifest, std::midpoint(view.log.position, get_hot_start_position(manifest)),
      view.log.position)
      .IgnoreError();
}

void start_handoff(const ClusterView& view, int halving_count, pb::Manifest& manifest) {
  pb::HandoffRequest request =
      *std::ranges::min_element(manifest.handoff_requests(), {}, &pb::HandoffRequest::max_position);
  // A large request advances in steps, between which cold partitions split, so that no build
  // exceeds a builder's memory.
  const std::uint64_t step = std::max(manifest::get_partition_max_rows(manifest, Tier::kCold) *
                                          manifest.cold().partitions_size() / 2,
                                      kMinHandoffStepPositions);
  const LogPosition start_position =
      std::min(get_hot_start_position(manifest), request.max_position());
  const std::uint64_t position_count = std::min(request.max_position() - start_position, step);
  request.set_max_position(start_position +
                           std::min(position_count, std::max(position_count >> halving_count,
                                                             kMinHalvedHandoffPositions)));
  plan_shuffle(view, manifest, request,
               manifest::add_job(manifest, pb::JOB_KIND_HANDOFF, view.log.time_ms));
}

// Removes the cold rewrites that a requested handoff should not wait for: those that keep failing,
// and those that have not started. Of the latter it keeps splits, repairs and the oldest rewrite,
// so that rewrites advance between continuous handoffs. The others start again afterwards. A
// handoff that has lacked space waits for all of them, because they may free it.
void defer_cold_rewrites(const ClusterView& view, bool lacks_space, pb::Manifest& manifest) {
  constexpr std::uint32_t kMaxFailureCount = 3;
  bool has_older_rewrite = false;
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& job) {
    if (!is_cold_rewrite(job)) return false;
    const pb::Task& task = job.tasks(0);
    if (job.kind() == pb::JOB_KIND_JOIN) return !task.has_result() && task.attempt_id() == 0;
    pb::Partition& partition =
        *manifest::find_by_id(*manifest.mutable_cold()->mutable_partitions(), job.partition_id());
    const bool is_required = !std::exchange(has_older_rewrite, true) || lacks_space ||
                             job.kind() == pb::JOB_KIND_SPLIT ||
                             view.nodes.has_corrupt_object(partition);
    if (task.has_result() || task.attempt_id() != 0 ||
        (is_required && task.failure_count() < kMaxFailureCount)) {
      return false;
    }
    if (job.kind() != pb::JOB_KIND_MERGE) partition.set_needs_rebuild(true);
    return true;
  });
}

}  // namespace

bool is_cold_rewrite(const pb::Job& job) {
  return job.partition_id() != 0 && !job.tasks(0).build().is_hot();
}

void refresh_rewrite_task(const ClusterView& view, const pb::Manifest& manifest, pb::Job& job) {
  if (is_cold_rewrite(job) || job.kind() == pb::JOB_KIND_JOIN) return;
  const pb::Partition& partition =
      *manifest::find_by_id(manifest.hot().partitions(), job.partition_id());
  if (select_rewrite(view, manifest, Tier::kHot, partition) == pb::JOB_KIND_SPLIT) {
    job.set_kind(pb::JOB_KIND_SPLIT);
  }
  pb::Task task = manifest::make_rewrite_task(manifest, Tier::kHot, partition,
                                              job.kind() == pb::JOB_KIND_SPLIT);
  task.set_estimated_row_count(view.nodes.get_usage(partition).row_count);
  task.set_failure_count(job.tasks(0).failure_count());
  task.set_last_error(job.tasks(0).last_error());
  *job.mutable_tasks(0) = std::move(task);
}

void start_jobs(const ClusterView& view, bool has_watermark_moved, BlockedJobs& blocked_jobs,
                pb::Manifest& manifest) {
  cancel_oversized_hot_rewrites(view, manifest);
  start_rewrites(view, Tier::kHot, blocked_jobs, manifest);
  if (manifest.has_pending_import() || manifest::find_job(manifest, pb::JOB_KIND_HANDOFF)) return;

  manifest::erase_matching(*manifest.mutable_handoff_requests(), [&](const auto& request) {
    return request.max_position() <= manifest.watermark() ||
           (request.has_before_time_ms() &&
            request.before_time_ms() <= manifest.watermark_time_ms());
  });
  // Requests fail only on a full queue or an uncommitted position, and neither applies here.
  if (manifest.handoff_requests().empty()) request_handoff_by_memory(view, manifest);
  if (manifest.handoff_requests().empty()) {
    request_handoff_of_share(view, blocked_jobs.take_handoff_share(view), manifest);
  }
  if (manifest.handoff_requests().empty()) request_handoff_for_oversized_partition(view, manifest);
  if (manifest.handoff_requests().empty()) request_handoff_by_age(view, manifest);

  const int halving_count = blocked_jobs.count_handoff_halvings();
  if (!manifest.handoff_requests().empty()) defer_cold_rewrites(view, halving_count > 0, manifest);
  const bool is_handoff_due =
      !manifest.handoff_requests().empty() &&
      std::ranges::count(manifest.pins(), manifest::kImportTrainingPin, &pb::Pin::name) == 0 &&
      !blocked_jobs.is_backing_off(view, BlockedJobs::kHandoffId);
  // Handoffs and cold rewrites alternate, so neither starves the other.
  if (has_watermark_moved || !is_handoff_due) {
    start_rewrites(view, Tier::kCold, blocked_jobs, manifest);
  }
  if (!is_handoff_due) return;
  if (std::ranges::none_of(manifest.jobs(), is_cold_rewrite)) {
    start_handoff(view, halving_count, manifest);
  }
}

}  // namespace kestrel::planner
