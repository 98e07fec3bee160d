#pragma once

#include <absl/container/flat_hash_map.h>

#include "roles/gateway/call.h"

namespace kestrel::gateway {

// Routes and authorizes the requests of one event loop. Destroy it after the loop has stopped.
class ApiHandler final : public http::Handler {
 public:
  ApiHandler(const Services& services, Reports& reports, rpc::EventLoop& loop,
             RequestMetrics& metrics)
      : worker_{services, reports, loop, metrics} {}

  http::Flow classify_request(const http::Request& request) override;
  std::optional<http::Response> check_headers(const http::Request& request) override;
  bool can_start_read(ClientId client_id) override;
  Clock::duration get_read_timeout(const http::Request& request) override;
  bool can_continue_response(const http::Flow& flow) override;
  void handle_request(http::Exchange exchange) override;
  void record_shed_request(const http::Request& request) override;
  // Whether reads are fresh and need no new connection. Call it on the handler's loop.
  bool is_connected();

 private:
  struct Access {
    std::optional<http::Response> refusal;
    ClientId client_id = 0;  // 0 without a key.
    std::uint64_t key_owner = 0;
    bool has_read_scope = false;
  };

  Access check_access(const http::Request& request, const RouteMatch& match);
  Access check_key(const std::string& authorization, const Route& route);
  void record_refusal(const RouteMatch& match, int status, Clock::duration latency);
  const pb::ApiKey* find_key(const std::string& authorization, const pb::Manifest& manifest);

  Worker worker_;
  // Maps valid Authorization headers to indexes of Manifest.api_keys, which saves a SHA-256.
  absl::flat_hash_map<std::string, int> key_indexes_;
  std::uint64_t key_manifest_version_ = 0;
};

}  // namespace kestrel::gateway
