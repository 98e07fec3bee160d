#include "simulation/simulated_log.h"

#include <spdlog/spdlog.h>

#include "cluster/manifest/feature_level.h"

namespace kestrel::simulation {
namespace {

constexpr TimeMs kMaxLongDelayMs = 4000;
constexpr TimeMs kRetentionCheckIntervalMs = 100;
constexpr TimeMs kMaxRestartDelayMs = 500;

}  // namespace

LogOptions LogOptions::draw_small_sizes(Scheduler& scheduler) {
  LogOptions options;
  options.replica.snapshot_interval_entries = scheduler.draw_option({5, 20, 100});
  options.replica.segment_bytes = scheduler.draw_option({1000, 5000});
  options.replica.cached_entry_bytes = scheduler.draw_option({0, 2000, 40'000});
  options.replica.transfer_bytes = scheduler.draw_option({2000, 100'000});
  options.replica.consensus.voter_timeout_ms = scheduler.draw_option({100, 1000, 180'000});
  options.replica.consensus.join_timeout_ms = scheduler.draw_option({500, 5000});
  options.replica.sealing_feature_level = 0;
  options.settings.log_trim = scheduler.draw_percent(70);
  options.settings.log_chunk_kb = scheduler.draw_option({1, 1, 4});
  options.settings.log_scrub_interval_s = scheduler.draw_option({1, 5});
  options.block_entry_count = scheduler.draw_option({1, 4, 16});
  return options;
}

SimulatedLog::SimulatedLog(Scheduler& scheduler, int member_count, int spare_count,
                           LogOptions options)
    : store(std::make_shared<SimulatedStore>(scheduler)),
      scheduler_(scheduler),
      options_(std::move(options)) {
  options_.replica.cluster_id = kClusterId;
  options_.replica.consensus.uses_commit_marker = true;
  options_.replica.is_cluster_new = [this] { return get_commit_index() == 0; };
  for (int index = 0; index < member_count; ++index) {
    options_.replica.initial_members.push_back({get_name(index), get_name(index)});
  }
  for (int index = 0; index < member_count + spare_count; ++index) {
    // The configuration file lists the nodes that were added later too.
    options_.replica.configured_addresses[get_name(index)] = get_name(index);
    machines_.emplace_back(scheduler);
  }
  for (int index = 0; index < get_machine_count(); ++index) start_replica(index);
  scheduler_.repeat_task(kRetentionCheckIntervalMs, [this] { check_retention(); });
}

ReplicaProcess* SimulatedLog::find_process(int index, std::uint64_t id) {
  ReplicaProcess* process = machines_[index].process.get();
  return process && process->get_id() == id ? process : nullptr;
}

const raft::Consensus* SimulatedLog::find_consensus(int index) const {
  const auto& process = machines_[index].process;
  return process ? process->get_driver().get_consensus() : nullptr;
}

const raft::Consensus& SimulatedLog::get_consensus(int index) const {
  const raft::Consensus* consensus = find_consensus(index);
  check_property(consensus != nullptr, "a replica is down or repairing: name={}", get_name(index));
  return *consensus;
}

int SimulatedLog::find_leader() const {
  int leader = -1;
  for (int index = 0; index < get_machine_count(); ++index) {
    if (is_leader(index) &&
        (leader < 0 || get_consensus(index).get_term() > get_consensus(leader).get_term())) {
      leader = index;
    }
  }
  return leader;
}

std::string SimulatedLog::describe_replicas() const {
  std::string text;
  for (int index = 0; index < get_machine_count(); ++index) {
    text +=
        fmt::format("\n  {}: has_lost_state={} ", get_name(index), machines_[index].has_lost_state);
    const raft::Consensus* replica = find_consensus(index);
    if (replica == nullptr) {
      text += machines_[index].process ? "repairing" : "down";
      for (const auto& [name, bytes] : machines_[index].disk.copy_image()) {
        text += fmt::format(" {}:{}", name.substr(name.find_first_not_of('0')), bytes.size());
      }
      continue;
    }
    const raft::EntryId last_entry = replica->get_log().get_last_id();
    text += fmt::format(
        "term={} leader={} is_recovering={} first_index={} last_entry={}:{} commit_index={}",
        replica->get_term(), replica->get_leader_name(), replica->is_recovering(),
        replica->get_log().get_first_index(), last_entry.term, last_entry.index,
        replica->get_commit_index());
    for (const auto* member : raft::list_replicas(replica->get_log().get_configuration())) {
      text += fmt::format(" {}={}", member->is_voter() ? "voter" : "other", member->name());
    }
  }
  return text;
}

void SimulatedLog::start_replica(int index) {
  ReplicaMachine& machine = machines_[index];
  if (machine.process) return;
  replica::ReplicaOptions options = options_.replica;
  options.name = options.address = get_name(index);
  options.feature_level = manifest::kFeatureLevel;
  options.file_system = &machine.disk;
  std::erase_if(options.configured_addresses, [&](const auto& node) {
    return options_.has_outdated_files &&
           get_index(node.first) > std::max(index, get_initial_member_count() - 1);
  });
  if (machine.edit_options) machine.edit_options(options);
  machine.had_disk_error = machine.disk.should_fail_next_sync || machine.disk.is_full;
  machine.process =
      std::make_shared<ReplicaProcess>(*this, index, next_process_id_++, std::move(options));
  run_in_process(index, [&] { return machine.process->start_process(); });
  trace_event(index, "started");
}

void SimulatedLog::crash_replica(int index) {
  ReplicaMachine& machine = machines_[index];
  if (!machine.process) return;
  machine.disk.changes_before_crash = scheduler_.draw_between(0, 3);
  try {
    machine.process->run_pending_write();
  } catch (const ProcessCrash&) {
    ++scheduler_.counters["interrupted_writes"];
  }
  machine.disk.changes_before_crash.reset();
  end_process(index);
}

void SimulatedLog::replace_disk(int index, const DiskImage& image) {
  crash_replica(index);
  ++scheduler_.counters["replaced_disks"];
  machines_[index].disk.load_image(image);
  machines_[index].disk.should_fail_next_sync = false;
  machines_[index].has_lost_state = true;
}

void SimulatedLog::pause_replica(int index, TimeMs duration_ms) {
  machines_[index].resume_time_ms = scheduler_.get_time_ms() + duration_ms;
}

void SimulatedLog::check_retention() {
  for (int index = 0; index < get_machine_count(); ++index) {
    ReplicaMachine& machine = machines_[index];
    if (machine.has_lost_state && has_recovered(index)) {
      machine.has_lost_state = has_corrupt_entry(machine.disk, kClusterId);
    }
  }
  // Without trimming the archive excuses nothing.
  checker_.check_retention(
      options_.settings.log_trim ? store->find_archived_position(expired_position) : 0,
      [this](const std::string& name) {
        const ReplicaMachine& machine = machines_[get_index(name)];
        return machine.has_lost_state ? nullptr : &machine.disk;
      });
}

void SimulatedLog::propose_command(int index, const std::string& command,
                                   rpc::Callback<std::string> done) {
  if (!machines_[index].process) return;
  machines_[index].process->get_driver().propose(
      command, [this, done = std::move(done)](Result<std::string> result) {
        if (!result.ok()) return;
        ++scheduler_.counters["acknowledged_commands"];
        done(std::move(result));
      });
}

void SimulatedLog::confirm_read(int index, rpc::Callback<replica::ReadConfirmation> done) {
  if (!machines_[index].process) return;
  machines_[index].process->get_driver().confirm_read(
      [this, min_index = get_commit_index(),
       done = std::move(done)](const Result<replica::ReadConfirmation>& read) {
        if (!read.ok()) return;
        check_property(read->index >= min_index, "stale read: index={} expected={}", read->index,
                       min_index);
        ++scheduler_.counters["confirmed_reads"];
        done(read);
      },
      /*may_wait=*/scheduler_.draw_percent(50));
}

void SimulatedLog::run_in_process(int index, const std::function<Status()>& task) {
  try {
    const Status status = task();
    if (status.ok()) return;
    check_property(machines_[index].had_disk_error, "a replica stopped: name={} {}",
                   get_name(index), status.ToString());
    ++scheduler_.counters["stops_after_disk_errors"];
  } catch (const ProcessCrash&) {
    ++scheduler_.counters["interrupted_writes"];
  }
  end_process(index);
  scheduler_.schedule_task(scheduler_.draw_between(1, kMaxRestartDelayMs),
                           [this, index] { start_replica(index); });
}

void SimulatedLog::send_request(int sender, int recipient, replica::wire::DeliverRequest request) {
  if (on_send) on_send(sender, request.message());
  if (is_link_blocked(sender, recipient) ||
      (network.should_drop && network.should_drop(request.message())) ||
      scheduler_.draw_percent(network.loss_percent)) {
    return;
  }
  const auto deliver_later = [&](replica::wire::DeliverRequest copy) {
    const bool is_delayed = scheduler_.draw_percent(network.long_delay_percent);
    scheduler_.schedule_task(
        scheduler_.draw_between(1, is_delayed ? kMaxLongDelayMs : network.max_latency_ms),
        [this, recipient,
         delivered = std::make_shared<replica::wire::DeliverRequest>(std::move(copy))] {
          ReplicaProcess* process = machines_[recipient].process.get();
          if (process == nullptr) return;
          process->post_task(replica::Thread::kLoop, 0, [process, delivered] {
            process->get_driver().handle_delivery(std::move(*delivered));
          });
        });
  };
  if (scheduler_.draw_percent(network.duplicate_percent)) deliver_later(request);
  deliver_later(std::move(request));
}

// A connection retransmits, so it fails less often than a message is lost.
Result<replica::Driver*> SimulatedLog::reach_driver(int client, int server) {
  const ReplicaMachine& machine = machines_[server];
  if (!machine.process || machine.resume_time_ms > scheduler_.get_time_ms() ||
      is_link_blocked(client, server) || is_link_blocked(server, client) ||
      scheduler_.draw_percent(network.loss_percent / 2)) {
    return absl::UnavailableError("the peer does not answer");
  }
  return &machine.process->get_driver();
}

void SimulatedLog::trace_event(int index, std::string_view event) const {
  if (!spdlog::should_log(spdlog::level::info)) return;
  spdlog::info("time_ms={} {} {}:{}", scheduler_.get_time_ms(), get_name(index), event,
               describe_replicas());
}

bool SimulatedLog::is_link_blocked(int sender, int recipient) const {
  return network.silent_index == sender || network.silent_index == recipient ||
         network.blocked_links.contains({sender, recipient});
}

void SimulatedLog::end_process(int index) {
  ReplicaMachine& machine = machines_[index];
  ++scheduler_.counters["replica_crashes"];
  trace_event(index, "ends");
  machine.process.reset();
  machine.resume_time_ms = 0;
  if (scheduler_.draw_percent(50)) machine.disk.lose_power();
}

}  // namespace kestrel::simulation
