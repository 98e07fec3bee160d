#include "roles/gateway/shared_report.h"

#include "base/sleep.h"
#include "base/thread_cpu_time.h"
#include "roles/gateway/call.h"

namespace kestrel::gateway {
namespace {

// Each rendering also costs the log a quorum round.
constexpr Clock::duration kMinPause = std::chrono::milliseconds(20);
constexpr int kPauseToCpuTimeRatio = 9;
// For calls that have used up their timeout while the previous rendering ran.
constexpr auto kMinRenderingTimeout = std::chrono::milliseconds(250);

void send_report(const Call& call, http::Response head,
                 const std::shared_ptr<const std::string>& body) {
  if (call.client_id != 0 && !call.check_key()) return;
  if (body->size() > http::kSmallResponseBytes && !call.reserve_memory(body->size(), body)) return;
  head.source = http::make_body_source(body);
  call.send_response(head);
}

}  // namespace

SharedReport::SharedReport(const Services& services, Renderer render, Clock::duration timeout)
    : services_(services),
      render_(render),
      timeout_(timeout),
      thread_([this](const std::stop_token& stop_token) { serve_waiters(stop_token); }) {}

void SharedReport::add_call(const Call& call) {
  auto waiting_call = std::make_shared<std::optional<Call>>(call);
  call.exchange.set_cancel_handler([waiting_call] { waiting_call->reset(); });
  const std::lock_guard lock(mutex_);
  waiters_.push_back({&call.worker->loop, std::move(waiting_call), make_deadline(timeout_)});
  condition_.notify_one();
}

void SharedReport::serve_waiters(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [this] { return !waiters_.empty(); })) return;
    const std::vector<Waiter> waiters = std::exchange(waiters_, {});
    lock.unlock();

    const Clock::duration start_cpu_time = read_thread_cpu_time();
    http::Response head =
        render_(services_, std::max(waiters.front().deadline, make_deadline(kMinRenderingTimeout)));
    const auto body = std::make_shared<const std::string>(std::exchange(head.body, {}));
    for (const Waiter& waiter : waiters) {
      waiter.loop->post_task([call = waiter.call, head, body] {
        if (const std::optional<Call> taken = std::exchange(*call, std::nullopt))
          send_report(*taken, head, body);
      });
    }
    const Clock::duration cpu_time = read_thread_cpu_time() - start_cpu_time;
    sleep_unless_stopped(stop_token, std::max(kMinPause, kPauseToCpuTimeRatio * cpu_time));
  }
}

}  // namespace kestrel::gateway
