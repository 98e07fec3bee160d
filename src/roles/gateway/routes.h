#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/http/message.h"

namespace kestrel::gateway {

struct Call;

// The numeric parameters of a request's path and query string.
struct Parameters {
  std::uint64_t id = 0;
  std::uint64_t min_log_position = 0;
  std::uint64_t limit = 100;
  std::uint64_t cursor = 0;
};

struct QueryParameter {
  std::string_view name;
  std::uint64_t Parameters::*field;
};

struct Route {
  std::string_view method;
  std::string_view path;  // May contain one segment "{id}" or "{name}".
  std::string_view name;  // The "endpoint" label of metrics.
  void (*handle)(const Call&);
  std::string_view scope = {};  // Empty if no key is needed.
  http::RequestClass request_class = http::RequestClass::kPublic;
  std::span<const QueryParameter> query_parameters = {};
};

struct RouteMatch {
  const Route* route = nullptr;
  std::string_view path_parameter;
  std::string_view query;
  std::string allowed_methods;  // If `route` is null: the methods that the path has, if any.
};

// The views borrow from `target`.
RouteMatch match_route(std::string_view method, std::string_view target);
// Requires match.route. Rejects unknown, duplicate and malformed parameters of routes under /v1.
Status parse_parameters(const RouteMatch& match, Parameters& parameters);

}  // namespace kestrel::gateway
