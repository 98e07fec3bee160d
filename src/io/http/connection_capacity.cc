#include "io/http/connection_capacity.h"

#include <algorithm>

namespace kestrel::http {
namespace {

// Headers, a small body, pipelined input, and one part of a response.
constexpr std::size_t kMaxConnectionBytes = 80 << 10;
constexpr std::size_t kTlsSessionBytes = 32 << 10;
constexpr std::size_t kMinConnectionCount = 16;

}  // namespace

ConnectionCapacity compute_connection_capacity(const Limits& limits, std::size_t descriptor_limit,
                                               bool uses_tls) {
  const std::size_t memory_count =
      limits.connection_memory_bytes / (kMaxConnectionBytes + (uses_tls ? kTlsSessionBytes : 0));
  const auto descriptor_count =
      static_cast<std::size_t>(descriptor_limit * limits.descriptor_share);
  const std::size_t total_count =
      std::max(std::min(memory_count, descriptor_count), kMinConnectionCount);
  const std::size_t slot_count = std::min(limits.max_connections, total_count / 4 * 3);
  const std::size_t max_overflow_count = std::max(slot_count, limits.min_overflow_count);
  const std::size_t overflow_count =
      std::min(max_overflow_count, (total_count - slot_count) / (uses_tls ? 2 : 1));
  const std::size_t free_descriptor_count =
      std::max(descriptor_count, total_count) - slot_count - overflow_count;
  return {slot_count, overflow_count,
          std::min(2 * std::max(limits.max_connections, max_overflow_count), free_descriptor_count),
          slot_count < limits.max_connections && descriptor_count < memory_count};
}

}  // namespace kestrel::http
