#include "roles/controller/controller.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <random>

#include "base/progress_timer.h"
#include "base/thread_cpu_time.h"
#include "cluster/archive/checkpoint_needs.h"
#include "cluster/log_client/follower.h"
#include "cluster/log_client/heartbeat_reporter.h"
#include "cluster/log_client/store_check.h"
#include "cluster/manifest/erasure.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/update.h"
#include "cluster/summary/health.h"
#include "roles/controller/erasure_progress.h"
#include "roles/controller/garbage_collector.h"
#include "roles/controller/log_expirer.h"
#include "roles/controller/planner/planner.h"
#include "roles/controller/scrubber.h"

namespace kestrel::controller {
namespace {

using namespace std::chrono_literals;

constexpr auto kBusyPlanInterval = 50ms;
constexpr auto kIdlePlanInterval = 500ms;
// Replicas of small partitions report within this time of a change.
constexpr auto kBusyPeriod = 2s;
// Without a job, a plan is followed by a pause of this multiple of its CPU time, which grows with
// the cluster. The maximum is below the gap from which the planner's clock runs slow.
constexpr int kPauseFactor = 25;
constexpr Clock::duration kMaxPause = 800ms;
constexpr auto kCatchUpTimeout = 100ms;
constexpr auto kScrubRetryDelay = 5s;
constexpr double kScrubBytesPerSecond = 20e6;

Clock::duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

void log_changes(const pb::Manifest& previous, const pb::Manifest& next) {
  if (previous.controller() != next.controller()) spdlog::info("became the active controller");
  if (previous.watermark() != next.watermark()) spdlog::info("watermark={}", next.watermark());
  if (previous.feature_level() != next.feature_level()) {
    spdlog::info("every node supports feature_level={}", next.feature_level());
  }
  if (previous.erasure().done_position() != next.erasure().done_position())
    spdlog::info("erasures are done through id={}", next.erasure().done_position());
  const auto log_jobs = [](const char* event, const pb::Manifest& with,
                           const pb::Manifest& without) {
    for (const pb::Job& job : with.jobs()) {
      if (manifest::find_by_id(without.jobs(), job.id()) != nullptr) continue;
      spdlog::info("{} {}: job_id={} partition_id={}", event,
                   manifest::get_job_kind_name(job.kind()), job.id(), job.partition_id());
    }
  };
  log_jobs("ended", previous, next);
  log_jobs("started", next, previous);
  for (const Tier tier : kTiers) {
    const int previous_count = manifest::get_layout(previous, tier).partitions_size();
    const int count = manifest::get_layout(next, tier).partitions_size();
    if (previous_count > 0 && count != previous_count) {
      spdlog::info("{} partition_count={} ({:+})", get_tier_name(tier), count,
                   count - previous_count);
    }
    for (const pb::Partition& partition : manifest::get_layout(next, tier).partitions()) {
      const pb::Partition* before =
          manifest::find_by_id(manifest::get_layout(previous, tier).partitions(), partition.id());
      if (before != nullptr && std::ranges::equal(before->replicas(), partition.replicas()) &&
          std::ranges::equal(before->pending_replicas(), partition.pending_replicas())) {
        continue;
      }
      spdlog::info("placed partition_id={} replicas=[{}] pending=[{}]", partition.id(),
                   fmt::join(partition.replicas(), ","),
                   fmt::join(partition.pending_replicas(), ","));
    }
  }
}

std::vector<std::string> list_hot_node_names(const config::ClusterConfig& cluster) {
  std::vector<std::string> names;
  for (const config::NodeConfig& node : cluster.nodes) {
    if (node.role == config::Role::kHot) names.push_back(node.name);
  }
  return names;
}

class Controller {
 public:
  explicit Controller(const config::NodeContext& context)
      : context_(context),
        planner_({.controller_name = context.node.name,
                  .admin_key_sha256 = absl::HexStringToBytes(context.cluster.admin_key_sha256),
                  .settings = context.node.settings,
                  .hot_node_names = list_hot_node_names(context.cluster)}),
        client_(context),
        reporter_(client_, context, [this](pb::NodeStatus& status) { fill_status(status); }),
        follower_(client_,
                  {.on_batch_end = [this](const auto& state, bool) { set_state(state); }}) {}

  [[noreturn]] void run_loops() {
    const std::jthread collector([this] { run_garbage_collection(); });
    const std::jthread scrubber([this] { run_scrubbing(); });
    const std::jthread expirer([this] { run_expiry(); });
    std::shared_ptr<const pb::Manifest> planned_manifest;
    Deadline busy_deadline = Clock::now();
    Clock::time_point planned_at = Clock::now();
    while (true) {
      std::unique_lock lock(mutex_);
      planning_timer_.record_progress();
      blocked_jobs_ = planner_.list_blocked_jobs();
      const auto interval = Clock::now() < busy_deadline ? kBusyPlanInterval : kIdlePlanInterval;
      // A standby only watches the active controller's heartbeats.
      const auto has_work = [&] {
        if (!state_ || state_->manifest == planned_manifest) return false;
        const std::string& active_name = state_->manifest->controller();
        return active_name.empty() || active_name == context_.node.name;
      };
      if (condition_.wait_until(lock, planned_at + interval, has_work))
        busy_deadline = make_deadline(kBusyPeriod);
      planned_at = Clock::now();
      if (!state_) continue;
      planned_manifest = state_->manifest;
      lock.unlock();
      const Clock::duration start_cpu_time = read_thread_cpu_time();
      if (const Status status = plan_and_commit(planned_manifest); !status.ok()) {
        spdlog::warn("cannot plan: {}", get_message(status));
      }
      planned_at = Clock::now();
      if (!planned_manifest->jobs().empty()) continue;
      std::this_thread::sleep_for(
          std::min(kPauseFactor * (read_thread_cpu_time() - start_cpu_time), kMaxPause));
    }
  }

 private:
  void set_state(const log_client::LogState& state) {
    const std::lock_guard lock(mutex_);
    if (!state_ || state_->manifest != state.manifest || state_->position < awaited_position_) {
      condition_.notify_one();
    }
    state_ = state;
  }

  // A plan that is based on an older manifest than the log's would be rejected.
  log_client::LogState wait_for_state(LogPosition position) {
    follower_.request_position(position);
    std::unique_lock lock(mutex_);
    awaited_position_ = position;
    condition_.wait_for(lock, kCatchUpTimeout, [&] { return state_.value().position >= position; });
    return state_.value();
  }

  void fill_status(pb::NodeStatus& status) {
    if (planning_timer_.is_stalled()) status.set_stalled_component("planning thread");
    auto& metrics = *status.mutable_metrics();
    metrics["is_active"] = get_manifest_if_active() != nullptr;
    metrics["deleted_objects_total"] = deleted_object_count_;
    metrics["scrubbed_bytes_total"] = scrubbed_byte_count_;
    metrics["corrupt_objects_total"] = corrupt_object_count_;
    metrics["incomplete_segments"] = count_incomplete_segments();
    const std::lock_guard lock(mutex_);
    status.set_is_ready(state_.has_value());
    status.set_applied_position(state_ ? state_->position : 0);
    *status.mutable_store_erasure() = erasure_report_;
    status.mutable_blocked_jobs()->Assign(blocked_jobs_.begin(), blocked_jobs_.end());
  }

  std::shared_ptr<const pb::Manifest> get_manifest_if_active() {
    const std::lock_guard lock(mutex_);
    return state_ && state_->manifest->controller() == context_.node.name ? state_->manifest
                                                                          : nullptr;
  }

  Status plan_and_commit(std::shared_ptr<const pb::Manifest>& planned_manifest) {
    ASSIGN_OR_RETURN(const pb::ClusterStatus cluster,
                     client_.get_cluster_status(make_deadline(2s)));
    const log_client::LogState state =
        wait_for_state(get_manifest_if_active() ? cluster.commit_position() : 0);
    planned_manifest = state.manifest;
    // The planner's decisions need kPreviousFeatureLevel, which a log of an older release lacks.
    if (cluster.supported_feature_level() < kPreviousFeatureLevel) return {};
    if (state.manifest->version() > 0 && state.manifest->feature_level() < kPreviousFeatureLevel) {
      pb::Manifest next = *state.manifest;
      next.set_feature_level(cluster.supported_feature_level());
      return commit_manifest(*state.manifest, next).status();
    }
    const std::vector<pb::NodeStatus> statuses(cluster.nodes().begin(), cluster.nodes().end());
    // A new leader may follow a restore or a forced recovery, which discard allocated IDs.
    const Clock::time_point plan_time = Clock::now();
    std::optional<pb::Manifest> skipped;
    if (!id_skip_time_ ||
        plan_time - *id_skip_time_ > std::chrono::milliseconds(cluster.leader_age_ms())) {
      manifest::skip_ids(skipped.emplace(*state.manifest), std::random_device()());
    }
    std::optional<pb::Manifest> next = planner_.plan_next_manifest(
        skipped ? *skipped : *state.manifest,
        {state.position, state.uploaded_image_count, cluster.log_time_ms()}, statuses,
        plan_time.time_since_epoch() / 1ms);
    auto members = summary::list_updated_members(cluster, *state.manifest);
    const bool raises_level = cluster.supported_feature_level() > state.manifest->feature_level();
    if (state.manifest->controller() == context_.node.name) plan_erasures(state, cluster, next);
    if (!next && (members || raises_level) && state.manifest->controller() == context_.node.name) {
      next = *state.manifest;
    }
    if (!next) return {};
    if (members) *next->mutable_members() = *std::move(members);
    if (raises_level) next->set_feature_level(cluster.supported_feature_level());
    if (state.position == 0) manifest::reserve_import_positions(*next);
    ASSIGN_OR_RETURN(const bool is_committed, commit_manifest(*state.manifest, *next));
    if (is_committed && skipped) id_skip_time_ = plan_time;
    return {};
  }

  void plan_erasures(const log_client::LogState& state, const pb::ClusterStatus& cluster,
                     std::optional<pb::Manifest>& next) const {
    const pb::Manifest& current = *state.manifest;
    if (state.erasures->empty() ||
        state.erasures->rbegin()->position() <= current.erasure().done_position()) {
      return;
    }
    const summary::ClusterHealth health =
        summary::assess_health(cluster, current, context_.cluster);
    pb::Manifest advanced = next.value_or(current);
    if (advance_erasures(*state.erasures, {current, cluster, health.nodes}, advanced))
      next = std::move(advanced);
  }

  // Returns false if another update of `current` came first.
  Result<bool> commit_manifest(const pb::Manifest& current, const pb::Manifest& next) {
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(current, next);
    ASSIGN_OR_RETURN(const pb::AppendResponse response,
                     client_.append(std::move(write), {.deadline = make_deadline(5s)}));
    if (response.outcome() == pb::APPEND_OUTCOME_MANIFEST_CONFLICT) return false;
    if (response.outcome() != pb::APPEND_OUTCOME_ACCEPTED) {
      return make_error(StatusCode::kInternal, "the log rejected a manifest: {}",
                        response.message());
    }
    log_changes(current, next);
    return true;
  }

  [[noreturn]] void run_garbage_collection() {
    const Clock::duration delay = convert_seconds(context_.node.settings.controller_gc_delay_s);
    GarbageCollector collector(*context_.store, delay);
    IncompleteSegmentFinder finder(*context_.store);
    const auto read_manifest = [&]() -> Result<pb::Manifest> {
      RETURN_IF_ERROR(log_client::check_store_not_outdated(client_, make_deadline(5s)));
      ASSIGN_OR_RETURN(const auto cluster, client_.get_cluster_status(make_deadline(5s)));
      ASSIGN_OR_RETURN(pb::ManifestResponse latest, client_.get_manifest(make_deadline(10s)));
      collector.observe_log_replicas(cluster, latest.commit_position(),
                                     latest.manifest().last_id());
      return archive::add_checkpoint_needs(std::move(latest));
    };
    // A denied listing of versions concerns only the erasure.
    const auto purge_store = context_.store->make_unreported_handle();
    const Clock::duration interval = std::max<Clock::duration>(delay / 2, kIdlePlanInterval);
    Deadline next_pass_time = make_deadline(interval);
    for (Deadline next_purge_time;;) {
      std::this_thread::sleep_until(std::min(next_pass_time, make_deadline(kIdlePlanInterval)));
      const Clock::time_point start_time = Clock::now();
      const bool is_pass_due = start_time >= next_pass_time;
      const absl::Cleanup schedule_pass = [&] {
        if (is_pass_due) next_pass_time = make_deadline(interval);
      };
      const auto manifest = get_manifest_if_active();
      if (manifest == nullptr) continue;
      const bool is_purge_due =
          manifest::is_purging(manifest->erasure()) && start_time >= next_purge_time;
      if (!is_pass_due && !is_purge_due) continue;
      const Status status = collector.collect_garbage(read_manifest, Clock::now());
      deleted_object_count_ = collector.get_deleted_count();
      if (!status.ok()) spdlog::warn("cannot collect garbage: {}", get_message(status));
      if (is_purge_due) {
        report_erased_builds(*purge_store, manifest->erasure(), status);
        // An erasure can wait for days, during which the store is listed a tenth of the time.
        next_purge_time = start_time + std::min(10 * (Clock::now() - start_time), interval);
      }
      if (!is_pass_due) continue;
      if (const Status result = repair_incomplete_segments(finder); !result.ok()) {
        spdlog::warn("cannot check for missing files: {}", get_message(result));
      }
    }
  }

  // A failed collection may be that of an outdated copy of the store.
  void report_erased_builds(store::ObjectStore& store, const pb::ErasureProgress& progress,
                            const Status& collection_status) {
    pb::ErasureReport report;
    report.set_remaining(get_message(collection_status));
    if (collection_status.ok()) report = purge_erased_builds(store, progress);
    const std::lock_guard lock(mutex_);
    erasure_report_ = std::move(report);
  }

  // A segment must be incomplete in two passes, because the manifest may be older than a listing.
  Status repair_incomplete_segments(IncompleteSegmentFinder& finder) {
    const auto manifest = get_manifest_if_active();
    if (manifest == nullptr) return {};
    ASSIGN_OR_RETURN(const auto segment_ids, finder.list_incomplete_segments(*manifest));
    const auto previous_ids = std::exchange(suspected_segment_ids_, segment_ids);
    std::set<SegmentId> confirmed_ids;
    for (const SegmentId id : segment_ids) {
      if (!previous_ids.contains(id)) continue;
      confirmed_ids.insert(id);
      if (incomplete_segment_ids_.contains(id)) continue;
      RETURN_IF_ERROR(
          request_repair(id, absl::DataLossError("a stored file is missing or truncated")));
    }
    const std::lock_guard lock(mutex_);
    incomplete_segment_ids_ = std::move(confirmed_ids);
    return {};
  }

  std::size_t count_incomplete_segments() {
    const auto manifest = get_manifest_if_active();
    const std::lock_guard lock(mutex_);
    if (manifest == nullptr || incomplete_segment_ids_.empty()) return 0;
    std::size_t segment_count = 0;
    for (const pb::Partition* partition : manifest::list_partitions(*manifest)) {
      for (const pb::Segment& segment : partition->segments()) {
        segment_count += incomplete_segment_ids_.count(segment.id());
      }
    }
    return segment_count;
  }

  void run_expiry() {
    LogExpirer expirer(context_.node.settings, client_);
    while (context_.node.settings.log_retention_days > 0) {
      std::this_thread::sleep_for(expirer.get_interval());
      if (get_manifest_if_active() == nullptr) continue;
      const Status status = expirer.expire_records();
      if (!status.ok()) spdlog::warn("cannot expire log records: {}", get_message(status));
    }
  }

  [[noreturn]] void run_scrubbing() {
    const Clock::duration interval =
        convert_seconds(context_.node.settings.controller_scrub_interval_s);
    // The first pass starts early, so that frequent restarts do not prevent scrubbing.
    for (auto delay = std::min<Clock::duration>(interval, 1h);; delay = interval) {
      std::this_thread::sleep_for(std::max<Clock::duration>(delay, kIdlePlanInterval));
      const auto manifest = get_manifest_if_active();
      if (manifest == nullptr) continue;
      for (const pb::Partition* partition : manifest::list_partitions(*manifest)) {
        for (const pb::Segment& segment : partition->segments()) {
          for (Status status; !(status = scrub_and_repair(segment)).ok();) {
            spdlog::warn("cannot scrub segment_id={}: {}", segment.id(), get_message(status));
            if (!absl::IsUnavailable(status)) break;
            std::this_thread::sleep_for(kScrubRetryDelay);
          }
        }
      }
    }
  }

  Status scrub_and_repair(const pb::Segment& segment) {
    Status status = scrub_segment(*context_.store, segment, [this](std::uint64_t byte_count) {
      scrubbed_byte_count_ += byte_count;
      std::this_thread::sleep_for(convert_seconds(byte_count / kScrubBytesPerSecond));
    });
    if (!absl::IsDataLoss(status)) return status;
    return request_repair(segment.id(), status);
  }

  Status request_repair(SegmentId segment_id, const Status& damage) {
    RETURN_IF_ERROR(log_client::check_store_not_outdated(client_, make_deadline(5s)));
    // A segment that was replaced and deleted during the pass is no longer in the manifest.
    bool is_committed = false;
    const auto request_rebuild = [&](pb::ManifestUpdate& update) {
      is_committed = manifest::request_segment_rebuild(*update.mutable_manifest(), segment_id);
      return Status();
    };
    RETURN_IF_ERROR(client_.update_manifest(request_rebuild, make_deadline(10s)).status());
    if (is_committed) {
      ++corrupt_object_count_;
      spdlog::error("rebuilding segment_id={}: {}", segment_id, get_message(damage));
    }
    return {};
  }

  const config::NodeContext& context_;
  planner::Planner planner_;
  ProgressTimer planning_timer_;
  std::optional<Clock::time_point> id_skip_time_;  // Of the last plan that committed a skip.
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<log_client::LogState> state_;  // Guarded by mutex_.
  LogPosition awaited_position_ = 0;           // Guarded by mutex_.
  std::vector<std::string> blocked_jobs_;      // Guarded by mutex_.
  pb::ErasureReport erasure_report_;
  // Only the collector's thread writes these. It holds mutex_ for the second.
  std::set<SegmentId> suspected_segment_ids_;
  std::set<SegmentId> incomplete_segment_ids_;
  std::atomic<std::uint64_t> deleted_object_count_ = 0;
  std::atomic<std::uint64_t> scrubbed_byte_count_ = 0;
  std::atomic<std::uint64_t> corrupt_object_count_ = 0;

  log_client::LogClient client_;
  log_client::HeartbeatReporter reporter_;
  log_client::Follower follower_;
};

}  // namespace

Status run_controller(const config::NodeContext& context) { Controller(context).run_loops(); }

}  // namespace kestrel::controller
