// Finds the log that a recovering replica must hold when no leader can readmit it.
//
// One answer from every member is not enough: a member can answer, then acknowledge an entry to a
// leader that counts the poller's forgotten acknowledgement, loses its own disk and answers last.
// So a round counts only if every member answered the previous round with the same incarnation.
// All those processes were running between the two rounds, and the second round's answers include
// everything that they held then. spec/recovery.pml checks both variants. Not thread-safe.
#pragma once

#include <map>
#include <set>

#include "roles/log/raft/types.h"

namespace kestrel::raft {

class RecoveryPoll {
 public:
  // Discards all answers and the result if `peers` differs from the current set.
  void set_peers(std::set<std::string> peers);
  void record_answer(const std::string& peer, Incarnation incarnation, std::uint64_t round,
                     EntryId last_entry);

  std::uint64_t get_round() const { return round_; }
  // The most up-to-date last entry in the latest round that counts.
  std::optional<EntryId> get_required_entry() const;

 private:
  void begin_round();

  std::set<std::string> peers_;
  std::uint64_t round_ = 1;
  std::map<std::string, Incarnation> incarnations_;
  std::map<std::string, Incarnation> previous_incarnations_;
  EntryId latest_entry_;
  std::optional<EntryId> required_entry_;
};

}  // namespace kestrel::raft
