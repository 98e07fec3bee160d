#include "io/store/retry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <random>

#include "io/store/pending_request.h"

namespace kestrel::store {
namespace {

using namespace std::chrono_literals;

constexpr int kMinAttemptCount = 3;
constexpr Clock::duration kFirstBackoff = 200ms;
constexpr Clock::duration kMaxBackoff = 10s;
// The first attempts honor a Retry-After up to this long, whatever the timeout is.
constexpr Clock::duration kMaxEarlyDelay = 2s;
constexpr Clock::duration kProgressInterval = 10s;

thread_local std::uint64_t thread_retry_count = 0;

// Jitter keeps the threads of many processes from retrying together.
Clock::duration add_jitter(Clock::duration backoff) {
  std::random_device device;
  return Clock::duration(
      std::uniform_int_distribution(backoff.count() / 2, backoff.count())(device));
}

// Logs at most one line per kProgressInterval for the whole process.
void log_progress(const Status& error, Clock::duration elapsed, Clock::duration timeout) {
  static std::atomic<Deadline> next_message_time;
  Deadline due_time = next_message_time;
  if (Clock::now() < due_time ||
      !next_message_time.compare_exchange_strong(due_time, make_deadline(kProgressInterval))) {
    return;
  }
  spdlog::warn("the object store is unavailable; retrying, {} of {} s used: {}", elapsed / 1s,
               timeout / 1s, get_message(error));
}

}  // namespace

std::uint64_t get_thread_retry_count() { return thread_retry_count; }

Status retry_request(Clock::duration timeout, const std::function<AttemptResult()>& send_attempt,
                     const RetryClock& clock, std::string request_kind) {
  const Clock::time_point start_time = clock.get_time();
  Clock::duration backoff = kFirstBackoff;
  const PendingRequest request(std::move(request_kind));
  for (int attempt_count = 1;; ++attempt_count) {
    const AttemptResult result = send_attempt();
    if (result.status.ok()) request.record_progress();
    if (!absl::IsUnavailable(result.status)) return result.status;
    const Clock::duration elapsed = clock.get_time() - start_time;
    const Clock::duration delay = std::max(add_jitter(backoff), result.retry_after);
    if (attempt_count >= kMinAttemptCount || delay > kMaxEarlyDelay) {
      if (elapsed + delay > timeout) return result.status;
      log_progress(result.status, elapsed, timeout);
      request.set_error(get_message(result.status));
    }
    ++thread_retry_count;
    clock.sleep_for(delay);
    backoff = std::min(2 * backoff, kMaxBackoff);
  }
}

}  // namespace kestrel::store
