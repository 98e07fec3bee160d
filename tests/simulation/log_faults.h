// Injects random faults into a SimulatedLog. Each seed enables its own subset of the fault kinds,
// because frequent faults of one kind hide the effects of others.
#pragma once

#include "simulation/simulated_log.h"

namespace kestrel::simulation {

class LogFaultInjector {
 public:
  LogFaultInjector(Scheduler& scheduler, SimulatedLog& log, TimeMs mean_interval_ms);

  // Heals the network and the disks, and starts every replica. A minority's clocks may stay wrong.
  void stop_faults();
  // Injects no new fault for this long.
  void suspend_faults(TimeMs duration_ms) {
    resume_time_ms_ = scheduler_.get_time_ms() + duration_ms;
  }
  // Deletes all of the replica's segment files, the oldest ones, or any one.
  void delete_segments(int index);
  // Replaces the random membership changes of three replicas: the log grows to five voters and
  // shrinks to three. After each, all replicas restart with as many lost disks as are tolerated.
  void begin_resizing();
  // Makes that resizing remove two initial replicas. All three then start from their first disks,
  // cut off from the others, and either the store is down or marker writes have been failing.
  void plan_return_of_initial_replicas();

 private:
  enum class ResizePhase { kNone, kGrowing, kGrown, kShrinking, kShrunk };
  using Links = std::set<std::pair<int, int>>;
  using Fault = void (LogFaultInjector::*)(int index);

  bool is_injecting() const {
    return !faults_.empty() && scheduler_.get_time_ms() >= resume_time_ms_;
  }
  void inject_fault(int index);
  TimeMs draw_duration_ms();
  void crash_replica(int index);
  void crash_all_replicas(int index);
  void crash_during_file_change(int index);
  bool may_lose_state(int index);
  void replace_disk(int index);
  void lose_segments(int index);
  void corrupt_file(int index);
  void fail_sync(int index);
  void fill_disk(int index);
  void interrupt_store(int index);
  void pause_replica(int index);
  void isolate_replica(int index);
  void partition_network(int index);
  void isolate_with_deposed_leader(int index);
  void slow_down_disk(int index);
  void shift_wall_clock(int index);
  void change_membership(int index);
  void advance_resizing();
  void roll_back_initial_replicas();
  int count_lost_disks(int added_index = -1);
  // Returns the links between the replicas whose bits in `sides` differ, except those of `bridge`.
  Links list_crossing_links(std::uint64_t sides, int bridge = -1) const;
  // Returns the duration.
  TimeMs block_links(const Links& links);
  int get_minority_size() const { return (log_.get_initial_member_count() - 1) / 2; }

  Scheduler& scheduler_;
  SimulatedLog& log_;
  std::vector<Fault> faults_;
  TimeMs resume_time_ms_ = 0;
  ResizePhase resize_phase_ = ResizePhase::kNone;
  // Shrinking removes this replica and the next one.
  int first_removed_index_ = 0;
  std::vector<std::vector<DiskImage>> disk_images_;
  // Empty unless the initial replicas are to return.
  std::vector<DiskImage> initial_disks_;
};

}  // namespace kestrel::simulation
