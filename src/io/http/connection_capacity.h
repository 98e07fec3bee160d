// Internal to the HTTP library.
#pragma once

#include "io/http/server.h"

namespace kestrel::http {

// How many connections a server keeps in each state.
struct ConnectionCapacity {
  std::size_t slot_count;
  // Applies to each of these: connections without a slot, and started TLS handshakes.
  std::size_t overflow_count;
  // Includes the handshakes that wait for their start, which need a descriptor but little memory.
  std::size_t handshake_count;
  bool is_limited_by_descriptors;  // Whether a higher descriptor limit would raise slot_count.
};

ConnectionCapacity compute_connection_capacity(const Limits& limits, std::size_t descriptor_limit,
                                               bool uses_tls);

}  // namespace kestrel::http
