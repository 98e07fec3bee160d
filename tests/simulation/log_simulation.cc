#include "simulation/log_simulation.h"

#include "base/bytes.h"
#include "simulation/log_faults.h"

namespace kestrel::simulation {
namespace {

constexpr TimeMs kFaultDurationMs = 20'000;
constexpr TimeMs kRecoveryTimeoutMs = 20'000;

struct HashChain : replica::StateMachine {
  std::string apply_entry(const replica::CommittedEntry& entry) override {
    return hash = view_object_bytes(compute_checksum(hash + entry.command, entry.index));
  }
  replica::SnapshotWriter capture_snapshot() override {
    return [block = hash](const replica::BlockSink& sink) { return sink(block); };
  }
  Status restore_snapshot(replica::EntryIndex, const replica::BlockSource& source) override {
    ASSIGN_OR_RETURN(const std::optional<std::string> block, source());
    hash = block.value_or("");
    return {};
  }

  std::string hash;
};

// True if every member is a recovered voter whose state equals the leader's.
bool has_converged(SimulatedLog& log) {
  const int leader = log.find_leader();
  if (leader < 0) return false;
  const auto get_hash = [&](int index) {
    return static_cast<HashChain&>(*log.get_machine(index).process->state_machine).hash;
  };
  const auto& configuration = log.get_consensus(leader).get_log().get_configuration();
  for (const raft::wire::Member* replica : raft::list_replicas(configuration)) {
    const int index = SimulatedLog::get_index(replica->name());
    if (!replica->is_voter() || log.get_consensus(index).is_recovering()) return false;
    if (get_hash(index) != get_hash(leader)) return false;
  }
  return true;
}

}  // namespace

std::unique_ptr<replica::StateMachine> make_hash_chain() { return std::make_unique<HashChain>(); }

Counters simulate_log(std::uint64_t seed) {
  Scheduler scheduler(seed);
  raft::Options options;
  options.max_message_bytes = scheduler.draw_option({1, 500, 20'000});
  options.max_in_flight_bytes = scheduler.draw_option({1000, 20'000});
  // Safety must not depend on timeouts. This one lets a deposed leader go on for the whole run.
  if (scheduler.draw_percent(30)) options.quorum_timeout_ms = kFaultDurationMs;
  options.voter_timeout_ms = scheduler.draw_option({100, 1000, 180'000});
  options.join_timeout_ms = scheduler.draw_option({500, 5000});
  SimulatedLog log(scheduler, seed % 2 == 0 ? 3 : 5, 2, make_hash_chain, options);
  LogFaultInjector faults(scheduler, log, scheduler.draw_option({100, 300, 1000}));

  std::uint64_t command_count = 0;
  std::uint64_t last_acknowledged_command = 0;
  scheduler.repeat_task(scheduler.draw_option({20, 100, 400}), [&] {
    for (int index = 0; index < log.get_machine_count(); ++index) {
      if (!log.get_machine(index).process || !log.get_consensus(index).is_leader()) continue;
      if (scheduler.draw_percent(30)) {
        log.confirm_read(index, [](const auto&) {});
        continue;
      }
      const std::uint64_t command = ++command_count;
      log.propose_command(index, std::to_string(command),
                          [&, command](const auto&) { last_acknowledged_command = command; });
    }
  });
  scheduler.run_for(kFaultDurationMs);

  faults.stop_faults();
  const std::uint64_t count_during_faults = command_count;
  const bool has_recovered = scheduler.run_until(
      [&] { return last_acknowledged_command > count_during_faults && has_converged(log); },
      kRecoveryTimeoutMs);
  check_property(has_recovered, "the log did not recover within {} ms:{}", kRecoveryTimeoutMs,
                 log.describe_replicas());
  return scheduler.counters;
}

}  // namespace kestrel::simulation
