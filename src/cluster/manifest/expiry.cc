#include "cluster/manifest/expiry.h"

#include "cluster/manifest/layout.h"

namespace kestrel::manifest {
namespace {

// The attempts of the task, and the later tasks that take its result, read the records after this.
LogPosition find_task_position(const pb::Task& task) {
  LogPosition position = UINT64_MAX;
  if (task.has_result()) {
    for (const pb::Partition& partition : task.result().partitions())
      position = std::min(position, find_replay_position(partition));
    return position;
  }
  for (const pb::RowSet& row_set : task.row_sets())
    position = std::min(position, row_set.reflected_position());
  // A repair reads all of a shuffle's rows from the log.
  if (task.has_shuffle()) return std::min(position, task.after_position());
  // Without row sets, nothing else precedes the position that the result will reflect.
  if (task.build().is_hot() || task.row_sets().empty())
    return std::min(position, task.log_after_position());
  return position;
}

}  // namespace

LogPosition find_replay_position(const pb::Partition& partition) {
  LogPosition position = UINT64_MAX;
  for (const pb::Segment& segment : partition.segments()) {
    position = std::min(position, segment.reflected_position());
    for (const pb::RowSet& row_set : segment.row_sets())
      position = std::min(position, row_set.reflected_position());
  }
  return position;
}

LogPosition find_replay_position(const pb::Manifest& manifest) {
  LogPosition position = UINT64_MAX;
  for (const pb::Partition* partition : list_partitions(manifest))
    position = std::min(position, find_replay_position(*partition));
  return position == UINT64_MAX ? 0 : position;
}

LogPosition find_expirable_position(const pb::Manifest& manifest) {
  if (!manifest.pins().empty() || manifest.has_import_preparation() ||
      manifest.has_pending_import()) {
    return 0;
  }
  LogPosition position = find_replay_position(manifest);
  for (const pb::Job& job : manifest.jobs()) {
    for (const pb::Task& task : job.tasks())
      position = std::min(position, find_task_position(task));
  }
  return position;
}

Status validate_expiry(const pb::Manifest& current, const pb::Manifest& next) {
  const LogPosition position = next.expired_position();
  if (position < current.expired_position() ||
      next.refresh_position() < current.refresh_position()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "expired_position={} or refresh_position={} is lower than before", position,
                      next.refresh_position());
  }
  if (position == 0) return {};
  const LogPosition max_position = position > current.expired_position()
                                       ? find_expirable_position(next)
                                       : find_replay_position(next);
  if (position <= max_position) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the manifest needs the records after position={}, but has expired_position={}",
                    max_position, position);
}

}  // namespace kestrel::manifest
