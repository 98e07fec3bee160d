#include "roles/gateway/api_handler.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "base/secrets.h"

namespace kestrel::gateway {
namespace {

constexpr absl::string_view kBearerPrefix = "Bearer ";

http::Response make_unauthenticated_response(std::string_view message) {
  http::Response response = http::make_error_response(401, "unauthenticated", message);
  response.headers = "WWW-Authenticate: Bearer\r\n";
  return response;
}

std::string_view get_endpoint_name(const RouteMatch& match) {
  return match.route != nullptr ? match.route->name : "unknown";
}

}  // namespace

std::optional<http::Response> ApiHandler::check_headers(const http::Request& request) {
  const RouteMatch match = match_route(request.method, request.target);
  std::optional<http::Response> refusal = check_access(request, match);
  if (refusal) worker_.metrics.record_response(get_endpoint_name(match), refusal->status, {});
  return refusal;
}

void ApiHandler::handle_request(http::Exchange exchange) {
  const http::Request& request = exchange.get_request();
  const RouteMatch match = match_route(request.method, request.target);
  Call call{&worker_, std::move(exchange), get_endpoint_name(match), match.path_parameter};
  if (const auto refusal = check_access(request, match)) return call.send_response(*refusal);
  const Status status = parse_parameters(match, call.parameters);
  if (!status.ok()) return call.send_error(400, "invalid_argument", get_message(status));
  match.route->handle(call);
}

std::optional<http::Response> ApiHandler::check_access(const http::Request& request,
                                                       const RouteMatch& match) {
  if (match.route != nullptr) {
    return match.route->scope.empty() ? std::nullopt
                                      : check_key(request.authorization, *match.route);
  }
  if (match.allowed_methods.empty())
    return http::make_error_response(404, "not_found", "no endpoint has this path");
  http::Response response = http::make_error_response(405, "method_not_allowed",
                                                      "this path accepts " + match.allowed_methods);
  response.headers = fmt::format("Allow: {}\r\n", match.allowed_methods);
  return response;
}

bool ApiHandler::is_connected() {
  const query::ReadCoordinator& coordinator = worker_.reads.get_coordinator();
  const query::Instant now = read_clocks();
  return coordinator.is_ready(now) && !coordinator.is_connecting(now.steady);
}

std::optional<http::Response> ApiHandler::check_key(const std::string& authorization,
                                                    const Route& route) {
  if (!absl::StartsWithIgnoreCase(authorization, kBearerPrefix)) {
    return make_unauthenticated_response("expected the header \"Authorization: Bearer KEY\"");
  }
  const query::Topology* topology = worker_.reads.get_coordinator().get_topology();
  if (topology == nullptr) {
    const bool is_read = route.dependency == Dependency::kVisibilityState;
    if (is_read) worker_.metrics.record_refused_read();
    return http::make_error_response(503, is_read ? "visibility_unconfirmed" : "log_unavailable",
                                     "the gateway has not loaded the manifest from the log yet");
  }
  const pb::ApiKey* key = find_key(authorization, topology->manifest);
  if (key == nullptr) return make_unauthenticated_response("the key is unknown or revoked");
  for (const std::string& scope : key->scopes()) {
    if (scope == route.scope || scope == "admin") return std::nullopt;
  }
  return http::make_error_response(
      403, "permission_denied",
      fmt::format("key \"{}\" lacks the {} scope", key->name(), route.scope));
}

const pb::ApiKey* ApiHandler::find_key(const std::string& authorization,
                                       const pb::Manifest& manifest) {
  if (std::exchange(key_manifest_version_, manifest.version()) != manifest.version())
    key_indexes_.clear();
  const auto& keys = manifest.api_keys();
  if (const auto cached = key_indexes_.find(authorization); cached != key_indexes_.end()) {
    return &keys[cached->second];
  }
  const std::string token(
      absl::StripLeadingAsciiWhitespace(authorization.substr(kBearerPrefix.size())));
  const std::string digest = compute_sha256(token);
  for (int index = 0; index < keys.size(); ++index) {
    if (keys[index].sha256() != digest) continue;
    // Padded headers are not cached, which bounds the cache.
    if (authorization.size() == kBearerPrefix.size() + token.size())
      key_indexes_[authorization] = index;
    return &keys[index];
  }
  return nullptr;
}

}  // namespace kestrel::gateway
