#include "tools/import/importer.h"

#include <fmt/format.h>
#include <spdlog/stopwatch.h>

#include <set>
#include <thread>

#include "cluster/log_client/store_check.h"
#include "cluster/manifest/append.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/summary/cluster_summary.h"
#include "index/common/row_costs.h"
#include "tools/import/append_plan.h"
#include "tools/import/catalog_import.h"
#include "tools/import/import_files.h"
#include "tools/import/import_plan.h"
#include "tools/import/local_workspace.h"
#include "tools/import/log_upload.h"
#include "tools/import/progress_printer.h"
#include "tools/import/repeated_append.h"
#include "tools/import/row_marks.h"
#include "tools/import/row_tags.h"
#include "tools/import/snapshot_version.h"
#include "tools/import/versions_pin.h"

namespace kestrel::bulk_import {
namespace {

using namespace std::chrono_literals;

constexpr auto kLogTimeout = 60s;
constexpr auto kPollInterval = 200ms;
constexpr auto kSlowPollInterval = 2s;

struct CheckedInput {
  InputScan scan;
  DistinctRows rows;
};

Result<InputScan> scan_and_check_input(const ImportContext& context) {
  ASSIGN_OR_RETURN(InputScan scan, scan_input(context));
  RETURN_IF_ERROR(check_row_tags(context.source, scan));
  if (!scan.ignored_fields.empty()) {
    fmt::print(stderr, "Ignored fields: {}\n", fmt::join(scan.ignored_fields, ", "));
  }
  return scan;
}

Result<CheckedInput> check_input(const ImportContext& context,
                                 const DeduplicationOptions& options) {
  CheckedInput input;
  ASSIGN_OR_RETURN(input.scan, scan_and_check_input(context));
  ASSIGN_OR_RETURN(input.rows, deduplicate_rows(context, input.scan, options));
  if (!context.source.get_fingerprint()) fmt::print("{}", describe_rows(input.scan, input.rows));
  return input;
}

// The files must not be older than the retained log, or they could restore what it has deleted.
Status check_base_position(const ImportOptions& options, const pb::ManifestResponse& state) {
  const LogPosition expired_position = state.manifest().expired_position();
  if (options.base_position > state.commit_position()) {
    return make_error(StatusCode::kInvalidArgument,
                      "--base-position {} is above the log's position {}; nothing was imported",
                      *options.base_position, state.commit_position());
  }
  if (options.base_position.value_or(0) >= expired_position) return {};
  return make_error(
      StatusCode::kFailedPrecondition,
      "the log has expired through position {0}, so the import cannot tell which rows were deleted "
      "or erased before it. Pass --append or --as-uploads with --base-position P, where P is at "
      "least {0} and the files reflect every write through it; nothing was imported",
      expired_position);
}

InputReader make_input_reader(const ImportContext& context, const InputScan& scan) {
  return [&](const auto& visit) {
    ParallelReader reader(context.source, context.start_time_ms, context.options.thread_count);
    return reader.read_slices(
        scan.make_slices(0, scan.get_row_count()),
        [&](RowLocation, std::span<const ImageRow> rows, const AttributeTable&) {
          visit(rows);
          return Status();
        });
  };
}

const pb::Job* find_import_job(const pb::Manifest& manifest) {
  return manifest::find_job(manifest, pb::JOB_KIND_IMPORT);
}

// Of the largest running builder. If all are silent, any of them may return, so the smallest
// counts. Returns 0 if no builder is known that may take a task.
std::uint64_t find_max_build_budget(const pb::ClusterStatus& status, const pb::Manifest& manifest) {
  std::set<std::uint64_t> running_sizes;
  std::set<std::uint64_t> silent_sizes;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.role() != "builder" || node.memory_capacity_bytes() == 0 ||
        node.feature_level() < manifest.feature_level() ||
        manifest::contains_name(manifest.draining_nodes(), node.name())) {
      continue;
    }
    (summary::is_node_silent(node) ? silent_sizes : running_sizes)
        .insert(node.memory_capacity_bytes());
  }
  for (const pb::Member& member : manifest.members()) {
    if (member.builder_memory_bytes() > 0 && !member.is_removed() &&
        !manifest::contains_name(manifest.draining_nodes(), member.name()) &&
        std::ranges::count(status.nodes(), member.name(), &pb::NodeStatus::name) == 0) {
      silent_sizes.insert(member.builder_memory_bytes());
    }
  }
  if (!running_sizes.empty()) return index::compute_build_budget_bytes(*running_sizes.rbegin());
  return silent_sizes.empty() ? 0 : index::compute_build_budget_bytes(*silent_sizes.begin());
}

bool has_hot_capacity(const pb::Manifest& manifest) { return manifest.hot_capacity_rows() > 0; }

Result<pb::ManifestResponse> wait_for_manifest(
    log_client::LogClient& client, const std::function<bool(const pb::Manifest&)>& is_ready) {
  for (const Deadline deadline = make_deadline(kLogTimeout); Clock::now() < deadline;
       std::this_thread::sleep_for(kPollInterval)) {
    ASSIGN_OR_RETURN(pb::ManifestResponse state, client.get_manifest(make_deadline(kLogTimeout)));
    if (is_ready(state.manifest())) return state;
  }
  return absl::UnavailableError("the cluster needs a running controller and hot node");
}

Result<pb::ManifestResponse> wait_for_level(log_client::LogClient& client, std::uint32_t level) {
  Result<pb::ManifestResponse> state = wait_for_manifest(
      client, [&](const pb::Manifest& manifest) { return manifest.feature_level() >= level; });
  if (!absl::IsUnavailable(state.status())) return state;
  return make_error(StatusCode::kUnavailable, "{}; this import also needs release {} on every node",
                    get_message(state.status()), get_version());
}

// Imports are ordered by their start positions, which would be equal in an idle cluster.
Result<pb::ManifestResponse> append_start_record(log_client::LogClient& client) {
  const auto allocate_id = [](pb::ManifestUpdate& update) {
    manifest::allocate_ids(*update.mutable_manifest());
    return Status();
  };
  RETURN_IF_ERROR(client.update_manifest(allocate_id, make_deadline(kLogTimeout)).status());
  return client.get_manifest(make_deadline(kLogTimeout));
}

// Returns once each hot partition has a ready replica that has applied the writes so far.
Status wait_for_hot_replicas(log_client::LogClient& client) {
  ASSIGN_OR_RETURN(const auto confirmation, client.confirm_commit(make_deadline(kLogTimeout)));
  const Deadline message_time = make_deadline(kSlowPollInterval);
  for (bool has_printed = false;;
       std::this_thread::sleep_for(has_printed ? kSlowPollInterval : kPollInterval)) {
    ASSIGN_OR_RETURN(const auto state, client.get_manifest(make_deadline(kLogTimeout)));
    ASSIGN_OR_RETURN(pb::ClusterStatus status,
                     client.get_cluster_status(make_deadline(kLogTimeout)));
    manifest::erase_matching(*status.mutable_nodes(), [&](const pb::NodeStatus& node) {
      return node.applied_position() < confirmation.commit_position();
    });
    if (summary::summarize_tier(state.manifest().hot(), status, 1).unavailable_partition_count == 0)
      return {};
    if (Clock::now() < message_time || std::exchange(has_printed, true)) continue;
    fmt::print(stderr, "The uploads are saved. Waiting for search nodes to apply them.\n");
  }
}

// Every write masks the rows of a bulk import. Where the files have a higher version than such a
// write, their rows follow it as uploads. Reads the input again only if there may be one.
Status upload_superseding_rows(log_client::LogClient& client, const RowSource& source,
                               const ImportOptions& options) {
  std::unique_ptr<LocalWorkspace> workspace;
  InputScan scan;
  const auto scan_once = [&]() -> Status {
    if (workspace) return {};
    ASSIGN_OR_RETURN(workspace, LocalWorkspace::create(source, options, get_wall_time_ms()));
    ASSIGN_OR_RETURN(scan, scan_input(workspace->get_context()));
    return {};
  };
  const auto read_input = [&](const auto& visit) {
    RETURN_IF_ERROR(scan_once());
    return make_input_reader(workspace->get_context(), scan)(visit);
  };
  ASSIGN_OR_RETURN(const absl::flat_hash_set<ProductId> product_ids,
                   supersede_older_writes(client, source.get_catalog_state(), read_input));
  if (product_ids.empty()) return {};
  RETURN_IF_ERROR(scan_once());
  const ImportContext& context = workspace->get_context();
  RETURN_IF_ERROR(store_row_tags(client, source, scan));
  ASSIGN_OR_RETURN(const DistinctRows rows, deduplicate_rows(context, scan, {}));
  ASSIGN_OR_RETURN(
      const UploadCounts counts,
      upload_rows(client, context, scan, rows, context.options, {.product_ids = &product_ids}));
  fmt::print("Uploaded {} images of {} products for which clients had written a lower version.\n",
             counts.uploaded_count, product_ids.size());
  return wait_for_hot_replicas(client);
}

Status make_conflict_error(const pb::Job& job) {
  return make_error(StatusCode::kFailedPrecondition,
                    "another import is in progress ({}); resume it with the same files and "
                    "options, or discard it with --abort",
                    job.import_plan().source_fingerprint());
}

class Importer {
 public:
  Importer(const config::ClusterContext& cluster, const RowSource& source,
           const ImportOptions& options)
      : cluster_(cluster),
        source_(source),
        options_(options),
        client_(cluster),
        read_records_(std::bind_front(&log_client::LogClient::read_records, &client_)) {}

  Status run_import() {
    ASSIGN_OR_RETURN(const pb::ManifestResponse state,
                     wait_for_manifest(client_, has_hot_capacity));
    RETURN_IF_ERROR(check_store());
    if (options_.appends || options_.snapshot_version) {
      RETURN_IF_ERROR(wait_for_level(client_, manifest::kRepeatedImportLevel).status());
    }
    ASSIGN_OR_RETURN(const pb::Manifest manifest, update_manifest([&](pb::Manifest& next) {
                       return join_preparation(state, next);
                     }));
    preparation_ = manifest.import_preparation();
    if (!are_files_written(manifest)) RETURN_IF_ERROR(recover_from_error(write_rows()));
    return options_.appends ? finish_append() : finish_first_import();
  }

 private:
  bool is_committed(const pb::Manifest& manifest) const {
    return options_.appends ? manifest::find_appended_import(manifest, preparation_.id()) != nullptr
                            : manifest.imported_through_position() > 0;
  }

  // Returns nullptr unless the job is that of this command's import.
  const pb::Job* find_own_job(const pb::Manifest& manifest) const {
    const bool is_own = manifest.import_preparation().id() == preparation_.id() &&
                        manifest.import_preparation().is_append() == options_.appends;
    return is_own ? find_import_job(manifest) : nullptr;
  }

  bool are_files_written(const pb::Manifest& manifest) const {
    const pb::Job* job = find_own_job(manifest);
    return is_committed(manifest) || (job != nullptr && job->import_plan().are_files_written());
  }

  Result<pb::ManifestResponse> get_manifest() {
    return client_.get_manifest(make_deadline(kLogTimeout));
  }

  bool needs_versions_pin() const {
    return !options_.appends && has_product_versions(source_.get_catalog_state());
  }

  Result<pb::ManifestResponse> get_manifest_and_renew_pin() {
    ASSIGN_OR_RETURN(pb::ManifestResponse state, get_manifest());
    if (needs_versions_pin()) RETURN_IF_ERROR(renew_versions_pin(client_, state));
    return state;
  }

  Status check_store() {
    return log_client::check_store_not_outdated(client_, make_deadline(kLogTimeout));
  }

  Result<pb::Manifest> update_manifest(const std::function<Status(pb::Manifest&)>& edit,
                                       Clock::duration timeout = kLogTimeout) {
    return client_.update_manifest(
        [&](pb::ManifestUpdate& update) { return edit(*update.mutable_manifest()); },
        make_deadline(timeout));
  }

  Result<std::string> get_fingerprint() {
    if (fingerprint_.empty()) {
      ASSIGN_OR_RETURN(fingerprint_, compute_fingerprint(source_, options_.thread_count));
    }
    return fingerprint_;
  }

  Status check_preparation(const pb::Manifest& manifest) const {
    if (manifest.import_preparation().id() == preparation_.id()) return {};
    return absl::AbortedError(
        "the import was aborted, replaced by one with other files or options, or found invalid by "
        "another shard");
  }

  // Returns the manifest while this process has files to write.
  Result<pb::ManifestResponse> get_active_manifest() {
    ASSIGN_OR_RETURN(pb::ManifestResponse state, get_manifest());
    RETURN_IF_ERROR(check_preparation(state.manifest()));
    if (are_files_written(state.manifest())) return absl::CancelledError("the files are written");
    return state;
  }

  Status join_preparation(pb::ManifestResponse state, pb::Manifest& manifest) const {
    const pb::Job* job = find_import_job(manifest);
    const bool has_first_import = manifest.imported_through_position() > 0 ||
                                  (job != nullptr && job->import_plan().are_files_written());
    if (manifest.reserved_position_count() == 0 && (options_.appends || !has_first_import)) {
      return absl::FailedPreconditionError(
          "an earlier release created this cluster, and reserved no positions for a bulk import, "
          "so nothing was imported. Create a new cluster, send it the writes that this one has "
          "had, and import there. Or pass --as-uploads, after --abort if an import is in "
          "progress, to send uploads, which get the current time");
    }
    pb::ImportPreparation preparation;
    preparation.set_input_signature(source_.get_signature());
    preparation.set_is_append(options_.appends);
    preparation.set_base_position(options_.base_position.value_or(0));
    if (options_.snapshot_version) preparation.set_snapshot_version(*options_.snapshot_version);
    const pb::ImportPreparation& current = manifest.import_preparation();
    const auto identify_input = [](const pb::ImportPreparation& input) {
      return std::tuple(input.input_signature(), input.is_append(), input.base_position(),
                        input.has_snapshot_version(), input.snapshot_version());
    };
    const bool is_same_input =
        manifest.has_import_preparation() && identify_input(current) == identify_input(preparation);
    // The cluster finishes an import whose files are written. finish_first_import compares the
    // input.
    if (job != nullptr) {
      return is_same_input || manifest.reserved_position_count() == 0 ? Status()
                                                                      : make_conflict_error(*job);
    }
    if (is_same_input || (has_first_import && !options_.appends)) return {};
    // No record expires while the preparation exists.
    state.mutable_manifest()->set_expired_position(manifest.expired_position());
    RETURN_IF_ERROR(check_base_position(options_, state));
    preparation.set_id(manifest::allocate_ids(manifest));
    preparation.set_started_at_ms(state.log_time_ms());
    preparation.set_scan_task_count(count_scan_tasks(source_, options_.shard_count));
    *manifest.mutable_import_preparation() = preparation;
    return {};
  }

  Result<CheckedInput> select_appended_rows(const ImportContext& context, TimeMs cutoff_time_ms) {
    CheckedInput input;
    ASSIGN_OR_RETURN(input.scan, scan_and_check_input(context));
    DeduplicationOptions options{cutoff_time_ms};
    ASSIGN_OR_RETURN(options.marks, mark_rows(client_, cluster_.credentials, context, input.scan,
                                              preparation_.base_position()));
    ASSIGN_OR_RETURN(input.rows, deduplicate_rows(context, input.scan, options));
    return input;
  }

  // Without a job there is no commit to wait for, so the state applies at once.
  Status commit_without_rows(const ImportContext& context, const CheckedInput& input) {
    RETURN_IF_ERROR(append_catalog_state(client_, source_.get_catalog_state(),
                                         input.scan.merchant_ids,
                                         {.base_position = preparation_.base_position(),
                                          .preparation_id = preparation_.id(),
                                          .read_input = make_input_reader(context, input.scan)}));
    const auto record_input = [&](pb::Manifest& next) {
      RETURN_IF_ERROR(check_preparation(next));
      record_empty_append_input(input.scan, *next.mutable_import_preparation());
      return Status();
    };
    RETURN_IF_ERROR(update_manifest(record_input).status());
    return update_manifest([&](pb::Manifest& next) {
             RETURN_IF_ERROR(check_preparation(next));
             commit_empty_append(input.rows, next);
             return Status();
           })
        .status();
  }

  Status write_rows() {
    const ImportContext context{
        .source = source_,
        .store = *cluster_.store,
        .options = options_,
        // The ID alone could repeat after a restore.
        .key_prefix = fmt::format("{}{}-", manifest::make_build_prefix(preparation_.id()),
                                  preparation_.started_at_ms()),
        .start_time_ms = preparation_.started_at_ms(),
        .scan_task_count = preparation_.scan_task_count(),
        .check_active = [this] { return get_active_manifest().status(); }};
    const TimeMs cutoff_time_ms =
        context.start_time_ms - convert_days_to_ms(cluster_.cluster.settings.handoff_age_days);
    // The log accepts no such write while the preparation exists.
    if (options_.snapshot_version && options_.shard_index == 0) {
      RETURN_IF_ERROR(check_snapshot_version(client_, *options_.snapshot_version,
                                             preparation_.base_position()));
    }
    ASSIGN_OR_RETURN(const CheckedInput input, options_.appends
                                                   ? select_appended_rows(context, cutoff_time_ms)
                                                   : check_input(context, {cutoff_time_ms}));
    fingerprint_ = input.scan.fingerprint;
    RETURN_IF_ERROR(
        check_merchant_modes(client_, source_.get_catalog_state(), input.scan.merchant_ids));
    ASSIGN_OR_RETURN(pb::ManifestResponse state, get_active_manifest());
    if (options_.shard_index > 0 && find_import_job(state.manifest()) == nullptr) {
      fmt::print(stderr, "Waiting for shard 0/{} to train the routing.\n", options_.shard_count);
    }
    if (input.rows.row_count == 0 && options_.shard_index == 0)
      return commit_without_rows(context, input);
    while (find_import_job(state.manifest()) == nullptr) {
      if (options_.shard_index == 0) {
        RETURN_IF_ERROR(options_.appends ? start_append_job(context, input, state.manifest())
                                         : start_job(context, input, state, cutoff_time_ms));
      } else {
        std::this_thread::sleep_for(kPollInterval);
      }
      ASSIGN_OR_RETURN(state, get_active_manifest());
    }
    print_plan(state.manifest(), input.rows);
    const std::uint64_t job_id = find_import_job(state.manifest())->id();
    const auto stage_state = [&](std::size_t, const std::string&) -> Result<pb::ImportTaskResult> {
      const Status status =
          append_catalog_state(client_, source_.get_catalog_state(), input.scan.merchant_ids,
                               {.import_id = job_id,
                                .base_position = preparation_.base_position(),
                                .preparation_id = preparation_.id(),
                                .read_input = make_input_reader(context, input.scan)});
      // The log has refused a write of an import that it still stages, as it would in a resumed
      // run.
      if (absl::IsFailedPrecondition(status) && get_active_manifest().ok())
        return absl::InvalidArgumentError(status.message());
      RETURN_IF_ERROR(status);
      return pb::ImportTaskResult();
    };
    RETURN_IF_ERROR(
        run_stage(context, {fmt::format("state{}", job_id), "Staging", 1, stage_state}).status());
    RETURN_IF_ERROR(store_row_tags(client_, source_, input.scan));
    ASSIGN_OR_RETURN(const pb::ImportPlan plan,
                     write_import_files(context, input.scan, input.rows, state.manifest()));
    ASSIGN_OR_RETURN(const pb::ManifestResponse latest, get_manifest());
    const auto set_plan = [&](pb::Manifest& next) {
      RETURN_IF_ERROR(check_store());
      pb::Job* job = manifest::find_by_id(*next.mutable_jobs(), job_id);
      if (job != nullptr) *job->mutable_import_plan() = plan;
      if (needs_versions_pin()) add_versions_pin(latest.log_time_ms(), next);
      return check_preparation(next);
    };
    // The log defers this update until it can list the files.
    return update_manifest(set_plan, store::kLongRetryTimeout).status();
  }

  // The caller repeats it until the job exists. If a handoff commits meanwhile, it only suspends
  // further ones for the next attempt.
  Status start_job(const ImportContext& context, const CheckedInput& input,
                   const pb::ManifestResponse& state, TimeMs cutoff_time_ms) {
    ASSIGN_OR_RETURN(const pb::ClusterStatus status,
                     client_.get_cluster_status(make_deadline(kLogTimeout)));
    const std::uint64_t build_budget_bytes = find_max_build_budget(status, state.manifest());
    if (build_budget_bytes == 0) {
      if (!std::exchange(has_waited_for_builder_, true))
        fmt::print(stderr, "Waiting for a builder, whose memory the plan depends on.\n");
      std::this_thread::sleep_for(kSlowPollInterval);
      return {};
    }
    const Clock::time_point start_time = Clock::now();
    ASSIGN_OR_RETURN(PreparedImport prepared,
                     prepare_import(context, input.scan, input.rows,
                                    {state.manifest(), state.commit_position(), read_records_,
                                     cutoff_time_ms, build_budget_bytes, status}));
    if (cluster_.cluster.settings.partition_hash_routing) {
      for (pb::RoutingTree& tree : prepared.trees) {
        for (pb::RoutingNode& node : *tree.mutable_nodes()) node.clear_centroids();
      }
    }
    const auto add_job = [&](pb::Manifest& next) {
      RETURN_IF_ERROR(check_preparation(next));
      if (find_import_job(next) != nullptr) return Status();
      if (next.watermark() == prepared.watermark) {
        add_import_job(prepared, next);
      } else {
        const auto duration = 4 * (Clock::now() - start_time) + kLogTimeout;
        suspend_handoffs(state.log_time_ms() + duration / 1ms, next);
      }
      return Status();
    };
    return update_manifest(add_job).status();
  }

  // The caller repeats it until the job exists.
  Status start_append_job(const ImportContext& context, const CheckedInput& input,
                          const pb::Manifest& manifest) {
    ASSIGN_OR_RETURN(PreparedAppend prepared,
                     prepare_append(context, input.scan, input.rows, manifest));
    if (cluster_.cluster.settings.partition_hash_routing) {
      for (pb::RoutingNode& node : prepared.splits) node.clear_centroids();
    }
    const auto add_job = [&](pb::Manifest& next) {
      RETURN_IF_ERROR(check_preparation(next));
      if (find_import_job(next) == nullptr) add_append_job(prepared, next);
      return Status();
    };
    // The first update may only cancel a split, and a second one saves the training.
    RETURN_IF_ERROR(update_manifest(add_job).status());
    return update_manifest(add_job).status();
  }

  static int count_built_partitions(const pb::Manifest& manifest, const pb::Job& job) {
    return manifest::stages_layouts(job) ? std::ssize(manifest::list_staged_partitions(job))
                                         : manifest.cold().partitions_size();
  }

  static void print_plan(const pb::Manifest& manifest, const DistinctRows& rows) {
    const pb::Job& job = *find_import_job(manifest);
    const pb::ImportPlan& plan = job.import_plan();
    if (manifest::is_append(job)) {
      return fmt::print(stderr, "Appending {} images to {} cold partitions.\n", plan.row_count(),
                        count_built_partitions(manifest, job));
    }
    fmt::print(stderr, "Importing {} cold images in {} partitions and {} hot images in {}.\n",
               plan.cold_row_count(), job.staged_cold().partitions_size(),
               plan.row_count() - plan.cold_row_count(), job.staged_hot().partitions_size());
    if (manifest.watermark() >= manifest.reserved_position_count() &&
        rows.aged_row_count < rows.row_count) {
      fmt::print(stderr, "{} recent images are cold, because a handoff preceded the import.\n",
                 rows.row_count - rows.aged_row_count);
    }
  }

  // Ignores an error if other processes have finished the work. Otherwise, discards the import if
  // resuming it could only repeat the error, which also stops the other shards.
  Status recover_from_error(const Status& error) {
    if (error.ok()) return error;
    // What an outdated copy lacks is no reason to discard the import.
    if (Status status = check_store(); absl::IsFailedPrecondition(status)) return status;
    const auto discard_import = [&](pb::Manifest& next) {
      // A preparation holds back the log's expiry, and the rows to append change with time.
      const bool is_permanent = absl::IsInvalidArgument(error) || absl::IsDataLoss(error) ||
                                (options_.appends && absl::IsResourceExhausted(error));
      return is_permanent && check_preparation(next).ok() && !are_files_written(next)
                 ? remove_import(next)
                 : Status();
    };
    const Result<pb::Manifest> manifest = update_manifest(discard_import);
    if (!manifest.ok()) return error;
    if (are_files_written(*manifest)) return {};
    // The log rejects the staged writes of an import that has ended.
    if (absl::IsFailedPrecondition(error)) RETURN_IF_ERROR(check_preparation(*manifest));
    return error;
  }

  // Returns the manifest that follows the job's end.
  Result<pb::Manifest> wait_for_builds(const pb::Manifest& initial) {
    const pb::Job& first = *find_import_job(initial);
    const std::size_t partition_count = count_built_partitions(initial, first);
    std::size_t built_count = manifest::count_completed_tasks(first);
    ProgressPrinter progress("Building partitions", built_count, partition_count);
    std::set<std::string> printed_errors = {""};
    for (const Clock::time_point start_time = Clock::now();;) {
      // Each poll transfers the whole manifest, so a long import polls less often.
      std::this_thread::sleep_for(std::clamp<Clock::duration>((Clock::now() - start_time) / 20,
                                                              kPollInterval, kSlowPollInterval));
      ASSIGN_OR_RETURN(const pb::ManifestResponse state, get_manifest_and_renew_pin());
      const pb::Job* job = manifest::find_by_id(state.manifest().jobs(), first.id());
      if (job == nullptr && !is_committed(state.manifest())) {
        return absl::AbortedError("the import was aborted");
      }
      const std::size_t count = job ? manifest::count_completed_tasks(*job) : partition_count;
      if (count > built_count) progress.add_progress(count - std::exchange(built_count, count));
      if (job == nullptr) return state.manifest();
      for (const pb::Task& task : job->tasks()) {
        if (!printed_errors.insert(task.last_error()).second) continue;
        fmt::print(stderr, "A build failed and will be retried: {}\n", task.last_error());
      }
    }
  }

  // Nodes that lack the space for both load a partition only after the commit has freed the old
  // ones.
  Status wait_for_replicas() {
    for (bool has_printed = false;; std::this_thread::sleep_for(kSlowPollInterval)) {
      ASSIGN_OR_RETURN(const pb::ManifestResponse state, get_manifest_and_renew_pin());
      ASSIGN_OR_RETURN(const pb::ClusterStatus status,
                       client_.get_cluster_status(make_deadline(kLogTimeout)));
      const auto is_served = [&](Tier tier) {
        return summary::summarize_tier(manifest::get_layout(state.manifest(), tier), status, 1)
                   .unavailable_partition_count == 0;
      };
      if (std::ranges::all_of(kTiers, is_served)) return {};
      if (std::exchange(has_printed, true)) continue;
      fmt::print(stderr, "The import is committed. Waiting for search nodes to load it.\n");
    }
  }

  // Returns a manifest that follows the commit. Sets planned_row_count_ if it has to wait for that.
  Result<pb::Manifest> wait_for_commit() {
    ASSIGN_OR_RETURN(const pb::ManifestResponse state, get_manifest());
    if (!are_files_written(state.manifest())) return absl::AbortedError("the import was aborted");
    if (is_committed(state.manifest())) return state.manifest();
    planned_row_count_ = find_import_job(state.manifest())->import_plan().row_count();
    return wait_for_builds(state.manifest());
  }

  Status finish_append() {
    ASSIGN_OR_RETURN(const pb::Manifest manifest, wait_for_commit());
    const pb::AppendedImport& appended =
        *manifest::find_appended_import(manifest, preparation_.id());
    if (appended.id() != 0) {
      if (options_.shard_index == 0)
        RETURN_IF_ERROR(delist_stored_images(client_, source_.get_catalog_state()));
      RETURN_IF_ERROR(wait_for_replicas());
    }
    const pb::AppendCounts& counts = appended.counts();
    fmt::print("Skipped {} images whose IDs exist.\n", counts.existing_count());
    fmt::print("Skipped {} images that a write has deleted, replaced or erased.\n",
               counts.removed_count());
    if (counts.recent_count() > 0) {
      fmt::print(
          "{} images are younger than handoff.age_days. They are cold, and --as-uploads "
          "would make them hot.\n",
          std::min(counts.recent_count(), counts.added_count()));
    }
    fmt::print("Imported {} images in {:.1f} s.\n", counts.added_count(), stopwatch_);
    return {};
  }

  Status finish_first_import() {
    ASSIGN_OR_RETURN(const pb::Manifest manifest, wait_for_commit());
    ASSIGN_OR_RETURN(const std::string fingerprint, get_fingerprint());
    if (fingerprint != manifest.imported_source_fingerprint()) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "the cluster already has the bulk import of other rows ({}), and these were not "
          "imported. Pass --append to add them to the cold tier, or --as-uploads to send them as "
          "uploads, which get the current time",
          manifest.import_id() == 0 && manifest.appended_imports_size() > 0
              ? "--append"
              : manifest.imported_source_fingerprint());
    }
    if (options_.snapshot_version && (!manifest.has_snapshot_version() ||
                                      manifest.snapshot_version() < *options_.snapshot_version)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "these rows were imported without the snapshot version {}, which was not "
                        "stored. Add --append to store it",
                        *options_.snapshot_version);
    }
    if (const std::string& state = source_.get_catalog_state().fingerprint;
        state != manifest.imported_state_fingerprint()) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "these rows were imported with other --visibility, --delisted, --versions or "
          "--merchant-mode arguments (\"{}\", now \"{}\"), and the new ones were not "
          "applied. Send the differences through the API",
          manifest.imported_state_fingerprint(), state);
    }
    RETURN_IF_ERROR(wait_for_replicas());
    if (options_.shard_index == 0 && needs_versions_pin()) {
      RETURN_IF_ERROR(upload_superseding_rows(client_, source_, options_));
      const auto remove_pin = [](pb::Manifest& next) {
        remove_versions_pin(next);
        return Status();
      };
      RETURN_IF_ERROR(update_manifest(remove_pin).status());
    }
    if (planned_row_count_) {
      fmt::print("Imported {} images in {:.1f} s.\n", *planned_row_count_, stopwatch_);
    } else {
      fmt::print("This source is already imported.\n");
    }
    return {};
  }

  const config::ClusterContext& cluster_;
  const RowSource& source_;
  const ImportOptions options_;
  const spdlog::stopwatch stopwatch_;
  log_client::LogClient client_;
  const RecordReader read_records_;
  pb::ImportPreparation preparation_;
  std::string fingerprint_;  // Empty until the rows are read.
  std::optional<std::uint64_t> planned_row_count_;
  bool has_waited_for_builder_ = false;
};

}  // namespace

Status import_rows(const config::ClusterContext& cluster, const RowSource& source,
                   const ImportOptions& options) {
  return Importer(cluster, source, options).run_import();
}

Status import_as_uploads(const config::ClusterContext& cluster, const RowSource& source,
                         const ImportOptions& options) {
  const spdlog::stopwatch stopwatch;
  log_client::LogClient client(cluster);
  // The log cannot protect acknowledged writes from an import below this level.
  RETURN_IF_ERROR(wait_for_level(client, manifest::kImportConflictLevel).status());
  ASSIGN_OR_RETURN(const pb::ManifestResponse start, append_start_record(client));
  RETURN_IF_ERROR(check_base_position(options, start));
  const LogPosition base_position = options.base_position.value_or(0);
  ASSIGN_OR_RETURN(const auto workspace,
                   LocalWorkspace::create(source, options, get_wall_time_ms()));
  ASSIGN_OR_RETURN(const CheckedInput input, check_input(workspace->get_context(), {}));
  const CatalogState& state = source.get_catalog_state();
  RETURN_IF_ERROR(check_merchant_modes(client, state, input.scan.merchant_ids));
  if (options.snapshot_version)
    RETURN_IF_ERROR(check_snapshot_version(client, *options.snapshot_version, base_position));
  RETURN_IF_ERROR(append_catalog_state(
      client, state, input.scan.merchant_ids,
      {.base_position = base_position,
       .start_position = start.commit_position(),
       .overwritten_position = options.overwrites_earlier_writes ? start.commit_position() : 0,
       .source_checksum = input.scan.compute_source_checksum(),
       .read_input = make_input_reader(workspace->get_context(), input.scan)}));
  if (options.snapshot_version)
    RETURN_IF_ERROR(store_snapshot_version(client, *options.snapshot_version, base_position));
  RETURN_IF_ERROR(store_row_tags(client, source, input.scan));
  ASSIGN_OR_RETURN(
      const UploadCounts counts,
      upload_rows(client, workspace->get_context(), input.scan, input.rows, options,
                  {start.commit_position(), start.log_time_ms() - convert_days_to_ms(1)}));
  RETURN_IF_ERROR(wait_for_hot_replicas(client));
  if (counts.saved_count > 0) {
    fmt::print("Skipped {} images that another run saved.\n", counts.saved_count);
  }
  if (counts.overridden_count > 0) {
    fmt::print(
        "Skipped {} images that clients or a later import had already uploaded, replaced or "
        "deleted. See --overwrite.\n",
        counts.overridden_count);
  }
  if (counts.deleted_count > 0) {
    fmt::print(
        "Deleted any earlier import's image for {} of them, whose product or merchant a client "
        "had replaced or deleted.\n",
        counts.deleted_count);
  }
  fmt::print("Imported {} images in {:.1f} s.\n", counts.uploaded_count, stopwatch);
  return {};
}

Status import_catalog_state(const config::ClusterContext& cluster, const RowSource& source,
                            const ImportOptions& options) {
  log_client::LogClient client(cluster);
  ASSIGN_OR_RETURN(const pb::ManifestResponse start,
                   wait_for_level(client, manifest::kImportConflictLevel));
  RETURN_IF_ERROR(check_base_position(options, start));
  const LogPosition base_position = options.base_position.value_or(0);
  if (options.snapshot_version)
    RETURN_IF_ERROR(check_snapshot_version(client, *options.snapshot_version, base_position));
  RETURN_IF_ERROR(append_catalog_state(
      client, source.get_catalog_state(), {},
      {.base_position = base_position, .start_position = start.commit_position()}));
  if (options.snapshot_version)
    RETURN_IF_ERROR(store_snapshot_version(client, *options.snapshot_version, base_position));
  fmt::print("Imported 0 images.\n");
  return {};
}

Status check_rows(const RowSource& source, const ImportOptions& options) {
  ASSIGN_OR_RETURN(const auto workspace,
                   LocalWorkspace::create(source, options, get_wall_time_ms()));
  return check_input(workspace->get_context(), {.stores_time_keys = false}).status();
}

Status abort_import(const config::ClusterContext& cluster) {
  const auto remove_job = [](pb::ManifestUpdate& update) {
    return remove_import(*update.mutable_manifest());
  };
  return log_client::LogClient(cluster)
      .update_manifest(remove_job, make_deadline(kLogTimeout))
      .status();
}

}  // namespace kestrel::bulk_import
