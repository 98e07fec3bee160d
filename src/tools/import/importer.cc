#include "tools/import/importer.h"

#include <spdlog/stopwatch.h>

#include <optional>
#include <set>
#include <thread>

#include "cluster/manifest/layout.h"
#include "tools/import/import_files.h"
#include "tools/import/import_plan.h"
#include "tools/import/log_upload.h"
#include "tools/import/progress_printer.h"

namespace kestrel::bulk_import {
namespace {

using namespace std::chrono_literals;

constexpr auto kLogTimeout = 60s;
constexpr auto kPollInterval = 200ms;
constexpr auto kSlowPollInterval = 2s;

class Importer {
 public:
  Importer(const config::ClusterContext& context, RowSource& source, const ImportOptions& options)
      : context_(context), source_(source), options_(options), client_(context) {}

  Status run_import() {
    ASSIGN_OR_RETURN(pb::ManifestResponse state, wait_for_first_manifest());
    source_.set_start_time(state.log_time_ms());
    if (is_cluster_empty(state)) {
      Status status = reserve_positions(state);
      ASSIGN_OR_RETURN(state, get_manifest());
      // Otherwise another shard or a live upload came first.
      if (is_cluster_empty(state)) return status;
    }
    const pb::Manifest& manifest = state.manifest();
    const pb::Job* job = manifest::find_job(manifest, pb::JOB_KIND_IMPORT);
    if (job != nullptr && job->import_plan().source_fingerprint() != source_.get_fingerprint()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "another import is in progress ({}); resume it, or discard it with --abort",
                        job->import_plan().source_fingerprint());
    }
    if (is_committed(manifest)) {
      fmt::print(stderr, "This source is already imported.\n");
      return {};
    }
    if (job == nullptr || options_.shard_index == 0) {
      RETURN_IF_ERROR(append_merchant_rules(client_, source_));
    }
    if (job == nullptr) {
      fmt::print(stderr, "The cluster has images, so rows are uploaded with the current time.\n");
      return upload_rows(client_, source_, options_);
    }
    source_.set_start_time(job->started_at_ms());
    const pb::ImportPlan& plan = job->import_plan();
    fmt::print(stderr, "Importing {} cold images in {} partitions and {} hot images in {}.\n",
               plan.cold_row_count(), job->staged_cold().partitions_size(),
               plan.row_count() - plan.cold_row_count(), job->staged_hot().partitions_size());
    RETURN_IF_ERROR(write_files(*job, manifest.pending_import().first_position()));
    RETURN_IF_ERROR(wait_for_other_shards(*job));
    return wait_for_commit(*job);
  }

 private:
  Result<pb::ManifestResponse> get_manifest() {
    return client_.get_manifest(make_deadline(kLogTimeout));
  }

  static bool is_cluster_empty(const pb::ManifestResponse& state) {
    return state.uploaded_image_count() == 0 && !state.manifest().has_pending_import() &&
           state.manifest().imported_through_position() == 0;
  }

  bool is_committed(const pb::Manifest& manifest) const {
    return manifest.imported_source_fingerprint() == source_.get_fingerprint();
  }

  // Returns the job's current state, or nothing once it is committed.
  Result<std::optional<pb::Job>> get_job(std::uint64_t job_id) {
    ASSIGN_OR_RETURN(const pb::ManifestResponse state, get_manifest());
    if (const pb::Job* job = manifest::find_by_id(state.manifest().jobs(), job_id)) return *job;
    if (is_committed(state.manifest())) return std::nullopt;
    return absl::AbortedError("the import was aborted");
  }

  Result<pb::ManifestResponse> wait_for_first_manifest() {
    for (const Deadline deadline = make_deadline(kLogTimeout); Clock::now() < deadline;
         std::this_thread::sleep_for(kPollInterval)) {
      ASSIGN_OR_RETURN(pb::ManifestResponse state, get_manifest());
      if (state.manifest().hot_capacity_rows() > 0) return state;
    }
    return absl::UnavailableError("the cluster needs a running controller and hot node");
  }

  Status reserve_positions(const pb::ManifestResponse& state) {
    const PreparationOptions options{
        .start_time_ms = state.log_time_ms(),
        .hot_age_ms = convert_days_to_ms(context_.cluster.settings.handoff_age_days),
        .import_options = options_};
    ASSIGN_OR_RETURN(PreparedImport prepared, prepare_import(source_, state.manifest(), options));
    if (context_.cluster.settings.partition_hash_routing) {
      prepared.hot_root.clear_centroids();
      prepared.cold_root.clear_centroids();
    }
    const auto add_job = [&](pb::ManifestUpdate& update) {
      add_import_job(prepared, update);
      return Status();
    };
    return client_.update_manifest(add_job, make_deadline(kLogTimeout)).status();
  }

  Status write_files(const pb::Job& job, LogPosition first_position) {
    ASSIGN_OR_RETURN(auto file_indexes, list_missing_files(*context_.store, job.import_plan()));
    std::erase_if(file_indexes, [&](std::uint64_t index) {
      return index % options_.shard_count != options_.shard_index;
    });
    return write_import_files(*context_.store, source_, job, first_position, file_indexes,
                              options_.thread_count);
  }

  Status wait_for_other_shards(const pb::Job& job) {
    for (bool has_waited = false;; has_waited = true) {
      const auto file_indexes = list_missing_files(*context_.store, job.import_plan());
      if (!absl::IsUnavailable(file_indexes.status())) RETURN_IF_ERROR(file_indexes.status());
      if (file_indexes.ok() && file_indexes->empty()) break;
      ASSIGN_OR_RETURN(const std::optional<pb::Job> current, get_job(job.id()));
      if (!current) return {};
      if (!has_waited) fmt::print(stderr, "Waiting for the row files of other shards.\n");
      std::this_thread::sleep_for(kSlowPollInterval);
    }
    const auto mark_written = [&](pb::ManifestUpdate& update) {
      pb::Job* current = manifest::find_by_id(*update.mutable_manifest()->mutable_jobs(), job.id());
      if (current != nullptr) current->mutable_import_plan()->set_are_files_written(true);
      return Status();
    };
    return client_.update_manifest(mark_written, make_deadline(kLogTimeout)).status();
  }

  Status wait_for_commit(const pb::Job& job) {
    const std::size_t partition_count = manifest::list_staged_partitions(job).size();
    std::size_t built_count = manifest::count_completed_tasks(job);
    ProgressPrinter progress("Building partitions", built_count, partition_count);
    std::set<std::string> printed_errors = {""};
    for (const Clock::time_point start_time = Clock::now();;) {
      // Each poll transfers the whole manifest, so a long import polls less often.
      std::this_thread::sleep_for(std::clamp<Clock::duration>((Clock::now() - start_time) / 20,
                                                              kPollInterval, kSlowPollInterval));
      ASSIGN_OR_RETURN(const std::optional<pb::Job> current, get_job(job.id()));
      const std::size_t count =
          current ? manifest::count_completed_tasks(*current) : partition_count;
      if (count > built_count) progress.add_progress(count - std::exchange(built_count, count));
      if (!current) return {};
      for (const pb::Task& task : current->tasks()) {
        if (!printed_errors.insert(task.last_error()).second) continue;
        fmt::print(stderr, "A build failed and will be retried: {}\n", task.last_error());
      }
    }
  }

  const config::ClusterContext& context_;
  RowSource& source_;
  const ImportOptions options_;
  log_client::LogClient client_;
};

}  // namespace

Result<LogPosition> get_start_position(const config::ClusterContext& context) {
  ASSIGN_OR_RETURN(const pb::CommitConfirmation confirmation,
                   log_client::LogClient(context).confirm_commit(make_deadline(kLogTimeout)));
  return confirmation.commit_position();
}

Status import_rows(const config::ClusterContext& context, RowSource& source,
                   const ImportOptions& options) {
  const spdlog::stopwatch stopwatch;
  if (source.get_row_count() > 0) RETURN_IF_ERROR(Importer(context, source, options).run_import());
  fmt::print("Imported {} images in {:.1f} s.\n", source.get_row_count(), stopwatch);
  return {};
}

Status abort_import(const config::ClusterContext& context) {
  const auto remove_job = [](pb::ManifestUpdate& update) {
    return remove_import_job(*update.mutable_manifest());
  };
  return log_client::LogClient(context)
      .update_manifest(remove_job, make_deadline(kLogTimeout))
      .status();
}

}  // namespace kestrel::bulk_import
