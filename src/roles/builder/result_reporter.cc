#include "roles/builder/result_reporter.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/sleep.h"
#include "cluster/manifest/tasks.h"

namespace kestrel::builder {
namespace {

constexpr auto kBatchInterval = std::chrono::seconds(1);
constexpr auto kReportTimeout = std::chrono::seconds(10);
constexpr auto kRetryDelay = std::chrono::milliseconds(500);

}  // namespace

ResultReporter::ResultReporter(log_client::LogClient& client)
    : client_(client),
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
  const auto add_results = [&](pb::ManifestUpdate& update) {
    pb::Manifest& manifest = *update.mutable_manifest();
    for (const auto& [attempt_id, result] : results) {
      // Fails only for an attempt that is no longer assigned.
      (result.ok() ? manifest::complete_attempt(manifest, attempt_id, *result)
                   : manifest::fail_attempt(manifest, attempt_id, result.status()))
          .IgnoreError();
    }
    return Status();
  };
  RETURN_IF_ERROR(client_.update_manifest(add_results, make_deadline(kReportTimeout)).status());
  results.clear();
  return {};
}

}  // namespace kestrel::builder
