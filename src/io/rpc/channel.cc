#include "io/rpc/channel.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>

#include "io/rpc/connection.h"
#include "io/rpc/failure_log.h"

namespace kestrel::rpc {

class Channel::State : public std::enable_shared_from_this<State> {
 public:
  struct PendingCall {
    Deadline deadline;
    Clock::duration stall_timeout;
    Callback<std::string_view> callback;
    std::shared_ptr<Connection> connection = nullptr;  // Null unless the request was sent.
  };

  using CallMap = absl::flat_hash_map<std::uint64_t, PendingCall>;

  State(EventLoop& loop, Credentials credentials, std::string address, std::string server_name)
      : loop(loop),
        address(std::move(address)),
        server_name_(std::move(server_name)),
        credentials_(std::move(credentials)),
        timeout_timer_(loop) {}

  void start_call(std::uint64_t call_id, std::string_view method_name, std::string_view frame,
                  PendingCall call) {
    if (is_closed_) return;
    schedule_timeout(call.deadline);
    if (frame.size() - sizeof(FrameHeader) > kMaxMessageBytes) {
      calls_.emplace(call_id, std::move(call));
      return loop.post_task([self = shared_from_this(), call_id, size = frame.size()] {
        self->finish_call(call_id, make_error(StatusCode::kInvalidArgument,
                                              "request size={} exceeds the limit", size));
      });
    }
    if (!connection_) connection_ = open_connection(std::string(method_name));
    call.connection = connection_;
    calls_.emplace(call_id, std::move(call));
    connection_->send_frame(frame);
  }

  void skip_address(const std::string& reason) {
    if (connection_) connection_->skip_address(reason);
  }

  void restart_connecting() {
    if (connection_) connection_->restart_connecting();
  }

  void fail_draining_calls() {
    shared_from_this()->fail_calls(
        [](const PendingCall& call) { return call.connection && call.connection->is_draining(); },
        make_error(StatusCode::kUnavailable, "address={}: the host's IP address has changed",
                   address));
  }

  void close() {
    is_closed_ = true;
    connection_ = replacement_ = nullptr;
    timeout_timer_.cancel();
    std::exchange(calls_, {}).clear();
  }

  EventLoop& loop;
  const std::string address;
  std::atomic<std::uint64_t> next_call_id = 1;

 private:
  // Shared by connection_ or replacement_, and the pending calls. The connection itself can outlive
  // them in a posted task, which must not reach this channel's handlers.
  struct ConnectionOwner {
    ConnectionOwner(EventLoop& loop, const Credentials& credentials)
        : connection(std::make_shared<Connection>(loop, credentials)) {}
    ~ConnectionOwner() { connection->close(); }

    const std::shared_ptr<Connection> connection;
  };

  // A callback may destroy the channel, so every event handler holds a reference.
  std::shared_ptr<Connection> open_connection(const std::string& method_name) {
    const auto owner = std::make_shared<ConnectionOwner>(loop, credentials_);
    Connection* const connection = owner->connection.get();
    const auto on_frame = [this](const FrameHeader& header, std::string_view payload) {
      if (header.code == 0) return shared_from_this()->finish_call(header.call_id, payload);
      const Status error(static_cast<StatusCode>(header.code), std::string(payload));
      if (absl::IsUnauthenticated(error) || absl::IsPermissionDenied(error)) {
        log_unreachable_peer(address, payload);
      }
      shared_from_this()->finish_call(header.call_id, error);
    };
    const auto on_failure = [this, connection](const std::string& reason) {
      if (replacement_.get() == connection) replacement_ = nullptr;
      if (connection_.get() == connection) connection_ = std::exchange(replacement_, nullptr);
      log_unreachable_peer(address, reason);
      shared_from_this()->fail_calls(
          [&](const PendingCall& call) { return call.connection.get() == connection; },
          make_error(StatusCode::kUnavailable, "address={}: {}", address, reason));
    };
    const auto on_established = [this, connection] {
      if (replacement_.get() != connection) return;
      connection_->start_draining();
      connection_ = std::exchange(replacement_, nullptr);
    };
    const auto on_unlisted = [this, connection, method_name] {
      if (connection_.get() == connection && !replacement_)
        replacement_ = open_connection(method_name);
    };
    connection->start_client(address, server_name_, method_name,
                             {on_frame, on_failure, on_established, on_unlisted});
    return {owner, connection};
  }

  void finish_call(std::uint64_t call_id, Result<std::string_view> result) {
    const auto entry = calls_.extract(call_id);
    if (entry) entry.mapped().callback(std::move(result));
  }

  // Fails the matching calls, in the order in which they started.
  void fail_calls(absl::FunctionRef<bool(const PendingCall&)> is_match, const Status& status) {
    std::vector<std::uint64_t> call_ids;
    for (const auto& [call_id, call] : calls_) {
      if (is_match(call)) call_ids.push_back(call_id);
    }
    std::sort(call_ids.begin(), call_ids.end());
    for (const std::uint64_t call_id : call_ids) finish_call(call_id, status);
  }

  // One timer serves all calls and is not reset when a call succeeds, which saves a system call.
  void schedule_timeout(Deadline deadline) {
    if (deadline >= timer_deadline_) return;
    timer_deadline_ = deadline;
    timeout_timer_.schedule(deadline, [this] { shared_from_this()->expire_calls(); });
  }

  void expire_calls() {
    const Deadline now = Clock::now();
    timer_deadline_ = Deadline::max();
    for (auto& [call_id, call] : calls_) {
      if (!call.connection) continue;
      if (const auto time = call.connection->find_progress_time(call_id))
        call.deadline = std::max(call.deadline, *time + call.stall_timeout);
    }
    const auto is_expired = [&](const PendingCall& call) { return call.deadline <= now; };
    if (connection_ && std::ranges::any_of(calls_, is_expired, &CallMap::value_type::second))
      connection_->skip_unresponsive_address();
    fail_calls(is_expired,
               make_error(StatusCode::kDeadlineExceeded, "address={}: timeout", address));
    Deadline next_deadline = Deadline::max();
    for (const auto& [id, call] : calls_) next_deadline = std::min(next_deadline, call.deadline);
    schedule_timeout(std::max(next_deadline, now + std::chrono::milliseconds(1)));
  }

  const std::string server_name_;
  Credentials credentials_;
  std::shared_ptr<Connection> connection_;
  // To the host's current addresses, if they do not include that of connection_. It takes over only
  // once it is established, because a lookup may be incomplete, or precede the move of its node.
  std::shared_ptr<Connection> replacement_;
  CallMap calls_;
  Timer timeout_timer_;
  Deadline timer_deadline_ = Deadline::max();
  bool is_closed_ = false;
};

Channel::Channel(EventLoop& loop, Credentials credentials, std::string address,
                 std::string server_name)
    : state_(std::make_shared<State>(loop, std::move(credentials), std::move(address),
                                     std::move(server_name))) {}

Channel::~Channel() {
  state_->loop.run_and_wait([this] { std::exchange(state_, nullptr)->close(); });
}

void Channel::skip_address(const std::string& reason) { state_->skip_address(reason); }

void Channel::restart_connecting() { state_->restart_connecting(); }

void Channel::fail_draining_calls() { state_->fail_draining_calls(); }

const std::string& Channel::get_address() const { return state_->address; }

void Channel::send_request(std::uint32_t method_id, std::string_view method_name,
                           const google::protobuf::MessageLite& request, Deadline deadline,
                           Clock::duration stall_timeout, Callback<std::string_view> callback) {
  const std::uint64_t call_id = state_->next_call_id.fetch_add(1, std::memory_order_relaxed);
  auto start = [state = state_, call_id, method_name,
                frame = encode_frame(call_id, method_id, request),
                call = State::PendingCall{deadline, stall_timeout, std::move(callback)}]() mutable {
    state->start_call(call_id, method_name, frame, std::move(call));
  };
  state_->loop.is_current_thread() ? start() : state_->loop.post_task(std::move(start));
}

}  // namespace kestrel::rpc
