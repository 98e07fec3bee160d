#include "io/http/admission_queue.h"

#include "base/thread_cpu_time.h"
#include "io/http/connection.h"

namespace kestrel::http {
namespace {

using namespace std::chrono_literals;

constexpr auto kClassTimeSlice = 500us;
constexpr auto kTickInterval = 1ms;
// A request expires only after this many rounds have passed it over, so a pause of the process
// sheds nothing.
constexpr std::uint64_t kMinWaitedRoundCount = 16;
constexpr auto kRefusalInterval = 250us;
// Applies while requests wait only for this loop's CPU time.
constexpr auto kSaturatedRefusalInterval = 600us;
// Pacing delays the refusal of a request other than a read by at most this long.
constexpr auto kMaxRefusalDelay = 700ms;
constexpr auto kMaxRefusalBurst = 40 * kRefusalInterval;
constexpr std::size_t kMinRequestBytes = 4 << 10;
// Except for uploads, a client may always have this many requests in progress, so that its
// delisting need not wait for its large visibility write.
constexpr std::size_t kMinClientRequestCount = 8;
// A client may always have this fraction of the window in uploads, so that another client's large
// ones do not limit it to one at a time.
constexpr std::size_t kClientWindowDivisor = 16;
constexpr std::size_t kMinBlockingBodyBytes = 2 << 20;

std::size_t get_charged_bytes(const Connection& connection) {
  return std::max(connection.get_request().body.size(), kMinRequestBytes) +
         connection.get_reserved_response_bytes();
}

}  // namespace

void AdmissionQueue::add_request(std::shared_ptr<Connection> connection) {
  const Flow flow = connection->get_flow();
  ClassState& state = get_state(flow.request_class);
  const Clock::time_point now = connection->get_request().received_at;
  if (is_read(flow.request_class)) new_reads_.push_back({connection, now});
  state.waiting.push_item(flow.client_id, {std::move(connection), round_number_}, now);
  if (can_start(flow) || !is_tick_scheduled_) schedule_round();
}

void AdmissionQueue::add_refusal(std::shared_ptr<Connection> connection) {
  const Deadline deadline = get_refusal_deadline(*connection);
  const Clock::time_point received_at = connection->get_request().received_at;
  refusals_.emplace(deadline, Refusal{std::move(connection), received_at});
  if (!is_tick_scheduled_) schedule_round();
}

Deadline AdmissionQueue::get_refusal_deadline(const Connection& connection) const {
  if (!is_read(connection.get_flow().request_class)) return make_deadline(kMaxRefusalDelay);
  const Request& request = connection.get_request();
  const Clock::duration timeout = handler_.get_read_timeout(request);
  return get_timeout_start(request, timeout) + timeout * 3 / 4;
}

void AdmissionQueue::schedule_early_refusal(const std::shared_ptr<Connection>& connection) {
  const Clock::time_point received_at = connection->get_request().received_at;
  const Clock::duration timeout = get_refusal_deadline(*connection) - received_at;
  if (timeout >= limits_.read_queue_timeout) return;
  loop_.post_after(timeout, [weak_connection = std::weak_ptr(connection), received_at] {
    const std::shared_ptr<Connection> current = weak_connection.lock();
    if (current && current->is_waiting(received_at)) current->shed_request();
  });
}

void AdmissionQueue::record_reservation(const Connection& connection) {
  charge_bytes(connection, connection.get_reserved_response_bytes());
}

void AdmissionQueue::charge_bytes(const Connection& connection, std::ptrdiff_t byte_count) {
  const Flow flow = connection.get_flow();
  ClassState& state = get_state(flow.request_class);
  state.in_progress_bytes += byte_count;
  if (flow.request_class != RequestClass::kWrite) return;
  if ((state.client_bytes[flow.client_id] += byte_count) == 0)
    state.client_bytes.erase(flow.client_id);
}

void AdmissionQueue::finish_request(const Connection& connection) {
  ClassState& state = get_state(connection.get_flow().request_class);
  state.in_progress.decrement_count(connection.get_flow().client_id);
  charge_bytes(connection, -static_cast<std::ptrdiff_t>(get_charged_bytes(connection)));
  if (!state.waiting.is_empty()) schedule_round();
}

void AdmissionQueue::close() {
  is_closed_ = true;
  classes_ = {};
  refusals_.clear();
  new_reads_.clear();
}

AdmissionQueue::ClassState& AdmissionQueue::get_state(RequestClass request_class) {
  return classes_[static_cast<std::size_t>(request_class)];
}

bool AdmissionQueue::can_start(const Flow& flow) {
  if (flow.request_class == RequestClass::kPublic) return true;
  if (is_read(flow.request_class) && !handler_.can_start_read(flow.client_id)) return false;
  const ClassState& state = get_state(flow.request_class);
  if (state.paused_until.contains(flow.client_id)) return false;
  if (flow.request_class == RequestClass::kRead) return true;
  if (state.in_progress_bytes < limits_.window_bytes) return true;
  if (flow.request_class != RequestClass::kWrite)
    return state.in_progress.get_count(flow.client_id) < kMinClientRequestCount;
  const auto bytes = state.client_bytes.find(flow.client_id);
  return bytes == state.client_bytes.end() ||
         bytes->second < limits_.window_bytes / kClientWindowDivisor;
}

void AdmissionQueue::start_request(Connection& connection) {
  ClassState& state = get_state(connection.get_flow().request_class);
  state.in_progress.increment_count(connection.get_flow().client_id);
  charge_bytes(connection, get_charged_bytes(connection));
  if (connection.get_request().body.size() < kMinBlockingBodyBytes)
    return connection.start_handler();
  const ClientId client_id = connection.get_flow().client_id;
  const Clock::duration start_cpu_time = read_thread_cpu_time();
  connection.start_handler();
  state.paused_until[client_id] = make_deadline(read_thread_cpu_time() - start_cpu_time);
}

void AdmissionQueue::schedule_round() {
  if (std::exchange(is_round_scheduled_, true)) return;
  loop_.post_task([self = shared_from_this()] { self->run_round(); });
}

void AdmissionQueue::run_round() {
  if (is_closed_) return;
  ++round_number_;
  bool has_startable_request = false;
  for (const RequestClass request_class : kRequestClasses) {
    expire_requests(request_class, Clock::now());
    has_startable_request |= start_requests(request_class);
  }
  for (const Refusal& read : new_reads_) {
    if (read.connection->is_waiting(read.received_at)) schedule_early_refusal(read.connection);
  }
  new_reads_.clear();
  send_refusals(has_startable_request ? kSaturatedRefusalInterval : kRefusalInterval, Clock::now());
  is_round_scheduled_ = false;
  if (has_startable_request) return schedule_round();
  if (!has_waiting_request() || std::exchange(is_tick_scheduled_, true)) return;
  loop_.post_after(kTickInterval, [self = shared_from_this()] {
    self->is_tick_scheduled_ = false;
    self->schedule_round();
  });
}

bool AdmissionQueue::start_requests(RequestClass request_class) {
  ClassState& state = get_state(request_class);
  const auto get_usage = [&](ClientId client_id) -> std::optional<std::uint64_t> {
    if (!can_start({request_class, client_id})) return std::nullopt;
    return state.in_progress.get_count(client_id);
  };
  const Clock::time_point start_time = Clock::now();
  if (!state.paused_until.empty())
    absl::erase_if(state.paused_until,
                   [&](const auto& pause) { return pause.second <= start_time; });
  while (const auto entry = state.waiting.pop_entry(start_time, get_usage)) {
    if (entry->item.connection->is_waiting(entry->enqueued_at))
      start_request(*entry->item.connection);
    if (Clock::now() - start_time > kClassTimeSlice) return !state.waiting.is_empty();
  }
  return false;
}

void AdmissionQueue::expire_requests(RequestClass request_class, Clock::time_point now) {
  const Clock::duration timeout =
      is_read(request_class) ? limits_.read_queue_timeout : limits_.write_queue_timeout;
  get_state(request_class).waiting.take_oldest_entries([&](auto& entry) {
    const bool is_expired = now - entry.enqueued_at > timeout &&
                            round_number_ - entry.item.round_number >= kMinWaitedRoundCount;
    if (is_expired && entry.item.connection->is_waiting(entry.enqueued_at))
      add_refusal(std::move(entry.item.connection));
    return is_expired;
  });
}

void AdmissionQueue::send_refusals(Clock::duration interval, Clock::time_point now) {
  next_refusal_at_ = std::max(next_refusal_at_, now - kMaxRefusalBurst);
  while (!refusals_.empty() && std::min(next_refusal_at_, refusals_.begin()->first) <= now) {
    const Refusal refusal = std::move(refusals_.extract(refusals_.begin()).mapped());
    if (!refusal.connection->is_waiting(refusal.received_at)) continue;
    refusal.connection->shed_request();
    next_refusal_at_ = std::min(next_refusal_at_, now) + interval;
  }
}

bool AdmissionQueue::has_waiting_request() const {
  return !refusals_.empty() ||
         std::ranges::any_of(classes_, [](const auto& state) { return !state.waiting.is_empty(); });
}

}  // namespace kestrel::http
