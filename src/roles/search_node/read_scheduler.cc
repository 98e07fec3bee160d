#include "roles/search_node/read_scheduler.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "cluster/proto/search_methods.h"
#include "index/cold/format/page_reader.h"
#include "index/cold/search/buffer_reservation.h"
#include "roles/search_node/read_executor.h"

namespace kestrel::search_node {
namespace {

// A hot search holds a bitmap of the graph, and cold searches overlap their page reads.
constexpr PerTier<std::size_t> kSlotCounts = {16, 48};
// Without io_uring, a page read blocks its thread.
constexpr std::size_t kBlockingThreadsPerCore = 4;
constexpr auto kExpiryInterval = std::chrono::milliseconds(5);

std::size_t get_loop_count(const NodeOptions& options) {
  const bool is_blocking = options.tier == kCold && !cold::is_io_uring_available();
  return options.thread_count * (is_blocking ? kBlockingThreadsPerCore : 1);
}

std::size_t get_slot_count(const NodeOptions& options) {
  if (options.tier == kHot) return kSlotCounts[kHot];
  return std::min(kSlotCounts[kCold], cold::count_affordable_reads(get_loop_count(options)));
}

// A key's long reads count as another client, so that its searches never queue behind them.
ClientId get_client_id(const pb::ReadRequest& request) {
  return request.has_search() || request.has_lookup() ? request.client_id() : ~request.client_id();
}

}  // namespace

ReadScheduler::ReadScheduler(const NodeOptions& options, const SegmentTable& table)
    : options_(options),
      table_(table),
      loops_(get_loop_count(options)),
      worker_options_{.queue = {.slot_count = get_slot_count(options),
                                .queue_limit = options.queue_limit,
                                .cpu = {.quota_share = options.cpu_quota / loops_.size(),
                                        .yields_cpu = options.yields_cpu}},
                      .execute_read =
                          [this](Read& read, index::WorkBudget& budget) {
                            read.response =
                                execute_read(options_.tier, table_, read.request, budget);
                          },
                      .finish_read = std::bind_front(&ReadScheduler::send_response, this),
                      .find_least_loaded_worker =
                          std::bind_front(&ReadScheduler::find_least_loaded_worker, this)} {
  for (rpc::EventLoop& loop : loops_) {
    loop.run_and_wait(
        [&] { workers_.push_back(std::make_unique<ReadWorker>(loop, worker_options_)); });
  }
}

ReadScheduler::~ReadScheduler() {
  for (std::size_t index = 0; index < loops_.size(); ++index)
    loops_[index].run_and_wait([&] { workers_[index]->stop(); });
  for (rpc::EventLoop& loop : loops_) loop.stop();
}

std::vector<rpc::EventLoop*> ReadScheduler::list_loops() {
  std::vector<rpc::EventLoop*> loops(loops_.size());
  std::iota(loops.begin(), loops.end(), loops_.data());
  return loops;
}

void ReadScheduler::submit_read(pb::ReadRequest request, rpc::Callback<pb::ReadResponse> respond) {
  if (Status status = validate_read(request); !status.ok()) return respond(std::move(status));
  auto read = std::make_unique<Read>();
  read->client_id = get_client_id(request);
  read->arrived_at = Clock::now();
  read->deadline = read->arrived_at + std::chrono::microseconds(request.timeout_us());
  // Only a search can be truncated: the other reads are useless unless they are complete.
  if (request.has_search() && request.has_work_allowance())
    read->allowance = request.work_allowance();
  read->is_low_priority = request.search().is_exhaustive();
  read->is_concurrent = active_read_count_.fetch_add(1, std::memory_order_relaxed) > 0;
  read->request = std::move(request);
  read->respond = std::move(respond);
  const auto loop = std::ranges::find_if(loops_, &rpc::EventLoop::is_current_thread);
  read->worker =
      loop == loops_.end() ? &find_least_loaded_worker() : workers_[loop - loops_.begin()].get();

  const ServingState state = table_.get_state();
  const auto is_held = [&](const pb::SegmentTarget& target) {
    return state.segments->contains(target.segment_id());
  };
  if (std::ranges::none_of(read->request.targets(), is_held)) {
    read->stop_reason = pb::TARGET_OUTCOME_NOT_HELD;
    send_response(*read);
  } else if (read->request.read_position() > state.applied_position) {
    suspend_read(std::move(read));
  } else {
    ReadWorker& worker = *read->worker;
    worker.submit_read(std::move(read));
  }
}

void ReadScheduler::suspend_read(std::unique_ptr<Read> read) {
  suspended_read_count_.fetch_add(1, std::memory_order_relaxed);
  const LogPosition read_position = read->request.read_position();
  read->stop_reason = pb::TARGET_OUTCOME_LAGGING;
  {
    const MutexLock lock(mutex_);
    if (waiting_reads_.size() >= options_.queue_limit) return send_response(*read);
    waiting_reads_.emplace(read_position, std::move(read));
    if (!std::exchange(is_expiry_scheduled_, true))
      loops_[0].post_after(kExpiryInterval, [this] { expire_reads(); });
  }
  options_.request_position(read_position);
  // The position may have been applied since the caller compared it.
  resume_reads(table_.get_state().applied_position);
}

void ReadScheduler::resume_reads(LogPosition applied_position) {
  const MutexLock lock(mutex_);
  while (!waiting_reads_.empty() && waiting_reads_.begin()->first <= applied_position) {
    std::unique_ptr<Read> read = std::move(waiting_reads_.extract(waiting_reads_.begin()).mapped());
    read->stop_reason.reset();
    read->arrived_at = Clock::now();
    ReadWorker& worker = *read->worker;
    worker.submit_read(std::move(read));
  }
}

void ReadScheduler::expire_reads() {
  const MutexLock lock(mutex_);
  std::erase_if(waiting_reads_, [this, now = Clock::now()](const auto& entry) {
    if (entry.second->deadline > now) return false;
    send_response(*entry.second);
    return true;
  });
  is_expiry_scheduled_ = !waiting_reads_.empty();
  if (is_expiry_scheduled_) loops_[0].post_after(kExpiryInterval, [this] { expire_reads(); });
}

void ReadScheduler::cancel_reads(std::uint64_t read_id) {
  if (read_id == 0) return;
  {
    const MutexLock lock(mutex_);
    for (const auto& [position, read] : waiting_reads_) {
      if (read->request.read_id() == read_id) read->deadline = read->arrived_at;
    }
  }
  for (const auto& worker : workers_) worker->cancel_reads(read_id);
}

ReadWorker& ReadScheduler::find_least_loaded_worker() const {
  return **std::ranges::min_element(workers_, {}, &ReadWorker::get_load);
}

void ReadScheduler::send_response(Read& read) {
  active_read_count_.fetch_sub(1, std::memory_order_relaxed);
  pb::ReadResponse response =
      read.response ? *std::move(read.response)
                    : reject_read(table_.get_state(), read.request,
                                  read.stop_reason.value_or(pb::TARGET_OUTCOME_TIMEOUT));
  response.set_queue_delay_us(read.queue_delay / std::chrono::microseconds(1));
  response.set_cpu_share(worker_options_.cpu_meter->get_share());
  response.set_is_yielding(read.is_yielding);
  if (read.request.search().is_exhaustive())
    response.set_exhaustive_cpu_ns(read.cpu_time / std::chrono::nanoseconds(1));
  if (read.request.client_id() == kRecallClientId) return read.respond(std::move(response));
  for (int& outcome : *response.mutable_outcomes()) {
    if (outcome == pb::TARGET_OUTCOME_TIMEOUT && read.is_over_allowance())
      outcome = pb::TARGET_OUTCOME_WORK_LIMIT;
    outcome_counts_[outcome].fetch_add(1, std::memory_order_relaxed);
  }
  read_count_.fetch_add(1, std::memory_order_relaxed);
  page_read_count_.fetch_add(response.page_read_count(), std::memory_order_relaxed);
  if (read.is_over_allowance()) over_allowance_count_.fetch_add(1, std::memory_order_relaxed);
  read.respond(std::move(response));
}

void ReadScheduler::fill_metrics(pb::NodeStatus& status) const {
  auto& metrics = *status.mutable_metrics();
  metrics["reads_total"] = read_count_;
  metrics["reads_suspended_total"] = suspended_read_count_;
  metrics["reads_over_allowance_total"] = over_allowance_count_;
  metrics["page_reads_total"] = page_read_count_;
  for (const auto& worker : workers_) {
    metrics["read_queue_length"] += worker->get_load();
    metrics["reads_moved_total"] += worker->get_moved_read_count();
  }
  for (int outcome = pb::TARGET_OUTCOME_COMPLETE; outcome <= pb::TargetOutcome_MAX; ++outcome) {
    const std::string name = absl::AsciiStrToLower(pb::TargetOutcome_Name(outcome));
    metrics[name + "_total"] = outcome_counts_[outcome];
  }
}

}  // namespace kestrel::search_node
