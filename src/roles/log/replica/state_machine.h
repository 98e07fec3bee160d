// The application that a Replica replicates.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::replica {

// Numbers the entries of the replicated log from 1.
using EntryIndex = std::uint64_t;

struct CommittedEntry {
  EntryIndex index = 0;
  // Assigned by the leader. Never decreases with `index`, and never passes a time that the clocks
  // of a majority have reached, except by one step after a forced recovery.
  TimeMs time_ms = 0;
  // Empty in the entries that the consensus protocol adds for itself.
  std::string command;
  std::uint64_t term = 0;
};

// A snapshot is a sequence of blocks of at most 1 GiB each. Block boundaries are preserved and
// each block is checksummed.
using BlockSink = std::function<Status(std::string_view block)>;
// Returns std::nullopt after the last block.
using BlockSource = std::function<Result<std::optional<std::string>>()>;
using SnapshotWriter = std::function<Status(const BlockSink&)>;

// Changes the command of the entry `index`, but not its size. Runs on any thread.
using CommandEditor = std::function<Status(EntryIndex index, std::string& command)>;

// Data that must leave the stored commands. A redacted command must have the outcome of the
// original, and a snapshot that is captured later must lack the data.
struct Redaction {
  std::uint64_t id = 0;  // 0 if there is none. One with a higher ID includes the others.
  CommandEditor redact_command;
};

// Must be deterministic. Every method runs on the replica's event loop.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Called for every committed entry in index order, without gaps. After a restart the entries
  // that follow the newest snapshot are applied again. The return value goes to the callback of
  // Replica::propose.
  virtual std::string apply_entry(const CommittedEntry& entry) = 0;

  // Captures the state after the last applied entry. Must be quick: the returned writer does the
  // serialization, on a background thread, while later entries are applied.
  virtual SnapshotWriter capture_snapshot() = 0;

  // Replaces the whole state with the one captured after entry `index`: at start, or when the
  // leader has trimmed entries that this replica lacks. An error is fatal.
  virtual Status restore_snapshot(EntryIndex index, const BlockSource& source) = 0;

  // A peer with a lower ReplicaOptions::feature_level would apply later entries differently. It is
  // sent none and its messages are ignored, so it cannot finish recovery.
  virtual std::uint32_t get_required_feature_level() const { return 0; }
  // The time of the last record, if records are identified by their time. Otherwise 0.
  virtual TimeMs get_identifying_time_ms() const { return 0; }
  // Concerns only entries that are applied. Must be quick.
  virtual Redaction get_redaction() const { return {}; }
};

}  // namespace kestrel::replica
