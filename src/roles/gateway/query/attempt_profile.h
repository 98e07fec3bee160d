#pragma once

#include <optional>

#include "roles/gateway/query/coverage.h"

namespace kestrel::query {

// One request of a read to a node.
struct AttemptProfile {
  std::string_view node_name;  // Borrowed from the ReadCoordinator.
  Tier tier;
  std::uint32_t partition_count;
  Clock::duration duration{};  // Until the response, or until the read stopped waiting for it.
  // Absent if the read no longer needed the attempt before its deadline.
  std::optional<Failure> failure = std::nullopt;
};

}  // namespace kestrel::query
