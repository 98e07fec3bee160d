#include "roles/controller/planner/job_policy.h"

#include <optional>

#include "cluster/manifest/requests.h"
#include "cluster/manifest/task_factory.h"
#include "roles/controller/planner/capacity.h"

namespace kestrel::planner {
namespace {

// Rows may exceed handoff.age_days by this fraction: 7.5 days at the default age.
constexpr double kHandoffBatchFraction = 0.05;
constexpr TimeMs kMinHandoffBatchMs = 1000;
constexpr std::uint64_t kMinHandoffStepPositions = 1'000'000;
// The log positions that a restarted node may have to read for one segment.
constexpr std::uint64_t kMaxHotReplayPositions = 16'000'000;
constexpr std::uint64_t kMaxColdReplayPositions = 128'000'000;
constexpr std::uint64_t kMinPurgedRows = 1000;
constexpr double kMaxMaskedFraction = 0.2;
// A second cold segment is merged once it has this fraction of the first one's rows.
constexpr double kMergeFraction = 0.125;

pb::Job& add_job(const ClusterView& view, pb::JobKind kind, pb::Manifest& manifest) {
  pb::Job& job = *manifest.add_jobs();
  job.set_id(manifest::allocate_ids(manifest));
  job.set_kind(kind);
  job.set_started_at_ms(view.log.time_ms);
  return job;
}

bool needs_snapshot(const ClusterView& view, const pb::Manifest& manifest,
                    const pb::Segment& snapshot, std::uint64_t row_count) {
  // upload_limit counts every upload since the oldest snapshot, even if it is counted in a newer
  // snapshot too. The last condition keeps that error below the headroom.
  return snapshot.after_position() < manifest.watermark() ||
         row_count > snapshot.row_count() + view.settings.hot_max_replay_rows ||
         view.log.position > snapshot.through_position() + kMaxHotReplayPositions ||
         view.log.uploaded_image_count >
             snapshot.uploaded_image_count() + get_hot_headroom_rows(manifest) / 2;
}

std::optional<pb::JobKind> select_rewrite(const ClusterView& view, const pb::Manifest& manifest,
                                          Tier tier, const pb::Partition& partition) {
  if (partition.segments().empty()) return std::nullopt;
  const PartitionUsage usage = view.nodes.get_usage(partition);
  if (usage.row_count >
      std::max(manifest.partition_max_rows(), 2 * partition.unsplittable_row_count())) {
    return pb::JOB_KIND_SPLIT;
  }
  if (partition.needs_rebuild() || view.nodes.has_corrupt_object(partition) ||
      usage.masked_row_count >
          std::max<std::uint64_t>(kMinPurgedRows, usage.row_count * kMaxMaskedFraction)) {
    return pb::JOB_KIND_REBUILD;
  }
  const pb::Segment& first = partition.segments(0);
  if (tier == Tier::kHot) {
    if (needs_snapshot(view, manifest, first, usage.row_count)) return pb::JOB_KIND_SNAPSHOT;
  } else if (usage.row_count > first.row_count() * (1 + kMergeFraction)) {
    return pb::JOB_KIND_MERGE;
  } else if (view.log.position > first.reflected_position() + kMaxColdReplayPositions) {
    return pb::JOB_KIND_REBUILD;
  }
  return std::nullopt;
}

void start_rewrites(const ClusterView& view, Tier tier, pb::Manifest& manifest) {
  for (auto& partition : *manifest::get_mutable_layout(manifest, tier).mutable_partitions()) {
    if (manifest::find_partition_job(manifest, partition.id()) != nullptr) continue;
    const std::optional<pb::JobKind> kind = select_rewrite(view, manifest, tier, partition);
    if (!kind) continue;
    partition.set_needs_rebuild(false);
    pb::Job& job = add_job(view, *kind, manifest);
    job.set_partition_id(partition.id());
    pb::Task& task = *job.add_tasks();
    task = manifest::make_rewrite_task(manifest, tier, partition, kind == pb::JOB_KIND_SPLIT);
    task.set_estimated_row_count(view.nodes.get_usage(partition).row_count);
  }
}

void request_handoff_by_age(const ClusterView& view, pb::Manifest& manifest) {
  const TimeMs age_ms = convert_days_to_ms(view.settings.handoff_age_days);
  const TimeMs batch_ms = std::max<TimeMs>(age_ms * kHandoffBatchFraction, kMinHandoffBatchMs);
  const TimeMs cutoff_time_ms = view.log.time_ms - age_ms;
  if (manifest.watermark_time_ms() + batch_ms > cutoff_time_ms) return;
  manifest::request_handoff_before_time(manifest, cutoff_time_ms, view.log.position).IgnoreError();
}

void request_handoff_by_memory(const ClusterView& view, pb::Manifest& manifest) {
  std::uint64_t row_count = 0;
  for (const auto& partition : manifest.hot().partitions()) {
    // The previous handoff has not freed its memory yet.
    if (partition.segments(0).after_position() < manifest.watermark()) return;
    row_count += view.nodes.get_usage(partition).row_count;
  }
  const std::uint64_t headroom_rows = get_hot_headroom_rows(manifest);
  const std::uint64_t threshold_rows = manifest.hot_capacity_rows() - headroom_rows;
  if (row_count <= threshold_rows) return;
  // Assumes that rows are spread evenly over positions. If they are not, another handoff follows.
  const double fraction = (row_count - threshold_rows + headroom_rows / 2.0) / row_count;
  const std::uint64_t position_count = (view.log.position - manifest.watermark()) * fraction;
  const LogPosition position =
      std::min(manifest.watermark() + position_count + 1, view.log.position);
  manifest::request_handoff_to_position(manifest, position, view.log.position).IgnoreError();
}

void start_handoff(const ClusterView& view, pb::Manifest& manifest) {
  pb::HandoffRequest request =
      *std::ranges::min_element(manifest.handoff_requests(), {}, &pb::HandoffRequest::max_position);
  // A large request advances in steps, between which cold partitions split, so that no build
  // exceeds a builder's memory.
  const std::uint64_t step =
      std::max(manifest.partition_max_rows() * manifest.cold().partitions_size() / 2,
               kMinHandoffStepPositions);
  request.set_max_position(std::min(request.max_position(), manifest.watermark() + step));
  const pb::Task task = manifest::make_shuffle_task(manifest, request);
  *add_job(view, pb::JOB_KIND_HANDOFF, manifest).add_tasks() = task;
}

bool is_cold_rewrite(const pb::Job& job) {
  return job.partition_id() != 0 && !job.tasks(0).build().is_hot();
}

// A rewrite that cannot succeed must not block handoffs, and with them uploads.
void cancel_failing_cold_rewrites(pb::Manifest& manifest) {
  constexpr std::uint32_t kMaxFailureCount = 3;
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& job) {
    if (!is_cold_rewrite(job)) return false;
    const pb::Task& task = job.tasks(0);
    if (task.has_result() || task.attempt_id() != 0 || task.failure_count() < kMaxFailureCount) {
      return false;
    }
    manifest::find_by_id(*manifest.mutable_cold()->mutable_partitions(), job.partition_id())
        ->set_needs_rebuild(true);
    return true;
  });
}

}  // namespace

void refresh_rewrite_task(const ClusterView& view, const pb::Manifest& manifest, pb::Job& job) {
  if (is_cold_rewrite(job)) return;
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

void start_jobs(const ClusterView& view, bool has_watermark_moved, pb::Manifest& manifest) {
  start_rewrites(view, Tier::kHot, manifest);
  if (manifest.has_pending_import() || manifest::find_job(manifest, pb::JOB_KIND_HANDOFF)) return;

  manifest::erase_matching(*manifest.mutable_handoff_requests(), [&](const auto& request) {
    return request.max_position() <= manifest.watermark() ||
           (request.has_before_time_ms() &&
            request.before_time_ms() <= manifest.watermark_time_ms());
  });
  // Requests fail only on a full queue or an uncommitted position, and neither applies here.
  if (manifest.handoff_requests().empty()) request_handoff_by_memory(view, manifest);
  if (manifest.handoff_requests().empty()) request_handoff_by_age(view, manifest);

  // Handoffs and cold rewrites alternate, so neither starves the other.
  if (has_watermark_moved || manifest.handoff_requests().empty()) {
    start_rewrites(view, Tier::kCold, manifest);
  }
  if (manifest.handoff_requests().empty()) return;
  cancel_failing_cold_rewrites(manifest);
  if (std::ranges::none_of(manifest.jobs(), is_cold_rewrite)) start_handoff(view, manifest);
}

}  // namespace kestrel::planner
