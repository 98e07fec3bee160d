// What an endpoint receives: the request, and the services of the event loop that runs it.
#pragma once

#include <semaphore>

#include "cluster/log_client/log_client.h"
#include "io/http/json_reader.h"
#include "io/http/json_writer.h"
#include "io/http/message.h"
#include "roles/gateway/admin_queue.h"
#include "roles/gateway/attribute_json.h"
#include "roles/gateway/log_monitor.h"
#include "roles/gateway/reach_monitor.h"
#include "roles/gateway/read_driver.h"
#include "roles/gateway/recall/recent_queries.h"
#include "roles/gateway/request_metrics.h"
#include "roles/gateway/routes.h"
#include "roles/gateway/shared_report.h"
#include "roles/gateway/slow_search_log.h"

namespace kestrel::gateway {

// Shared by every event loop.
struct Services {
  const config::NodeContext& context;
  log_client::LogClient& log;
  ClusterState& cluster;
  AdminQueue& admin_queue;
  const std::deque<RequestMetrics>& loop_metrics;
  const LogMonitor& log_monitor;
  recall::RecentQueries& recent_queries;
  std::counting_semaphore<>& parse_permits;  // For large bodies.
  SlowSearchLog& slow_searches;
  const ReachMonitor& reach_monitor;
};

struct Reports {
  SharedReport status;
  SharedReport metrics;
  SharedReport keys;
};

// The state of one event loop. Used only on its thread.
struct Worker {
  const Services& services;
  Reports& reports;
  rpc::EventLoop& loop;
  RequestMetrics& metrics;
  ReadDriver reads{loop, services.context, services.cluster};
  log_client::LogClient appends{services.context, &loop};  // Saves two thread wakeups per write.
  http::JsonReader json;
  attributes::SharedSchema schema = nullptr;  // See Call::get_schema.
};

// Returns 401 with the WWW-Authenticate header.
http::Response make_unauthenticated_response(std::string_view message);

// One request whose key was valid in the gateway's manifest when it arrived. That manifest can be
// stale, so whatever acts on the request checks the key again: start_read(), an append through
// ClusterState::authorize_write(), and any use of a newer manifest through check_key_exists().
// Exactly one send_* call, on the worker's loop, ends it. Copyable.
struct Call {
  const http::Request& get_request() const { return exchange.get_request(); }
  // Returns false, after sending a 400, 429 or 409, if the body is invalid, memory is short, or its
  // field `model` differs from the setting. If `attributes`, which `visit` uses, finds an
  // undeclared name, it instead runs the handler again with a schema that the log has confirmed.
  [[nodiscard]] bool read_body(http::JsonVisitor visit,
                               const AttributeReader* attributes = nullptr) const;
  // Reflects every position that the gateway has applied.
  const attributes::SharedSchema& get_schema() const;

  // Returns the deadline of a change that may take `timeout`. Returns nothing, after sending a 503,
  // if the client may have given up: the change could then undo the client's later ones.
  std::optional<Deadline> begin_change(Clock::duration timeout) const;

  // Calls `done` with a fresh result, unless it sends an error or the client disconnects.
  void start_read(query::ReadSpec spec, std::function<void(const query::ReadResult&)> done) const;
  // Returns false, after sending a 401, if the gateway's manifest no longer holds the key.
  [[nodiscard]] bool check_key() const;

  // Returns false, after sending a 409, if the cluster's feature level is below `required_level`.
  [[nodiscard]] bool check_feature(std::string_view name, std::uint32_t required_level) const;

  // Returns false, after sending a 429, unless Exchange::reserve_response_memory() succeeds.
  [[nodiscard]] bool reserve_memory(std::size_t byte_count,
                                    const http::SharedObject& shared_object = {}) const;

  // Unless the request has changed something, a 429 can replace a large response, and a 304 or 412
  // that of a conditional GET.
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

  // Calls `done` on the loop once the gateway has applied every write that was acknowledged before
  // this call. Sends a 503 instead at `deadline`.
  void wait_for_commit(Deadline deadline, std::function<void()> done) const;

  // Returns a callback for another thread, which runs `callback` on the worker's loop.
  template <typename Callback>
  auto bind_to_loop(Callback callback) const {
    return [&loop = worker->loop, callback = std::move(callback)](auto result) {
      loop.post_task([callback, result = std::move(result)] { callback(result); });
    };
  }

  Worker* worker;
  http::Exchange exchange;
  const Route* route;
  std::string_view path_parameter;  // Borrowed from the request.
  Parameters parameters;
  ClientId client_id = 0;              // Identifies the secret.
  std::uint64_t key_owner = 0;         // Identifies the key, across its rotations.
  bool has_read_scope = false;         // Whether the key may learn about hidden images.
  std::uint64_t manifest_version = 0;  // Of the manifest that authenticated the request.
  bool has_confirmed_schema = false;   // See read_body().
};

}  // namespace kestrel::gateway
