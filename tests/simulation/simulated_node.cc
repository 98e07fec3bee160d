#include "simulation/simulated_node.h"

#include "base/secrets.h"
#include "base/version.h"
#include "cluster/manifest/update.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::simulation {
namespace {

LogOptions draw_log_options(Scheduler& scheduler, bool writes_checkpoints) {
  LogOptions options = LogOptions::draw_small_sizes(scheduler);
  options.writes_checkpoints = writes_checkpoints;
  if (writes_checkpoints) options.settings.log_chunk_kb = scheduler.draw_option({1, 4, 16, 1000});
  return options;
}

}  // namespace

SimulatedCluster::SimulatedCluster(std::uint64_t seed, bool writes_checkpoints)
    : scheduler(seed),
      log(scheduler, seed % 2 == 0 ? 3 : 5, 1, draw_log_options(scheduler, writes_checkpoints)) {
  log.on_record = [this](const pb::Record& record) {
    history.add_record(record);
    log.expired_position = history.get_latest_state().manifest->expired_position();
  };
  // Replicas archive only an open log.
  scheduler.repeat_task(500, [this] {
    const int leader = log.find_leader();
    if (leader < 0 || log.get_machine(leader).process->get_state_machine().get_summary().is_open)
      return;
    pb::LogCommand command;
    command.mutable_open_log();
    log.propose_command(leader, command.SerializeAsString(), [](const auto&) {});
  });
}

TimeMs SimulatedCluster::draw_latency_ms() {
  const bool is_delayed = scheduler.draw_percent(log.network.long_delay_percent);
  return scheduler.draw_between(1, is_delayed ? 6000 : log.network.max_latency_ms);
}

void SimulatedCluster::send_to_leaders(std::function<void(int)> request) {
  scheduler.schedule_task(draw_latency_ms(), [this, request = std::move(request)] {
    for (int index = 0; index < log.get_machine_count(); ++index) {
      if (log.is_leader(index)) request(index);
    }
  });
}

void SimulatedCluster::append_write(const pb::Write& write, std::uint64_t key,
                                    AppendCallback done) {
  pb::LogCommand command;
  *command.mutable_write() = write;
  pb::AppendIdentity& identity = *command.mutable_identity();
  identity.set_request_id(fmt::format("{:016x}", scheduler.draw_bits()));
  identity.set_deadline_ms(scheduler.get_true_wall_time_ms() + 5000);
  identity.set_deadline_entry_index(UINT64_MAX);
  if (key != 0) identity.set_key_hash(compute_sha256(std::to_string(key)).substr(0, 16));
  send_to_leaders([this, bytes = command.SerializeAsString(), done = std::move(done)](int index) {
    log.propose_command(index, bytes, [done](const Result<std::string>& result) {
      pb::AppendResponse response;
      response.ParseFromString(*result);
      check_property(response.outcome() != pb::APPEND_OUTCOME_INVALID, "invalid write: {}",
                     response.message());
      done(response);
    });
  });
}

void SimulatedCluster::update_manifest(const pb::Manifest& current, const pb::Manifest& next) {
  pb::Write write;
  *write.mutable_update_manifest() = manifest::make_update(current, next);
  append_write(write, 0, [this](const pb::AppendResponse& response) {
    const bool is_accepted = response.outcome() == pb::APPEND_OUTCOME_ACCEPTED;
    ++scheduler.counters[is_accepted ? "manifest_updates" : "stale_manifest_updates"];
  });
}

SimulatedNode::SimulatedNode(SimulatedCluster& cluster, const std::string& role, int ordinal)
    : cluster_(cluster) {
  status_.set_name(fmt::format("{}-{}", role, ordinal));
  status_.set_role(role);
  status_.set_feature_level(kFeatureLevel);
  status_.set_address(get_name());
  status_.set_machine(get_name());
  status_.set_incarnation(cluster.scheduler.draw_bits());
  status_.set_is_ready(true);
  status_.set_memory_capacity_bytes(std::uint64_t{8} << 30);
  status_.set_disk_free_bytes(std::uint64_t{100} << 30);
  cluster.scheduler.repeat_task(100, [this] { run_tick(); });
}

void SimulatedNode::restart_node(TimeMs downtime_ms) {
  start_time_ms_ = get_time_ms() + downtime_ms;
  status_.set_incarnation(cluster_.scheduler.draw_bits());
  reset_state();
}

void SimulatedNode::schedule_task(TimeMs delay_ms, Scheduler::Task task) {
  cluster_.scheduler.schedule_task(
      delay_ms, [this, incarnation = status_.incarnation(), task = std::move(task)]() mutable {
        if (incarnation != status_.incarnation() || get_time_ms() < start_time_ms_) return;
        if (get_time_ms() >= resume_time_ms_) return task();
        schedule_task(resume_time_ms_ - get_time_ms(), std::move(task));
      });
}

void SimulatedNode::follow_log() {
  const int source = cluster_.scheduler.draw_between(0, cluster_.log.get_machine_count() - 1);
  for (const int index : {source, std::max(cluster_.log.find_leader(), 0)}) {
    const auto& replica = cluster_.log.get_machine(index).process;
    if (!is_connected() || !cluster_.log.has_recovered(index)) continue;
    for (const LogPosition end = replica->get_applied_position(); get_state().position < end;) {
      ++record_count_;
      handle_record();
    }
  }
}

void SimulatedNode::run_tick() {
  if (get_time_ms() < std::max(start_time_ms_, resume_time_ms_)) return;
  follow_log();
  handle_tick();
  status_.set_applied_position(get_state().position);
  if (is_connected()) cluster_.heartbeats[get_name()] = {status_, get_time_ms()};
}

}  // namespace kestrel::simulation
