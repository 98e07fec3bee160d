// One member of a replicated state machine: Raft, its files and its RPC methods.
//
// Every start is a recovery, because a replica cannot tell that its disk was rolled back. Until
// recovery ends, it counts toward no quorum and must not answer clients.
//
// All methods are thread-safe. Callbacks run once, on the event loop, never inside the call.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/rpc/server.h"
#include "roles/log/raft/consensus.h"
#include "roles/log/replica/file_system.h"
#include "roles/log/replica/state_machine.h"

namespace kestrel::replica {

inline constexpr std::size_t kMaxCommandBytes = 48 << 20;

struct Member {
  std::string name;
  std::string address;
  bool is_voter = true;
  bool is_demoted = false;
  std::uint32_t feature_level = 0;  // From its last message. 0 if it has sent none.
};

struct ReplicaOptions {
  // Files and messages of another cluster are rejected.
  std::string cluster_id;
  std::string name;
  std::string address;
  // Reported to the peers. See StateMachine::get_required_feature_level.
  std::uint32_t feature_level = 0;
  // A peer needs this level even while the state machine requires less.
  std::uint32_t min_peer_feature_level = 0;
  // From this required level on, see raft::Consensus::allow_sealing and allow_sole_voter.
  std::uint32_t sealing_feature_level = UINT32_MAX;
  // From this required level on, the commit marker is stored under ordered keys.
  std::uint32_t ordered_marker_feature_level = 0;
  // Used while the local log is empty. A replica that is not listed waits for add_member.
  std::vector<Member> initial_members;
  // Addresses by member name. These, and those in `initial_members`, override the ones in the log.
  std::map<std::string, std::string> configured_addresses;
  // Created if missing. The replica owns everything in it.
  Path directory;
  FileSystem* file_system = &get_local_file_system();
  rpc::Credentials credentials;
  // Polled on a background thread while the local log is empty. If every member's log is empty,
  // the replicas create a cluster only if this returns true, so it should consult a marker outside
  // `directory`. Otherwise the loss of all disks would silently start an empty cluster.
  std::function<bool()> is_cluster_new = [] { return true; };
  // Runs on the event loop after a failed write or fsync. The replica has stopped, and the process
  // should exit. If unset, the process aborts.
  std::function<void(Status)> on_fatal_error;

  // A snapshot is taken after this many command bytes or entries, but not before the log has grown
  // by the size of the previous snapshot.
  std::uint64_t snapshot_interval_bytes = 256 << 20;
  // A restart applies these again, at 25 to 60 us each.
  std::uint64_t snapshot_interval_entries = 100'000;
  std::uint64_t segment_bytes = 64 << 20;
  // The size of the log suffix that stays in memory, for followers and for readers.
  std::uint64_t cached_entry_bytes = 64 << 20;
  // The size of a response to a peer that fetches entries or a snapshot.
  std::uint64_t transfer_bytes = 4 << 20;
  // The timeouts, the limits and uses_commit_marker. The replica sets the other fields.
  raft::Options consensus;
  // ReplicaStatus::is_disk_low is set below this much free space.
  std::uint64_t low_disk_bytes = 256 << 20;
};

// A corrupt entry that no peer has supplied.
struct UnreadableEntry {
  EntryIndex index = 0;  // 0 if there is none.
  // Every other voter has answered that it lacks the entry too.
  bool is_lost_on_every_voter = false;
  // An operator permits its loss, and its segment file will be kept.
  bool is_loss_accepted = false;
};

struct RedactionStatus {
  std::uint64_t id = 0;  // Of the last Redaction that every file of the replica reflects, or 0.
  std::string problem;   // Why a later one cannot end. May be empty.
};

struct ReplicaStatus {
  bool is_recovering = true;
  // True once this replica leads and has applied an entry of its own term.
  bool is_leader = false;
  std::uint64_t term = 0;
  // See LogIdentity. 0 if it is not known yet.
  std::int64_t log_id = 0;
  // The ID that the log has if its entry 1 is committed. Unset while it is empty. It can be 0 if
  // an earlier release created the log.
  std::optional<std::int64_t> tentative_log_id;
  // With a log_id: a release before 0.4.0 created the log.
  bool is_upgraded_log = false;
  // Empty if no leader is known.
  std::string leader_name;
  std::string leader_address;
  // Includes the standbys, as replicas without a vote.
  std::vector<Member> members;
  // The silent members that recovery waits for.
  std::set<std::string> awaited_members;
  // Any other reason why recovery waits, with the remedy. Refers to a string literal.
  std::string_view recovery_problem;
  // read_entries serves [first_index, applied_index].
  EntryIndex first_index = 1;
  // The highest first index that this replica has, or that a peer has reported.
  EntryIndex max_first_index = 1;
  UnreadableEntry unreadable_entry;
  RedactionStatus redaction;
  EntryIndex applied_index = 0;
  EntryIndex commit_index = 0;
  EntryIndex snapshot_index = 0;
  // May precede commit_index.
  raft::EntryId committed_entry;
  raft::Incarnation leader_incarnation = 0;  // Of the term of committed_entry.
  // The entry of the last observed commit marker, unless the log lacks it.
  std::optional<raft::EntryId> verified_marker_entry;
  // Unset unless raft::Consensus::has_current_marker.
  std::optional<bool> holds_marked_entry;
  raft::EntryId last_entry;
  TimeMs last_entry_time_ms = 0;
  // For these three, see the getters of raft::Consensus.
  std::uint64_t marker_request_id = 0;
  raft::EntryId min_marker_entry;
  bool is_store_outdated = false;
  // See ReplicaOptions::ordered_marker_feature_level.
  bool uses_ordered_marker_keys = false;
  // On the leader: see raft::Consensus::get_withheld_time_ms.
  TimeMs withheld_time_ms = 0;
  std::uint64_t log_bytes = 0;
  std::uint64_t free_disk_bytes = 0;
  // On the leader: its own disk is low, or that of a voter that answers. The
  // application should then refuse large commands, which leaves the rest for small ones.
  bool is_disk_low = false;
  bool is_own_disk_low = false;
  // How long the current write has taken. 0 if there is none, or if it waits for disk space.
  TimeMs pending_write_ms = 0;
};

struct ReadConfirmation {
  // Applied here, and not below any entry that was committed before confirm_read was called.
  EntryIndex index = 0;
  // The time that an entry proposed now would get.
  TimeMs time_ms = 0;
};

// Errors of the leader's operations:
//   kFailedPrecondition  not the leader. Nothing happened; see ReplicaStatus::leader_address.
//   kResourceExhausted   too many uncommitted bytes, or the disk is full. Nothing happened.
//   kInvalidArgument     invalid command or member. Nothing happened.
//   kUnavailable         leadership was lost. The operation may or may not take effect.
// An operation ends within about a second of the leader losing its quorum.
class Replica {
 public:
  using StatusCallback = std::function<void(Status)>;

  // Opens the files, restores the newest snapshot and adds handlers to `server`, which must not
  // listen yet. Call it off the loop's thread. Work that blocks `loop` or the server's loops for
  // 500 ms causes an election. Destroy `server`, then the replica (off the loop's thread), then
  // `state_machine` and `loop`. Pending callbacks are dropped on destruction.
  static Result<std::unique_ptr<Replica>> open(ReplicaOptions options, rpc::EventLoop& loop,
                                               rpc::Server& server, StateMachine& state_machine);
  virtual ~Replica() = default;

  // Appends a non-empty command. `done` gets the result of StateMachine::apply_entry, after fsync
  // on a majority. Calls from one thread are appended in order, and concurrent ones share an fsync.
  // A log's first command must wait for ReplicaStatus::is_leader.
  virtual void propose(std::string command, rpc::Callback<std::string> done) = 0;
  // Confirms leadership with a quorum round that begins after this call, then waits until the
  // commit index is applied. Concurrent calls share a round. Nothing is written to disk.
  // With `may_wait`, the round is that of the next heartbeat.
  virtual void confirm_read(rpc::Callback<ReadConfirmation> done, bool may_wait) = 0;

  // Adds a standby, or changes a member's address. `done` runs when that is committed. The leader
  // makes a standby a voter once it has caught up, and drops one that neither answers nor is added
  // again for 10 s. Both methods are idempotent, and return kAborted while another membership
  // change is uncommitted. For a voter, they also return kAborted until the commit marker covers
  // the last addition or removal, including their own: repeat them until they succeed.
  virtual void add_member(std::string name, std::string address, StatusCallback done) = 0;
  virtual void remove_member(std::string name, StatusCallback done) = 0;
  // Operator override: lets log time take the step of ReplicaStatus::withheld_time_ms.
  virtual void accept_time(StatusCallback done) = 0;
  // Operator override, once a majority of the voters have it: ends recovery with the most
  // up-to-date log among the members that answer, without waiting for the others. Loses
  // acknowledged writes if only those others hold them. Also accepts an outdated store and, for a
  // minute, the loss of each UnreadableEntry.
  virtual void force_recovery() = 0;
  // Reports the stored marker of the log `log_id`; see raft::Options::uses_commit_marker. A leader
  // whose log lacks the marker's entry stops with an error.
  virtual void observe_commit_marker(std::int64_t log_id, raft::MarkerObservation observation) = 0;
  // A client is searching for the leader. A leader that no client reaches meanwhile resigns.
  virtual void report_waiting_client() = 0;
  // A client reaches this replica but no leader. If that lasts, the leader resigns although other
  // clients reach it. Each replica does so at most once in 30 s.
  virtual void report_unreachable_leader() = 0;
  // Starts an election among the others, if this replica still leads in `term`.
  virtual void resign_leadership(std::uint64_t term) = 0;

  // Declares that the entries up to `index` are durable elsewhere, and replaces the last such call.
  // This replica then deletes whole segment files, once a snapshot covers them, and its peers no
  // longer fetch those entries when they lose them. Without this call every replica holds the
  // whole log.
  virtual void trim_prefix(EntryIndex index) = 0;
  // Makes the log begin after the unreadable entry `index`, but deletes no file. The entries up to
  // it must be durable elsewhere, or their loss accepted. Repeat it until first_index has advanced.
  virtual void abandon_prefix(EntryIndex index) = 0;

  // Returns consecutive applied entries from `first_index`: about `max_bytes`, at least one, and
  // none if `first_index` is not applied yet. An entry is readable from the start of its
  // apply_entry call. Recent entries come from memory; older ones block on the disk.
  // Returns kOutOfRange below ReplicaStatus::first_index. Returns kDataLoss for a corrupt entry,
  // which the replica then fetches again from its peers.
  virtual Result<std::vector<CommittedEntry>> read_entries(EntryIndex first_index,
                                                           std::size_t max_bytes) = 0;

  virtual ReplicaStatus get_status() const = 0;
  // Whether, within the last few heartbeats, it had applied all that its leader had committed, or
  // led with a quorum. Only a hint: that leader may have been deposed.
  virtual bool is_current() const = 0;
};

}  // namespace kestrel::replica
