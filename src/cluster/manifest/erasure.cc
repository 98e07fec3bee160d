#include "cluster/manifest/erasure.h"

#include <algorithm>

#include "cluster/manifest/expiry.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"

namespace kestrel::manifest {
namespace {

// A batch rebuilds every row. 3B rows then have at most one batch a day.
constexpr std::uint64_t kRowsPerBatchIntervalMs = 35;

bool reads_uploads_from_log(const pb::Task& task) {
  if (task.has_shuffle()) {
    return !task.shuffle().skips_log() &&
           task.shuffle().request().max_position() > task.log_after_position();
  }
  return task.build().is_hot() || task.build().through_position() > task.log_after_position();
}

// The inputs of a finished task count too, because the manifest still needs them.
LogPosition find_reflected_position(const pb::Task& task) {
  LogPosition position = reads_uploads_from_log(task) ? task.log_after_position() : UINT64_MAX;
  for (const pb::RowSet& row_set : task.row_sets())
    position = std::min(position, row_set.reflected_position());
  for (const pb::Partition& partition : task.result().partitions())
    position = std::min(position, find_replay_position(partition));
  return position;
}

}  // namespace

TimeMs compute_batch_interval_ms(const pb::Manifest& manifest) {
  std::uint64_t row_count = 0;
  for (const Tier tier : kTiers) {
    for (const pb::Partition& partition : get_layout(manifest, tier).partitions())
      row_count += count_built_rows(partition);
  }
  return static_cast<TimeMs>(row_count / kRowsPerBatchIntervalMs);
}

bool reflects_position(const pb::Job& job, LogPosition position) {
  return std::ranges::all_of(
      job.tasks(), [&](const pb::Task& task) { return find_reflected_position(task) >= position; });
}

bool may_hold_erased_data(const pb::ErasureProgress& progress, std::uint64_t build_id) {
  return build_id <= progress.last_build_id() &&
         !std::ranges::binary_search(progress.clean_build_ids(), build_id);
}

bool may_hold_erased_data(const pb::ErasureProgress& progress, const std::string& key) {
  const std::optional<std::uint64_t> build_id = parse_build_id(key);
  return build_id && may_hold_erased_data(progress, *build_id);
}

}  // namespace kestrel::manifest
