// Which IP address of a "host:port" a new connection tries first. The process remembers it across
// channels, because callers replace a channel that times out. Thread-safe.
#pragma once

#include "io/rpc/host_lookup.h"

namespace kestrel::rpc {

// Rotates `ip_addresses` so that they start after the one that last failed, or at the one that last
// worked.
IpAddresses order_addresses(const std::string& address, IpAddresses ip_addresses);

void record_address_outcome(const std::string& address, const boost::asio::ip::address& ip_address,
                            bool has_failed);

}  // namespace kestrel::rpc
