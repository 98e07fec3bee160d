// Identifiers and clocks shared by every component.
#pragma once

#include <chrono>
#include <cstdint>

namespace kestrel {

using ImageId = std::uint64_t;
using ProductId = std::uint64_t;
using MerchantId = std::uint64_t;
using BuyerId = std::uint64_t;
using CategoryId = std::uint16_t;
// The first item has position 1. Position 0 precedes every item.
using LogPosition = std::uint64_t;
// Partition and segment IDs are unique across both tiers and are never reused.
using PartitionId = std::uint64_t;
using SegmentId = std::uint64_t;
// Milliseconds since the Unix epoch.
using TimeMs = std::int64_t;

using Clock = std::chrono::steady_clock;
using Deadline = Clock::time_point;

inline Deadline make_deadline(Clock::duration timeout) { return Clock::now() + timeout; }

inline TimeMs convert_days_to_ms(double days) { return days * 86'400'000; }

inline TimeMs get_wall_time_ms() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(elapsed).count();
}

}  // namespace kestrel
