// Internal to the HTTP library.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kestrel::http {

// simdjson's time for a number with more than 19 digits grows with the square of its exponent, to
// seconds for one request. Returns `json` with each such number that has an exponent, or a
// fraction and about 50 digits, replaced by the shortest form of the same double, or nothing if
// there is none. Invalid JSON stays invalid.
std::optional<std::string> shorten_long_numbers(std::string_view json);

}  // namespace kestrel::http
