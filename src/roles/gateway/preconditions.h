// Conditional requests, as in RFC 9110 section 13. No resource has an entity tag or a modification
// date, so a listed tag never matches, and conditions on dates are ignored.
#pragma once

#include "roles/gateway/call.h"

namespace kestrel::gateway {

// Returns the 304 or 412 that replaces the response to `request`, if a condition is false.
std::optional<http::Response> check_preconditions(const http::Request& request,
                                                  bool resource_exists);

// Runs the route's handler. Unless the method is GET, whose conditions depend on its response, a
// false condition ends the call instead.
void handle_conditionally(const Route& route, const Call& call);

}  // namespace kestrel::gateway
