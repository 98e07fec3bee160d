#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "load/http_connection.h"

namespace kestrel::load {

struct HttpRequest {
  std::string method;
  std::string path;
  std::string body;
  std::string idempotency_key;
};

struct GatewayAccess {
  std::vector<GatewayAddress> addresses;
  std::string api_key;
};

// `urls` must not be empty. See parse_gateway_url.
Result<GatewayAccess> load_gateway_access(const std::vector<std::string>& urls,
                                          const Path& key_file, const Path& ca_file);

// Sends each request to the healthy gateway with the fewest pending requests, and to another one
// after a connection failure, so requests must be idempotent. A request waits, until its deadline,
// if the connection limit is reached. Use it on its loop's thread, and destroy it after
// loop.stop().
class GatewayClient {
 public:
  // `connection_limit` applies to each gateway.
  GatewayClient(rpc::EventLoop& loop, const GatewayAccess& access, std::size_t connection_limit);

  // Runs `callback` once. A request that is sent gets at least 1 s for its reply.
  void send_request(HttpRequest request, Deadline deadline, ReplyCallback callback);

 private:
  struct Call {
    HttpRequest request;
    Deadline deadline;
    ReplyCallback callback;
    std::size_t failure_count = 0;
  };
  using ConnectionPointer = std::shared_ptr<HttpConnection>;
  struct Gateway {
    GatewayAddress address;
    Deadline recovery_time;  // Other gateways are preferred until then.
    std::vector<ConnectionPointer> idle_connections;
    absl::flat_hash_map<ConnectionPointer, Call> pending_calls;
  };

  // Returns nullptr if the best gateway is at the connection limit.
  Gateway* select_gateway(Clock::time_point now);
  void dispatch_calls();
  void finish_attempt(Gateway& gateway, HttpConnection* connection, Result<HttpReply> reply);
  void cancel_expired_calls();

  rpc::EventLoop& loop_;
  const std::string api_key_;
  const std::size_t connection_limit_;
  std::vector<Gateway> gateways_;
  std::size_t rotation_ = 0;
  std::deque<Call> waiting_calls_;
};

// A GatewayClient with its own thread, for occasional requests.
class BlockingClient {
 public:
  explicit BlockingClient(const GatewayAccess& access) : client_(loop_, access, 1) {}
  ~BlockingClient() { loop_.stop(); }

  Result<HttpReply> send_request(const HttpRequest& request, Clock::duration timeout);

 private:
  rpc::EventLoop loop_;
  GatewayClient client_;
};

}  // namespace kestrel::load
