// Upper bounds on the memory and disk space of one row, for capacity planning and admission. They
// are reached when no two rows belong to the same product.
#pragma once

#include <cstdint>

#include "base/tier.h"

namespace kestrel::index {

// The memory of a loaded index. A hot row takes 150 with four photos per product and 213 with one.
// Random 64-bit IDs and categories add the rest.
inline constexpr PerTier<std::uint64_t> kResidentBytesPerRow = {236, 33};
// The peak memory of a build, its input rows included.
inline constexpr PerTier<std::uint64_t> kBuildBytesPerRow = {820, 480};
inline constexpr std::uint64_t kColdDiskBytesPerRow = 240;

// The share of node.memory_mb that indexes may use. The rest is for rules, buffers and the kernel.
inline constexpr double kIndexMemoryShare = 0.92;

}  // namespace kestrel::index
