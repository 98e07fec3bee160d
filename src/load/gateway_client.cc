#include "load/gateway_client.h"

#include <absl/strings/str_cat.h>

#include <future>

#include "base/secrets.h"

namespace kestrel::load {
namespace {

constexpr auto kTimeoutCheckInterval = std::chrono::milliseconds(50);
// A timeout closes the connection. Without this minimum, a backlog of nearly expired requests would
// each cost a reconnection, and the client would never catch up.
constexpr auto kMinReplyTimeout = std::chrono::seconds(1);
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

GatewayClient::GatewayClient(rpc::EventLoop& loop, const GatewayAccess& access,
                             std::size_t connection_limit)
    : loop_(loop), api_key_(access.api_key), connection_limit_(connection_limit) {
  for (const GatewayAddress& address : access.addresses) gateways_.push_back({.address = address});
  loop_.post([this] { cancel_expired_calls(); });
}

void GatewayClient::send_request(HttpRequest request, Deadline deadline, ReplyCallback callback) {
  waiting_calls_.push_back({std::move(request), deadline, std::move(callback)});
  dispatch_calls();
}

GatewayClient::Gateway* GatewayClient::select_gateway(Clock::time_point now) {
  const auto get_cost = [&](const Gateway& gateway) {
    return std::pair(now < gateway.recovery_time, gateway.pending_calls.size());
  };
  Gateway* best = &gateways_[rotation_++ % gateways_.size()];
  for (Gateway& gateway : gateways_) {
    if (get_cost(gateway) < get_cost(*best)) best = &gateway;
  }
  return best->pending_calls.size() < connection_limit_ ? best : nullptr;
}

void GatewayClient::dispatch_calls() {
  while (!waiting_calls_.empty()) {
    const Clock::time_point now = Clock::now();
    const bool is_expired = now >= waiting_calls_.front().deadline;
    Gateway* gateway = select_gateway(now);
    if (gateway == nullptr && !is_expired) return;
    Call call = std::move(waiting_calls_.front());
    waiting_calls_.pop_front();
    if (is_expired) {
      call.callback(absl::DeadlineExceededError("the request expired before it was sent"));
      continue;
    }

    call.deadline = std::max(call.deadline, now + kMinReplyTimeout);
    if (gateway->idle_connections.empty()) {
      gateway->idle_connections.push_back(HttpConnection::create(loop_, gateway->address));
    }
    const ConnectionPointer connection = std::move(gateway->idle_connections.back());
    gateway->idle_connections.pop_back();
    connection->send_request(serialize_request(call.request, gateway->address.authority, api_key_),
                             std::bind_front(&GatewayClient::finish_attempt, this,
                                             std::ref(*gateway), connection.get()));
    gateway->pending_calls.emplace(connection, std::move(call));
  }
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
  if (absl::IsUnavailable(reply.status()) && ++call.failure_count <= gateways_.size()) {
    waiting_calls_.push_front(std::move(call));
  } else {
    call.callback(std::move(reply));
  }
  dispatch_calls();
}

void GatewayClient::cancel_expired_calls() {
  const Clock::time_point now = Clock::now();
  std::vector<ConnectionPointer> expired_connections;
  for (const Gateway& gateway : gateways_) {
    for (const auto& [connection, call] : gateway.pending_calls) {
      if (now >= call.deadline) expired_connections.push_back(connection);
    }
  }
  for (const ConnectionPointer& connection : expired_connections) connection->cancel_request();
  dispatch_calls();
  loop_.post_after(kTimeoutCheckInterval, [this] { cancel_expired_calls(); });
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
