#include "index/cold/encoding/memory_plan.h"

#include <algorithm>

#include "index/cold/format/merchant_lists.h"
#include "index/common/row_costs.h"

namespace kestrel::cold {
namespace {

using Upgrade = void (*)(MemoryPlan&);

// The most valuable first. Merchant lists save a search for 20 merchants 20 reads in each segment,
// and a fine byte saves every search up to 2. Bloom filters have 31%, 9% and 3% false positives
// with 4, 6 and 8 bits. Each upload tests the image filter, and only rarer changes the product
// filter.
constexpr auto kUpgrades = std::to_array<Upgrade>({
    [](MemoryPlan& plan) { plan.image_filter_bits += 2; },
    [](MemoryPlan& plan) { plan.list_chunk_bits = kCoarseChunkBits; },
    [](MemoryPlan& plan) { plan.image_filter_bits += 1; },
    [](MemoryPlan& plan) { plan.tag_format.time_bits += 1; },
    [](MemoryPlan& plan) { plan.radius_bytes = 1; },
    [](MemoryPlan& plan) { plan.node_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.image_filter_bits += 1; },
    [](MemoryPlan& plan) { plan.product_filter_bits += 2; },
    [](MemoryPlan& plan) { plan.tag_format.time_bits += 1; },
    [](MemoryPlan& plan) { plan.min_member_count = 2; },
    [](MemoryPlan& plan) { plan.node_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.member_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.product_filter_bits += 2; },
    [](MemoryPlan& plan) { plan.node_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.node_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.member_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.list_chunk_bits = plan.list_chunk_bits == 0 ? 0 : kFineChunkBits; },
    [](MemoryPlan& plan) { plan.member_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.member_fine_bytes += 1; },
    [](MemoryPlan& plan) { plan.tag_format.time_bits += 1; },
    [](MemoryPlan& plan) { plan.image_filter_bits += 1; },
    [](MemoryPlan& plan) { plan.tag_format.time_bits += 1; },
    [](MemoryPlan& plan) { plan.image_filter_bits += 1; },
});

// A mean, a centroid, an extent, a Cell and half a tile, with an allowance for groups.
constexpr double kBytesPerCell = 413;
// A node's share of the further extents of its cell.
constexpr double kBytesPerSlot = 0.13;
constexpr double kBytesPerOwner = 28;
// Row states, the node table, and the first keys of lookup pages.
constexpr double kOtherBytesPerRow = 0.5 + 0.3125 + 0.06;
// Below this, fixed sizes dominate, and memory does not matter.
constexpr std::size_t kMinBudgetedImageCount = 100'000;

double count_code_bytes(const SegmentCounts& counts, const MemoryPlan& plan) {
  const double node_bytes =
      3 * sizeof(simd::SignCode) + 1 + plan.node_fine_bytes + plan.radius_bytes + kBytesPerSlot;
  const double member_bytes = 2 * sizeof(simd::SignCode) + 1 + plan.member_fine_bytes;
  double byte_count = 0;
  for (std::size_t size = 1; size < counts.node_counts.size(); ++size) {
    byte_count +=
        counts.node_counts[size] *
        (size >= plan.min_member_count ? node_bytes + size * member_bytes : size * node_bytes);
  }
  return byte_count;
}

double estimate_bytes(const SegmentCounts& counts, const MemoryPlan& plan) {
  return count_code_bytes(counts, plan) + counts.duplicate_set_count * sizeof(DuplicateSet) +
         counts.row_count * (plan.tag_format.count_bits() / 8.0 + kOtherBytesPerRow) +
         counts.filter_bytes.value_or((counts.image_count * plan.image_filter_bits +
                                       counts.product_count * plan.product_filter_bits) /
                                      8) +
         counts.cell_count * kBytesPerCell + counts.owner_count * kBytesPerOwner +
         counts.category_count * (sizeof(CategoryId) + sizeof(std::uint32_t)) +
         (plan.list_chunk_bits == kCoarseChunkBits ? counts.coarse_list_bytes : 0) +
         (plan.list_chunk_bits == kFineChunkBits ? counts.fine_list_bytes : 0);
}

}  // namespace

MemoryPlan plan_memory(const SegmentCounts& counts) {
  constexpr double kFixedBytes = 44'000;
  const double budget_bytes = index::kResidentBytesPerRow[Tier::kCold] *
                              std::max(counts.image_count, kMinBudgetedImageCount);
  MemoryPlan plan{
      .tag_format = {.owner_bits = static_cast<std::uint8_t>(std::bit_width(counts.owner_count)),
                     .category_bits = static_cast<std::uint8_t>(
                         std::bit_width(std::max<std::size_t>(counts.category_count, 1) - 1)),
                     .time_bits = 4},
      .min_member_count = 3,
      .image_filter_bits = 4,
      .product_filter_bits = 4};
  for (const Upgrade upgrade : kUpgrades) {
    MemoryPlan upgraded = plan;
    upgrade(upgraded);
    if (kFixedBytes + estimate_bytes(counts, upgraded) <= budget_bytes) plan = upgraded;
  }
  return plan;
}

}  // namespace kestrel::cold
