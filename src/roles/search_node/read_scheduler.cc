#include "roles/search_node/read_scheduler.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "roles/search_node/read_executor.h"

namespace kestrel::search_node {
namespace {

// A cold search spends most of its time waiting for the disk.
constexpr std::size_t kColdThreadsPerCore = 4;
constexpr std::size_t kMaxColdThreadCount = 128;
constexpr auto kExpiryInterval = std::chrono::milliseconds(10);
// A default hot search takes well under a tenth of this.
constexpr auto kCheapReadTimeSlice = std::chrono::milliseconds(4);
// A thread is saturated once it has run reads this long without a gap of kIdleGap.
constexpr auto kSaturationTime = std::chrono::milliseconds(2);
constexpr auto kIdleGap = std::chrono::microseconds(200);

// The calling thread's current sequence of inline reads.
thread_local Clock::time_point burst_start_time;
thread_local Clock::time_point burst_end_time;

bool admit_inline_read(Clock::time_point now) {
  if (now - burst_end_time > kIdleGap) burst_start_time = now;
  return now - burst_start_time < kSaturationTime;
}

bool is_expensive_read(const pb::ReadRequest& request) {
  if (!request.has_search()) return !request.has_lookup();
  const pb::SearchOperation& search = request.search();
  return !search.merchant_ids().empty() || search.has_min_uploaded_at_ms() ||
         search.has_max_uploaded_at_ms();
}

std::size_t get_cheap_thread_count(const NodeOptions& options) {
  if (options.tier == Tier::kHot) return options.thread_count;
  return std::min(options.thread_count * kColdThreadsPerCore, kMaxColdThreadCount);
}

}  // namespace

ReadScheduler::ReadScheduler(const NodeOptions& options, const SegmentTable& table)
    : options_(options),
      table_(table),
      expensive_pool_("read-expensive", (get_cheap_thread_count(options) + 1) / 2,
                      options.queue_limit),
      cheap_pool_("read-cheap", get_cheap_thread_count(options), options.queue_limit) {}

ReadScheduler::~ReadScheduler() { expiry_loop_.stop(); }

void ReadScheduler::submit_read(pb::ReadRequest request, rpc::Callback<pb::ReadResponse> respond) {
  if (Status status = validate_read(request); !status.ok()) return respond(std::move(status));
  const Clock::time_point now = Clock::now();
  const Deadline deadline = now + std::chrono::microseconds(request.timeout_us());
  const bool is_expensive = is_expensive_read(request);
  Read read{std::move(request), std::move(respond), deadline, is_expensive};

  const ServingState state = table_.get_state();
  const auto is_held = [&](const pb::SegmentTarget& target) {
    return state.segments->contains(target.segment_id());
  };
  if (std::ranges::none_of(read.request.targets(), is_held)) {
    send_rejection(read, pb::TARGET_OUTCOME_NOT_HELD);
  } else if (read.request.read_position() > state.applied_position) {
    suspend_read(std::move(read));
  } else if (options_.tier == Tier::kHot && !is_expensive && admit_inline_read(now)) {
    run_read(read, state, now);
    burst_end_time = Clock::now();
  } else {
    enqueue_read(std::move(read));
  }
}

void ReadScheduler::suspend_read(Read read) {
  suspended_read_count_.fetch_add(1, std::memory_order_relaxed);
  std::unique_lock lock(mutex_);
  if (waiting_reads_.size() >= options_.queue_limit) {
    lock.unlock();
    return send_rejection(read, pb::TARGET_OUTCOME_LAGGING);
  }
  const LogPosition read_position = read.request.read_position();
  waiting_reads_.emplace(read_position, std::move(read));
  if (!std::exchange(is_expiry_scheduled_, true)) {
    expiry_loop_.post_after(kExpiryInterval, [this] { expire_waiting_reads(); });
  }
  lock.unlock();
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

void ReadScheduler::expire_waiting_reads() {
  std::vector<Read> expired_reads;
  {
    const std::lock_guard lock(mutex_);
    const Clock::time_point now = Clock::now();
    for (auto entry = waiting_reads_.begin(); entry != waiting_reads_.end();) {
      if (entry->second.deadline > now) {
        ++entry;
        continue;
      }
      expired_reads.push_back(std::move(entry->second));
      entry = waiting_reads_.erase(entry);
    }
    is_expiry_scheduled_ = !waiting_reads_.empty();
    if (is_expiry_scheduled_) {
      expiry_loop_.post_after(kExpiryInterval, [this] { expire_waiting_reads(); });
    }
  }
  for (const Read& read : expired_reads) send_rejection(read, pb::TARGET_OUTCOME_LAGGING);
}

void ReadScheduler::enqueue_read(Read read) {
  queued_read_count_.fetch_add(1, std::memory_order_relaxed);
  WorkerPool& pool = read.is_expensive ? expensive_pool_ : cheap_pool_;
  const auto queued_read = std::make_shared<Read>(std::move(read));
  const bool is_accepted = pool.try_submit([this, queued_read, enqueued_at = Clock::now()] {
    LoadShedder& shedder = queued_read->is_expensive ? expensive_shedder_ : cheap_shedder_;
    const Clock::time_point now = Clock::now();
    if (shedder.should_shed(enqueued_at, queued_read->deadline, now)) {
      return send_rejection(*queued_read, pb::TARGET_OUTCOME_OVERLOADED);
    }
    run_read(*queued_read, table_.get_state(), now);
  });
  if (!is_accepted) send_rejection(*queued_read, pb::TARGET_OUTCOME_OVERLOADED);
}

void ReadScheduler::run_read(Read& read, const ServingState& state, Clock::time_point now) {
  if (now >= read.deadline) return send_rejection(read, pb::TARGET_OUTCOME_TIMEOUT);
  // Cold reads have no time slice: restarting them would add load to a disk that is already slow.
  const bool has_time_slice = options_.tier == Tier::kHot && !read.is_expensive &&
                              now + 2 * kCheapReadTimeSlice < read.deadline;
  pb::ReadResponse response =
      execute_read(options_.tier, table_, state, read.request,
                   has_time_slice ? now + kCheapReadTimeSlice : read.deadline);
  if (has_time_slice && std::ranges::count(response.outcomes(), pb::TARGET_OUTCOME_TIMEOUT) > 0) {
    restarted_read_count_.fetch_add(1, std::memory_order_relaxed);
    read.is_expensive = true;
    return enqueue_read(std::move(read));
  }
  send_response(read, std::move(response));
}

void ReadScheduler::send_response(const Read& read, pb::ReadResponse response) {
  read_count_.fetch_add(1, std::memory_order_relaxed);
  page_read_count_.fetch_add(response.page_read_count(), std::memory_order_relaxed);
  for (const int outcome : response.outcomes()) {
    outcome_counts_[outcome].fetch_add(1, std::memory_order_relaxed);
  }
  read.respond(std::move(response));
}

void ReadScheduler::send_rejection(const Read& read, pb::TargetOutcome outcome) {
  send_response(read, reject_read(table_.get_state(), read.request, outcome));
}

void ReadScheduler::fill_metrics(pb::NodeStatus& status) const {
  auto& metrics = *status.mutable_metrics();
  metrics["reads_total"] = read_count_;
  metrics["reads_queued_total"] = queued_read_count_;
  metrics["reads_suspended_total"] = suspended_read_count_;
  metrics["reads_restarted_total"] = restarted_read_count_;
  metrics["page_reads_total"] = page_read_count_;
  metrics["read_queue_length"] =
      cheap_pool_.get_queue_length() + expensive_pool_.get_queue_length();
  for (int outcome = pb::TARGET_OUTCOME_COMPLETE; outcome <= pb::TargetOutcome_MAX; ++outcome) {
    const std::string name = absl::AsciiStrToLower(pb::TargetOutcome_Name(outcome));
    metrics[name + "_total"] = outcome_counts_[outcome];
  }
}

}  // namespace kestrel::search_node
