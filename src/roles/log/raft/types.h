// Values that the consensus state machine exchanges with its driver.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/proto/raft.pb.h"

namespace kestrel::raft {

using Index = std::uint64_t;
using Term = std::uint64_t;
// A non-zero random number that identifies one run of a replica's process.
using Incarnation = std::uint64_t;
using EntryPointer = std::shared_ptr<const wire::Entry>;
using Entries = std::vector<EntryPointer>;

// Comparing the IDs of two logs' last entries tells which log is more up to date.
struct EntryId {
  Term term = 0;
  Index index = 0;

  auto operator<=>(const EntryId&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Accepts wire::EntryId and wire::Entry.
template <typename Message>
EntryId get_entry_id(const Message& message) {
  return {message.term(), message.index()};
}

inline wire::EntryId encode_entry_id(EntryId id) {
  wire::EntryId message;
  message.set_term(id.term);
  message.set_index(id.index);
  return message;
}

// Approximates the memory that `entry` occupies.
inline std::size_t get_entry_bytes(const wire::Entry& entry) {
  return entry.command().size() + 128;
}

struct ClockReading {
  TimeMs monotonic_ms = 0;
  TimeMs wall_ms = 0;
};

// The driver makes the fields durable in their order here.
struct WriteBatch {
  Term term = 0;
  // If positive, the snapshot passed to Consensus::install_snapshot replaces the whole log.
  Index installed_snapshot_index = 0;
  // Consecutive. They replace every stored entry from the first one's index on.
  Entries entries;
  // Ends StoredState::has_lost_log.
  bool clears_log_loss = false;
};

// Asks for stored entries from `first_index` on, which are no longer in memory.
struct LoadRequest {
  std::string peer;
  Index first_index = 0;
  bool is_recovery_copy = false;
};

// A commit marker that the driver has read from the store, or made durable there.
struct MarkerObservation {
  // A deposed leader can overwrite the fixed key with an earlier marker, but not an ordered key.
  enum class Source { kRead, kWriteOfFixedKey, kWriteOfOrderedKey };

  wire::CommitMarker marker;  // Empty if the store has none.
  // Consensus::get_marker_request_id before the store was accessed.
  std::uint64_t request_id = 0;
  Source source = Source::kRead;
};

struct ConfirmedRead {
  std::uint64_t read_id = 0;
  Index commit_index = 0;
};

struct Output {
  // May be sent at once. They may be lost, duplicated and reordered.
  std::vector<wire::Message> messages;
  // At most one batch is outstanding, so entries that arrive meanwhile share the next fsync.
  std::optional<WriteBatch> write;
  std::vector<LoadRequest> loads;
  std::vector<ConfirmedRead> confirmed_reads;
  // If not empty, the peer whose snapshot the driver should fetch and install.
  std::string snapshot_source;
  // The leader's log contradicts a committed entry, as it can after a forced recovery.
  bool has_diverged = false;
};

}  // namespace kestrel::raft
