// Replicas that run the production raft::Consensus on a simulated network, disks and clocks.
// A LogChecker examines every step.
#pragma once

#include <set>

#include "roles/log/replica/replica.h"
#include "simulation/log_checker.h"
#include "simulation/simulated_disk.h"

namespace kestrel::simulation {

struct NetworkConditions {
  TimeMs max_latency_ms = 2;
  std::int64_t loss_percent = 0;
  std::int64_t duplicate_percent = 0;
  // Messages that take seconds, and so outlive elections and restarts.
  std::int64_t long_delay_percent = 0;
  // (sender, recipient) pairs.
  std::set<std::pair<int, int>> blocked_links;
  // If set, drops the messages for which it returns true.
  std::function<bool(const raft::wire::Message&)> should_drop;
};

// The volatile state of one replica.
struct ReplicaProcess {
  struct Read {
    rpc::Callback<replica::ReadConfirmation> done;
    raft::Index min_index;
  };

  raft::Incarnation incarnation;
  raft::Consensus consensus;
  std::unique_ptr<replica::StateMachine> state_machine;
  raft::Index commit_index_at_start;
  raft::Index applied_index = 0;
  std::optional<raft::WriteBatch> pending_write;
  bool is_fetching_snapshot = false;
  bool is_installing_snapshot = false;
  Snapshot downloaded_snapshot;
  std::map<raft::EntryId, rpc::Callback<std::string>> proposals;
  std::map<std::uint64_t, Read> reads;
};

struct ReplicaMachine {
  // Null while the replica is down.
  std::unique_ptr<ReplicaProcess> process;
  SimulatedDisk disk;
  // Set by replace_disk and cleared when recovery ends.
  bool has_lost_state = false;
  TimeMs min_write_latency_ms = 1;
  TimeMs max_write_latency_ms = 3;
  TimeMs wall_clock_error_ms = 0;
  TimeMs resume_time_ms = 0;
};

class SimulatedLog {
 public:
  using StateMachineFactory = std::function<std::unique_ptr<replica::StateMachine>()>;

  // Starts `member_count` initial members and `spare_count` replicas that may be added later.
  SimulatedLog(Scheduler& scheduler, int member_count, int spare_count, StateMachineFactory factory,
               raft::Options options = {});

  static std::string get_name(int index) { return {static_cast<char>('A' + index)}; }
  static int get_index(const std::string& name) { return name[0] - 'A'; }
  int get_machine_count() const { return machines_.size(); }
  int get_initial_member_count() const { return options_.initial_configuration.members_size(); }
  ReplicaMachine& get_machine(int index) { return machines_[index]; }
  const raft::Consensus& get_consensus(int index) const {
    return machines_[index].process->consensus;
  }
  // Returns the running leader with the highest term, or -1.
  int find_leader() const;
  raft::Index get_commit_index() const { return checker_.get_commit_index(); }
  // Requires every replica to be running.
  std::string describe_replicas() const;

  void start_replica(int index);
  // Loses a random suffix of the write in progress.
  void crash_replica(int index);
  void replace_disk(int index, SimulatedDisk image);
  void pause_replica(int index, TimeMs duration_ms);
  void take_snapshot(int index, bool should_trim);

  // Runs `input` on the replica once it is not paused, unless it is down or restarts first.
  void run_input(int index, const std::function<void(ReplicaProcess&)>& input);
  // `done` runs only on success.
  void propose_command(int index, const std::string& command, rpc::Callback<std::string> done);
  void confirm_read(int index, rpc::Callback<replica::ReadConfirmation> done);

  NetworkConditions network;
  // If set, observes every message when it is sent.
  std::function<void(int sender, const raft::wire::Message&)> on_send;

 private:
  raft::ClockReading read_clocks(int index) const;
  void schedule_input(int index, TimeMs delay_ms, std::function<void(ReplicaProcess&)> input);
  void process_output(int index);
  void send_message(int sender, raft::wire::Message message);
  void complete_write(ReplicaMachine& machine);
  void fetch_snapshot(int index, int source);
  void apply_entries(ReplicaMachine& machine);

  Scheduler& scheduler_;
  StateMachineFactory factory_;
  raft::Options options_;
  std::vector<ReplicaMachine> machines_;
  LogChecker checker_;
  std::uint64_t next_read_id_ = 1;
};

}  // namespace kestrel::simulation
