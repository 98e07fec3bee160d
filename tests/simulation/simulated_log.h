// Log nodes that run the production code on a simulated network, disks, clocks and object store.
// A LogChecker examines every step.
#pragma once

#include <set>

#include "simulation/log_checker.h"
#include "simulation/replica_process.h"
#include "simulation/simulated_store.h"

namespace kestrel::simulation {

inline constexpr const char* kClusterId = "simulation";

struct LogOptions {
  // Draws sizes at which a short run takes snapshots, archives, trims and reads from its disks.
  static LogOptions draw_small_sizes(Scheduler& scheduler);

  // SimulatedLog sets the identity, the members, the files and the callbacks.
  replica::ReplicaOptions replica;
  config::Settings settings;
  std::uint64_t block_entry_count = log::RecordIndex::kMaxBlockEntryCount;
  // If true, a machine's configuration file lacks the spares after it.
  bool has_outdated_files = false;
  // If true, the leader also stores its tail and checkpoints.
  bool writes_checkpoints = false;
};

struct NetworkConditions {
  TimeMs max_latency_ms = 2;
  std::int64_t loss_percent = 0;
  std::int64_t duplicate_percent = 0;
  // Messages that take seconds, and so outlive elections and restarts.
  std::int64_t long_delay_percent = 0;
  // (sender, recipient) pairs.
  std::set<std::pair<int, int>> blocked_links;
  // A replica that reaches no other one, or -1.
  int silent_index = -1;
  // If set, drops the messages for which it returns true.
  std::function<bool(const raft::wire::Message&)> should_drop;
};

struct ReplicaMachine {
  static constexpr TimeMs kNormalWriteLatencyMs = 3;

  explicit ReplicaMachine(Scheduler& scheduler) : disk(scheduler) {}

  SimulatedFileSystem disk;
  // If set, changes the options of each process that starts here.
  std::function<void(replica::ReplicaOptions&)> edit_options;
  // Null while the replica is down.
  std::shared_ptr<ReplicaProcess> process;
  // Set by replace_disk, and cleared once the replica has recovered and repaired its entries.
  bool has_lost_state = false;
  // Whether an injected disk error excuses a process that stops by itself.
  bool had_disk_error = false;
  TimeMs min_write_latency_ms = 1;
  TimeMs max_write_latency_ms = kNormalWriteLatencyMs;
  TimeMs wall_clock_error_ms = 0;
  TimeMs resume_time_ms = 0;
};

class SimulatedLog {
 public:
  // Starts `member_count` initial members and `spare_count` replicas that may be added later.
  SimulatedLog(Scheduler& scheduler, int member_count, int spare_count, LogOptions options = {});

  // A replica's name is also its address.
  static std::string get_name(int index) { return {static_cast<char>('A' + index)}; }
  static int get_index(const std::string& name) { return name[0] - 'A'; }
  Scheduler& get_scheduler() { return scheduler_; }
  LogChecker& get_checker() { return checker_; }
  const LogOptions& get_options() const { return options_; }
  int get_machine_count() const { return machines_.size(); }
  int get_initial_member_count() const { return options_.replica.initial_members.size(); }
  ReplicaMachine& get_machine(int index) { return machines_[index]; }
  ReplicaProcess* find_process(int index, std::uint64_t id);
  // Null while the replica is down or repairs its files.
  const raft::Consensus* find_consensus(int index) const;
  const raft::Consensus& get_consensus(int index) const;
  bool is_leader(int index) const {
    return machines_[index].process && machines_[index].process->is_leader();
  }
  bool has_recovered(int index) const {
    return machines_[index].process && machines_[index].process->has_recovered();
  }
  // Returns the running leader with the highest term, or -1.
  int find_leader() const;
  raft::Index get_commit_index() const { return checker_.get_commit_index(); }
  std::string describe_replicas() const;

  void start_replica(int index);
  // Interrupts the write in progress at a random step. The power fails too in half of the calls.
  void crash_replica(int index);
  void replace_disk(int index, const DiskImage& image);
  void pause_replica(int index, TimeMs duration_ms);
  void check_retention();
  // Prints every replica's state, with `simulate --verbose`.
  void trace_event(int index, std::string_view event) const;

  // `done` runs only on success.
  void propose_command(int index, const std::string& command, rpc::Callback<std::string> done);
  void confirm_read(int index, rpc::Callback<replica::ReadConfirmation> done);

  // For ReplicaProcess.
  // If `task` fails or throws ProcessCrash, ends the process and restarts it after a delay.
  void run_in_process(int index, const std::function<Status()>& task);
  void send_request(int sender, int recipient, replica::wire::DeliverRequest request);
  // For one request and its response.
  Result<replica::Driver*> reach_driver(int client, int server);

  const std::shared_ptr<SimulatedStore> store;
  NetworkConditions network;
  // If set, observe every message when it is sent, and every record when a replica applies it.
  std::function<void(int sender, const raft::wire::Message&)> on_send;
  std::function<void(const pb::Record&)> on_record;
  LogPosition expired_position = 0;  // Neither the replicas nor the archive need hold these.

 private:
  bool is_link_blocked(int sender, int recipient) const;
  void end_process(int index);

  Scheduler& scheduler_;
  LogOptions options_;
  LogChecker checker_;
  std::deque<ReplicaMachine> machines_;
  std::uint64_t next_process_id_ = 1;
};

}  // namespace kestrel::simulation
