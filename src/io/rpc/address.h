#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace kestrel::rpc {

struct Address {
  std::string host;
  std::uint16_t port = 0;
};

// Parses "host:port" or "[ipv6]:port".
Result<Address> parse_address(const std::string& text);

}  // namespace kestrel::rpc
