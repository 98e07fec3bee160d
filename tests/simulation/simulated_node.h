// What the nodes of a simulated cluster share, and the behavior common to every role but the log.
#pragma once

#include "cluster/proto/log_storage.pb.h"
#include "simulation/record_history.h"
#include "simulation/simulated_log.h"

namespace kestrel::simulation {

using AppendCallback = std::function<void(const pb::AppendResponse&)>;

struct SimulatedCluster {
  explicit SimulatedCluster(std::uint64_t seed, bool writes_checkpoints = false);

  // Mostly short, and seconds as often as the log's network delays messages that long.
  TimeMs draw_latency_ms();
  // Calls request(index) on every replica that believes it leads when the request arrives.
  void send_to_leaders(std::function<void(int)> request);
  // One attempt. `done` runs only if the log decides an outcome. `key` 0 is no idempotency key.
  void append_write(const pb::Write& write, std::uint64_t key, AppendCallback done);
  void update_manifest(const pb::Manifest& current, const pb::Manifest& next);

  bool reserves_positions = false;  // Otherwise it is like a cluster of an earlier release.
  Scheduler scheduler;
  RecordHistory history;
  SimulatedLog log;
  // The object store: sections of rows by key and partition.
  std::map<std::string, std::map<PartitionId, Rows>> objects;
  // Each node's last heartbeat and its time.
  std::map<std::string, std::pair<pb::NodeStatus, TimeMs>> heartbeats;
};

// Follows the log and sends heartbeats. Can crash, pause and be cut off from the log.
class SimulatedNode {
 public:
  SimulatedNode(SimulatedCluster& cluster, const std::string& role, int ordinal);
  virtual ~SimulatedNode() = default;

  void restart_node(TimeMs downtime_ms);
  void pause_node(TimeMs duration_ms) { resume_time_ms_ = get_time_ms() + duration_ms; }
  void disconnect_from_log(TimeMs duration_ms) { reconnect_time_ms_ = get_time_ms() + duration_ms; }
  void set_wall_clock_error(TimeMs error_ms) { wall_clock_error_ms_ = error_ms; }
  // Runs `task` once the node is not paused, unless it is down or restarts first.
  void schedule_task(TimeMs delay_ms, Scheduler::Task task);
  const std::string& get_name() const { return status_.name(); }
  const pb::NodeStatus& get_status() const { return status_; }
  void set_zone(const std::string& zone) { status_.set_zone(zone); }

 protected:
  virtual void reset_state() = 0;
  virtual void handle_record() {}
  // Runs about every 100 ms, after new records are applied and before the heartbeat is sent.
  virtual void handle_tick() = 0;

  void follow_log();
  TimeMs get_time_ms() const { return cluster_.scheduler.get_time_ms(); }
  TimeMs read_wall_clock() const {
    return cluster_.scheduler.get_true_wall_time_ms() + wall_clock_error_ms_;
  }
  bool is_connected() const { return get_time_ms() >= reconnect_time_ms_; }
  const log_client::LogState& get_state() const {
    return cluster_.history.get_state(record_count_);
  }

  SimulatedCluster& cluster_;
  pb::NodeStatus status_;

 private:
  void run_tick();

  std::size_t record_count_ = 0;
  TimeMs start_time_ms_ = 0;
  TimeMs resume_time_ms_ = 0;
  TimeMs reconnect_time_ms_ = 0;
  TimeMs wall_clock_error_ms_ = 0;
};

}  // namespace kestrel::simulation
