#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "cluster/log_client/follower.h"

namespace kestrel::builder {

// Writes the results of attempts to the manifest on its own thread. Every node applies each update,
// so the results of many small tasks share one. Thread-safe.
class ResultReporter {
 public:
  // Borrows `client` and `follower`, which it uses only after add_result.
  ResultReporter(std::string builder_name, log_client::LogClient& client,
                 const log_client::Follower& follower);

  // Reports it within a second, and retries until the manifest has it or has dropped the attempt.
  // `is_urgent` reports every queued result now.
  void add_result(std::uint64_t attempt_id, Result<pb::TaskResult> result, bool is_urgent);

 private:
  using Results = std::map<std::uint64_t, Result<pb::TaskResult>>;

  void run_reports(const std::stop_token& stop_token);
  // Removes the results that need no further report.
  Status report_results(Results& results);

  const std::string builder_name_;
  log_client::LogClient& client_;
  const log_client::Follower& follower_;
  std::mutex mutex_;  // Guards the next two fields.
  Results results_;
  bool is_urgent_ = false;
  std::condition_variable_any condition_;
  std::jthread thread_;
};

}  // namespace kestrel::builder
