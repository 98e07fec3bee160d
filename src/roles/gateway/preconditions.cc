#include "roles/gateway/preconditions.h"

#include "roles/gateway/endpoints.h"

namespace kestrel::gateway {
namespace {

using enum http::TagCondition;

constexpr auto kRuleReadTimeout = std::chrono::seconds(2);

void handle_if_conditions_hold(const Route& route, const Call& call, bool resource_exists) {
  const auto refusal = check_preconditions(call.get_request(), resource_exists);
  refusal ? call.send_response(*refusal) : route.handle(call);
}

// Rules are never removed, so rules that exist now also exist when the log applies the write. Their
// absence can end at any time.
void replace_rules_conditionally(const Route& route, const Call& call) {
  ClusterState& cluster = call.worker->services.cluster;
  const auto evaluate = [&route, &cluster, call](bool is_applied) {
    const bool has_rules = cluster.get_newest_rules()->find_rule(call.parameters.id) != nullptr;
    if (has_rules) return handle_if_conditions_hold(route, call, true);
    if (!is_applied || !cluster.is_ready())
      return call.send_error(503, "log_unavailable", "the gateway cannot confirm its rules");
    if (call.get_request().if_match != kAbsent)
      return handle_if_conditions_hold(route, call, false);
    call.send_error(400, "invalid_argument",
                    "If-None-Match: rules cannot be created conditionally; use the field version");
  };
  call.wait_for_position(cluster.acknowledged_writes.get_position(),
                         make_deadline(kRuleReadTimeout), evaluate);
}

}  // namespace

std::optional<http::Response> check_preconditions(const http::Request& request,
                                                  bool resource_exists) {
  if (request.if_match == kListedTags) {
    return http::make_error_response(412, "precondition_failed",
                                     "If-Match: the resource has no entity tag");
  }
  if (request.if_match == kAny && !resource_exists) {
    return http::make_error_response(412, "precondition_failed",
                                     "If-Match: the resource has no representation");
  }
  if (request.if_none_match != kAny || !resource_exists) return std::nullopt;
  if (request.method == "GET") return http::Response{.status = 304};
  return http::make_error_response(412, "precondition_failed",
                                   "If-None-Match: the resource has a representation");
}

void handle_conditionally(const Route& route, const Call& call) {
  const http::Request& request = call.get_request();
  if ((request.if_match == kAbsent && request.if_none_match != kAny) || route.method == "GET")
    return route.handle(call);
  if (route.handle == handle_replace_visibility) return replace_rules_conditionally(route, call);
  // A key has no GET but may exist, so either condition refuses its deletion.
  const bool resource_exists = route.method == "DELETE"
                                   ? request.if_match == kAbsent
                                   : match_route("GET", request.target).route != nullptr;
  handle_if_conditions_hold(route, call, resource_exists);
}

}  // namespace kestrel::gateway
