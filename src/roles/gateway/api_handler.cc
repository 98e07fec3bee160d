#include "roles/gateway/api_handler.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "base/secrets.h"
#include "cluster/manifest/scopes.h"
#include "roles/gateway/api_values.h"
#include "roles/gateway/endpoints.h"
#include "roles/gateway/preconditions.h"

namespace kestrel::gateway {
namespace {

// Without a key, probes take turns with refusals, and with metrics and the console.
constexpr http::Flow kRefusedFlow{http::RequestClass::kPublic, 1};
constexpr http::Flow kDocumentFlow{http::RequestClass::kPublic, 2};
constexpr http::Flow kProbeFlow{http::RequestClass::kPublic, 3};
// More than the visibility writes need that have a high priority in the log.
constexpr std::size_t kMaxUrgentRuleBodyBytes = 24 << 10;

}  // namespace

http::Flow ApiHandler::classify_request(const http::Request& request) {
  const RouteMatch match = match_route(request.method, request.target);
  const Access access = check_access(request, match);
  if (access.refusal) return kRefusedFlow;
  const Route& route = *match.route;
  const bool edits_rules =
      route.handle == handle_change_visibility || route.handle == handle_replace_visibility;
  if (edits_rules && request.min_body_bytes > kMaxUrgentRuleBodyBytes)
    return {http::RequestClass::kBulkEdit, access.client_id};
  if (!route.scope.empty()) return {route.request_class, access.client_id};
  const bool is_probe = route.handle == handle_get_liveness || route.handle == handle_get_readiness;
  return is_probe ? kProbeFlow : kDocumentFlow;
}

std::optional<http::Response> ApiHandler::check_headers(const http::Request& request) {
  const RouteMatch match = match_route(request.method, request.target);
  std::optional<http::Response> refusal = check_access(request, match).refusal;
  if (refusal) record_refusal(match, refusal->status, {});
  return refusal;
}

bool ApiHandler::can_start_read(ClientId client_id) {
  return worker_.reads.get_coordinator().can_start_read(client_id, Clock::now());
}

Clock::duration ApiHandler::get_read_timeout(const http::Request& request) {
  return scan_timeout(request.body).value_or(query::kDefaultReadTimeout);
}

bool ApiHandler::can_continue_response(const http::Flow& flow) {
  const query::ReadCoordinator& coordinator = worker_.reads.get_coordinator();
  // A gateway that is not ready still reports its status.
  return check_key_exists(coordinator.get_topology()->manifest, flow.client_id).ok() &&
         (!is_read(flow.request_class) || coordinator.is_ready(read_clocks()));
}

void ApiHandler::handle_request(http::Exchange exchange) {
  const http::Request& request = exchange.get_request();
  const RouteMatch match = match_route(request.method, request.target);
  const Access access = check_access(request, match);
  if (access.refusal) {
    record_refusal(match, access.refusal->status, Clock::now() - request.received_at);
    return exchange.send_response(*access.refusal);
  }
  Call call{.worker = &worker_,
            .exchange = std::move(exchange),
            .route = match.route,
            .path_parameter = match.path_parameter,
            .client_id = access.client_id,
            .key_owner = access.key_owner,
            .has_read_scope = access.has_read_scope,
            .manifest_version = key_manifest_version_};
  const Status status = parse_parameters(match, call.parameters);
  if (!status.ok()) return call.send_error(400, "invalid_argument", get_message(status));
  handle_conditionally(*match.route, call);
}

void ApiHandler::record_shed_request(const http::Request& request) {
  record_refusal(match_route(request.method, request.target), 429,
                 Clock::now() - request.received_at);
}

void ApiHandler::record_refusal(const RouteMatch& match, int status, Clock::duration latency) {
  worker_.metrics.record_response(match.route != nullptr ? match.route->name : "unknown", status,
                                  latency);
  if (status == 503 && is_read(match.route->request_class)) worker_.metrics.record_refused_read();
}

ApiHandler::Access ApiHandler::check_access(const http::Request& request, const RouteMatch& match) {
  if (match.route != nullptr)
    return match.route->scope.empty() ? Access() : check_key(request.authorization, *match.route);
  if (match.allowed_methods.empty())
    return {http::make_error_response(404, "not_found", "no endpoint has this path")};
  http::Response response = http::make_error_response(405, "method_not_allowed",
                                                      "this path accepts " + match.allowed_methods);
  response.headers = fmt::format("Allow: {}\r\n", match.allowed_methods);
  return {response};
}

bool ApiHandler::is_connected() {
  const query::ReadCoordinator& coordinator = worker_.reads.get_coordinator();
  const query::Instant now = read_clocks();
  return coordinator.is_ready(now) && !coordinator.is_connecting(now.steady);
}

ApiHandler::Access ApiHandler::check_key(const std::string& authorization, const Route& route) {
  if (!absl::StartsWithIgnoreCase(authorization, kBearerPrefix)) {
    return {make_unauthenticated_response("expected the header \"Authorization: Bearer KEY\"")};
  }
  const query::ReadCoordinator& coordinator = worker_.reads.get_coordinator();
  const query::Topology* topology = coordinator.get_topology();
  const pb::ApiKey* key =
      topology == nullptr ? nullptr : find_key(authorization, topology->manifest);
  if (key == nullptr || key->is_disabled()) {
    if (coordinator.is_ready(read_clocks())) {
      return {make_unauthenticated_response(
          key == nullptr ? "the key is unknown or revoked"
                         : "a restore has disabled the key; see `kestrel key enable`")};
    }
    return {http::make_error_response(
        503, is_read(route.request_class) ? "visibility_unconfirmed" : "log_unavailable",
        "the gateway cannot confirm its list of keys with the log")};
  }
  const auto has_scope = [&](std::string_view required) {
    return std::ranges::any_of(key->scopes(), [&](const std::string& scope) {
      return manifest::includes_scope(scope, required);
    });
  };
  if (has_scope(route.scope)) {
    return {.client_id = get_client_id(*key),
            .key_owner = manifest::get_key_owner(*key),
            .has_read_scope = has_scope(manifest::kReadScope)};
  }
  return {http::make_error_response(
      403, "permission_denied",
      fmt::format("key \"{}\" lacks the {} scope", key->name(), route.scope))};
}

const pb::ApiKey* ApiHandler::find_key(const std::string& authorization,
                                       const pb::Manifest& manifest) {
  if (std::exchange(key_manifest_version_, manifest.version()) != manifest.version())
    key_indexes_.clear();
  const auto& keys = manifest.api_keys();
  if (const auto cached = key_indexes_.find(authorization); cached != key_indexes_.end()) {
    return &keys[cached->second];
  }
  const std::string token = get_bearer_token(authorization);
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
