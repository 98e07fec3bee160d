// Name lookups that delay nothing but the first connection to their own host.
//
// Each host has at most one lookup in progress, on a thread of its own. The process keeps every
// host's last addresses, and uses them while a later lookup is slow or fails. Thread-safe.
#pragma once

#include <boost/asio/ip/address.hpp>

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace kestrel::rpc {

// Not empty.
using IpAddresses = std::vector<boost::asio::ip::address>;

// Blocks, and bypasses the cache. Returns kNotFound if the name does not exist, else kUnavailable.
Result<IpAddresses> resolve_host(const std::string& host);

class HostLookup {
 public:
  using Handler = std::function<void(const Result<IpAddresses>&)>;

  // Calls `handler` with the known addresses, if any, and with the result of a new lookup unless
  // one has just ended. `handler` runs on any thread under a lock, and must only post a task.
  HostLookup(std::string host, Handler handler);
  // `handler` does not run after this returns.
  ~HostLookup();
  HostLookup(const HostLookup&) = delete;
  HostLookup& operator=(const HostLookup&) = delete;

 private:
  const std::string host_;
};

}  // namespace kestrel::rpc
