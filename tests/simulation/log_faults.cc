#include "simulation/log_faults.h"

#include <algorithm>
#include <utility>

namespace kestrel::simulation {

LogFaultInjector::LogFaultInjector(Scheduler& scheduler, SimulatedLog& log, TimeMs mean_interval_ms)
    : scheduler_(scheduler), log_(log), disk_images_(log.get_machine_count(), {DiskImage()}) {
  using Self = LogFaultInjector;
  const auto enable_some = [&](std::initializer_list<Fault> faults) {
    for (const Fault fault : faults)
      faults_.insert(faults_.end(), scheduler.draw_option({0, 0, 1, 1, 4}), fault);
  };
  enable_some({&Self::crash_replica, &Self::crash_all_replicas, &Self::replace_disk,
               &Self::pause_replica, &Self::isolate_replica, &Self::partition_network,
               &Self::slow_down_disk, &Self::shift_wall_clock, &Self::change_membership,
               &Self::isolate_with_deposed_leader});
  // Storage faults keep replicas down, which makes the rare schedules of consensus rarer.
  if (scheduler.draw_percent(60)) {
    enable_some({&Self::crash_during_file_change, &Self::lose_segments, &Self::corrupt_file,
                 &Self::fail_sync, &Self::fill_disk, &Self::interrupt_store});
  }
  log.network.max_latency_ms = scheduler.draw_option({2, 10, 60});
  log.network.loss_percent = scheduler.draw_option({0, 0, 2, 20});
  log.network.duplicate_percent = scheduler.draw_option({0, 5});
  log.network.long_delay_percent = scheduler.draw_option({0, 0, 2, 20});
  log.store->put_fault =
      scheduler.draw_element(std::array{PutFault::kNone, PutFault::kLost, PutFault::kCorrupted,
                                        PutFault::kDelayed, PutFault::kUnsynced});

  scheduler.repeat_task(mean_interval_ms, [this] {
    const int leader = log_.find_leader();
    const bool targets_leader = leader >= 0 && scheduler_.draw_percent(30);
    inject_fault(targets_leader ? leader
                                : scheduler_.draw_between(0, log_.get_machine_count() - 1));
  });
  scheduler.repeat_task(500, [this] {
    const int index = scheduler_.draw_between(0, log_.get_machine_count() - 1);
    if (is_injecting()) disk_images_[index].push_back(log_.get_machine(index).disk.copy_image());
  });
  // Elections last milliseconds, so faults at random times would rarely hit one.
  log.on_send = [this, percent = scheduler.draw_option({0, 15, 50})](
                    int sender, const raft::wire::Message& message) {
    if (!message.has_vote_response() || message.vote_response().is_pre_vote()) return;
    if (!scheduler_.draw_percent(percent)) return;
    const int index =
        scheduler_.draw_percent(50) ? sender : SimulatedLog::get_index(message.recipient());
    scheduler_.schedule_task(scheduler_.draw_between(0, 4 * log_.network.max_latency_ms),
                             [this, index] { inject_fault(index); });
  };
}

void LogFaultInjector::begin_resizing() {
  resize_phase_ = ResizePhase::kGrowing;
  std::erase(faults_, &LogFaultInjector::change_membership);
  faults_.push_back(&LogFaultInjector::crash_replica);
  if (scheduler_.draw_percent(50)) {
    // One voter misses the growth, or returns during it.
    scheduler_.schedule_task(1500, [this] { log_.network.silent_index = 2; });
    scheduler_.schedule_task(scheduler_.draw_between(3000, 10'000),
                             [this] { log_.network.silent_index = -1; });
  }
  scheduler_.schedule_task(2000,
                           [this] { scheduler_.repeat_task(100, [this] { advance_resizing(); }); });
}

void LogFaultInjector::plan_return_of_initial_replicas() {
  scheduler_.schedule_task(2000, [this] {
    for (int index = 0; index < log_.get_initial_member_count(); ++index)
      initial_disks_.push_back(log_.get_machine(index).disk.copy_image());
  });
  if (scheduler_.draw_percent(60)) return;
  scheduler_.schedule_task(1500, [this] { log_.store->denied_prefix = "log/commit-"; });
  scheduler_.schedule_task(scheduler_.draw_between(2000, 12'000),
                           [this] { log_.store->denied_prefix.clear(); });
}

void LogFaultInjector::roll_back_initial_replicas() {
  constexpr TimeMs kDurationMs = 5000;
  // One of them is still a voter, and three voters tolerate no second loss.
  if (log_.get_machine(3).has_lost_state || log_.get_machine(4).has_lost_state) return;
  resize_phase_ = ResizePhase::kShrunk;
  ++scheduler_.counters["returns_of_removed_replicas"];
  suspend_faults(kDurationMs);
  log_.network.blocked_links = list_crossing_links(0b111);
  log_.store->is_down = log_.store->denied_prefix.empty() && scheduler_.draw_percent(70);
  scheduler_.schedule_task(kDurationMs, [this] {
    log_.network.blocked_links.clear();
    log_.store->is_down = false;
  });
  for (int index = 0; index < std::ssize(initial_disks_); ++index) {
    log_.replace_disk(index, initial_disks_[index]);
    log_.start_replica(index);
  }
}

void LogFaultInjector::advance_resizing() {
  using enum ResizePhase;
  const int leader = log_.find_leader();
  if (!is_injecting() || leader < 0 || resize_phase_ == kShrunk) return;
  const raft::Consensus& consensus = log_.get_consensus(leader);
  if (consensus.get_log().get_configuration_index() > consensus.get_commit_index()) return;
  if (resize_phase_ == kGrown) {
    if (count_lost_disks() <= 1 && scheduler_.draw_percent(10)) resize_phase_ = kShrinking;
    return;
  }
  const bool is_growing = resize_phase_ == kGrowing;
  if (raft::count_voters(consensus.get_log().get_configuration()) != (is_growing ? 5 : 3)) {
    replica::Driver& driver = log_.get_machine(leader).process->get_driver();
    if (log_.get_machine(leader).resume_time_ms > scheduler_.get_time_ms()) return;
    const int offset = scheduler_.draw_between(0, 1);
    const std::string name =
        SimulatedLog::get_name((is_growing ? 3 : first_removed_index_) + offset);
    const auto ignore_result = [](const Status&) {};
    return is_growing ? driver.add_member(name, name, ignore_result)
                      : driver.remove_member(name, ignore_result);
  }
  if (!is_growing && !initial_disks_.empty()) return roll_back_initial_replicas();
  resize_phase_ = is_growing ? kGrown : kShrunk;
  ++scheduler_.counters[is_growing ? "growths_to_five" : "reductions_to_three"];
  log_.network.silent_index = -1;
  first_removed_index_ = scheduler_.draw_between(0, initial_disks_.empty() ? 3 : 1);
  const int first_index = scheduler_.draw_option({0, scheduler_.draw_between(0, 4)});
  for (int offset = 0; offset < log_.get_machine_count(); ++offset) {
    const int index = (first_index + offset) % log_.get_machine_count();
    replace_disk(index);
    crash_replica(index);
  }
}

void LogFaultInjector::stop_faults() {
  // A membership change can leave half of the voters with a clock that is behind. Log time must
  // then stand still, so only such runs get those clocks corrected.
  const bool corrects_clocks =
      std::ranges::count(faults_, &LogFaultInjector::change_membership) > 0;
  faults_.clear();
  log_.network = {};
  log_.store->is_down = false;
  log_.store->put_fault = PutFault::kNone;
  for (int index = 0; index < log_.get_machine_count(); ++index) {
    log_.get_machine(index).max_write_latency_ms = ReplicaMachine::kNormalWriteLatencyMs;
    SimulatedFileSystem& disk = log_.get_machine(index).disk;
    disk.changes_before_crash = disk.changes_after_rename_or_removal = std::nullopt;
    disk.should_fail_next_sync = disk.is_full = false;
    TimeMs& clock_error_ms = log_.get_machine(index).wall_clock_error_ms;
    if (corrects_clocks && clock_error_ms < 0) clock_error_ms = 0;
    log_.start_replica(index);
  }
}

void LogFaultInjector::delete_segments(int index) {
  log_.crash_replica(index);
  DiskImage image = log_.get_machine(index).disk.copy_image();
  std::vector<std::string> names;
  for (const auto& [name, bytes] : image) {
    if (name.ends_with(".log")) names.push_back(name);
  }
  if (names.empty()) return;
  const std::int64_t last =
      scheduler_.draw_percent(40) ? names.size() - 1 : scheduler_.draw_between(0, names.size() - 1);
  for (auto ordinal = scheduler_.draw_percent(70) ? 0 : last; ordinal <= last; ++ordinal)
    image.erase(names[ordinal]);
  ++scheduler_.counters["segment_losses"];
  log_.replace_disk(index, image);
}

void LogFaultInjector::inject_fault(int index) {
  if (!is_injecting()) return;
  ++scheduler_.counters["log_faults"];
  (this->*scheduler_.draw_element(faults_))(index);
}

TimeMs LogFaultInjector::draw_duration_ms() {
  return scheduler_.draw_between(1, scheduler_.draw_option({10, 1000, 4000}));
}

void LogFaultInjector::crash_replica(int index) {
  log_.crash_replica(index);
  scheduler_.schedule_task(draw_duration_ms(), [this, index] { log_.start_replica(index); });
}

void LogFaultInjector::crash_all_replicas(int index) {
  if (scheduler_.draw_percent(70)) return;
  for (int other = 0; other < log_.get_machine_count(); ++other) {
    log_.crash_replica(other);
    scheduler_.schedule_task(other == index ? draw_duration_ms() : scheduler_.draw_between(1, 200),
                             [this, other] { log_.start_replica(other); });
  }
}

void LogFaultInjector::crash_during_file_change(int index) {
  SimulatedFileSystem& disk = log_.get_machine(index).disk;
  (scheduler_.draw_percent(70) ? disk.changes_after_rename_or_removal : disk.changes_before_crash) =
      scheduler_.draw_between(0, 15);
}

int LogFaultInjector::count_lost_disks(int added_index) {
  int lost_count = 0;
  for (int index = 0; index < log_.get_machine_count(); ++index) {
    lost_count += index == added_index || log_.get_machine(index).has_lost_state;
  }
  return lost_count;
}

bool LogFaultInjector::may_lose_state(int index) {
  return count_lost_disks(index) <= get_minority_size() + (resize_phase_ == ResizePhase::kGrown);
}

void LogFaultInjector::replace_disk(int index) {
  if (!may_lose_state(index)) return;
  const auto& images = disk_images_[index];
  const std::int64_t last = images.size() - 1;
  log_.replace_disk(index,
                    images[scheduler_.draw_option({0, last, scheduler_.draw_between(0, last)})]);
  crash_replica(index);
}

void LogFaultInjector::lose_segments(int index) {
  if (!may_lose_state(index)) return;
  delete_segments(index);
  crash_replica(index);
}

void LogFaultInjector::corrupt_file(int index) {
  if (!may_lose_state(index)) return;
  log_.crash_replica(index);
  DiskImage image = log_.get_machine(index).disk.copy_image();
  if (!image.empty()) {
    auto& [name, bytes] = *std::next(image.begin(), scheduler_.draw_between(0, image.size() - 1));
    if (!bytes.empty()) bytes[scheduler_.draw_between(0, bytes.size() - 1)] ^= 1;
    ++scheduler_.counters["corrupted_files"];
    log_.replace_disk(index, image);
  }
  crash_replica(index);
}

void LogFaultInjector::fail_sync(int index) {
  ReplicaMachine& machine = log_.get_machine(index);
  // A repair whose sync fails relies on File::sync evicting the pages, which is not simulated.
  if (!machine.has_lost_state) machine.had_disk_error = machine.disk.should_fail_next_sync = true;
}

void LogFaultInjector::fill_disk(int index) {
  ReplicaMachine& machine = log_.get_machine(index);
  machine.had_disk_error = machine.disk.is_full = true;
  scheduler_.schedule_task(draw_duration_ms(), [&machine] { machine.disk.is_full = false; });
}

void LogFaultInjector::interrupt_store(int) {
  if (std::exchange(log_.store->is_down, true)) return;
  scheduler_.schedule_task(scheduler_.draw_between(1, scheduler_.draw_option({1000, 10'000})),
                           [this] { log_.store->is_down = false; });
}

void LogFaultInjector::pause_replica(int index) { log_.pause_replica(index, draw_duration_ms()); }

void LogFaultInjector::isolate_replica(int index) {
  const std::int64_t direction = scheduler_.draw_between(0, 3);
  Links links;
  for (int other = 0; other < log_.get_machine_count(); ++other) {
    if (direction != 0) links.emplace(index, other);
    if (direction != 1) links.emplace(other, index);
  }
  block_links(links);
}

// Replica `index` may stay connected to both sides.
void LogFaultInjector::partition_network(int index) {
  const std::uint64_t sides = scheduler_.draw_bits();
  block_links(list_crossing_links(sides, scheduler_.draw_percent(50) ? index : -1));
}

// A replica forgets the newer term, and then hears only a leader that has not learned of it.
void LogFaultInjector::isolate_with_deposed_leader(int index) {
  const int leader = log_.find_leader();
  if (leader < 0 || leader == index) return;
  scheduler_.schedule_task(block_links(list_crossing_links(1U << leader)), [=, this] {
    if (!is_injecting()) return;
    block_links(list_crossing_links(1U << leader | 1U << index));
    replace_disk(index);
  });
}

void LogFaultInjector::slow_down_disk(int index) {
  log_.get_machine(index).max_write_latency_ms = scheduler_.draw_option({3, 3, 50, 500, 5000});
}

void LogFaultInjector::shift_wall_clock(int index) {
  log_.get_machine(index % get_minority_size()).wall_clock_error_ms =
      scheduler_.draw_option({-30'000'000'000, -3000, 0, 3000, 30'000'000'000});
}

// Asks every replica that believes it leads, so stale leaders make changes too.
void LogFaultInjector::change_membership(int index) {
  const std::string name = SimulatedLog::get_name(index);
  for (int leader = 0; leader < log_.get_machine_count(); ++leader) {
    if (!log_.is_leader(leader) ||
        log_.get_machine(leader).resume_time_ms > scheduler_.get_time_ms())
      continue;
    const raft::wire::Configuration& configuration =
        log_.get_consensus(leader).get_log().get_configuration();
    replica::Driver& driver = log_.get_machine(leader).process->get_driver();
    const auto count_change = [this](const Status& status) {
      scheduler_.counters["membership_changes"] += status.ok();
    };
    if (raft::find_member(configuration, name) == nullptr) {
      driver.add_member(name, name, count_change);
    } else if (raft::count_voters(configuration) >= log_.get_initial_member_count()) {
      driver.remove_member(name, count_change);
    }
  }
}

auto LogFaultInjector::list_crossing_links(std::uint64_t sides, int bridge) const -> Links {
  Links links;
  for (int sender = 0; sender < log_.get_machine_count(); ++sender) {
    for (int recipient = 0; recipient < log_.get_machine_count(); ++recipient) {
      const bool crosses_sides = (((sides >> sender) ^ (sides >> recipient)) & 1) != 0;
      if (crosses_sides && sender != bridge && recipient != bridge)
        links.emplace(sender, recipient);
    }
  }
  return links;
}

TimeMs LogFaultInjector::block_links(const Links& links) {
  log_.network.blocked_links.insert(links.begin(), links.end());
  const TimeMs duration_ms = scheduler_.draw_between(100, 3000);
  scheduler_.schedule_task(duration_ms, [this, links] {
    for (const auto& link : links) log_.network.blocked_links.erase(link);
  });
  return duration_ms;
}

}  // namespace kestrel::simulation
