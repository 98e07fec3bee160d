#include "roles/builder/result_reporter.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/sleep.h"
#include "cluster/manifest/tasks.h"
#include "cluster/manifest/update.h"

namespace kestrel::builder {
namespace {

constexpr auto kBatchInterval = std::chrono::seconds(1);
constexpr auto kReportTimeout = std::chrono::seconds(10);
constexpr auto kRetryDelay = std::chrono::milliseconds(500);
constexpr auto kCatchUpPollInterval = std::chrono::milliseconds(2);

}  // namespace

ResultReporter::ResultReporter(std::string builder_name, log_client::LogClient& client,
                               const log_client::Follower& follower)
    : builder_name_(std::move(builder_name)),
      client_(client),
      follower_(follower),
      thread_([this](const std::stop_token& stop_token) { run_reports(stop_token); }) {}

void ResultReporter::add_result(std::uint64_t attempt_id, Result<pb::TaskResult> result,
                                bool is_urgent) {
  const std::lock_guard lock(mutex_);
  results_.emplace(attempt_id, std::move(result));
  is_urgent_ = is_urgent_ || is_urgent;
  condition_.notify_one();
}

void ResultReporter::run_reports(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [&] { return !results_.empty(); })) {
    condition_.wait_for(lock, stop_token, kBatchInterval, [&] { return is_urgent_; });
    is_urgent_ = false;
    Results results = std::exchange(results_, {});
    lock.unlock();
    if (const Status status = report_results(results); !status.ok()) {
      spdlog::warn("cannot report attempt_id={}: {}", results.begin()->first, get_message(status));
      sleep_unless_stopped(stop_token, kRetryDelay);
    }
    lock.lock();
    results_.merge(results);
  }
}

Status ResultReporter::report_results(Results& results) {
  const Deadline deadline = make_deadline(kReportTimeout);
  for (std::uint64_t min_version = 0; Clock::now() < deadline;) {
    const log_client::LogState state = follower_.get_state().value();
    if (state.manifest->version() < min_version) {
      follower_.request_position(state.position + 1);
      std::this_thread::sleep_for(kCatchUpPollInterval);
      continue;
    }
    const pb::Manifest current = manifest::extract_attempts(*state.manifest, builder_name_);
    std::erase_if(results, [&](const auto& entry) {
      return manifest::find_attempt(current, entry.first) == nullptr;
    });
    if (results.empty()) return {};
    pb::Manifest next = current;
    for (const auto& [attempt_id, result] : results) {
      RETURN_IF_ERROR(result.ok() ? manifest::complete_attempt(next, attempt_id, *result)
                                  : manifest::fail_attempt(next, attempt_id, result.status()));
    }
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(current, std::move(next));
    ASSIGN_OR_RETURN(const pb::AppendResponse response,
                     client_.append(std::move(write), {.deadline = deadline}));
    // The log would refuse these results forever, for example because its store lacks a file.
    if (response.outcome() == pb::APPEND_OUTCOME_INVALID) {
      for (auto& [attempt_id, result] : results) {
        if (result.ok()) result = absl::AbortedError(response.message());
      }
    }
    if (response.outcome() != pb::APPEND_OUTCOME_ACCEPTED &&
        response.outcome() != pb::APPEND_OUTCOME_MANIFEST_CONFLICT) {
      return absl::UnavailableError(response.message());
    }
    min_version = current.version() + 1;
  }
  return absl::UnavailableError("the manifest kept changing, or the follower lags");
}

}  // namespace kestrel::builder
