#include "simulation/replica_process.h"

#include "simulation/simulated_log.h"

namespace kestrel::simulation {
namespace {

using replica::Thread;

class SimulatedConnection final : public replica::PeerConnection {
 public:
  SimulatedConnection(SimulatedLog& log, int client, int server)
      : log_(log), client_(client), server_(server) {}

  Result<replica::wire::FetchEntriesResponse> fetch_entries(
      const replica::wire::FetchEntriesRequest& request) override {
    ASSIGN_OR_RETURN(replica::Driver* const driver, log_.reach_driver(client_, server_));
    auto response = driver->serve_entries(request);
    if (response.ok()) log_.get_scheduler().counters["fetched_entries"] += response->entries_size();
    return response;
  }

  Result<replica::wire::FetchSnapshotResponse> fetch_snapshot(
      const replica::wire::FetchSnapshotRequest& request) override {
    ASSIGN_OR_RETURN(replica::Driver* const driver, log_.reach_driver(client_, server_));
    return driver->serve_snapshot(request);
  }

 private:
  SimulatedLog& log_;
  const int client_;
  const int server_;
};

replica::ReplicaOptions record_fatal_error(replica::ReplicaOptions options, Status& fatal_error) {
  options.on_fatal_error = [&fatal_error](Status error) { fatal_error = std::move(error); };
  return options;
}

}  // namespace

class ReplicaProcess::Environment final : public replica::Environment {
 public:
  explicit Environment(ReplicaProcess& process)
      : process_(process), scheduler_(process.scheduler_) {}

  // Monotonic clocks have unrelated origins.
  TimeMs get_monotonic_time_ms() const override {
    return scheduler_.get_time_ms() + (process_.index_ + 1) * TimeMs{1'000'000};
  }
  TimeMs get_wall_time_ms() const override {
    return scheduler_.get_true_wall_time_ms() +
           process_.log_.get_machine(process_.index_).wall_clock_error_ms;
  }
  std::uint64_t generate_random_bits() override { return scheduler_.draw_bits(); }
  void post_task(Thread thread, TimeMs delay_ms, replica::Task task) override {
    process_.post_task(thread, delay_ms, std::move(task));
  }
  // Scheduled tasks check that their process still exists.
  void stop_tasks() override {}
  void send_request(const std::string& address, replica::wire::DeliverRequest request) override {
    if (const auto& checker = process_.log_.get_checker().erasure_checker) {
      checker->check_absence("a message", request.message().SerializeAsString(),
                             process_.get_status().redaction.id);
    }
    process_.log_.send_request(process_.index_, SimulatedLog::get_index(address),
                               std::move(request));
  }
  std::unique_ptr<replica::PeerConnection> connect_to_peer(const std::string& address) override {
    return std::make_unique<SimulatedConnection>(process_.log_, process_.index_,
                                                 SimulatedLog::get_index(address));
  }

 private:
  ReplicaProcess& process_;
  Scheduler& scheduler_;
};

ReplicaProcess::ReplicaProcess(SimulatedLog& log, int index, std::uint64_t id,
                               replica::ReplicaOptions options)
    : log_(log),
      scheduler_(log.get_scheduler()),
      index_(index),
      id_(id),
      commit_index_at_start_(log.get_commit_index()),
      state_machine_(
          [this](std::span<pb::Record> records, LogPosition) {
            for (const pb::Record& record : records) {
              log_.get_checker().check_applied_record(record);
              if (log_.on_record) log_.on_record(record);
            }
          },
          log::kMaxKeyCount, log.get_options().block_entry_count),
      driver_(record_fatal_error(std::move(options), fatal_error_),
              std::make_unique<Environment>(*this), *this),
      archive_(log.store),
      reader_(state_machine_.get_index(), driver_, archive_),
      archiver_(log.get_options().settings, state_machine_, driver_, archive_),
      marker_updater_(log.store, driver_),
      tail_writer_(log.get_options().settings, state_machine_, driver_, log.store, archive_,
                   archiver_),
      checkpoint_writer_(
          log.get_options().settings, state_machine_,
          [this] { return state_machine_.capture_checkpoint(); }, driver_, log.store, tail_writer_,
          /*part_bytes=*/2000),
      store_redactor_(state_machine_, driver_, log.store, archive_, archiver_, checkpoint_writer_) {
}

Status ReplicaProcess::start_process() {
  ASSIGN_OR_RETURN(replica::LoadedState loaded, driver_.load_state());
  scheduler_.counters["starts_with_gap"] += loaded.gap.has_value();
  scheduler_.counters["starts_without_prefix"] += loaded.lacks_prefix();
  scheduler_.counters["starts_with_trimmed_log"] += loaded.first_required_index > 1;
  RETURN_IF_ERROR(driver_.start_replica(std::move(loaded)));
  post_task(Thread::kSnapshot, 0, [this] { run_archiver(); });
  update_commit_marker();
  if (log_.get_options().writes_checkpoints) {
    write_tail();
    write_checkpoint();
  }
  return {};
}

void ReplicaProcess::post_task(Thread thread, TimeMs delay_ms, replica::Task task) {
  if (delay_ms == 0) return enqueue_task(thread, std::move(task));
  scheduler_.schedule_task(
      delay_ms, [&log = log_, index = index_, id = id_, thread, task = std::move(task)]() mutable {
        if (ReplicaProcess* process = log.find_process(index, id))
          process->enqueue_task(thread, std::move(task));
      });
}

void ReplicaProcess::run_pending_write() {
  const auto& queue = queues_[static_cast<int>(Thread::kWrite)];
  if (!queue.empty()) queue.front()();
}

std::string ReplicaProcess::apply_entry(const replica::CommittedEntry& entry) {
  ++applied_index_;
  check_property(entry.index == applied_index_, "an entry was skipped: index={}", applied_index_);
  log_.get_checker().check_applied_entry(entry, scheduler_.get_true_wall_time_ms());
  std::string response = state_machine_.apply_entry(entry);
  log_.get_checker().check_response(entry.index, response, scheduler_.counters);
  return response;
}

replica::SnapshotWriter ReplicaProcess::capture_snapshot() {
  ++scheduler_.counters["snapshots"];
  return state_machine_.capture_snapshot();
}

Status ReplicaProcess::restore_snapshot(replica::EntryIndex index,
                                        const replica::BlockSource& source) {
  scheduler_.counters["installed_snapshots"] += driver_.get_consensus() != nullptr;
  applied_index_ = index;
  return state_machine_.restore_snapshot(index, source);
}

void ReplicaProcess::enqueue_task(Thread thread, replica::Task task) {
  auto& queue = queues_[static_cast<int>(thread)];
  queue.push_back(std::move(task));
  if (queue.size() == 1) schedule_thread(thread);
}

void ReplicaProcess::schedule_thread(Thread thread) {
  const TimeMs pause_ms = log_.get_machine(index_).resume_time_ms - scheduler_.get_time_ms();
  // 16 bytes of captures need no allocation.
  const auto run_thread = [log = &log_, id = static_cast<std::uint32_t>(id_),
                           index = static_cast<std::uint16_t>(index_),
                           thread = static_cast<std::uint16_t>(thread)] {
    if (ReplicaProcess* process = log->find_process(index, id)) {
      log->run_in_process(index, [&] {
        process->run_next_task(static_cast<Thread>(thread));
        return process->fatal_error_;
      });
    }
  };
  scheduler_.schedule_task(pause_ms > 0 ? pause_ms : draw_latency_ms(thread), run_thread);
}

// The task stays in its queue while it runs, so that enqueue_task schedules no second run.
void ReplicaProcess::run_next_task(Thread thread) {
  auto& queue = queues_[static_cast<int>(thread)];
  if (log_.get_machine(index_).resume_time_ms <= scheduler_.get_time_ms()) {
    do {
      queue.front()();
      queue.pop_front();
      if (thread == Thread::kLoop) check_step();
    } while (thread == Thread::kLoop && !queue.empty());
  }
  if (!queue.empty()) schedule_thread(thread);
}

TimeMs ReplicaProcess::draw_latency_ms(Thread thread) {
  const ReplicaMachine& machine = log_.get_machine(index_);
  switch (thread) {
    case Thread::kLoop:
      return 0;
    case Thread::kWrite:
      return scheduler_.draw_between(machine.min_write_latency_ms, machine.max_write_latency_ms);
    case Thread::kRead:
      return scheduler_.draw_between(1, 20);
    case Thread::kSnapshot:
      return scheduler_.draw_between(1, 50);
    case Thread::kTransfer:
      return scheduler_.draw_between(1, 300);
  }
  return 0;
}

void ReplicaProcess::check_step() {
  const raft::Consensus* consensus = driver_.get_consensus();
  if (consensus == nullptr) return;
  log_.get_checker().check_replica(*consensus, id_);
  if (has_recovered_ || consensus->is_recovering()) return;
  has_recovered_ = true;
  ++scheduler_.counters["recoveries"];
  log_.trace_event(index_, "recovered");
  log_.get_checker().check_recovery(*consensus, commit_index_at_start_);
  log_.check_retention();
}

void ReplicaProcess::update_commit_marker() {
  marker_updater_.run_step(get_time(), state_machine_.get_summary().is_open).IgnoreError();
  post_task(Thread::kSnapshot, 200, [this] { update_commit_marker(); });
}

void ReplicaProcess::write_tail() {
  const bool is_behind = tail_writer_.run_step(get_time()).value_or(false);
  post_task(Thread::kSnapshot, is_behind ? 0 : 200, [this] { write_tail(); });
}

void ReplicaProcess::write_checkpoint() {
  checkpoint_writer_.run_step(get_time()).IgnoreError();
  post_task(Thread::kSnapshot, 200, [this] { write_checkpoint(); });
}

Clock::time_point ReplicaProcess::get_time() const {
  return Clock::time_point(std::chrono::milliseconds(scheduler_.get_time_ms()));
}

void ReplicaProcess::run_archiver() {
  bool has_work = false;
  if (state_machine_.get_summary().is_open && !driver_.get_status().is_recovering) {
    store_redactor_.run_step(get_time());
    has_work = archiver_.run_step(get_time()).value_or(false);
    check_property(
        archiver_.get_missing_position_count() == 0 && archiver_.get_damaged_chunk_count() == 0,
        "a replica reports lost records: name={} missing_positions={} damaged_chunks={}",
        SimulatedLog::get_name(index_), archiver_.get_missing_position_count(),
        archiver_.get_damaged_chunk_count());
  }
  post_task(Thread::kSnapshot, has_work ? 0 : 500, [this] { run_archiver(); });
}

}  // namespace kestrel::simulation
