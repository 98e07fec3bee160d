#include "simulation/simulated_log.h"

namespace kestrel::simulation {
namespace {

constexpr TimeMs kTickIntervalMs = 10;
constexpr TimeMs kMaxLongDelayMs = 4000;

void restore_snapshot(ReplicaMachine& machine) {
  const Snapshot& snapshot = machine.disk.snapshot;
  machine.process->applied_index = snapshot.summary.last_index();
  if (machine.process->applied_index == 0) return;
  auto block = snapshot.blocks.begin();
  const Status status = machine.process->state_machine->restore_snapshot(
      snapshot.summary.last_index(), [&]() -> std::optional<std::string> {
        if (block == snapshot.blocks.end()) return std::nullopt;
        return *block++;
      });
  check_property(status.ok(), "cannot restore a snapshot: {}", status.ToString());
}

}  // namespace

SimulatedLog::SimulatedLog(Scheduler& scheduler, int member_count, int spare_count,
                           StateMachineFactory factory, raft::Options options)
    : scheduler_(scheduler),
      factory_(std::move(factory)),
      options_(std::move(options)),
      machines_(member_count + spare_count) {
  for (int index = 0; index < member_count; ++index) {
    raft::wire::Member& member = *options_.initial_configuration.add_members();
    member.set_name(get_name(index));
    member.set_address(get_name(index));
    member.set_is_voter(true);
  }
  for (int index = 0; index < get_machine_count(); ++index) {
    start_replica(index);
    scheduler_.repeat_task(kTickIntervalMs, [this, index] {
      if (machines_[index].resume_time_ms > scheduler_.get_time_ms()) return;
      run_input(index, [](ReplicaProcess&) {});
    });
  }
}

int SimulatedLog::find_leader() const {
  int leader = -1;
  for (int index = 0; index < get_machine_count(); ++index) {
    if (machines_[index].process && get_consensus(index).is_leader() &&
        (leader < 0 || get_consensus(index).get_term() > get_consensus(leader).get_term())) {
      leader = index;
    }
  }
  return leader;
}

std::string SimulatedLog::describe_replicas() const {
  std::string text;
  for (int index = 0; index < get_machine_count(); ++index) {
    const raft::Consensus& replica = get_consensus(index);
    const raft::EntryId last_entry = replica.get_log().get_last_id();
    text += fmt::format(
        "\n  {}: term={} leader={} is_recovering={} last_entry={}:{} commit_index={}",
        SimulatedLog::get_name(index), replica.get_term(), replica.get_leader_name(),
        replica.is_recovering(), last_entry.term, last_entry.index, replica.get_commit_index());
    for (const auto& member : replica.get_log().get_configuration().members()) {
      text += fmt::format(" {}={}", member.is_voter() ? "voter" : "learner", member.name());
    }
  }
  return text;
}

void SimulatedLog::start_replica(int index) {
  ReplicaMachine& machine = machines_[index];
  if (machine.process) return;
  raft::Options options = options_;
  options.name = get_name(index);
  options.incarnation = scheduler_.draw_bits() | 1;
  machine.process = std::make_unique<ReplicaProcess>(ReplicaProcess{
      options.incarnation, raft::Consensus(options, machine.disk.load_state(), read_clocks(index)),
      factory_(), get_commit_index()});
  if (get_commit_index() == 0) machine.process->consensus.allow_cluster_creation();
  restore_snapshot(machine);
}

void SimulatedLog::crash_replica(int index) {
  ReplicaMachine& machine = machines_[index];
  if (!machine.process) return;
  if (const auto& batch = machine.process->pending_write) {
    ++scheduler_.counters["torn_writes"];
    machine.disk.write_batch(*batch, machine.process->downloaded_snapshot,
                             scheduler_.draw_between(0, batch->entries.size() + 2));
  }
  ++scheduler_.counters["replica_crashes"];
  machine.process.reset();
  machine.resume_time_ms = 0;
}

void SimulatedLog::replace_disk(int index, SimulatedDisk image) {
  crash_replica(index);
  ++scheduler_.counters["replaced_disks"];
  machines_[index].disk = std::move(image);
  machines_[index].has_lost_state = true;
}

void SimulatedLog::pause_replica(int index, TimeMs duration_ms) {
  machines_[index].resume_time_ms = scheduler_.get_time_ms() + duration_ms;
}

void SimulatedLog::take_snapshot(int index, bool should_trim) {
  run_input(index, [&disk = machines_[index].disk, should_trim](ReplicaProcess& process) {
    const raft::Log& log = process.consensus.get_log();
    if (process.is_installing_snapshot || process.applied_index > log.get_durable_index()) return;
    disk.snapshot = {log.summarize_prefix(process.applied_index)};
    const Status status = process.state_machine->capture_snapshot()([&](std::string_view block) {
      disk.snapshot.blocks.emplace_back(block);
      return Status();
    });
    check_property(status.ok(), "cannot write a snapshot: {}", status.ToString());
    if (should_trim) disk.trim_prefix(process.applied_index);
    process.consensus.set_first_index(disk.first_index);
  });
}

void SimulatedLog::run_input(int index, const std::function<void(ReplicaProcess&)>& input) {
  ReplicaMachine& machine = machines_[index];
  if (!machine.process) return;
  if (const TimeMs pause_ms = machine.resume_time_ms - scheduler_.get_time_ms(); pause_ms > 0) {
    return schedule_input(index, pause_ms, input);
  }
  machine.process->consensus.advance_clock(read_clocks(index));
  input(*machine.process);
  process_output(index);
}

void SimulatedLog::propose_command(int index, const std::string& command,
                                   rpc::Callback<std::string> done) {
  run_input(index, [command, done = std::move(done)](ReplicaProcess& process) {
    const Result<raft::EntryId> id = process.consensus.propose_command(command);
    if (id.ok()) process.proposals[*id] = done;
  });
}

void SimulatedLog::confirm_read(int index, rpc::Callback<replica::ReadConfirmation> done) {
  const ReplicaProcess::Read read{std::move(done), get_commit_index()};
  run_input(index, [read, read_id = next_read_id_++](ReplicaProcess& process) {
    if (process.consensus.begin_read(read_id).ok()) process.reads[read_id] = read;
  });
}

raft::ClockReading SimulatedLog::read_clocks(int index) const {
  // Monotonic clocks have unrelated origins.
  return {scheduler_.get_time_ms() + (index + 1) * TimeMs{1'000'000},
          scheduler_.get_true_wall_time_ms() + machines_[index].wall_clock_error_ms};
}

void SimulatedLog::schedule_input(int index, TimeMs delay_ms,
                                  std::function<void(ReplicaProcess&)> input) {
  const raft::Incarnation incarnation = machines_[index].process->incarnation;
  scheduler_.schedule_task(delay_ms, [this, index, incarnation, input = std::move(input)] {
    const auto& process = machines_[index].process;
    if (process && process->incarnation == incarnation) run_input(index, input);
  });
}

void SimulatedLog::process_output(int index) {
  ReplicaMachine& machine = machines_[index];
  ReplicaProcess& process = *machine.process;
  const bool was_recovering = process.consensus.is_recovering();
  raft::Output output = process.consensus.take_output();
  check_property(!output.has_diverged, "a replica reports divergence: name={}", get_name(index));
  checker_.check_replica(process.consensus, process.incarnation);
  if (was_recovering && !process.consensus.is_recovering()) {
    checker_.check_recovery(process.consensus, process.commit_index_at_start);
    machine.has_lost_state = false;
    ++scheduler_.counters["recoveries"];
  }

  for (raft::wire::Message& message : output.messages) send_message(index, std::move(message));
  if (output.write) {
    process.pending_write = std::move(output.write);
    schedule_input(
        index, scheduler_.draw_between(machine.min_write_latency_ms, machine.max_write_latency_ms),
        [this, &machine](ReplicaProcess&) { complete_write(machine); });
  }
  for (const raft::LoadRequest& request : output.loads) {
    const raft::Entries entries =
        machine.disk.read_entries(request.first_index, scheduler_.draw_between(1, 100));
    schedule_input(index, scheduler_.draw_between(1, 20), [request, entries](auto& loader) {
      loader.consensus.handle_loaded_entries(request, entries);
    });
  }
  if (!output.snapshot_source.empty()) {
    fetch_snapshot(index, get_index(output.snapshot_source));
  }

  apply_entries(machine);
  for (const raft::ConfirmedRead& confirmed : output.confirmed_reads) {
    const ReplicaProcess::Read read = std::move(process.reads.extract(confirmed.read_id).mapped());
    check_property(confirmed.commit_index >= read.min_index, "stale read: index={} expected={}",
                   confirmed.commit_index, read.min_index);
    ++scheduler_.counters["confirmed_reads"];
    read.done(
        replica::ReadConfirmation{process.applied_index, process.consensus.get_entry_time_ms()});
  }
}

void SimulatedLog::send_message(int sender, raft::wire::Message message) {
  const int recipient = get_index(message.recipient());
  if (on_send) on_send(sender, message);
  if (network.blocked_links.contains({sender, recipient}) ||
      (network.should_drop && network.should_drop(message)) ||
      scheduler_.draw_percent(network.loss_percent)) {
    return;
  }
  const auto deliver_later = [&](raft::wire::Message copy) {
    const bool is_delayed = scheduler_.draw_percent(network.long_delay_percent);
    scheduler_.schedule_task(
        scheduler_.draw_between(1, is_delayed ? kMaxLongDelayMs : network.max_latency_ms),
        [this, recipient, delivered = std::make_shared<raft::wire::Message>(std::move(copy))] {
          run_input(recipient, [delivered](ReplicaProcess& process) {
            process.consensus.handle_message(std::move(*delivered));
          });
        });
  };
  if (scheduler_.draw_percent(network.duplicate_percent)) deliver_later(message);
  deliver_later(std::move(message));
}

void SimulatedLog::complete_write(ReplicaMachine& machine) {
  ReplicaProcess& process = *machine.process;
  const auto batch = std::exchange(process.pending_write, std::nullopt);
  if (!batch) return;
  machine.disk.write_batch(*batch, process.downloaded_snapshot);
  if (batch->installed_snapshot_index > 0) {
    ++scheduler_.counters["installed_snapshots"];
    process.is_installing_snapshot = false;
    restore_snapshot(machine);
  }
  process.consensus.handle_write_completed();
}

void SimulatedLog::fetch_snapshot(int index, int source) {
  ReplicaProcess& fetcher = *machines_[index].process;
  if (fetcher.is_fetching_snapshot || fetcher.is_installing_snapshot) return;
  if (!machines_[source].process) return;
  fetcher.is_fetching_snapshot = true;
  schedule_input(index, scheduler_.draw_between(1, 500),
                 [snapshot = machines_[source].disk.snapshot,
                  term = get_consensus(source).get_term()](ReplicaProcess& process) {
                   process.is_fetching_snapshot = false;
                   process.downloaded_snapshot = snapshot;
                   process.is_installing_snapshot =
                       process.consensus.install_snapshot(snapshot.summary, term);
                 });
}

void SimulatedLog::apply_entries(ReplicaMachine& machine) {
  ReplicaProcess& process = *machine.process;
  raft::Consensus& consensus = process.consensus;
  while (!process.is_installing_snapshot && process.applied_index < consensus.get_commit_index()) {
    raft::Entries entries = consensus.get_log().get_cached_entries(++process.applied_index, 1);
    if (entries.empty()) entries = machine.disk.read_entries(process.applied_index, 1);
    const raft::EntryPointer& entry = entries.at(0);
    checker_.check_applied_entry(entry, scheduler_.get_true_wall_time_ms());
    const std::string result =
        process.state_machine->apply_entry({entry->index(), entry->time_ms(), entry->command()});
    if (const auto proposal = process.proposals.extract(raft::get_entry_id(*entry))) {
      ++scheduler_.counters["acknowledged_commands"];
      proposal.mapped()(result);
    }
  }
  consensus.evict_entries(consensus.get_commit_index(), 2 * options_.max_in_flight_bytes);
}

}  // namespace kestrel::simulation
