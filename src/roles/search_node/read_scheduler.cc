#include "roles/search_node/read_scheduler.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "cluster/proto/search_methods.h"
#include "index/cold/fiber_runner.h"
#include "roles/search_node/read_executor.h"

namespace kestrel::search_node {
namespace {

// A cold search spends most of its time waiting for the disk.
constexpr std::size_t kColdThreadsPerCore = 4;
constexpr std::size_t kMaxColdThreadCount = 128;
constexpr auto kExpiryInterval = std::chrono::milliseconds(5);
// Other requests on the caller's connections wait for an inline search.
constexpr index::WorkUnits kMaxInlineWork = 4'000'000;
// A search for more hits would often exceed kMaxInlineWork.
constexpr std::uint32_t kMaxInlineLimit = 50;
// For a search without work_allowance.
constexpr index::WorkUnits kDefaultAllowance = 20'000'000;
// A thread is saturated once it has run reads this long without a gap of kIdleGap.
constexpr auto kSaturationTime = std::chrono::milliseconds(4);
constexpr auto kIdleGap = std::chrono::microseconds(200);
// A loop is saturated once it has this many cold reads in progress.
constexpr std::size_t kMaxFiberCount = 16;
// A loop waits for the disk instead of its sockets, so that the reads of a round share one wakeup.
// New requests wait for up to this long.
constexpr auto kMaxDiskWaitTime = std::chrono::microseconds(500);

// The calling thread's current sequence of inline reads.
thread_local Clock::time_point burst_start_time;
thread_local Clock::time_point burst_end_time;

bool admit_inline_read(Clock::time_point now) {
  if (now - burst_end_time > kIdleGap) burst_start_time = now;
  return now - burst_start_time < kSaturationTime;
}

// Runs the cold reads of one event loop.
class LoopFibers {
 public:
  // Requires a thread that is an event loop.
  static LoopFibers& get_thread_instance() {
    thread_local LoopFibers fibers;
    return fibers;
  }

  bool can_start_task() const { return runner_.can_start_task(); }
  void start_task(cold::FiberRunner::Task task) {
    runner_.start_task(std::move(task));
    schedule_advance();
  }

 private:
  // As a posted task, it follows every request of the loop's iteration.
  void schedule_advance() {
    if (runner_.get_task_count() == 0 || std::exchange(is_advance_scheduled_, true)) return;
    rpc::EventLoop::get_current()->post([this] {
      is_advance_scheduled_ = false;
      runner_.advance_tasks(kMaxDiskWaitTime);
      schedule_advance();
    });
  }

  cold::FiberRunner runner_{kMaxFiberCount};
  bool is_advance_scheduled_ = false;
};

// Only a search can be cut short: the other reads are useless unless they are complete.
index::WorkUnits get_allowance(const pb::ReadRequest& request) {
  if (!request.has_search()) return UINT64_MAX;
  return request.has_work_allowance() ? request.work_allowance() : kDefaultAllowance;
}

std::size_t get_foreground_thread_count(const NodeOptions& options) {
  if (options.tier == Tier::kHot) return options.thread_count;
  return std::min(options.thread_count * kColdThreadsPerCore, kMaxColdThreadCount);
}

bool is_stopped(int outcome) {
  return outcome == pb::TARGET_OUTCOME_WORK_LIMIT || outcome == pb::TARGET_OUTCOME_TIMEOUT;
}

}  // namespace

ReadScheduler::ReadScheduler(const NodeOptions& options, const SegmentTable& table)
    : options_(options),
      table_(table),
      pool_({.foreground_thread_count = get_foreground_thread_count(options),
             .core_count = options.thread_count,
             .queue_limit = options.queue_limit,
             .read_idle_time = read_idle_time,
             .execute_read = std::bind_front(&ReadScheduler::run_read, this),
             .finish_read = std::bind_front(&ReadScheduler::send_response, this),
             .on_background_queue = std::bind_front(&ReadScheduler::schedule_expiry, this)}) {}

ReadScheduler::~ReadScheduler() { expiry_loop_.stop(); }

void ReadScheduler::submit_read(pb::ReadRequest request, rpc::Callback<pb::ReadResponse> respond) {
  if (Status status = validate_read(request); !status.ok()) return respond(std::move(status));
  const Clock::time_point now = Clock::now();
  const Deadline deadline = now + std::chrono::microseconds(request.timeout_us());
  const index::WorkUnits allowance = get_allowance(request);
  auto read =
      std::make_unique<Read>(Read{std::move(request), std::move(respond), deadline, allowance});

  const ServingState state = table_.get_state();
  const auto is_held = [&](const pb::SegmentTarget& target) {
    return state.segments->contains(target.segment_id());
  };
  if (std::ranges::none_of(read->request.targets(), is_held)) {
    send_response(*read, pb::TARGET_OUTCOME_NOT_HELD);
  } else if (read->request.read_position() > state.applied_position) {
    suspend_read(std::move(read));
  } else if (now >= deadline) {
    send_response(*read, pb::TARGET_OUTCOME_TIMEOUT);
  } else if (!try_run_inline(read, now)) {
    enqueue_read(std::move(read));
  }
}

bool ReadScheduler::try_run_inline(std::unique_ptr<Read>& read, Clock::time_point now) {
  const pb::ReadRequest& request = read->request;
  if (!(request.has_search() || request.has_lookup()) || request.search().is_exhaustive() ||
      request.search().limit() > kMaxInlineLimit ||
      (request.stops_at_allowance() && read->allowance > kMaxInlineWork) ||
      !pool_.admit_short_read(request.client_id(), now)) {
    return false;
  }
  if (options_.tier == Tier::kHot) {
    if (!admit_inline_read(now)) return false;
    run_inline(std::move(read));
    burst_end_time = Clock::now();
    return true;
  }
  if (rpc::EventLoop::get_current() == nullptr) return false;
  LoopFibers& fibers = LoopFibers::get_thread_instance();
  if (!fibers.can_start_task()) return false;
  // A runner finishes every task, so the pointer cannot leak.
  fibers.start_task([this, owned = read.release()] { run_inline(std::unique_ptr<Read>(owned)); });
  return true;
}

void ReadScheduler::suspend_read(std::unique_ptr<Read> read) {
  suspended_read_count_.fetch_add(1, std::memory_order_relaxed);
  std::unique_lock lock(mutex_);
  if (waiting_reads_.size() >= options_.queue_limit) {
    lock.unlock();
    return send_response(*read, pb::TARGET_OUTCOME_LAGGING);
  }
  const LogPosition read_position = read->request.read_position();
  waiting_reads_.emplace(read_position, std::move(read));
  lock.unlock();
  options_.request_position(read_position);
  schedule_expiry();
  // The position may have been applied since the caller compared it.
  resume_reads(table_.get_state().applied_position);
}

void ReadScheduler::resume_reads(LogPosition applied_position) {
  std::unique_lock lock(mutex_);
  while (!waiting_reads_.empty() && waiting_reads_.begin()->first <= applied_position) {
    auto entry = waiting_reads_.extract(waiting_reads_.begin());
    lock.unlock();
    enqueue_read(std::move(entry.mapped()));
    lock.lock();
  }
}

void ReadScheduler::schedule_expiry() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_expiry_scheduled_, true)) return;
  expiry_loop_.post_after(kExpiryInterval, [this] { expire_reads(); });
}

void ReadScheduler::expire_reads() {
  const Clock::time_point now = Clock::now();
  std::vector<std::unique_ptr<Read>> expired_reads;
  std::unique_lock lock(mutex_);
  is_expiry_scheduled_ = false;
  for (auto entry = waiting_reads_.begin(); entry != waiting_reads_.end();) {
    if (entry->second->deadline > now) {
      ++entry;
      continue;
    }
    expired_reads.push_back(std::move(entry->second));
    entry = waiting_reads_.erase(entry);
  }
  const bool has_waiting_read = !waiting_reads_.empty();
  lock.unlock();
  for (const auto& read : expired_reads) send_response(*read, pb::TARGET_OUTCOME_LAGGING);
  // Early rather than late, so that the hits found so far reach the gateway by its cutoff.
  const bool has_background_queue = pool_.expire_background_reads(now + kExpiryInterval);
  if (has_waiting_read || has_background_queue) schedule_expiry();
}

void ReadScheduler::enqueue_read(std::unique_ptr<Read> read) {
  queued_read_count_.fetch_add(1, std::memory_order_relaxed);
  pool_.submit_read(std::move(read));
}

void ReadScheduler::run_inline(std::unique_ptr<Read> read) {
  const index::WorkUnits max_work = std::min(read->allowance, kMaxInlineWork);
  index::WorkBudget budget(read->deadline, [max_work](index::WorkUnits spent_work) {
    return spent_work > max_work ? index::make_work_limit_error(spent_work, max_work) : Status();
  });
  run_read(*read, budget);
  const bool is_limited = index::is_work_limit_error(budget.get_status());
  read->is_over_allowance = is_limited && budget.get_spent_work() > read->allowance;
  if (!is_limited || (read->is_over_allowance && read->request.stops_at_allowance()))
    return send_response(*read, pb::TARGET_OUTCOME_TIMEOUT);
  restarted_read_count_.fetch_add(1, std::memory_order_relaxed);
  if (!read->is_over_allowance) read->response.reset();
  enqueue_read(std::move(read));
}

void ReadScheduler::run_read(Read& read, index::WorkBudget& budget) {
  pb::ReadResponse response =
      execute_read(options_.tier, table_, table_.get_state(), read.request, budget);
  if (read.request.client_id() != kRecallClientId)
    page_read_count_.fetch_add(response.page_read_count(), std::memory_order_relaxed);
  const bool is_behind_earlier_run = read.response && !budget.get_status().ok() &&
                                     response.spent_work() < read.response->spent_work();
  if (!is_behind_earlier_run) read.response = std::move(response);
}

void ReadScheduler::send_response(Read& read, pb::TargetOutcome outcome) {
  pb::ReadResponse response = read.response
                                  ? *std::move(read.response)
                                  : reject_read(table_.get_state(), read.request, outcome);
  response.set_queue_delay_us(read.queue_delay / std::chrono::microseconds(1));
  if (read.request.client_id() == kRecallClientId) return read.respond(std::move(response));
  const bool is_work_limited = read.is_over_allowance && read.request.has_work_allowance();
  for (int& target_outcome : *response.mutable_outcomes()) {
    if (is_stopped(target_outcome))
      target_outcome = is_work_limited ? pb::TARGET_OUTCOME_WORK_LIMIT : pb::TARGET_OUTCOME_TIMEOUT;
    outcome_counts_[target_outcome].fetch_add(1, std::memory_order_relaxed);
  }
  read_count_.fetch_add(1, std::memory_order_relaxed);
  if (read.is_over_allowance) over_allowance_count_.fetch_add(1, std::memory_order_relaxed);
  read.respond(std::move(response));
}

void ReadScheduler::fill_metrics(pb::NodeStatus& status) const {
  auto& metrics = *status.mutable_metrics();
  metrics["reads_total"] = read_count_;
  metrics["reads_queued_total"] = queued_read_count_;
  metrics["reads_suspended_total"] = suspended_read_count_;
  metrics["reads_restarted_total"] = restarted_read_count_;
  metrics["reads_over_allowance_total"] = over_allowance_count_;
  metrics["page_reads_total"] = page_read_count_;
  metrics["read_queue_length"] = pool_.get_queue_length();
  for (int outcome = pb::TARGET_OUTCOME_COMPLETE; outcome <= pb::TargetOutcome_MAX; ++outcome) {
    const std::string name = absl::AsciiStrToLower(pb::TargetOutcome_Name(outcome));
    metrics[name + "_total"] = outcome_counts_[outcome];
  }
}

}  // namespace kestrel::search_node
