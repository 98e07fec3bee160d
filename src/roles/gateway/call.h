// What an endpoint receives: the request, and the services of the event loop that runs it.
#pragma once

#include "cluster/log_client/log_client.h"
#include "io/http/json_reader.h"
#include "io/http/json_writer.h"
#include "io/http/message.h"
#include "roles/gateway/log_monitor.h"
#include "roles/gateway/read_driver.h"
#include "roles/gateway/request_metrics.h"
#include "roles/gateway/routes.h"

namespace kestrel::gateway {

// Shared by every event loop.
struct Services {
  const config::NodeContext& context;
  log_client::LogClient& log;
  ClusterState& cluster;
  rpc::EventLoop& admin_loop;  // Runs blocking manifest updates.
  const std::deque<RequestMetrics>& loop_metrics;
  const LogMonitor& log_monitor;
};

// The state of one event loop. Used only on its thread.
struct Worker {
  const Services& services;
  rpc::EventLoop& loop;
  RequestMetrics& metrics;
  ReadDriver reads{loop, services.context.credentials, services.cluster};
  http::JsonReader json;
};

// One authorized request. Exactly one send_* call, on the worker's loop, ends it. Copyable.
struct Call {
  const http::Request& get_request() const { return exchange.get_request(); }
  // Returns false, after sending a 400, if the body is invalid.
  [[nodiscard]] bool read_body(http::JsonVisitor visit) const;

  void send_response(const http::Response& response) const;
  void send_json(http::JsonWriter& writer, int status = 200) const;
  void send_error(int status, std::string_view code, std::string_view message) const;
  // For an error of query::ReadCallback.
  void send_read_error(const Status& error) const;
  // Requires coverage.is_partial().
  void send_coverage_error(const query::Coverage& coverage) const;

  // Calls `done` on the loop once the gateway has applied `position`, or with false at `deadline`.
  void wait_for_position(LogPosition position, Deadline deadline,
                         std::function<void(bool)> done) const;

  // Returns a callback for another thread, which runs `callback` on the worker's loop.
  template <typename Callback>
  auto bind_to_loop(Callback callback) const {
    return [&loop = worker->loop, callback = std::move(callback)](auto result) {
      loop.post([callback, result = std::move(result)] { callback(result); });
    };
  }

  Worker* worker;
  http::Exchange exchange;
  std::string_view endpoint_name;
  std::string_view path_parameter;  // Borrowed from the request.
  Parameters parameters;
};

}  // namespace kestrel::gateway
