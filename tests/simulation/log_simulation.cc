#include "simulation/log_simulation.h"

#include "cluster/archive/markers.h"
#include "cluster/ownership/log_permit.h"
#include "roles/log/initialization.h"
#include "simulation/log_faults.h"
#include "support/log_writes.h"

namespace kestrel::simulation {
namespace {

constexpr TimeMs kLogFaultDurationMs = 20'000;
constexpr TimeMs kLogRecoveryTimeoutMs = 20'000;
constexpr TimeMs kCommitTimeoutMs = 2000;

enum class Resizing { kNone, kAnyRemovals, kReplacement };

LogOptions draw_options(Scheduler& scheduler, bool has_long_silence, Resizing resizing,
                        bool has_erasures) {
  const bool is_resized = resizing != Resizing::kNone;
  LogOptions options = LogOptions::draw_small_sizes(scheduler);
  options.writes_checkpoints = has_erasures;
  raft::Options& consensus = options.replica.consensus;
  consensus.max_message_bytes = scheduler.draw_option({1, 500, 20'000});
  consensus.max_in_flight_bytes = scheduler.draw_option({1000, 20'000});
  // Safety must not depend on timeouts. This one lets a deposed leader go on for the whole run.
  if (scheduler.draw_percent(30)) consensus.quorum_timeout_ms = kLogFaultDurationMs;
  options.has_outdated_files =
      resizing == Resizing::kReplacement || (is_resized && scheduler.draw_percent(70));
  if (has_long_silence || is_resized) consensus.voter_timeout_ms = raft::Options().voter_timeout_ms;
  return options;
}

class LogSimulation {
 public:
  LogSimulation(std::uint64_t seed, Resizing resizing, bool has_erasures = false)
      : scheduler_(seed),
        has_versioned_writes_(has_versioned_writes(seed)),
        has_long_silence_(resizing == Resizing::kNone && !has_erasures && seed % 2 == 1 &&
                          scheduler_.draw_percent(4)),
        log_(scheduler_, resizing != Resizing::kNone || seed % 2 == 0 ? 3 : 5, 2,
             draw_options(scheduler_, has_long_silence_, resizing, has_erasures)),
        faults_(scheduler_, log_, scheduler_.draw_option({100, 300, 1000})) {
    if (resizing != Resizing::kNone) faults_.begin_resizing();
    if (resizing == Resizing::kReplacement) faults_.plan_return_of_initial_replicas();
    if (has_erasures) {
      log_.get_checker().erasure_checker.emplace();
      erasure_client_.emplace(scheduler_, log_);
    }
    context_.cluster.cluster_id = kClusterId;
    context_.cluster.admin_key_sha256 = std::string(64, 'a');
    context_.store = std::make_shared<ownership::OwnedStore>(log_.store, kClusterId);
  }

  void enable_late_deletions() {
    deletion_client_.emplace(scheduler_, log_.get_checker().get_deletion_checker());
  }

  void enable_catalog_writes() {
    enable_late_deletions();
    catalog_client_.emplace(scheduler_, log_.get_checker().add_catalog_checker(),
                            *deletion_client_);
  }

  Counters run_simulation() {
    check_property(ownership::issue_log_permit(*context_.store).ok(), "cannot issue a permit");
    if (!deletion_client_ && !erasure_client_ && scheduler_.draw_percent(25)) write_backup();
    scheduler_.repeat_task(has_long_silence_ ? 400 : scheduler_.draw_option({20, 100, 400}),
                           [this] { send_requests(); });
    scheduler_.repeat_task(200, [this] { read_random_records(); });
    if (has_long_silence_) silence_voter();
    run_while_initializing(kLogFaultDurationMs);

    faults_.stop_faults();
    wait_for_recovery(-1);
    if (erasure_client_) finish_erasures();
    count_membership_changes();
    if (scheduler_.draw_percent(20)) force_recovery();
    return scheduler_.counters;
  }

 private:
  pb::Write draw_write() {
    pb::Write write;
    for (auto count = scheduler_.draw_between(1, 40); count > 0; --count) {
      write.mutable_delete_images()->add_ids(scheduler_.draw_bits());
    }
    return write;
  }

  pb::Write draw_client_write(int leader) {
    if (catalog_client_) return catalog_client_->draw_write();
    if (deletion_client_) return deletion_client_->draw_write();
    if (erasure_client_) return erasure_client_->draw_write(leader);
    const bool is_versioned = has_versioned_writes_ && scheduler_.draw_percent(50);
    return is_versioned ? draw_versioned_write(scheduler_) : draw_write();
  }

  // Leaves the store as `kestrel restore` does.
  void write_backup() {
    const PutFault put_fault = std::exchange(log_.store->put_fault, PutFault::kNone);
    archive::Archive archive(context_.store);
    pb::RecordList chunk;
    for (auto count = scheduler_.draw_between(1, 40); count > 0; --count) {
      pb::Write write = backup_records_.empty() ? make_first_manifest_write() : draw_write();
      if (has_versioned_writes_ && backup_records_.size() == 1)
        write = make_restored_versioned_write();
      const LogPosition position =
          backup_records_.empty() ? 0 : backup_records_.back().last_position();
      *chunk.add_records() = backup_records_.emplace_back(log::make_record(write, {position}, 1));
      if (count > 1 && scheduler_.draw_percent(80)) continue;
      check_property(archive.write_chunk(std::exchange(chunk, {})).ok(), "cannot write a backup");
    }
    pb::BackupDescriptor descriptor;
    descriptor.set_position(backup_records_.back().last_position());
    check_property(
        archive::write_descriptor(*context_.store, archive::kRestoreMarkerKey, descriptor).ok(),
        "cannot write a backup");
    log_.store->put_fault = put_fault;
    ++scheduler_.counters["restores"];
  }

  bool is_open_leader(int index) {
    return log_.is_leader(index) &&
           log_.get_machine(index).process->get_state_machine().get_summary().is_open;
  }

  // Initialization blocks, so it runs outside the scheduler, and drives it while it waits.
  void run_while_initializing(TimeMs duration_ms) {
    for (const TimeMs end_ms = scheduler_.get_time_ms() + duration_ms;
         scheduler_.get_time_ms() < end_ms;) {
      scheduler_.run_for(50);
      const int index = log_.find_leader();
      if (index < 0 || is_open_leader(index)) continue;
      const std::shared_ptr<ReplicaProcess> process = log_.get_machine(index).process;
      if (!process->get_driver().get_status().is_leader) continue;
      const auto commit_command = [&](std::string command) {
        const auto result = std::make_shared<std::optional<Result<std::string>>>();
        process->get_driver().propose(std::move(command),
                                      [result](auto value) { *result = std::move(value); });
        scheduler_.run_until([&] { return result->has_value(); }, kCommitTimeoutMs);
        return result->value_or(absl::UnavailableError("the leader does not answer"));
      };
      log::initialize_log(context_, process->get_state_machine(), commit_command).IgnoreError();
    }
  }

  // Each new leader measures the silence anew, so the other faults begin after the demotion.
  void silence_voter() {
    constexpr TimeMs kMarginMs = 20'000;
    const TimeMs timeout_ms = log_.get_options().replica.consensus.voter_timeout_ms;
    faults_.suspend_faults(timeout_ms + 2 * kMarginMs);
    run_while_initializing(kMarginMs);
    log_.network.silent_index = scheduler_.draw_between(0, log_.get_initial_member_count() - 1);
    run_while_initializing(timeout_ms + kMarginMs + kLogFaultDurationMs / 2);
    log_.network.silent_index = -1;
  }

  void send_requests() {
    for (int index = 0; index < log_.get_machine_count() && is_sending_; ++index) {
      if (!is_open_leader(index)) continue;
      if (scheduler_.draw_percent(30)) {
        log_.confirm_read(index, [](const auto&) {});
        continue;
      }
      pb::LogCommand command;
      *command.mutable_write() = draw_client_write(index);
      pb::AppendIdentity& identity = *command.mutable_identity();
      identity.set_request_id(fmt::format("{:016}", ++command_count_));
      identity.set_deadline_ms(INT64_MAX);
      // Some commands expire, and produce no record.
      identity.set_deadline_entry_index(log_.get_commit_index() + scheduler_.draw_between(0, 30));
      log_.propose_command(
          index, command.SerializeAsString(),
          [this, number = command_count_](const auto&) { last_acknowledged_command_ = number; });
    }
  }

  // Faults may fail a read, but not change its result.
  void read_random_records() {
    const int index = scheduler_.draw_between(0, log_.get_machine_count() - 1);
    const auto& process = log_.get_machine(index).process;
    if (!log_.has_recovered(index) || process->get_applied_position() == 0) return;
    const LogPosition position = scheduler_.draw_between(0, process->get_applied_position() - 1);
    const auto records = process->get_reader().read_records(position);
    if (records.ok()) log_.get_checker().check_stored_records(*records, position);
  }

  std::vector<int> list_members(int leader) const {
    std::vector<int> members;
    for (const auto* replica :
         raft::list_replicas(log_.get_consensus(leader).get_log().get_configuration())) {
      members.push_back(SimulatedLog::get_index(replica->name()));
    }
    return members;
  }

  // Allows for the records that do not fill a chunk yet. A position takes at least 8 bytes.
  bool has_archived(const ReplicaProcess& process) const {
    const config::Settings& settings = log_.get_options().settings;
    return (!settings.log_trim && !process.is_leader()) ||
           process.get_archiver().get_archived_position() + 2 * (settings.log_chunk_kb << 10) / 8 >=
               process.get_applied_position();
  }

  // A corrupt entry that a peer has trimmed stays on the disk until it is trimmed here too.
  bool has_repaired_untrimmed_entries(int index) {
    raft::Index first_index = 1;
    for (int peer = 0; peer < log_.get_machine_count(); ++peer) {
      if (const raft::Consensus* consensus = log_.find_consensus(peer))
        first_index = std::max(first_index, consensus->get_log().get_first_index());
    }
    return first_index > 1 && has_intact_entries(log_.get_machine(index).disk, kClusterId,
                                                 first_index, log_.get_commit_index());
  }

  // True if every member but `dead_index` is a recovered voter with the leader's state.
  bool has_converged(int dead_index) {
    const int leader = log_.find_leader();
    if (leader < 0) return false;
    const auto& configuration = log_.get_consensus(leader).get_log().get_configuration();
    return std::ranges::all_of(raft::list_replicas(configuration), [&](const auto* replica) {
      const int index = SimulatedLog::get_index(replica->name());
      const ReplicaMachine& machine = log_.get_machine(index);
      if (index == dead_index) return true;
      return replica->is_voter() && log_.has_recovered(index) && has_archived(*machine.process) &&
             (!machine.has_lost_state || has_repaired_untrimmed_entries(index)) &&
             machine.process->get_applied_position() == log_.get_checker().get_last_position();
    });
  }

  void wait_for_recovery(int dead_index) {
    const std::uint64_t earlier_command_count = command_count_;
    const TimeMs deadline_ms = scheduler_.get_time_ms() + kLogRecoveryTimeoutMs;
    for (is_sending_ = true;
         is_sending_ || !has_converged(dead_index) || !read_all_records(dead_index);
         run_while_initializing(1)) {
      if (scheduler_.get_time_ms() > deadline_ms) {
        throw Violation(fmt::format("the log did not recover within {} ms:{}",
                                    kLogRecoveryTimeoutMs, log_.describe_replicas()));
      }
      is_sending_ = last_acknowledged_command_ <= earlier_command_count;
    }
    if (!backup_records_.empty()) log_.get_checker().check_stored_records(backup_records_, 0);
  }

  void finish_erasures() {
    constexpr TimeMs kErasureTimeoutMs = 90'000;
    erasure_client_->stop_erasures();
    is_sending_ = true;
    const auto are_done = [this] {
      const int leader = log_.find_leader();
      return leader >= 0 && erasure_client_->are_erasures_done(leader);
    };
    scheduler_.run_until(are_done, kErasureTimeoutMs);
    check_property(are_done(), "the erasures did not end within {} ms:{}{}", kErasureTimeoutMs,
                   erasure_client_->describe_reports(), log_.describe_replicas());
    wait_for_recovery(-1);
  }

  // Returns false unless every member but `dead_index` serves every record.
  bool read_all_records(int dead_index) {
    for (const int index : list_members(log_.find_leader())) {
      if (index == dead_index) continue;
      const ReplicaProcess& process = *log_.get_machine(index).process;
      for (LogPosition position = 0; position < process.get_applied_position();) {
        const auto records = process.get_reader().read_records(position);
        if (!records.ok()) return false;
        log_.get_checker().check_stored_records(*records, position);
        scheduler_.counters["records_read_back"] += records->size();
        position = records->back().last_position();
      }
    }
    return true;
  }

  // One member dies for good, and the others restart, one of them without its segments.
  void force_recovery() {
    scheduler_.run_for(1000);
    if (!has_converged(-1)) return;
    std::vector<int> members = list_members(log_.find_leader());
    const auto has_lost_state = [this](int index) {
      return log_.get_machine(index).has_lost_state;
    };
    if (members.size() < 3 || std::ranges::any_of(members, has_lost_state)) return;
    const int dead_index = scheduler_.draw_element(members);
    std::erase(members, dead_index);
    const int damaged_index = scheduler_.draw_element(members);
    // Forced recovery loses nothing only if an intact survivor holds every committed entry.
    const auto is_current = [&](int index) {
      return index != damaged_index &&
             log_.get_consensus(index).get_log().get_durable_index() >= log_.get_commit_index();
    };
    if (std::ranges::none_of(members, is_current)) return;
    log_.network.silent_index = dead_index;
    log_.crash_replica(dead_index);
    for (const int index : members) log_.crash_replica(index);
    faults_.delete_segments(damaged_index);
    for (const int index : members) {
      log_.start_replica(index);
      log_.get_machine(index).process->get_driver().force_recovery();
    }
    ++scheduler_.counters["forced_recoveries"];
    wait_for_recovery(dead_index);
  }

  void count_membership_changes() {
    const raft::Log& log = log_.get_consensus(log_.find_leader()).get_log();
    const raft::wire::LogSummary summary = log.summarize_prefix(log.get_last_index());
    for (int index = 1; index < summary.configurations_size(); ++index) {
      const raft::wire::Configuration& before = summary.configurations(index - 1).configuration();
      for (const auto* replica :
           raft::list_replicas(summary.configurations(index).configuration())) {
        const raft::wire::Member* previous = raft::find_replica(before, replica->name());
        if (previous == nullptr || previous->is_voter() == replica->is_voter()) continue;
        ++scheduler_.counters[previous->is_voter()     ? "demotions"
                              : previous->is_demoted() ? "readmissions"
                                                       : "added_voters"];
        scheduler_.counters["demotions_after_minutes"] += has_long_silence_ && previous->is_voter();
      }
    }
  }

  Scheduler scheduler_;
  const bool has_versioned_writes_;
  const bool has_long_silence_;
  SimulatedLog log_;
  LogFaultInjector faults_;
  std::optional<DeletionClient> deletion_client_;
  std::optional<CatalogClient> catalog_client_;
  std::optional<ErasureClient> erasure_client_;
  config::ClusterContext context_;
  std::vector<pb::Record> backup_records_;
  bool is_sending_ = true;
  std::uint64_t command_count_ = 0;
  std::uint64_t last_acknowledged_command_ = 0;
};

}  // namespace

Counters simulate_log(std::uint64_t seed) {
  return LogSimulation(seed, Resizing::kNone).run_simulation();
}

Counters simulate_membership(std::uint64_t seed) {
  return LogSimulation(seed, Resizing::kAnyRemovals).run_simulation();
}

Counters simulate_replacement(std::uint64_t seed) {
  return LogSimulation(seed, Resizing::kReplacement).run_simulation();
}

Counters simulate_erasure(std::uint64_t seed) {
  return LogSimulation(seed, Resizing::kNone, /*has_erasures=*/true).run_simulation();
}

Counters simulate_deletion(std::uint64_t seed) {
  LogSimulation simulation(seed, Resizing::kNone);
  simulation.enable_late_deletions();
  return simulation.run_simulation();
}

Counters simulate_catalog(std::uint64_t seed) {
  LogSimulation simulation(seed, Resizing::kNone);
  simulation.enable_catalog_writes();
  return simulation.run_simulation();
}

}  // namespace kestrel::simulation
