#pragma once

#include <deque>

#include "base/worker_pool.h"
#include "roles/search_node/hot_segment.h"
#include "roles/search_node/segment_cache.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// Bounds the log replay of a hot segment, whose snapshot may be weeks old. One thread saves
// each delta to the local cache, and another uploads the file, so a slow store takes no memory.
// Thread-safe.
// A segment that it has restored must apply no record after its destruction.
class DeltaStore {
 public:
  // Borrows every argument.
  DeltaStore(const NodeOptions& options, const SegmentCache& cache, const SegmentTable& table);

  // Advances a newly opened segment by the saved deltas, and makes it record later ones. Blocks.
  Status restore_deltas(HotSegment& segment, const std::stop_token& stop_token);
  // Removes the local deltas of an unloaded segment after the queued saves, which would otherwise
  // create their directory again.
  void remove_deltas(const pb::Segment& snapshot);

 private:
  struct Upload {
    Path path;
    std::string key;
  };

  Result<delta::HotDelta> read_delta(const pb::Segment& snapshot, LogPosition after_position) const;
  Status write_file(const Path& path, std::string_view bytes) const;
  Status save_delta(const pb::Segment& snapshot, const delta::HotDelta& delta);
  Status upload_files(Upload newest);

  const NodeOptions& options_;
  const SegmentCache& cache_;
  const SegmentTable& table_;
  std::deque<Upload> pending_uploads_;  // Only upload_pool_ uses it.
  WorkerPool upload_pool_;
  WorkerPool save_pool_;
};

}  // namespace kestrel::search_node
