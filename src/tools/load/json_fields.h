// Reads the gateway's JSON replies. Internal to this library.
#pragma once

#include <simdjson.h>

#include <charconv>

#include "base/status.h"

namespace kestrel::load {

// Converts an ID or position. Throws simdjson_error, as simdjson's own conversions do.
inline std::uint64_t read_id(std::string_view text) {
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  if (error != std::errc() || end != text.end()) {
    throw simdjson::simdjson_error(simdjson::NUMBER_ERROR);
  }
  return id;
}

// Returns read_value(root), or kInvalidArgument if `body` or a field that it reads is malformed.
template <typename Value>
Result<Value> parse_json(const std::string& body, Value (*read_value)(simdjson::dom::element)) {
  thread_local simdjson::dom::parser parser;
  try {
    return read_value(parser.parse(body));
  } catch (const simdjson::simdjson_error& error) {
    return make_error(StatusCode::kInvalidArgument, "malformed reply: {} body={:.200}",
                      error.what(), body);
  }
}

}  // namespace kestrel::load
