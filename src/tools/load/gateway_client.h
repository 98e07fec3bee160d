#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "tools/load/http_connection.h"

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

// Connections to each gateway.
struct PoolSize {
  std::size_t minimum;
  std::size_t maximum;
};

// Sends each request to the healthy gateway with the fewest pending requests, and to another one
// after a connection failure, so requests must be idempotent. A request waits for the first idle
// connection, while the pool grows in the background. Call send_request on the loop's thread, and
// destroy the client after loop.stop().
class GatewayClient {
 public:
  GatewayClient(rpc::EventLoop& loop, const GatewayAccess& access, PoolSize pool_size);

  // Blocks until each gateway has its minimum pool or has failed, for at most 10 s. Must not run on
  // the loop's thread.
  void wait_for_connections();
  // Runs `callback` once. A request that is sent gets at least 1 s for its reply.
  void send_request(HttpRequest request, Deadline deadline, ReplyCallback callback);

 private:
  struct Call {
    HttpRequest request;
    Deadline deadline;
    ReplyCallback callback;  // Null after a timeout, while the connection awaits the late reply.
    std::size_t failure_count = 0;
  };
  using ConnectionPointer = std::shared_ptr<HttpConnection>;
  struct Gateway {
    GatewayAddress address;
    Deadline recovery_time;  // Other gateways are preferred until then.
    Deadline next_connection_time;
    absl::flat_hash_map<ConnectionPointer, Deadline> opening_connections;
    // Used in rotation, so that the gateway closes none as idle.
    std::deque<ConnectionPointer> idle_connections;
    absl::flat_hash_map<ConnectionPointer, Call> pending_calls;

    std::size_t get_open_count() const { return idle_connections.size() + pending_calls.size(); }
  };

  // Returns nullptr if the request should wait.
  Gateway* select_gateway(Clock::time_point now);
  void dispatch_calls();
  void grow_pool(Gateway& gateway, Clock::time_point now);
  void finish_opening(Gateway& gateway, HttpConnection* connection,
                      const Result<HttpReply>& result);
  void finish_attempt(Gateway& gateway, HttpConnection* connection, Result<HttpReply> reply);
  void cancel_expired_operations();

  rpc::EventLoop& loop_;
  const std::string api_key_;
  const PoolSize pool_size_;
  std::vector<Gateway> gateways_;
  std::size_t rotation_ = 0;
  std::deque<Call> waiting_calls_;
  Status last_opening_status_;
};

// A GatewayClient with its own thread, for occasional requests.
class BlockingClient {
 public:
  explicit BlockingClient(const GatewayAccess& access) : client_(loop_, access, {1, 1}) {}
  ~BlockingClient() { loop_.stop(); }

  Result<HttpReply> send_request(const HttpRequest& request, Clock::duration timeout);

 private:
  rpc::EventLoop loop_;
  GatewayClient client_;
};

}  // namespace kestrel::load
