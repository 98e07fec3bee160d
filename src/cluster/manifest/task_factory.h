// Derives the inputs of tasks from a manifest.
#pragma once

#include "cluster/manifest/layout.h"

namespace kestrel::manifest {

inline constexpr std::uint32_t kMaxSplitChildCount = 64;

// Rewrites the whole partition. A hot partition loses its rows at or before the watermark.
pb::Task make_rewrite_task(const pb::Manifest& manifest, Tier tier, const pb::Partition& partition,
                           bool may_split);

// Likewise for several partitions, whose rows become those of `joined_id`.
pb::Task make_join_task(const pb::Manifest& manifest, Tier tier, PartitionId joined_id,
                        const std::vector<const pb::Partition*>& partitions);

pb::Task make_shuffle_task(const pb::Manifest& manifest, const pb::HandoffRequest& request);

// Divides the row sets of a shuffle among up to `task_count` tasks, and adds one for the log if it
// needs that. The lowest of their watermarks is the shuffle's.
std::vector<pb::Task> divide_shuffle_task(const pb::Task& task, std::size_t task_count);

// Builds the shuffled rows of one cold partition, together with those of its last segments, except
// its first one and those that are far larger than the rows that follow them.
pb::Task make_handoff_build_task(const pb::Partition& partition, const pb::Segment& shuffled);

pb::Task make_import_task(const pb::Manifest& manifest, const pb::Job& job, Tier tier,
                          PartitionId partition_id);

// The watermark after an import job commits.
LogPosition get_import_watermark(const pb::Manifest& manifest, const pb::Job& job);

// One build for each cold partition of an appending import. A new segment absorbs the small ones of
// earlier such imports, or all if the job stages a layout. It gets row files of its own, so that no
// later build needs the import's files or the records that they lag by.
std::vector<pb::Task> make_append_tasks(const pb::Manifest& manifest, const pb::Job& job);

}  // namespace kestrel::manifest
