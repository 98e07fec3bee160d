#include "io/http/transfer_queue.h"

#include "io/http/connection.h"

namespace kestrel::http {
namespace {

using namespace std::chrono_literals;

constexpr auto kKeyedTimeSlice = 250us;
// For a step with one read, which together take about 25 us.
constexpr auto kPublicStepInterval = 125us;
constexpr auto kPublicTickInterval = 1ms;

}  // namespace

void TransferQueue::add_connection(const std::shared_ptr<Connection>& connection) {
  const Flow& flow = connection->get_flow();
  const bool is_public = flow.request_class == RequestClass::kPublic;
  (is_public ? public_queue_ : keyed_queue_).push_item(flow.client_id, connection, {});
  if (std::exchange(is_public ? is_public_run_scheduled_ : is_keyed_run_scheduled_, true)) return;
  loop_.post_task([self = shared_from_this(), is_public] {
    is_public ? self->run_public_steps() : self->run_keyed_steps();
  });
}

int TransferQueue::run_next_step(Queue& queue) {
  while (const auto entry = queue.pop_entry({}, [](ClientId) { return 0; })) {
    if (const auto connection = entry->item.lock()) return connection->continue_transfer();
  }
  return 0;
}

void TransferQueue::run_keyed_steps() {
  const Deadline deadline = make_deadline(kKeyedTimeSlice);
  do {
    run_next_step(keyed_queue_);
  } while (!keyed_queue_.is_empty() && Clock::now() < deadline);
  is_keyed_run_scheduled_ = !keyed_queue_.is_empty();
  if (is_keyed_run_scheduled_)
    loop_.post_task([self = shared_from_this()] { self->run_keyed_steps(); });
}

void TransferQueue::run_public_steps() {
  const Clock::time_point now = Clock::now();
  next_public_step_at_ = std::max(next_public_step_at_, now - 2 * kPublicTickInterval);
  while (!public_queue_.is_empty() && next_public_step_at_ <= now)
    next_public_step_at_ += std::max(run_next_step(public_queue_), 1) * kPublicStepInterval;
  is_public_run_scheduled_ = !public_queue_.is_empty();
  if (!is_public_run_scheduled_) return;
  loop_.post_after(kPublicTickInterval, [self = shared_from_this()] { self->run_public_steps(); });
}

}  // namespace kestrel::http
