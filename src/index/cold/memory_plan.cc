#include "index/cold/memory_plan.h"

#include <algorithm>

#include "index/common/row_costs.h"

namespace kestrel::cold {
namespace {

struct Option {
  std::uint32_t fine_bytes;
  std::uint8_t time_bits;
  std::uint32_t filter_bits_per_key;  // 10 bits give 1% false positives, and 8 bits 3%.
  bool has_merchant_lists;
};

// Best first. Merchant lists save a search for 20 merchants 20 reads in each segment, and a fine
// byte saves every search about 2.
constexpr auto kOptions = std::to_array<Option>({{4, 8, 10, true},
                                                 {3, 8, 10, true},
                                                 {2, 8, 10, true},
                                                 {2, 7, 9, true},
                                                 {1, 7, 9, true},
                                                 {1, 6, 8, true},
                                                 {0, 7, 9, true},
                                                 {0, 6, 8, true},
                                                 {2, 6, 8, false},
                                                 {1, 7, 9, false},
                                                 {1, 6, 8, false},
                                                 {0, 6, 8, false},
                                                 {0, 5, 6, false},
                                                 {0, 4, 4, false}});

// A centroid, its tile slots and its Cell, with an allowance for groups and unused slots.
constexpr double kBytesPerCell = 245;
constexpr double kBytesPerOwner = 28;
// Row states, the cell of each chunk, and the first keys of lookup pages.
constexpr double kOtherBytesPerRow = 0.5 + 0.125 + 0.06;
// Below this, fixed sizes dominate, and memory does not matter.
constexpr std::size_t kMinBudgetedImageCount = 100'000;

double estimate_bytes(const SegmentCounts& counts, const MemoryPlan& plan) {
  const std::size_t code_bytes = sizeof(simd::SignCode) + 1 + simd::kCoarseBytes + plan.fine_bytes;
  return counts.graph_row_count * code_bytes + counts.duplicate_set_count * sizeof(DuplicateSet) +
         counts.row_count * (plan.tag_format.count_bits() / 8.0 + kOtherBytesPerRow) +
         (counts.image_count + counts.product_count) * plan.filter_bits_per_key / 8.0 +
         counts.cell_count * kBytesPerCell + counts.owner_count * kBytesPerOwner +
         counts.category_count * (sizeof(CategoryId) + sizeof(std::uint32_t)) +
         (plan.has_merchant_lists ? counts.merchant_list_bytes : 0);
}

}  // namespace

MemoryPlan plan_memory(const SegmentCounts& counts) {
  constexpr double kFixedBytes = 48'000;
  const double budget_bytes = index::kResidentBytesPerRow[Tier::kCold] *
                              std::max(counts.image_count, kMinBudgetedImageCount);
  MemoryPlan plan{};
  for (const Option& option : kOptions) {
    plan = {{static_cast<std::uint8_t>(std::bit_width(counts.owner_count)),
             static_cast<std::uint8_t>(
                 std::bit_width(std::max<std::size_t>(counts.category_count, 1) - 1)),
             option.time_bits},
            option.fine_bytes,
            option.filter_bits_per_key,
            option.has_merchant_lists};
    if (kFixedBytes + estimate_bytes(counts, plan) <= budget_bytes) break;
  }
  return plan;
}

}  // namespace kestrel::cold
