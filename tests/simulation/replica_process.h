// One run of a log node: the production driver, state machine and archiver on simulated threads.
#pragma once

#include <array>
#include <deque>

#include "roles/log/archive/archiver.h"
#include "roles/log/archive/checkpoint_writer.h"
#include "roles/log/archive/commit_marker.h"
#include "roles/log/archive/store_redactor.h"
#include "roles/log/replica/driver.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

class SimulatedLog;

// A task runs at one instant, after its thread's latency. Only a crash interrupts it.
class ReplicaProcess final : private replica::StateMachine {
 public:
  // Runs on machine `index` of `log`.
  ReplicaProcess(SimulatedLog& log, int index, std::uint64_t id, replica::ReplicaOptions options);

  // May throw ProcessCrash, as may run_pending_write.
  Status start_process();
  void post_task(replica::Thread thread, TimeMs delay_ms, replica::Task task);
  // Runs the write that is in progress without waiting for its latency.
  void run_pending_write();

  std::uint64_t get_id() const { return id_; }
  replica::Driver& get_driver() { return driver_; }
  const log::LogStateMachine& get_state_machine() const { return state_machine_; }
  const log::RecordReader& get_reader() const { return reader_; }
  const log::Archiver& get_archiver() const { return archiver_; }
  const log::TailWriter& get_tail_writer() const { return tail_writer_; }
  const log::CheckpointWriter& get_checkpoint_writer() const { return checkpoint_writer_; }
  const log::StoreRedactor& get_store_redactor() const { return store_redactor_; }
  replica::ReplicaStatus get_status() const { return driver_.get_status(); }
  LogPosition get_applied_position() const { return state_machine_.get_summary().state.position; }
  bool is_leader() const { return driver_.get_consensus() && driver_.get_consensus()->is_leader(); }
  bool has_recovered() const { return has_recovered_; }

 private:
  class Environment;

  std::string apply_entry(const replica::CommittedEntry& entry) override;
  replica::SnapshotWriter capture_snapshot() override;
  Status restore_snapshot(replica::EntryIndex index, const replica::BlockSource& source) override;
  std::uint32_t get_required_feature_level() const override {
    return state_machine_.get_required_feature_level();
  }
  TimeMs get_identifying_time_ms() const override {
    return state_machine_.get_identifying_time_ms();
  }
  replica::Redaction get_redaction() const override { return state_machine_.get_redaction(); }

  void enqueue_task(replica::Thread thread, replica::Task task);
  void schedule_thread(replica::Thread thread);
  void run_next_task(replica::Thread thread);
  TimeMs draw_latency_ms(replica::Thread thread);
  void check_step();
  void run_archiver();
  void update_commit_marker();
  void write_tail();
  void write_checkpoint();
  Clock::time_point get_time() const;

  SimulatedLog& log_;
  Scheduler& scheduler_;
  const int index_;
  const std::uint64_t id_;
  const raft::Index commit_index_at_start_;
  bool has_recovered_ = false;
  // The error that the driver stopped with.
  Status fatal_error_;
  replica::EntryIndex applied_index_ = 0;
  std::array<std::deque<replica::Task>, replica::kThreadCount> queues_;

  log::LogStateMachine state_machine_;
  replica::Driver driver_;
  archive::Archive archive_;
  const log::RecordReader reader_;
  log::Archiver archiver_;
  log::CommitMarkerUpdater marker_updater_;
  log::TailWriter tail_writer_;
  log::CheckpointWriter checkpoint_writer_;
  log::StoreRedactor store_redactor_;
};

}  // namespace kestrel::simulation
