// Upper bounds on the memory and disk space of one row, for capacity planning and admission. They
// are reached when no two rows belong to the same product, and exclude compute_key_bytes_per_row.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/tier.h"

namespace kestrel::index {

// The memory of a loaded index. A hot row takes 151 with four photos per product and 230 with one.
inline constexpr PerTier<std::uint64_t> kResidentBytesPerRow = {236, 33};
// Only a hot row with one photo per product and random 64-bit IDs exceeds that, and takes up to
// this. Imports measure it, and the hot capacity assumes it for the rows to come.
inline constexpr std::uint64_t kMaxHotBytesPerRow = 252;
// The peak memory of a build, its input rows included. A hot build then uses scratch files.
inline constexpr PerTier<std::uint64_t> kBuildBytesPerRow = {200, 480};
// The same for a hot build without scratch files, which a builder prefers if it has the memory.
inline constexpr std::uint64_t kInMemoryHotBuildBytesPerRow = 330;
// The peak disk space of a hot build: its scratch files and its snapshot together.
inline constexpr std::uint64_t kHotBuildDiskBytesPerRow = 256;
inline constexpr std::uint64_t kColdDiskBytesPerRow = 240;
// Each merchant and category of an index costs space too. These bounds also hold if no two rows
// share one.
inline constexpr PerTier<std::uint64_t> kMaxResidentBytesPerRow = {456, 70};
inline constexpr std::uint64_t kMaxColdDiskBytesPerRow = 280;

// Upper bounds on the distinct values among some rows.
struct KeyCounts {
  std::uint64_t merchant_count = 0;
  std::uint64_t category_count = 0;
};

// The memory of the merchants and categories of an index of `row_count` rows, per row.
inline double compute_key_bytes_per_row(Tier tier, KeyCounts keys, std::uint64_t row_count) {
  constexpr PerTier<double> kBytesPerMerchant = {110, 28};
  constexpr PerTier<double> kBytesPerCategory = {94, 9};
  return (kBytesPerMerchant[tier] * std::min(keys.merchant_count, row_count) +
          kBytesPerCategory[tier] * std::min(keys.category_count, row_count)) /
         std::max<std::uint64_t>(row_count, 1);
}

// What a builder's tasks may use together. The rest is for its code, the manifest, the change cache
// and log buffers.
inline std::uint64_t compute_build_budget_bytes(std::uint64_t memory_bytes) {
  return memory_bytes - std::clamp<std::uint64_t>(64 << 20, memory_bytes / 8, memory_bytes / 4);
}

// The largest share of node.memory_mb that indexes may use.
inline constexpr double kIndexMemoryShare = 0.92;

// `reserved_bytes` is what the process needs besides its indexes. If that leaves under an eighth,
// the limit cannot be kept, and partitions would be split without end.
inline double compute_index_memory_limit(double memory_bytes, double reserved_bytes) {
  return std::clamp(memory_bytes - reserved_bytes, memory_bytes / 8,
                    memory_bytes * kIndexMemoryShare);
}

}  // namespace kestrel::index
