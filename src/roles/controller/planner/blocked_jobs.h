// Cancels the jobs whose output no node can load, so that the jobs that they exclude can run and
// free space. Not thread-safe.
//
// A cancellation discards only uncommitted files. The job's cause stays in the manifest, and the
// job starts again after an exponential backoff. A cancelled handoff halves its range, and a lack
// of hot memory asks for a handoff. An import is never cancelled.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/tier.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Omits the committed segment that a handoff keeps. If that one is corrupt, it can be rebuilt only
// after the handoff, so the handoff must not wait for it.
pb::Partition select_new_segments(const pb::Manifest& manifest, pb::Partition staged);

// The replicas that are not dead or, without any, the pending replicas.
std::vector<std::string> list_loading_nodes(const ClusterView& view,
                                            const pb::Partition& partition);

// True if no node can load `output` before `job` commits, and the commit is what makes room for it:
// it frees the partitions that an import replaces, or lets placement move the output of a rewrite
// whose source no node can serve, or the child of a hot split for which another node has room.
bool needs_commit_to_load(const ClusterView& view, const pb::Manifest& manifest, const pb::Job& job,
                          const pb::Partition& output);

// Returns a node of `tier` that runs an earlier release, or nullptr. It might not load a new file,
// so the tier's builds wait for it.
const pb::NodeStatus* find_outdated_node(const ClusterView& view, const pb::Manifest& manifest,
                                         Tier tier);

class BlockedJobs {
 public:
  // Job.partition_id of a handoff.
  static constexpr PartitionId kHandoffId = 0;

  void cancel_jobs(const ClusterView& view, pb::Manifest& manifest);

  bool is_backing_off(const ClusterView& view, PartitionId id) const;
  // Each cancelled handoff adds one, and each committed one subtracts one.
  int count_handoff_halvings() const;
  // Returns the share of the hot tier that a handoff should take to end a lack of memory, or 0. It
  // doubles with each such result while the lack recurs. A lack during an outage is dropped.
  double take_handoff_share(const ClusterView& view);
  // Names each job that cannot advance, the resource that it lacks and the remedy.
  std::vector<std::string> list_messages() const;

 private:
  struct Backoff {
    int cancellation_count = 0;
    std::uint64_t job_id = 0;  // The last cancelled job.
    TimeMs retry_time_ms = 0;
    SegmentId segment_id = 0;  // The partition's first one, which its next rewrite replaces.
    std::string message;
  };

  void record_commits(const pb::Manifest& manifest);
  void record_cancellation(const ClusterView& view, const pb::Job& job, std::string message,
                           pb::Manifest& manifest);

  std::map<PartitionId, Backoff> backoffs_;
  std::vector<std::string> waiting_job_messages_;  // Of the blocked jobs that are not cancelled.
  LogPosition watermark_ = 0;
  bool lacks_hot_memory_ = false;
  TimeMs shortage_time_ms_ = 0;
  int shortage_handoff_count_ = 0;
};

}  // namespace kestrel::planner
