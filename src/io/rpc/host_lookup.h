// Name lookups that delay nothing but the first connection to their own host.
//
// Each host has at most one lookup in progress, on a thread of its own. The process keeps every
// host's last addresses, and uses them while a later lookup is slow or fails. Thread-safe.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace kestrel::rpc {

using Endpoint = boost::asio::ip::tcp::endpoint;
// Not empty, and without duplicates.
using IpAddresses = std::vector<boost::asio::ip::address>;

// Blocks, and bypasses the cache. Returns kNotFound if the name does not exist, and kUnavailable
// for other failures. The answer may lack the IPv4 or the IPv6 addresses, if one of two queries
// failed.
Result<IpAddresses> resolve_host(const std::string& host);
// Likewise, but repeats the lookup until a name server answers.
Result<IpAddresses> wait_for_host(const std::string& host);

// Fills the cache for the hosts of "host:port" addresses, so that short timeouts need not cover
// their lookups. Blocks until a majority is resolved or every lookup has ended.
void resolve_majority(const std::vector<std::string>& addresses);

// How often connections and listening sockets look for new addresses of their host.
inline constexpr std::chrono::seconds kHostRefreshInterval(3);

class HostLookup {
 public:
  using Handler = std::function<void(const Result<IpAddresses>&)>;

  // Calls `handler` with the known addresses, if any, and with the result of a new lookup unless
  // one has just ended. `handler` runs on any thread under a lock, and must not block.
  HostLookup(std::string host, Handler handler);
  // `handler` does not run after this returns.
  ~HostLookup();
  HostLookup(const HostLookup&) = delete;
  HostLookup& operator=(const HostLookup&) = delete;

 private:
  const std::string host_;
};

}  // namespace kestrel::rpc
