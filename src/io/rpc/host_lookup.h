// Name lookups that delay nothing but the first connection to their own host.
//
// Each host has at most one lookup in progress, on a thread of its own. The process keeps every
// host's last addresses, and uses them while a later lookup is slow or fails. Thread-safe.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace kestrel::rpc {

using Endpoint = boost::asio::ip::tcp::endpoint;
// Not empty.
using IpAddresses = std::vector<boost::asio::ip::address>;

// Resolves "host:port". Blocks until a name server answers. Returns kNotFound for an unknown name.
Result<Endpoint> resolve_listen_address(const std::string& address);

// Fills the cache for the hosts of "host:port" addresses, so that short timeouts need not cover
// their lookups. Blocks until a majority is resolved or every lookup has ended.
void resolve_majority(const std::vector<std::string>& addresses);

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
