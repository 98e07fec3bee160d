#include "tools/load/gateway_client.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <future>
#include <thread>
#include <utility>

#include "base/secrets.h"

namespace kestrel::load {
namespace {

constexpr auto kTimeoutCheckInterval = std::chrono::milliseconds(50);
constexpr auto kMinReplyTimeout = std::chrono::seconds(1);
// How long a connection outlives its request's timeout. Reconnecting after every timeout would keep
// a gateway that has stalled once busy with handshakes.
constexpr auto kLateReplyTimeout = std::chrono::seconds(10);
// A TLS handshake costs as much CPU as about 30 requests.
constexpr std::size_t kMaxOpeningCount = 2;
constexpr std::size_t kSpareConnectionCount = 4;
constexpr auto kOpeningTimeout = std::chrono::seconds(3);
// After it, the pool goes on filling while requests are sent.
constexpr auto kPoolFillTimeout = std::chrono::seconds(10);
constexpr auto kReconnectionDelay = std::chrono::milliseconds(200);
constexpr auto kRecoveryDelay = std::chrono::seconds(1);

std::string serialize_request(const HttpRequest& request, const std::string& authority,
                              const std::string& api_key) {
  return absl::StrCat(
      request.method, " ", request.path, " HTTP/1.1\r\nHost: ", authority,
      "\r\nAuthorization: Bearer ", api_key,
      request.idempotency_key.empty() ? "" : "\r\nIdempotency-Key: ", request.idempotency_key,
      "\r\nContent-Type: application/json\r\nContent-Length: ", request.body.size(), "\r\n\r\n",
      request.body);
}

}  // namespace

Result<GatewayAccess> load_gateway_access(const std::vector<std::string>& urls,
                                          const Path& key_file, const Path& ca_file) {
  GatewayAccess access;
  ASSIGN_OR_RETURN(access.api_key, read_secret_file(key_file));
  for (const std::string& url : urls) {
    ASSIGN_OR_RETURN(access.addresses.emplace_back(), parse_gateway_url(url, ca_file));
  }
  return access;
}

GatewayClient::GatewayClient(rpc::EventLoop& loop, const GatewayAccess& access, PoolSize pool_size)
    : loop_(loop), api_key_(access.api_key), pool_size_(pool_size) {
  for (const GatewayAddress& address : access.addresses) gateways_.push_back({.address = address});
  loop_.post_task([this] { cancel_expired_operations(); });
}

void GatewayClient::wait_for_connections() {
  const auto is_opening = [](const Gateway& gateway) {
    return !gateway.opening_connections.empty();
  };
  const Deadline deadline = make_deadline(kPoolFillTimeout);
  for (bool is_ready = false; !is_ready && Clock::now() < deadline;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    loop_.run_and_wait([&] { is_ready = std::ranges::none_of(gateways_, is_opening); });
  }
}

void GatewayClient::send_request(HttpRequest request, Deadline deadline, ReplyCallback callback) {
  waiting_calls_.push_back({std::move(request), deadline, std::move(callback)});
  dispatch_calls();
}

GatewayClient::Gateway* GatewayClient::select_gateway(Clock::time_point now) {
  const auto is_healthy = [&](const Gateway& gateway) {
    return now >= gateway.recovery_time && gateway.get_open_count() > 0;
  };
  const bool has_healthy_gateway = std::ranges::any_of(gateways_, is_healthy);
  Gateway* best = nullptr;
  ++rotation_;
  for (std::size_t offset = 0; offset < gateways_.size(); ++offset) {
    Gateway& gateway = gateways_[(rotation_ + offset) % gateways_.size()];
    if (gateway.idle_connections.empty() || is_healthy(gateway) != has_healthy_gateway) continue;
    if (!best || gateway.pending_calls.size() < best->pending_calls.size()) best = &gateway;
  }
  return best;
}

void GatewayClient::dispatch_calls() {
  const Clock::time_point now = Clock::now();
  while (!waiting_calls_.empty()) {
    const bool is_expired = now >= waiting_calls_.front().deadline;
    Gateway* gateway = select_gateway(now);
    if (gateway == nullptr && !is_expired) break;
    Call call = std::move(waiting_calls_.front());
    waiting_calls_.pop_front();
    if (is_expired) {
      call.callback(last_opening_status_.ok()
                        ? absl::DeadlineExceededError("the request expired before it was sent")
                        : last_opening_status_);
      continue;
    }

    call.deadline = std::max(call.deadline, now + kMinReplyTimeout);
    const ConnectionPointer connection = std::move(gateway->idle_connections.front());
    gateway->idle_connections.pop_front();
    connection->send_request(serialize_request(call.request, gateway->address.authority, api_key_),
                             std::bind_front(&GatewayClient::finish_attempt, this,
                                             std::ref(*gateway), connection.get()));
    gateway->pending_calls.emplace(connection, std::move(call));
  }
  for (Gateway& gateway : gateways_) grow_pool(gateway, now);
}

void GatewayClient::grow_pool(Gateway& gateway, Clock::time_point now) {
  const std::size_t target_count = std::clamp(gateway.pending_calls.size() + kSpareConnectionCount,
                                              pool_size_.minimum, pool_size_.maximum);
  auto& opening = gateway.opening_connections;
  while (gateway.get_open_count() + opening.size() < target_count &&
         opening.size() < kMaxOpeningCount && now >= gateway.next_connection_time) {
    const ConnectionPointer connection = HttpConnection::create(loop_, gateway.address);
    opening.emplace(connection, now + kOpeningTimeout);
    connection->open_session(
        std::bind_front(&GatewayClient::finish_opening, this, std::ref(gateway), connection.get()));
  }
}

void GatewayClient::finish_opening(Gateway& gateway, HttpConnection* connection,
                                   const Result<HttpReply>& result) {
  const auto entry = gateway.opening_connections.extract(connection);
  last_opening_status_ = result.status();
  if (result.ok()) {
    gateway.idle_connections.push_back(entry.key());
  } else {
    gateway.next_connection_time = make_deadline(kReconnectionDelay);
  }
  dispatch_calls();
}

void GatewayClient::finish_attempt(Gateway& gateway, HttpConnection* connection,
                                   Result<HttpReply> reply) {
  auto entry = gateway.pending_calls.extract(connection);
  Call& call = entry.mapped();
  if (reply.ok()) {
    gateway.idle_connections.push_back(entry.key());
    reply->follows_failed_attempt = call.failure_count > 0;
  } else if (absl::IsUnavailable(reply.status())) {
    gateway.idle_connections.clear();  // A restart has broken them too.
  }
  if (!reply.ok() || reply->status_code == 503) {
    gateway.recovery_time = make_deadline(kRecoveryDelay);
  }
  if (!call.callback) return dispatch_calls();
  if (absl::IsUnavailable(reply.status()) && ++call.failure_count <= gateways_.size()) {
    waiting_calls_.push_front(std::move(call));
  } else {
    call.callback(std::move(reply));
  }
  dispatch_calls();
}

void GatewayClient::cancel_expired_operations() {
  const Clock::time_point now = Clock::now();
  std::vector<ConnectionPointer> expired_connections;
  std::vector<ReplyCallback> expired_callbacks;
  for (Gateway& gateway : gateways_) {
    for (const auto& [connection, deadline] : gateway.opening_connections) {
      if (now >= deadline) expired_connections.push_back(connection);
    }
    for (auto& [connection, call] : gateway.pending_calls) {
      if (now >= call.deadline && call.callback) {
        expired_callbacks.push_back(std::exchange(call.callback, nullptr));
        gateway.recovery_time = now + kRecoveryDelay;
      }
      if (now >= call.deadline + kLateReplyTimeout) expired_connections.push_back(connection);
    }
  }
  for (const ReplyCallback& callback : expired_callbacks) {
    callback(absl::DeadlineExceededError("the gateway did not reply in time"));
  }
  for (const ConnectionPointer& connection : expired_connections) connection->cancel_operation();
  dispatch_calls();
  loop_.post_after(kTimeoutCheckInterval, [this] { cancel_expired_operations(); });
}

Result<HttpReply> BlockingClient::send_request(const HttpRequest& request,
                                               Clock::duration timeout) {
  const auto promise = std::make_shared<std::promise<Result<HttpReply>>>();
  auto future = promise->get_future();
  loop_.run_and_wait([&] {
    client_.send_request(request, make_deadline(timeout),
                         [promise](auto reply) { promise->set_value(std::move(reply)); });
  });
  return future.get();
}

}  // namespace kestrel::load
