#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace kestrel::rpc {

// Probes a TCP connection after `idle_s` without input, and then every `interval_s`. That detects a
// dead peer, and keeps the connection known to load balancers and NAT devices.
inline void enable_keepalive(int descriptor, int idle_s, int interval_s) {
  const int is_enabled = 1;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &idle_s, sizeof(idle_s));
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, &interval_s, sizeof(interval_s));
  ::setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
}

}  // namespace kestrel::rpc
