#include "roles/builder/builder.h"

#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>
#include <sys/resource.h>

#include <array>
#include <atomic>

#include "cluster/log_client/follower.h"
#include "cluster/log_client/heartbeat_reporter.h"
#include "cluster/manifest/tasks.h"
#include "roles/builder/segment_writer.h"
#include "roles/builder/shuffle_task.h"
#include "roles/builder/task_runner.h"

namespace kestrel::builder {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkerNiceness = 10;
// The row file buffers and the change set of one attempt.
constexpr std::uint64_t kMaxTransferBytes = 512 << 20;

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

MemoryEstimate estimate_memory(const pb::Task& task, std::uint64_t budget_bytes) {
  const std::uint64_t row_bytes = task.estimated_row_count() * sizeof(ImageRow);
  const std::uint64_t transfer_bytes = std::min(2 * row_bytes, kMaxTransferBytes);
  if (task.has_shuffle()) {
    return {.input_bytes =
                transfer_bytes + std::min(2 * row_bytes, budget_bytes / kShuffleMemoryDivisor)};
  }
  return {.input_bytes = transfer_bytes + row_bytes,
          .compute_bytes = task.estimated_row_count() * get_build_bytes_per_row(task) - row_bytes};
}

class Builder {
 public:
  explicit Builder(const config::NodeContext& context)
      : context_(context),
        client_(context),
        reporter_(client_, context, [this](pb::NodeStatus& status) { fill_status(status); }),
        follower_(client_,
                  {.on_batch_end = [this](const auto& state, bool) { set_state(state); }}) {}

  [[noreturn]] void run_workers(const Path& temporary_directory) {
    const std::jthread thread([&] { run_worker(workers_[0], workers_[1], temporary_directory); });
    run_worker(workers_[1], workers_[0], temporary_directory);
  }

 private:
  struct Worker {
    std::uint64_t attempt_id = 0;  // 0 while idle.
    MemoryEstimate memory;
    std::atomic<bool> is_cancelled = false;
  };

  void fill_status(pb::NodeStatus& status) {
    const std::lock_guard lock(mutex_);
    status.set_is_ready(state_.manifest->version() > 0);
    status.set_applied_position(state_.position);
    auto& metrics = *status.mutable_metrics();
    metrics["running_tasks"] = (workers_[0].attempt_id != 0) + (workers_[1].attempt_id != 0);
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
    condition_.notify_all();
  }

  // Leaves an eighth for the rules, the manifest and buffers.
  std::uint64_t get_memory_budget_bytes() const {
    return (context_.node.settings.node_memory_mb << 20) / 8 * 7;
  }

  // Returns the oldest unstarted attempt, if it fits beside that of `other`. Requires mutex_.
  const pb::Task* find_next_task(const Worker& other) const {
    const pb::Task* next = nullptr;
    for (const pb::Job& job : state_.manifest->jobs()) {
      for (const pb::Task& task : job.tasks()) {
        if (task.attempt_id() != 0 && task.builder() == context_.node.name &&
            task.builder_incarnation() == reporter_.get_incarnation() &&
            !started_attempt_ids_.contains(task.attempt_id()) &&
            (next == nullptr || task.attempt_id() < next->attempt_id())) {
          next = &task;
        }
      }
    }
    if (next == nullptr || other.attempt_id == 0) return next;
    const MemoryEstimate memory = estimate_memory(*next, get_memory_budget_bytes());
    const std::uint64_t peak_bytes = memory.input_bytes + other.memory.input_bytes +
                                     std::max(memory.compute_bytes, other.memory.compute_bytes);
    return peak_bytes <= get_memory_budget_bytes() ? next : nullptr;
  }

  [[noreturn]] void run_worker(Worker& worker, const Worker& other,
                               const Path& temporary_directory) {
    lower_thread_priority();
    std::unique_lock lock(mutex_);
    while (true) {
      condition_.wait(lock, [&] { return find_next_task(other) != nullptr; });
      const TaskContext context{
          .task = *find_next_task(other),
          .state = state_,
          .store = *context_.store,
          .read_records = std::bind_front(&log_client::LogClient::read_records, &client_),
          .check_assignment =
              [&] {
                return worker.is_cancelled ? absl::CancelledError("attempt is no longer assigned")
                                           : Status();
              },
          .compute_mutex = compute_mutex_,
          .temporary_directory = temporary_directory,
          .thread_count = context_.node.settings.node_threads,
          .memory_budget_bytes = get_memory_budget_bytes(),
          .uses_hash_routing = context_.node.settings.partition_hash_routing};
      worker.attempt_id = context.task.attempt_id();
      worker.memory = estimate_memory(context.task, get_memory_budget_bytes());
      worker.is_cancelled = false;
      started_attempt_ids_.insert(worker.attempt_id);
      lock.unlock();
      const bool has_succeeded = run_attempt(context);
      lock.lock();
      ++(has_succeeded ? completed_count_ : failed_count_);
      worker.attempt_id = 0;
      condition_.notify_all();
    }
  }

  bool run_attempt(const TaskContext& context) {
    const std::uint64_t attempt_id = context.task.attempt_id();
    spdlog::info("starting {}: attempt_id={} partition_id={} estimated_row_count={}",
                 context.task.has_shuffle() ? "shuffle" : "build", attempt_id,
                 context.task.build().partition_id(), context.task.estimated_row_count());
    const spdlog::stopwatch stopwatch;
    const Result<pb::TaskResult> result = run_task(context);
    ::malloc_trim(0);
    spdlog::log(result.ok() ? spdlog::level::info : spdlog::level::warn,
                "finished attempt_id={} seconds={:.2f}: {}", attempt_id, stopwatch,
                result.status().ToString());
    const auto report = [&](pb::ManifestUpdate& update) {
      pb::Manifest& manifest = *update.mutable_manifest();
      return result.ok() ? manifest::complete_attempt(manifest, attempt_id, *result)
                         : manifest::fail_attempt(manifest, attempt_id, result.status());
    };
    while (context.check_assignment().ok()) {
      const Status status = client_.update_manifest(report, make_deadline(10s)).status();
      if (status.ok() || absl::IsNotFound(status)) break;
      spdlog::warn("cannot report attempt_id={}: {}", attempt_id, get_message(status));
      std::this_thread::sleep_for(500ms);
    }
    return result.ok();
  }

  const config::NodeContext& context_;
  std::mutex compute_mutex_;
  std::mutex mutex_;
  std::condition_variable condition_;
  // Guarded by mutex_.
  log_client::LogState state_;
  std::array<Worker, 2> workers_;
  std::set<std::uint64_t> started_attempt_ids_;
  std::uint64_t completed_count_ = 0;
  std::uint64_t failed_count_ = 0;

  log_client::LogClient client_;
  log_client::HeartbeatReporter reporter_;
  log_client::Follower follower_;
};

}  // namespace

Status run_builder(const config::NodeContext& context) {
  const Path temporary_directory = context.node.data_directory / "builds";
  std::filesystem::remove_all(temporary_directory);
  Builder(context).run_workers(temporary_directory);
}

}  // namespace kestrel::builder
