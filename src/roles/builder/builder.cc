#include "roles/builder/builder.h"

#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>
#include <sys/resource.h>

#include <atomic>
#include <regex>
#include <span>

#include "cluster/log_client/follower.h"
#include "cluster/log_client/heartbeat_reporter.h"
#include "cluster/manifest/erasure.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/tasks.h"
#include "index/common/row_costs.h"
#include "roles/builder/result_reporter.h"
#include "roles/builder/segment_writer.h"
#include "roles/builder/shuffle_task.h"
#include "roles/builder/task_runner.h"

namespace kestrel::builder {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkerNiceness = 10;
// The row file buffers and the change set of one attempt.
constexpr std::uint64_t kMaxTransferBytes = 512 << 20;
// Up to this size, a build uses several threads poorly, so several such builds run at once.
constexpr std::uint64_t kMaxSmallBuildRows = 250'000;
constexpr std::uint64_t kSmallBuildBytes = 32 << 20;  // Besides those of its rows.
constexpr std::uint64_t kMemoryPerChangeCacheByte = 32;

// Threads that the caller starts inherit both settings. Heartbeats keep the normal priority.
void lower_thread_priority() {
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_BATCH, &parameters);
  ::setpriority(PRIO_PROCESS, ::gettid(), kWorkerNiceness);
}

// An attempt holds `input_bytes` throughout, and `compute_bytes` only with the compute mutex.
struct MemoryEstimate {
  std::uint64_t input_bytes = 0;
  std::uint64_t compute_bytes = 0;
};

bool is_small_build(const pb::Task& task) {
  // A hot partition or an imported one can have far more rows than its task estimates.
  return task.has_build() && !task.build().is_hot() && !task.build().keeps_row_sets() &&
         task.estimated_row_count() <= kMaxSmallBuildRows;
}

MemoryEstimate estimate_memory(const pb::Task& task, std::uint64_t budget_bytes) {
  const std::uint64_t row_bytes = task.estimated_row_count() * sizeof(ImageRow);
  const std::uint64_t transfer_bytes = std::min(2 * row_bytes, kMaxTransferBytes);
  if (task.has_shuffle()) {
    return {.input_bytes =
                transfer_bytes + std::min(2 * row_bytes, budget_bytes / kShuffleMemoryDivisor)};
  }
  // Such a build runs alone, and its files are cached in the memory that it does not use.
  if (needs_scratch_files(task, budget_bytes)) return {.input_bytes = budget_bytes};
  const std::uint64_t build_bytes =
      task.estimated_row_count() * get_build_bytes_per_row(task, /*uses_scratch_files=*/false);
  if (is_small_build(task)) return {.input_bytes = transfer_bytes + build_bytes + kSmallBuildBytes};
  return {.input_bytes = transfer_bytes + row_bytes, .compute_bytes = build_bytes - row_bytes};
}

class Builder {
 public:
  explicit Builder(const config::NodeContext& context)
      : context_(context),
        change_cache_(get_memory_bytes() / kMemoryPerChangeCacheByte),
        workers_(2 * context.node.settings.node_threads),
        client_(context),
        result_reporter_(context.node.name, client_, follower_),
        reporter_(client_, context, [this](pb::NodeStatus& status) { fill_status(status); }),
        follower_(client_, {.with_rules = false, .on_batch_end = [this](const auto& state, bool) {
                              set_state(state);
                            }}) {}

  [[noreturn]] void run_workers(const Path& temporary_directory) {
    std::vector<std::jthread> threads;
    for (Worker& worker : std::span(workers_).subspan(1)) {
      threads.emplace_back([&] { run_worker(worker, temporary_directory); });
    }
    run_worker(workers_[0], temporary_directory);
  }

 private:
  struct Worker {
    std::uint64_t attempt_id = 0;  // 0 while idle.
    MemoryEstimate memory;
    bool has_small_build = false;
    std::mutex compute_mutex;  // For small builds.
    std::atomic<bool> is_cancelled = false;
  };

  void fill_status(pb::NodeStatus& status) {
    const std::lock_guard lock(mutex_);
    status.set_is_ready(state_.manifest->version() > 0);
    status.set_applied_position(state_.position);
    // An attempt removes its files before it ends, and a start removes those of a crash.
    const pb::ErasureProgress& erasure = state_.manifest->erasure();
    if (std::ranges::none_of(workers_, [&](const Worker& worker) {
          return worker.attempt_id != 0 &&
                 manifest::may_hold_erased_data(erasure, worker.attempt_id);
        })) {
      status.mutable_file_erasure()->set_position(erasure.rebuilt_position());
    }
    auto& metrics = *status.mutable_metrics();
    metrics["running_tasks"] = count_running_tasks();
    metrics["completed_tasks_total"] = completed_count_;
    metrics["failed_tasks_total"] = failed_count_;
  }

  void set_state(const log_client::LogState& state) {
    const std::lock_guard lock(mutex_);
    const bool has_manifest_changed = state.manifest != state_.manifest;
    state_ = state;
    if (!has_manifest_changed) return;
    const auto has_ended = [&](std::uint64_t attempt_id) {
      return manifest::find_attempt(*state.manifest, attempt_id) == nullptr;
    };
    std::erase_if(started_attempt_ids_, has_ended);
    for (Worker& worker : workers_) worker.is_cancelled = has_ended(worker.attempt_id);
    queued_tasks_.clear();
    for (const pb::Job& job : state_.manifest->jobs()) {
      for (const pb::Task& task : job.tasks()) {
        if (task.attempt_id() != 0 && task.builder() == context_.node.name &&
            task.builder_incarnation() == reporter_.get_incarnation() &&
            !started_attempt_ids_.contains(task.attempt_id())) {
          queued_tasks_.emplace(task.attempt_id(), &task);
        }
      }
    }
    if (state_.manifest->jobs().empty()) change_cache_.try_clear();
    if (!queued_tasks_.empty()) condition_.notify_all();
  }

  std::uint64_t get_memory_bytes() const { return context_.node.settings.node_memory_mb << 20; }
  std::uint64_t get_memory_budget_bytes() const {
    return index::compute_build_budget_bytes(get_memory_bytes());
  }

  // The next three methods require mutex_.
  std::size_t count_running_tasks() const {
    return std::ranges::count_if(workers_,
                                 [](const Worker& worker) { return worker.attempt_id != 0; });
  }

  // True if the oldest queued attempt fits beside the running ones.
  bool can_start_task() const {
    constexpr std::size_t kMaxLargeTaskCount = 2;
    if (queued_tasks_.empty()) return false;
    const pb::Task& task = *queued_tasks_.begin()->second;
    MemoryEstimate total = estimate_memory(task, get_memory_budget_bytes());
    std::size_t large_task_count = is_small_build(task) ? 0 : 1;
    for (const Worker& worker : workers_) {
      if (worker.attempt_id == 0) continue;
      total.input_bytes += worker.memory.input_bytes;
      total.compute_bytes = std::max(total.compute_bytes, worker.memory.compute_bytes);
      large_task_count += worker.has_small_build ? 0 : 1;
    }
    return count_running_tasks() == 0 ||
           (large_task_count <= kMaxLargeTaskCount &&
            total.input_bytes + total.compute_bytes <= get_memory_budget_bytes());
  }

  std::size_t select_thread_count(const pb::Task& task) const {
    const std::size_t thread_count = context_.node.settings.node_threads;
    if (!is_small_build(task)) return thread_count;
    return std::max<std::size_t>(thread_count / (queued_tasks_.size() + count_running_tasks()), 1);
  }

  [[noreturn]] void run_worker(Worker& worker, const Path& temporary_directory) {
    lower_thread_priority();
    std::unique_lock lock(mutex_);
    while (true) {
      condition_.wait(lock, [&] { return can_start_task(); });
      const pb::Task& task = *queued_tasks_.begin()->second;
      worker.has_small_build = is_small_build(task);
      const TaskContext context{
          .task = task,
          .state = state_,
          .store = *context_.store,
          .read_records = std::bind_front(&log_client::LogClient::read_records, &client_),
          .change_cache = change_cache_,
          .check_assignment =
              [&] {
                return worker.is_cancelled ? absl::CancelledError("attempt is no longer assigned")
                                           : Status();
              },
          .compute_mutex = worker.has_small_build ? worker.compute_mutex : compute_mutex_,
          .temporary_directory = temporary_directory,
          .thread_count = select_thread_count(task),
          .memory_budget_bytes = get_memory_budget_bytes(),
          .uses_hash_routing = context_.node.settings.partition_hash_routing};
      worker.attempt_id = context.task.attempt_id();
      worker.memory = estimate_memory(context.task, get_memory_budget_bytes());
      worker.is_cancelled = false;
      started_attempt_ids_.insert(worker.attempt_id);
      queued_tasks_.erase(worker.attempt_id);
      lock.unlock();
      Result<pb::TaskResult> result = run_attempt(context);
      lock.lock();
      ++(result.ok() ? completed_count_ : failed_count_);
      // The controller assigns further tasks as it learns of results.
      const bool is_urgent =
          !worker.has_small_build || (queued_tasks_.empty() && count_running_tasks() == 1);
      result_reporter_.add_result(std::exchange(worker.attempt_id, 0), std::move(result),
                                  is_urgent);
      condition_.notify_all();
    }
  }

  static Result<pb::TaskResult> run_attempt(const TaskContext& context) {
    // Release 0.4.0 could not read the file. The controller retries the task.
    if (const std::uint32_t level = context.state.manifest->feature_level();
        context.task.has_build() && !context.task.build().is_hot() &&
        level < manifest::kCellFormatLevel) {
      return make_error(StatusCode::kUnavailable,
                        "a cold build needs feature_level={}, but it is {}",
                        manifest::kCellFormatLevel, level);
    }
    const std::uint64_t attempt_id = context.task.attempt_id();
    spdlog::info("starting {}: attempt_id={} partition_id={} estimated_row_count={}",
                 context.task.has_shuffle() ? "shuffle" : "build", attempt_id,
                 context.task.build().partition_id(), context.task.estimated_row_count());
    const spdlog::stopwatch stopwatch;
    Result<pb::TaskResult> result = run_task(context);
    ::malloc_trim(0);
    spdlog::log(result.ok() ? spdlog::level::info : spdlog::level::warn,
                "finished attempt_id={} seconds={:.2f}: {}", attempt_id, stopwatch,
                result.status().ToString());
    return result;
  }

  const config::NodeContext& context_;
  std::mutex compute_mutex_;
  ChangeCache change_cache_;
  std::mutex mutex_;
  std::condition_variable condition_;
  // Guarded by mutex_.
  log_client::LogState state_;
  std::vector<Worker> workers_;
  std::map<std::uint64_t, const pb::Task*> queued_tasks_;  // By attempt ID. They point into state_.
  std::set<std::uint64_t> started_attempt_ids_;
  std::uint64_t completed_count_ = 0;
  std::uint64_t failed_count_ = 0;

  log_client::LogClient client_;
  ResultReporter result_reporter_;
  log_client::HeartbeatReporter reporter_;
  log_client::Follower follower_;
};

}  // namespace

Status run_builder(const config::NodeContext& context) {
  const Path temporary_directory = context.node.data_directory / "builds";
  // An operator may keep other files there. See write_index_file and recover_segment_rows.
  const std::regex own_name(
      R"(\d+-((repair-)?\d+\.(hot|cold)|recovered-\d+)(\.[0-9a-f]{16}\.tmp)?)");
  for (const Path& path : list_directory(temporary_directory).value_or(std::vector<Path>())) {
    if (std::regex_match(path.filename().string(), own_name)) std::filesystem::remove(path);
  }
  Builder(context).run_workers(temporary_directory);
}

}  // namespace kestrel::builder
