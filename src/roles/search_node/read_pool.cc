#include "roles/search_node/read_pool.h"

#include <bit>
#include <tuple>

#include "base/thread_cpu_time.h"
#include "cluster/proto/search_methods.h"

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;

// A background search takes the lock, and may yield, after this much work.
constexpr index::WorkUnits kBackgroundCheckWork = 200'000;
// Clients alternate in the background after about this much work.
constexpr index::WorkUnits kBackgroundQuantum = 2'000'000;
// Threads beyond the cores let a search that is slightly over its allowance pass a long one.
constexpr std::size_t kExtraBackgroundCount = 3;
constexpr std::size_t kExtraForegroundCount = 3;
constexpr std::size_t kBackgroundClientCount = 3;
// Well below a gateway's limit of outstanding attempts, which other clients need too.
constexpr std::size_t kMaxClientBackgroundQueueLength = 256;
// A search that has used up the idle quota pauses this much longer, and so less often.
constexpr auto kMinPauseDuration = 2ms;
constexpr auto kShortReadMemory = 100ms;
constexpr auto kUsageHalfLife = 250ms;
// Exceeds the longest timeout that a gateway sends.
constexpr auto kCancellationLifetime = 4s;

}  // namespace

ReadPool::ReadPool(Options options)
    : options_(std::move(options)),
      max_client_background_count_(options_.core_count + kExtraBackgroundCount),
      max_background_count_(kBackgroundClientCount * max_client_background_count_),
      idle_quota_(options_.core_count, options_.read_idle_time, Clock::now()),
      workers_("read",
               options_.foreground_thread_count + kExtraForegroundCount + max_background_count_,
               SIZE_MAX) {}

ReadPool::~ReadPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  for (Run* run : background_runs_) run->condition.notify_one();
}

void ReadPool::submit_read(std::unique_ptr<Read> read) {
  std::unique_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (enqueue_read(read, now)) return dispatch_runs(now);
  lock.unlock();
  options_.finish_read(*read, pb::TARGET_OUTCOME_OVERLOADED);
}

void ReadPool::cancel_reads(std::uint64_t read_id) {
  if (read_id == 0) return;
  const std::lock_guard lock(mutex_);
  expire_history(Clock::now());
  cancelled_ids_[0].insert(read_id);
  for (Run* run : background_runs_) {
    if (is_cancelled(*run->read)) run->condition.notify_one();
  }
}

bool ReadPool::expire_background_reads(Deadline deadline) {
  std::vector<std::unique_ptr<Read>> expired_reads;
  std::unique_lock lock(mutex_);
  background_queue_.take_entries([&](auto& entry) {
    if (entry.item->deadline > deadline && !is_cancelled(*entry.item)) return false;
    expired_reads.push_back(std::move(entry.item));
    return true;
  });
  const bool has_remaining_read = !background_queue_.is_empty();
  lock.unlock();
  for (const auto& read : expired_reads) options_.finish_read(*read, pb::TARGET_OUTCOME_TIMEOUT);
  return has_remaining_read;
}

bool ReadPool::admit_short_read(ClientId client_id, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  if (client_id != kRecallClientId) {
    short_read_client_id_ = client_id;
    short_read_expires_at_ = now + kShortReadMemory;
  }
  return foreground_queue_.count_items(client_id) == 0;
}

std::size_t ReadPool::get_queue_length() const {
  const std::lock_guard lock(mutex_);
  return foreground_queue_.get_size() + background_queue_.get_size();
}

// The thread keeps taking reads, which saves a wakeup for each one under load.
void ReadPool::run_reads(std::unique_ptr<Run> run) {
  while (run) {
    if (!run->rejection) {
      index::WorkBudget budget(run->read->deadline, [this, &run](index::WorkUnits spent_work) {
        return pass_checkpoint(*run, spent_work);
      });
      options_.execute_read(*run->read, budget);
    }
    std::unique_lock lock(mutex_);
    const Clock::time_point now = Clock::now();
    release_run(*run);
    const bool is_queued = run->needs_restart && enqueue_read(run->read, now);
    std::unique_ptr<Run> next_run = take_run(now);
    dispatch_runs(now);
    lock.unlock();
    if (!is_queued)
      options_.finish_read(*run->read, run->rejection.value_or(pb::TARGET_OUTCOME_TIMEOUT));
    run = std::move(next_run);
  }
}

Status ReadPool::pass_checkpoint(Run& run, index::WorkUnits spent_work) {
  Read& read = *run.read;
  const bool is_check_due =
      run.is_background ? spent_work == 0 || spent_work >= run.reported_work + kBackgroundCheckWork
                        : spent_work > read.allowance;
  if (!is_check_due) return {};
  if (read.request.stops_at_allowance()) {
    read.is_over_allowance = true;
    return index::make_work_limit_error(spent_work, read.allowance);
  }
  const ClientId client_id = read.request.client_id();
  const Clock::duration cpu_time = read_thread_cpu_time();
  std::unique_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  expire_history(now);
  idle_quota_.charge_time(cpu_time - run.charged_cpu_time.value_or(cpu_time), now);
  run.charged_cpu_time = cpu_time;
  if (!run.is_background) {
    read.is_over_allowance = true;
    run.needs_restart = !has_background_thread(client_id);
    if (run.needs_restart) return index::make_work_limit_error(spent_work, read.allowance);
    release_run(run);
    enter_background(run);
    run.reported_work = spent_work;
    dispatch_runs(now);
  }
  clients_[client_id].background_work += spent_work - std::exchange(run.reported_work, spent_work);
  update_background_permits();
  const auto is_ended = [&] { return is_stopping_ || is_cancelled(read); };
  if (const Clock::time_point resume_time = idle_quota_.get_resume_time(); resume_time > now) {
    run.condition.wait_until(lock, std::min(resume_time + kMinPauseDuration, read.deadline),
                             is_ended);
  }
  run.condition.wait_until(lock, read.deadline, [&] { return run.may_proceed || is_ended(); });
  return is_ended() ? absl::CancelledError("the read was cancelled") : Status();
}

bool ReadPool::enqueue_read(std::unique_ptr<Read>& read, Clock::time_point now) {
  const ClientId client_id = read->request.client_id();
  auto& queue = read->is_over_allowance ? background_queue_ : foreground_queue_;
  // Half of the queue is for clients that have few entries in it.
  const std::size_t max_client_length =
      read->is_over_allowance ? kMaxClientBackgroundQueueLength : (options_.queue_limit + 1) / 2;
  if (queue.get_size() >= options_.queue_limit || queue.count_items(client_id) >= max_client_length)
    return false;
  if (read->is_over_allowance) options_.on_background_queue();
  queue.push_item(client_id, std::move(read), now);
  return true;
}

std::unique_ptr<ReadPool::Run> ReadPool::take_run(Clock::time_point now) {
  if (is_stopping_) return nullptr;
  expire_history(now);
  auto entry = foreground_queue_.pop_entry(now, [this, now](ClientId id) {
    return has_foreground_thread(id, now) ? std::optional(foreground_counts_.get_count(id))
                                          : std::nullopt;
  });
  if (!entry) {
    entry = background_queue_.pop_entry(now, [this](ClientId id) {
      return has_background_thread(id) ? std::optional(clients_[id].background_work) : std::nullopt;
    });
  }
  if (!entry) return nullptr;
  auto run = std::make_unique<Run>();
  run->read = std::move(entry->item);
  run->started_at = now;
  Read& read = *run->read;
  if (now >= read.deadline || is_cancelled(read)) run->rejection = pb::TARGET_OUTCOME_TIMEOUT;
  if (read.is_over_allowance) {
    enter_background(*run);
    // With a backlog, searches that start just before their deadlines would all be cut short.
    const bool is_late = now - entry->enqueued_at > 2 * (read.deadline - now);
    if (is_late && background_queue_.count_items(entry->client_id) > max_client_background_count_)
      run->rejection = pb::TARGET_OUTCOME_TIMEOUT;
  } else {
    foreground_counts_.increment_count(entry->client_id);
    read.queue_delay = now - entry->enqueued_at;
    if (clients_[entry->client_id].shedder.should_shed(entry->enqueued_at, read.deadline, now))
      run->rejection = pb::TARGET_OUTCOME_OVERLOADED;
  }
  return run;
}

void ReadPool::dispatch_runs(Clock::time_point now) {
  while (std::unique_ptr<Run> run = take_run(now)) {
    workers_.try_submit([this, holder = std::make_shared<std::unique_ptr<Run>>(std::move(run))] {
      run_reads(std::move(*holder));
    });
  }
  update_background_permits();
}

void ReadPool::enter_background(Run& run) {
  run.is_background = true;
  background_runs_.push_back(&run);
  background_counts_.increment_count(run.read->request.client_id());
}

void ReadPool::release_run(Run& run) {
  if (!run.is_background) return foreground_counts_.decrement_count(run.read->request.client_id());
  std::erase(background_runs_, &run);
  background_counts_.decrement_count(run.read->request.client_id());
}

bool ReadPool::has_foreground_thread(ClientId client_id, Clock::time_point now) const {
  if (client_id != short_read_client_id_ && now < short_read_expires_at_ &&
      foreground_counts_.get_count(client_id) >= options_.core_count) {
    return false;
  }
  const std::size_t extra_count =
      foreground_counts_.get_count(client_id) == 0 ? kExtraForegroundCount : 0;
  return foreground_counts_.get_total() < options_.foreground_thread_count + extra_count;
}

bool ReadPool::has_background_thread(ClientId client_id) const {
  return background_runs_.size() < max_background_count_ &&
         background_counts_.get_count(client_id) < max_client_background_count_;
}

// Within a client, a search yields to one that has done a quarter of its work or less. Otherwise
// the older goes first, because searches that advance together also miss their deadlines together.
void ReadPool::update_background_permits() {
  if (background_runs_.empty()) return;
  std::ranges::sort(background_runs_, {}, [this](const Run* run) {
    const auto client = clients_.find(run->read->request.client_id());
    const index::WorkUnits usage = client == clients_.end() ? 0 : client->second.background_work;
    return std::tuple(usage / kBackgroundQuantum,
                      std::bit_width(run->reported_work / kBackgroundQuantum) / 2, run->started_at);
  });
  // While short reads run on their callers' threads, a thread per core leaves no idle capacity.
  const std::size_t thread_count = Clock::now() < short_read_expires_at_
                                       ? options_.core_count
                                       : options_.foreground_thread_count;
  const std::size_t idle_count =
      std::min(idle_quota_.get_thread_limit(),
               thread_count - std::min(thread_count, foreground_counts_.get_total()));
  for (std::size_t rank = 0; rank < background_runs_.size(); ++rank) {
    Run& run = *background_runs_[rank];
    if (!std::exchange(run.may_proceed, rank < idle_count) && run.may_proceed)
      run.condition.notify_one();
  }
}

bool ReadPool::is_cancelled(const Read& read) const {
  return std::ranges::any_of(cancelled_ids_,
                             [&](const auto& ids) { return ids.contains(read.request.read_id()); });
}

void ReadPool::expire_history(Clock::time_point now) {
  if (now >= next_rotation_at_) {
    next_rotation_at_ = now + kCancellationLifetime;
    cancelled_ids_[1] = std::exchange(cancelled_ids_[0], {});
  }
  if (now < next_decay_at_) return;
  next_decay_at_ = now + kUsageHalfLife;
  absl::erase_if(clients_, [this](auto& entry) {
    entry.second.background_work /= 2;
    return entry.second.background_work == 0 && foreground_queue_.count_items(entry.first) == 0;
  });
}

}  // namespace kestrel::search_node
