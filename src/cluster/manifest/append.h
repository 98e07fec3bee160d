// The imports that add rows to the cold tier of a cluster that may already have some. Pure
// functions.
//
// Their rows take the highest unused reserved positions, so they precede every stored row. A job
// therefore puts a segment before those of each cold partition, as a handoff puts one after them.
// If it more than doubles the tier, it may instead stage a layout with divided partitions.
#pragma once

#include <vector>

#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

inline bool is_append(const pb::Job& job) { return job.import_plan().has_append_counts(); }
// Whether `job` is an import whose staged layouts replace the committed ones.
bool stages_layouts(const pb::Job& job);
// Whether `job` adds segments to the cold partitions, on their own replicas.
bool extends_partitions(const pb::Job& job);

// Whether the import with this PendingImport.id has committed.
bool is_import_committed(const pb::Manifest& manifest, std::uint64_t import_id);
// Returns nullptr unless the import with this ImportPreparation.id has appended.
const pb::AppendedImport* find_appended_import(const pb::Manifest& manifest,
                                               std::uint64_t preparation_id);
// Every appended row has at most this position, and every other row a higher one.
LogPosition get_last_appended_position(const pb::Manifest& manifest);
// Ends the preparation of an import that commits.
void finish_preparation(pb::Manifest& manifest);

// The segment that merges absorb the others into: the first, or the largest of the prepended ones
// and their successor. Requires a cold partition with segments.
int find_base_segment_index(const pb::Partition& partition);

// The staged node that divides a committed cold partition, if `child_id` is one of its children.
const pb::RoutingNode* find_appended_split(const pb::Manifest& manifest, PartitionId child_id);

// Returns `committed` with the `output` of its task in place of the segments that it has merged.
pb::Partition prepend_segments(const pb::Partition& committed, const pb::Partition& output);

// Requires that `job` has staged every partition.
void commit_append(const pb::Job& job, pb::Manifest& manifest);

}  // namespace kestrel::manifest
