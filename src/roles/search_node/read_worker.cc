#include "roles/search_node/read_worker.h"

#include <utility>

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;

// No time slice starts later in a turn.
constexpr Clock::duration kTurnDuration = 1ms;
// With nothing to run, the thread waits for the disk instead of its sockets, so that the page reads
// of a round share one wakeup. New requests wait for up to this long.
constexpr Clock::duration kMaxDiskWaitTime = 500us;
constexpr Clock::duration kThreadClockInterval = 5ms;
// The kernel counts idle time in ticks of 10 ms.
constexpr Clock::duration kIdleMeterInterval = 200ms;

}  // namespace

ReadWorker::ReadWorker(rpc::EventLoop& loop, const Options& options)
    : loop_(loop),
      options_(options),
      queue_(options.queue),
      fibers_(std::make_unique<cold::FiberRunner>(options.queue.slot_count)),
      retry_timer_(loop) {}

void ReadWorker::submit_read(std::unique_ptr<Read> read) {
  load_.fetch_add(1, std::memory_order_relaxed);
  if (loop_.is_current_thread()) return add_read(std::move(read));
  loop_.post_task([this, holder = std::make_shared<std::unique_ptr<Read>>(std::move(read))] {
    add_read(std::move(*holder));
  });
}

void ReadWorker::add_read(std::unique_ptr<Read> read) {
  if (is_stopped_ || !queue_.add_read(*read)) {
    read->stop_reason = pb::TARGET_OUTCOME_OVERLOADED;
    return finish_read(std::move(read));
  }
  std::ignore = read.release();  // Until take_from_queue().
  may_have_runnable_read_ = true;
  schedule_turn();
}

std::unique_ptr<Read> ReadWorker::take_from_queue(ReadQueue::Entry& entry) {
  queue_.remove_read(entry);
  return std::unique_ptr<Read>(static_cast<Read*>(&entry));
}

void ReadWorker::finish_read(std::unique_ptr<Read> read) {
  load_.fetch_sub(1, std::memory_order_relaxed);
  read->is_yielding = queue_.get_cpu_budget().is_yielding();
  options_.finish_read(*read);
}

void ReadWorker::cancel_reads(std::uint64_t read_id) {
  if (get_load() == 0) return;
  loop_.post_task([this, read_id] {
    queue_.visit_reads([read_id](ReadQueue::Entry& entry) {
      if (static_cast<Read&>(entry).request.read_id() == read_id)
        entry.stop_reason = pb::TARGET_OUTCOME_TIMEOUT;
    });
  });
}

void ReadWorker::stop() {
  is_stopped_ = true;
  queue_.visit_reads(
      [](ReadQueue::Entry& entry) { entry.stop_reason = pb::TARGET_OUTCOME_TIMEOUT; });
  while (!queue_.is_empty()) run_turn();
  fibers_.reset();  // A fiber must end on its own thread.
}

// As a posted task, a turn follows every request of the loop's iteration.
void ReadWorker::schedule_turn() {
  if (std::exchange(is_turn_scheduled_, true)) return;
  loop_.post_task([this] {
    is_turn_scheduled_ = false;
    run_turn();
  });
}

void ReadWorker::run_turn() {
  if (has_backlog_ && !is_stopped_) balance_load();
  if (!blocked_reads_.empty()) poll_disk();
  Clock::time_point now = Clock::now();
  if (now >= next_sample_at_) sample_cpu_times(now);

  const Deadline turn_end = now + kTurnDuration;
  may_have_runnable_read_ = false;
  while (!may_have_runnable_read_ && !queue_.is_empty()) {
    ReadQueue::Entry* entry = queue_.take_read(now);
    if (entry == nullptr) break;
    const bool is_preempted = run_time_slice(static_cast<Read&>(*entry), now);
    if (is_preempted || now >= turn_end) may_have_runnable_read_ = !queue_.is_empty();
  }

  has_backlog_ = may_have_runnable_read_ || queue_.get_queued_count() > 0;
  if (may_have_runnable_read_ || !blocked_reads_.empty()) {
    schedule_turn();
  } else if (!queue_.is_empty()) {
    retry_timer_.schedule(now + ReadQueue::kRetryInterval, [this] { schedule_turn(); });
  }
}

void ReadWorker::sample_cpu_times(Clock::time_point now) {
  next_sample_at_ = now + kThreadClockInterval;
  const ThreadTimes times = thread_clock_.read_elapsed_times();
  queue_.get_cpu_budget().add_thread_times(times.cpu_time, times.run_queue_delay);
  options_.cpu_meter->add_cpu_time(times.cpu_time, now);
  if (!options_.queue.cpu.yields_cpu || now < next_idle_sample_at_) return;
  next_idle_sample_at_ = now + kIdleMeterInterval;
  queue_.get_cpu_budget().set_machine_load(idle_meter_.read_load());
}

bool ReadWorker::run_time_slice(Read& read, Clock::time_point& now) {
  using State = cold::FiberRunner::State;
  if (read.fiber == nullptr) {
    read.queue_delay = now - read.arrived_at;
    if (read.is_started) read.fiber = &fibers_->create_fiber([this, &read] { run_fiber(read); });
  }
  const Clock::time_point start_time = now;
  time_slice_end_ = now + read.get_time_slice();
  const State state = read.fiber == nullptr ? State::kFinished : fibers_->resume_fiber(*read.fiber);
  now = Clock::now();
  queue_.charge_time(read, now - start_time);
  if (state == State::kFinished) {
    finish_read(take_from_queue(read));
  } else if (state == State::kBlocked) {
    read.is_blocked = true;
    blocked_reads_.push_back(&read);
  }
  return state == State::kRunnable;
}

void ReadWorker::run_fiber(Read& read) {
  const auto checkpoint = [this, &read](index::WorkUnits spent_work) {
    read.spent_work = spent_work;
    if (!read.stop_reason && Clock::now() >= time_slice_end_) fibers_->yield_fiber(*read.fiber);
    return read.stop_reason ? absl::CancelledError("the scheduler stopped the read") : Status();
  };
  index::WorkBudget budget(read.deadline, checkpoint, [this, &read](index::WorkUnits work) {
    queue_.review_prediction(read, work * read.request.partition_count(), Clock::now());
  });
  options_.execute_read(read, budget);
  read.spent_work = budget.get_spent_work();
}

void ReadWorker::poll_disk() {
  fibers_->poll_page_reads(may_have_runnable_read_ ? Clock::duration() : kMaxDiskWaitTime);
  std::erase_if(blocked_reads_, [this](Read* read) {
    read->is_blocked = fibers_->is_blocked(*read->fiber);
    return !read->is_blocked;
  });
}

// Moving a read costs two wakeups, so equally busy workers keep theirs.
void ReadWorker::balance_load() {
  while (ReadQueue::Entry* entry = queue_.find_movable_read()) {
    ReadWorker& target = options_.find_least_loaded_worker();
    if (get_load() <= 2 * target.get_load() + 1) return;
    load_.fetch_sub(1, std::memory_order_relaxed);
    moved_read_count_.fetch_add(1, std::memory_order_relaxed);
    target.submit_read(take_from_queue(*entry));
  }
}

}  // namespace kestrel::search_node
