// Divides the tasks of an import's stages among its shards. A task's result is an object in the
// store, so shards need no other coordination, and a resumed run repeats only unfinished tasks.
//
// Two attempts of a task may overlap. Every process uses the result that was stored first.
#pragma once

#include <functional>

#include "tools/import/bucket_shuffle.h"
#include "tools/import/import_options.h"
#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

using TaskResults = std::vector<pb::ImportTaskResult>;

// What the stages of one import share. It borrows for the duration of the import.
struct ImportContext {
  const RowSource& source;
  store::ObjectStore& store;
  ImportOptions options;
  // Starts the keys of intermediate objects.
  std::string key_prefix;
  TimeMs start_time_ms = 0;
  std::size_t scan_task_count = 1;
  // Returns an error once the import no longer needs this process.
  std::function<Status()> check_active = [] { return Status(); };
};

struct Stage {
  std::string name;   // Unique within the import.
  std::string label;  // For progress lines.
  std::size_t task_count = 0;
  // `key_prefix` is unique to the attempt.
  std::function<Result<pb::ImportTaskResult>(std::size_t task_index, const std::string& key_prefix)>
      run_task;
  // A finished task runs again if the files may have changed, and must give the same
  // input_checksum.
  bool verifies_input = false;
};

// Runs this shard's unfinished tasks in order, waits for the others, and returns all results.
Result<TaskResults> run_stage(const ImportContext& context, const Stage& stage);

// Returns the first item of share `share_index`, if `item_count` items are divided evenly.
inline std::uint64_t get_share_begin(std::uint64_t item_count, std::uint64_t share_index,
                                     std::uint64_t share_count) {
  return (item_count * share_index + share_count - 1) / share_count;
}

// The task count for a stage that sorts or holds `row_count` keys, at most `max_task_count`.
std::size_t count_key_tasks(const ImportContext& context, std::uint64_t row_count,
                            std::size_t max_task_count);

BucketedObjects collect_outputs(const TaskResults& results);

}  // namespace kestrel::bulk_import
