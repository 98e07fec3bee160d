#include "tools/import/stage_runner.h"

#include <malloc.h>

#include <map>
#include <thread>

#include "base/secrets.h"
#include "io/store/content_claim.h"
#include "tools/import/progress_printer.h"

namespace kestrel::bulk_import {
namespace {

constexpr auto kStagePollInterval = std::chrono::milliseconds(500);
constexpr std::size_t kDownloadCount = 16;

std::string make_result_prefix(const ImportContext& context, const Stage& stage) {
  return fmt::format("{}{}-result-", context.key_prefix, stage.name);
}

Result<std::vector<std::size_t>> list_unfinished_tasks(const ImportContext& context,
                                                       const Stage& stage) {
  const std::string prefix = make_result_prefix(context, stage);
  ASSIGN_OR_RETURN(const auto objects, context.store.list_objects(prefix));
  std::vector<std::size_t> task_indexes;
  for (std::size_t index = 0; index < stage.task_count; ++index) {
    if (!std::ranges::binary_search(objects, prefix + std::to_string(index), {},
                                    &store::ObjectInfo::key)) {
      task_indexes.push_back(index);
    }
  }
  return task_indexes;
}

// A stored result is its checksum followed by the message.
Status write_result(store::ObjectStore& store, const std::string& key,
                    const pb::ImportTaskResult& result) {
  const std::string bytes = result.SerializeAsString();
  const Status status = store::claim_contents(
      store, key, std::string(view_object_bytes(compute_checksum(bytes))) + bytes);
  return absl::IsAlreadyExists(status) ? Status() : status;
}

Status read_result(store::ObjectStore& store, const std::string& key,
                   pb::ImportTaskResult& result) {
  ASSIGN_OR_RETURN(const std::string object, store.get_object(key));
  const std::string bytes = object.substr(std::min(object.size(), sizeof(std::uint64_t)));
  if (object.starts_with(view_object_bytes(compute_checksum(bytes))) &&
      result.ParseFromString(bytes)) {
    return {};
  }
  return make_error(StatusCode::kDataLoss, "checksum mismatch: key={}", key);
}

}  // namespace

Result<TaskResults> run_stage(const ImportContext& context, const Stage& stage) {
  const std::string result_prefix = make_result_prefix(context, stage);
  const auto get_shard = [&](std::size_t task_index) {
    return task_index * context.options.shard_count / stage.task_count;
  };
  ASSIGN_OR_RETURN(std::vector<std::size_t> task_indexes, list_unfinished_tasks(context, stage));
  std::map<std::size_t, std::uint64_t> expected_checksums;
  for (std::size_t index = 0; stage.verifies_input && index < stage.task_count; ++index) {
    if (get_shard(index) != context.options.shard_index ||
        std::ranges::binary_search(task_indexes, index))
      continue;
    pb::ImportTaskResult stored;
    RETURN_IF_ERROR(read_result(context.store, result_prefix + std::to_string(index), stored));
    if (stored.metadata_checksum() != context.source.get_metadata_checksum()) {
      expected_checksums[index] = stored.input_checksum();
    }
  }
  for (const auto& entry : expected_checksums)
    task_indexes.insert(task_indexes.begin(), entry.first);
  std::erase_if(task_indexes,
                [&](std::size_t index) { return get_shard(index) != context.options.shard_index; });
  ProgressPrinter progress(stage.label, 0, task_indexes.size());
  for (const std::size_t index : task_indexes) {
    RETURN_IF_ERROR(context.check_active());
    ASSIGN_OR_RETURN(pb::ImportTaskResult result,
                     stage.run_task(index, fmt::format("{}{}-{}-{}", context.key_prefix, stage.name,
                                                       index, generate_random_token(8))));
    if (expected_checksums.contains(index) &&
        expected_checksums[index] != result.input_checksum()) {
      return absl::InvalidArgumentError(
          "the input files changed after an interrupted run read them; run the command again");
    }
    result.set_metadata_checksum(context.source.get_metadata_checksum());
    RETURN_IF_ERROR(write_result(context.store, result_prefix + std::to_string(index), result));
    // Freed chunks would otherwise stay resident beside the next task's large arrays.
    ::malloc_trim(0);
    progress.add_progress(1);
  }
  for (std::size_t awaited_shard = SIZE_MAX;; std::this_thread::sleep_for(kStagePollInterval)) {
    ASSIGN_OR_RETURN(task_indexes, list_unfinished_tasks(context, stage));
    if (task_indexes.empty()) break;
    RETURN_IF_ERROR(context.check_active());
    const std::size_t shard = get_shard(task_indexes.front());
    if (std::exchange(awaited_shard, shard) == shard) continue;
    fmt::print(stderr, "Waiting for shard {}/{}.\n", shard, context.options.shard_count);
  }
  TaskResults results(stage.task_count);
  RETURN_IF_ERROR(run_parallel_tasks(kDownloadCount, results.size(), [&](std::size_t index) {
    return read_result(context.store, result_prefix + std::to_string(index), results[index]);
  }));
  return results;
}

std::size_t count_key_tasks(const ImportContext& context, std::uint64_t row_count,
                            std::size_t max_task_count) {
  // The scan's task count is a multiple of the shard count, so the shards get equal shares.
  const std::size_t round_count =
      row_count / context.options.max_keys_per_task / context.scan_task_count + 1;
  return std::min(max_task_count, round_count * context.scan_task_count);
}

BucketedObjects collect_outputs(const TaskResults& results) {
  BucketedObjects objects;
  for (const pb::ImportTaskResult& result : results) objects.MergeFrom(result.outputs());
  return objects;
}

}  // namespace kestrel::bulk_import
