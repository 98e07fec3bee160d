#include "tools/import/import_files.h"

#include "base/parallel.h"
#include "cluster/manifest/retention.h"
#include "cluster/routing/router.h"
#include "cluster/row_file/row_file.h"
#include "tools/import/progress_printer.h"

namespace kestrel::bulk_import {
namespace {

// Threads beyond the computing ones, which keep uploads in flight.
constexpr std::size_t kUploadThreadCount = 3;
constexpr int kMaxUploadAttemptCount = 6;

struct FileEncoder {
  const RowSource& source;
  const pb::ImportPlan& plan;
  LogPosition first_position;
  std::shared_ptr<const routing::Router> hot_router;
  std::shared_ptr<const routing::Router> cold_router;  // Null if no row is cold.

  Result<std::string> encode_file(std::uint64_t file_index) const {
    std::uint64_t row_index = file_index * plan.rows_per_file();
    std::vector<ImageRow> rows(std::min(plan.rows_per_file(), plan.row_count() - row_index));
    RETURN_IF_ERROR(source.read_rows(row_index, rows));
    std::vector<PartitionId> partition_ids;
    partition_ids.reserve(rows.size());
    for (ImageRow& row : rows) {
      const auto& router = row_index < plan.cold_row_count() ? cold_router : hot_router;
      partition_ids.push_back(router->assign_partition(row.vector));
      row.position = first_position + row_index++;
    }
    return row_file::encode_row_file(rows, partition_ids);
  }
};

Status put_with_retries(store::ObjectStore& store, const std::string& key, std::string_view bytes) {
  for (int attempt = 1;; ++attempt) {
    Status status = store.put_object(key, bytes);
    if (!absl::IsUnavailable(status) || attempt == kMaxUploadAttemptCount) return status;
    std::this_thread::sleep_for(std::chrono::seconds(1 << attempt));
  }
}

}  // namespace

Result<std::vector<std::uint64_t>> list_missing_files(store::ObjectStore& store,
                                                      const pb::ImportPlan& plan) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(plan.key_prefix()));
  std::vector<std::uint64_t> file_indexes;
  for (std::uint64_t index = 0; index < plan.file_count(); ++index) {
    if (!std::ranges::binary_search(objects, manifest::make_row_file_key(plan.key_prefix(), index),
                                    {}, &store::ObjectInfo::key)) {
      file_indexes.push_back(index);
    }
  }
  return file_indexes;
}

Status write_import_files(store::ObjectStore& store, const RowSource& source, const pb::Job& job,
                          LogPosition first_position, std::span<const std::uint64_t> file_indexes,
                          std::size_t thread_count) {
  const pb::ImportPlan& plan = job.import_plan();
  FileEncoder encoder{source, plan, first_position};
  ASSIGN_OR_RETURN(encoder.hot_router, routing::Router::create(job.staged_hot().routing()));
  if (plan.cold_row_count() > 0) {
    ASSIGN_OR_RETURN(encoder.cold_router, routing::Router::create(job.staged_cold().routing()));
  }
  ProgressPrinter progress("Writing row files", 0, file_indexes.size());
  std::vector<Status> statuses(thread_count + kUploadThreadCount);
  std::atomic<bool> has_failed = false;
  const auto write_file = [&](std::uint64_t file_index) -> Status {
    ASSIGN_OR_RETURN(const std::string bytes, encoder.encode_file(file_index));
    RETURN_IF_ERROR(
        put_with_retries(store, manifest::make_row_file_key(plan.key_prefix(), file_index), bytes));
    progress.add_progress(1);
    return {};
  };
  run_in_parallel(statuses.size(), file_indexes.size(), 1,
                  [&](std::size_t index, std::size_t, std::size_t thread_index) {
                    if (has_failed) return;
                    statuses[thread_index] = write_file(file_indexes[index]);
                    if (!statuses[thread_index].ok()) has_failed = true;
                  });
  for (const Status& status : statuses) RETURN_IF_ERROR(status);
  return {};
}

}  // namespace kestrel::bulk_import
