// The fixture of scripted schedules.
#pragma once

#include "simulation/simulated_log.h"

namespace kestrel::simulation {

// A running cluster. `a` is its first leader, and `b` to `e` are the followers.
struct Scenario {
  explicit Scenario(int member_count, std::uint64_t seed = 1, LogOptions options = {},
                    int spare_count = 0)
      : scheduler(seed), log(scheduler, member_count, spare_count, std::move(options)) {
    scheduler.run_for(2000);
    int index = log.find_leader();
    for (int* replica : {&a, &b, &c, &d, &e}) *replica = index++ % member_count;
  }

  // Proposes to every replica every 10 ms, until one command is acknowledged.
  bool commit_command(TimeMs timeout_ms = 5000) {
    const auto is_acknowledged = std::make_shared<bool>(false);
    for (TimeMs elapsed_ms = 0; elapsed_ms < timeout_ms; elapsed_ms += 10) {
      for (int index = 0; index < log.get_machine_count(); ++index) {
        log.propose_command(index, "command", [=](const auto&) { *is_acknowledged = true; });
      }
      if (scheduler.run_until([&] { return *is_acknowledged; }, 10)) return true;
    }
    return false;
  }

  // Only an open log writes the commit marker and archives. Does not wait for the commit.
  void open_log() {
    pb::LogCommand command;
    command.mutable_open_log();
    log.propose_command(log.find_leader(), command.SerializeAsString(), [](const auto&) {});
  }

  // Repeats the call, as a client does, until the commit marker covers the removal.
  Status remove_replica(int index) {
    const auto result = std::make_shared<Status>(absl::AbortedError("no result"));
    for (int attempt = 0; attempt < 10 && absl::IsAborted(*result); ++attempt) {
      get_driver(log.find_leader())
          .remove_member(SimulatedLog::get_name(index),
                         [=](const Status& status) { *result = status; });
      scheduler.run_for(100);
    }
    return *result;
  }

  void isolate_replica(int index, bool blocks_sending = true, bool blocks_receiving = true) {
    for (int other = 0; other < log.get_machine_count(); ++other) {
      if (blocks_sending) log.network.blocked_links.emplace(index, other);
      if (blocks_receiving) log.network.blocked_links.emplace(other, index);
    }
  }

  replica::Driver& get_driver(int index) { return log.get_machine(index).process->get_driver(); }

  void restart_with_disk(int index, const DiskImage& image) {
    log.replace_disk(index, image);
    log.start_replica(index);
  }

  void restart_without_snapshot(int index) {
    DiskImage image = log.get_machine(index).disk.copy_image();
    std::erase_if(image, [](const auto& file) { return file.first.ends_with(".snapshot"); });
    restart_with_disk(index, image);
  }

  Scheduler scheduler;
  SimulatedLog log;
  int a = 0, b = 0, c = 0, d = 0, e = 0;
};

}  // namespace kestrel::simulation
