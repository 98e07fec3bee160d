#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "cluster/proto/node_status.pb.h"
#include "roles/search_node/delta_store.h"
#include "roles/search_node/eviction_horizon.h"
#include "roles/search_node/mask_checkpointer.h"
#include "roles/search_node/segment_load.h"

namespace kestrel::search_node {

// Makes the table hold the segments that the manifest assigns to this node. Its own thread starts
// and retries loads, reloads corrupt segments, and frees retired ones. Thread-safe.
//
// It evicts handed-off and deleted rows by replacing one hot segment at a time with a compacted
// copy.
//
// When hot memory is short, a load waits for retired segments to be freed. If that is not enough,
// the node unloads each snapshot that a newer one of its partition replaces, because the handoff
// that relieves the shortage cannot commit until the newer one is loaded.
class SegmentManager {
 public:
  // Borrows both arguments.
  SegmentManager(const NodeOptions& options, SegmentTable& table);

  void set_manifest(std::shared_ptr<const pb::Manifest> manifest);
  // Sets `segments`, some `metrics`, and `is_ready`: whether every live segment is served.
  void fill_status(pb::NodeStatus& status) const;

 private:
  struct Entry {
    SegmentAssignment assignment;
    std::optional<Deadline> retirement_time;  // Set once the segment has left the manifest.
    Deadline next_load_time;
    std::uint32_t failure_count = 0;   // Consecutive failed loads.
    bool is_displaced = false;         // Unloaded to make room for a newer snapshot.
    bool is_object_corrupt = false;    // The cause of the last load's failure.
    bool has_unknown_version = false;  // The file is kept, and not loaded again.
    bool is_served = false;
    std::unique_ptr<SegmentLoad> load;  // Null unless loading or served.
    // Loads the copy that replaces the served segment, which is not unloaded meanwhile.
    std::unique_ptr<SegmentLoad> compaction;
    Deadline next_compaction_time;
    LogPosition evicted_position = 0;  // The next two are those of pb::SegmentStatus.
    bool is_eviction_blocked = false;

    std::shared_ptr<ServedSegment> get_segment() const {
      return load ? load->get_segment() : nullptr;
    }
    std::uint64_t estimate_memory_bytes(Tier tier) const;
  };

  void request_reconciliation();
  void run_reconciliations(const std::stop_token& stop_token);
  void update_assignments(const std::shared_ptr<const pb::Manifest>& manifest);
  // Returns true once a retired entry can be erased.
  bool advance_entry(Entry& entry);
  void finish_load(Entry& entry, const Status& result);
  void unload_segment(Entry& entry);
  void enforce_memory_limit();
  void release_disk_space();
  void start_loads();
  SegmentLoad::Steps make_load_steps(const SegmentAssignment& assignment);
  void publish_status();

  // segment_eviction.cc defines these.
  void advance_evictions();
  void start_compaction(Entry& entry, index::ReadView view);
  // Returns false while the entry's compaction is running.
  bool finish_compaction(Entry& entry);
  void fill_eviction_status(const Entry& entry, pb::SegmentStatus& status) const;

  bool is_load_due(const Entry& entry) const;
  bool is_superseded(const Entry& entry) const;
  bool has_memory_for(const Entry& entry) const;
  bool has_disk_for(const Entry& entry) const;
  std::uint64_t sum_memory_bytes(bool includes_retired) const;

  const NodeOptions& options_;
  SegmentTable& table_;
  SegmentCache cache_;
  MaskCheckpointer checkpointer_;
  DeltaStore delta_store_;

  mutable std::mutex mutex_;  // Guards the next three fields.
  std::shared_ptr<const pb::Manifest> new_manifest_;
  bool is_reconciliation_requested_ = false;
  pb::NodeStatus status_;
  std::condition_variable_any condition_;

  // Only thread_ uses these.
  bool has_manifest_ = false;
  std::uint64_t memory_limit_bytes_ = options_.index_memory_limit_bytes;
  std::uint64_t disk_reserve_bytes_ = 0;
  bool have_segments_changed_ = false;
  std::uint64_t failed_load_count_ = 0;
  std::uint64_t corrupt_segment_count_ = 0;
  std::uint64_t evicted_row_count_ = 0;
  std::uint64_t evicted_bytes_ = 0;
  LogPosition watermark_ = 0;
  EvictionHorizon horizon_;
  std::map<SegmentId, Entry> entries_;
  // Kept until their last read ends, so that no read pays for freeing an index.
  std::vector<std::shared_ptr<ServedSegment>> unloaded_segments_;

  std::jthread thread_;
};

}  // namespace kestrel::search_node
