#pragma once

#include "cluster/config/node_context.h"
#include "io/http/server.h"

namespace kestrel::cli {

// Serves /livez and /readyz at node.probe_address, for a node of any role.
class ProbeServer final : private http::Handler {
 public:
  // `context` must outlive the server.
  explicit ProbeServer(const config::NodeContext& context) : context_(context) {}

  Status start_serving();

 private:
  void handle_request(http::Exchange exchange) override;

  const config::NodeContext& context_;
  rpc::EventLoop loop_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace kestrel::cli
