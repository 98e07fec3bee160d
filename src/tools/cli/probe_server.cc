#include "tools/cli/probe_server.h"

namespace kestrel::cli {
namespace {

constexpr std::size_t kMaxConnectionCount = 64;
// The role's own port needs most of the descriptors.
constexpr double kDescriptorShare = 0.125;

http::Response make_not_found_response() {
  return http::make_error_response(404, "not_found", "expected GET /livez or GET /readyz");
}

http::Response answer_probe(const http::Request& request, bool is_ready) {
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (request.method != "GET") return make_not_found_response();
  if (path == "/livez") return {.body = R"({"live":true})"};
  if (path != "/readyz") return make_not_found_response();
  if (is_ready) return {.body = R"({"ready":true})"};
  return http::make_error_response(503, "not_ready",
                                   "the node is starting, catching up or stalled");
}

}  // namespace

Status ProbeServer::start_serving() {
  http::ServerOptions options{context_.node.settings.node_probe_address,
                              context_.cluster.get_certificate_path(context_.node.name),
                              context_.cluster.get_private_key_path(context_.node.name)};
  options.limits.max_connections = options.limits.min_overflow_count = kMaxConnectionCount;
  options.limits.descriptor_share = kDescriptorShare;
  ASSIGN_OR_RETURN(server_, http::Server::start(options, {{&loop_, this}}));
  return {};
}

void ProbeServer::handle_request(http::Exchange exchange) {
  const bool is_ready = Clock::now() < context_.readiness_deadline->load();
  exchange.send_response(answer_probe(exchange.get_request(), is_ready));
}

}  // namespace kestrel::cli
