#include "roles/gateway/routes.h"

#include <algorithm>
#include <bitset>

#include "cluster/manifest/scopes.h"
#include "roles/gateway/endpoints.h"

namespace kestrel::gateway {
namespace {

using enum http::RequestClass;
using manifest::kAdminScope;
using manifest::kReadScope;
using manifest::kSearchScope;
using manifest::kWriteScope;

constexpr QueryParameter kReadParameters[] = {{"min_log_position", &Parameters::min_log_position}};
constexpr QueryParameter kListParameters[] = {
    kReadParameters[0], {"limit", &Parameters::limit}, {"cursor", &Parameters::cursor}};

constexpr Route kRoutes[] = {
    {"POST", "/v1/search", "search", handle_search, kSearchScope, kRead},
    {"POST", "/v1/images", "upload_images", handle_upload_images, kWriteScope, kWrite},
    {"POST", "/v1/images/delete", "delete_images", handle_delete_images, kWriteScope, kControl},
    {"POST", "/v1/products/delist", "delist_products", handle_delist_products, kWriteScope,
     kControl},
    {"POST", "/v1/products/relist", "relist_products", handle_relist_products, kWriteScope, kWrite},
    {"POST", "/v1/products/delete", "delete_products", handle_delete_products, kWriteScope,
     kControl},
    {"POST", "/v1/products/attributes", "change_product_attributes",
     handle_change_product_attributes, kWriteScope, kWrite},
    {"PUT", "/v1/products/{id}/images", "replace_product_images", handle_replace_product_images,
     kWriteScope, kWrite},
    {"GET", "/v1/products/{id}/images", "list_product_images", handle_list_product_images,
     kReadScope, kList, kListParameters},
    {"POST", "/v1/merchants/delete", "delete_merchants", handle_delete_merchants, kWriteScope,
     kControl},
    {"POST", "/v1/merchants/visibility", "change_visibility", handle_change_visibility, kWriteScope,
     kControl},
    {"PUT", "/v1/merchants/{id}/visibility", "replace_visibility", handle_replace_visibility,
     kWriteScope, kControl},
    {"GET", "/v1/merchants/{id}/visibility", "get_visibility", handle_get_visibility, kReadScope,
     kRead, kReadParameters},
    {"POST", "/v1/merchants/attributes", "change_merchant_attributes",
     handle_change_merchant_attributes, kWriteScope, kWrite},
    {"GET", "/v1/merchants/{id}/attributes", "get_merchant_attributes",
     handle_get_merchant_attributes, kReadScope, kRead, kReadParameters},
    {"GET", "/v1/merchants/{id}/images", "list_images", handle_list_images, kReadScope, kList,
     kListParameters},
    {"GET", "/v1/images/{id}", "get_image", handle_get_image, kReadScope, kRead, kReadParameters},
    {"POST", "/v1/count", "count_images", handle_count_images, kReadScope, kRead},
    {"GET", "/v1/status", "get_status", handle_get_status, kAdminScope, kControl},
    {"POST", "/v1/admin/handoff", "request_handoff", handle_request_handoff, kAdminScope, kControl},
    {"POST", "/v1/admin/rebuild", "request_rebuild", handle_request_rebuild, kAdminScope, kControl},
    {"POST", "/v1/admin/erasures", "request_erasure", handle_request_erasure, kAdminScope,
     kControl},
    {"GET", "/v1/admin/erasures/{id}", "get_erasure", handle_get_erasure, kAdminScope, kControl},
    {"GET", "/v1/admin/attributes", "list_attributes", handle_list_attributes, kAdminScope,
     kControl},
    {"POST", "/v1/admin/attributes", "declare_attribute", handle_declare_attribute, kAdminScope,
     kControl},
    {"GET", "/v1/admin/keys", "list_keys", handle_list_keys, kAdminScope, kControl},
    {"POST", "/v1/admin/keys", "create_key", handle_create_key, kAdminScope, kControl},
    {"POST", "/v1/admin/keys/{name}/rotate", "rotate_key", handle_rotate_key, kAdminScope,
     kControl},
    {"POST", "/v1/admin/keys/{name}/retire", "retire_secrets", handle_retire_secrets, kAdminScope,
     kControl},
    {"DELETE", "/v1/admin/keys/{name}", "delete_key", handle_delete_key, kAdminScope, kControl},
    {"GET", "/livez", "get_liveness", handle_get_liveness},
    {"GET", "/readyz", "get_readiness", handle_get_readiness},
    {"GET", "/metrics", "get_metrics", handle_get_metrics},
    {"GET", "/", "get_console_file", handle_get_console_file},
    {"GET", "/console/{name}", "get_console_file", handle_get_console_file},
};

// Removes the text up to and including the first `separator`, and returns it without that.
std::string_view take_prefix(std::string_view& text, char separator) {
  const std::string_view prefix = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), prefix.size() + 1));
  return prefix;
}

// Returns the path parameter, which is empty if `pattern` has none.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  const std::string_view prefix = take_prefix(pattern, '{');
  if (pattern.empty()) return path == prefix ? std::optional(pattern) : std::nullopt;
  take_prefix(pattern, '}');
  if (!path.starts_with(prefix)) return std::nullopt;
  path.remove_prefix(prefix.size());
  const std::string_view parameter = path.substr(0, path.find('/'));
  if (parameter.empty() || path.substr(parameter.size()) != pattern) return std::nullopt;
  return parameter;
}

Status parse_parameter(std::string_view name, std::string_view text, std::uint64_t& value) {
  // A cursor is an image ID.
  if ((name == "id" || name == "cursor") && http::has_leading_zero(text)) {
    return make_error(StatusCode::kInvalidArgument, "{}: {}", name, http::kLeadingZeroMessage);
  }
  const std::optional<std::uint64_t> parsed = http::parse_decimal(text);
  if (!parsed) {
    return make_error(StatusCode::kInvalidArgument, "{}: expected an unsigned 64-bit integer",
                      name);
  }
  value = *parsed;
  return {};
}

}  // namespace

RouteMatch match_route(std::string_view method, std::string_view target) {
  RouteMatch match{.query = target};
  const std::string_view path = take_prefix(match.query, '?');
  bool has_literal_match = false;
  for (const Route& route : kRoutes) {
    const std::optional<std::string_view> parameter = match_path(route.path, path);
    // "/v1/images/delete" precedes "/v1/images/{id}" and hides it.
    if (!parameter || (has_literal_match && !parameter->empty())) continue;
    has_literal_match = parameter->empty();
    if (route.method == method) return {&route, *parameter, match.query};
    if (!match.allowed_methods.empty()) match.allowed_methods += ", ";
    match.allowed_methods += route.method == "GET" ? "GET, HEAD" : route.method;
  }
  return match;
}

Status parse_parameters(const RouteMatch& match, Parameters& parameters) {
  const Route& route = *match.route;
  if (route.scope.empty()) return {};
  if (!match.path_parameter.empty() && route.path.find("{id}") != std::string_view::npos) {
    RETURN_IF_ERROR(parse_parameter("id", match.path_parameter, parameters.id));
  }
  std::bitset<std::size(kListParameters)> seen_bits;
  for (std::string_view query = match.query; !query.empty();) {
    std::string_view value = take_prefix(query, '&');
    const std::string_view name = take_prefix(value, '=');
    const auto parameter = std::ranges::find(route.query_parameters, name, &QueryParameter::name);
    const std::size_t index = parameter - route.query_parameters.begin();
    if (parameter == route.query_parameters.end() || seen_bits[index]) {
      return make_error(StatusCode::kInvalidArgument,
                        "{:.64}: unknown or duplicate query parameter", name);
    }
    seen_bits.set(index);
    if (name == "cursor" && value.empty()) continue;  // The first page.
    RETURN_IF_ERROR(parse_parameter(name, value, parameters.*parameter->field));
  }
  return {};
}

}  // namespace kestrel::gateway
