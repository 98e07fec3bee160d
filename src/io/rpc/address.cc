#include "io/rpc/address.h"

#include <absl/strings/numbers.h>

#include <limits>

namespace kestrel::rpc {

Result<Address> parse_address(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  std::uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 ||
      !absl::SimpleAtoi(text.substr(colon + 1), &port) ||
      port > std::numeric_limits<std::uint16_t>::max()) {
    return make_error(StatusCode::kInvalidArgument, "address '{}' is not HOST:PORT", text);
  }
  std::string host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return Address{host, static_cast<std::uint16_t>(port)};
}

}  // namespace kestrel::rpc
