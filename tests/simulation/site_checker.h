// Checks what a cluster's object store would restore if every machine were lost now.
#pragma once

#include "simulation/simulated_node.h"
#include "tools/backup/lost_store.h"

namespace kestrel::simulation {

// Each check throws Violation. `cluster` must have LogOptions::writes_checkpoints.
class SiteChecker {
 public:
  // Checks the store after some of its changes, which includes those within a writer's step.
  explicit SiteChecker(SimulatedCluster& cluster);
  ~SiteChecker() { cluster_.log.store->on_change = {}; }

  // What a leader would report with its manifest.
  std::optional<pb::CheckpointNeeds> get_checkpoint_needs() const;
  // The manifest that a controller would collect garbage by, if a leader can confirm one.
  std::optional<pb::Manifest> get_collection_manifest() const;

  // The store yields a state of the log that is no older than any head before, and holds the
  // records and the builds of that state.
  // Its checkpoint covers every record that the log has expired.
  void check_store();
  // The state also has every write that was acknowledged more than 10 s ago, and has a checkpoint.
  void check_healthy_store();
  // Names a chunk, tail object or index block that ends at or before `position`, or returns "".
  std::string find_kept_records(LogPosition position) const;

 private:
  // Returns nullptr unless a replica leads the highest term.
  const ReplicaProcess* find_current_leader() const;
  // Returns nullptr while no head was written.
  std::unique_ptr<backup::LostStore> open_store();
  void check_builds(const backup::LostStore& lost) const;
  // Starts a log from `lost`, with interruptions, and compares it with a replay of all records.
  void check_restore(const backup::LostStore& lost);
  void check_records(archive::Archive& archive, archive::ChunkRange range) const;

  SimulatedCluster& cluster_;
  Scheduler copy_scheduler_{0};  // Keeps the copies of the store out of the counters.
  LogPosition min_position_ = 0;
};

}  // namespace kestrel::simulation
