#include "index/cold/format/merchant_lists.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace kestrel::cold {
namespace {

TEST(MerchantListsTest, ListsTheChunksOfEachMerchantAtAnyDensity) {
  constexpr std::uint32_t kRowCount = 100'001;
  constexpr std::uint32_t kMerchantCount = 24;
  // Merchant i owns about 2^-(i + 1) of the rows. The last has a dense run, then one long gap.
  const auto get_merchant_index = [](std::uint32_t row) -> std::uint32_t {
    if (row < 4000 || row == kRowCount - 1) return kMerchantCount - 1;
    return row % 100 == 0 ? kMerchantCount : std::countr_zero(mix_bits(row) | 1U << 22);
  };
  for (const std::uint32_t chunk_bits : {3, 5}) {
    std::vector<std::uint32_t> row_counts(kMerchantCount + 1);
    std::vector<std::vector<std::uint32_t>> expected(kMerchantCount + 1);
    for (std::uint32_t row = 0; row < kRowCount; ++row) {
      ++row_counts[get_merchant_index(row)];
      std::vector<std::uint32_t>& rows = expected[get_merchant_index(row)];
      const std::uint32_t first_row = row >> chunk_bits << chunk_bits;
      if (rows.empty() || rows.back() != first_row) rows.push_back(first_row);
    }
    row_counts.pop_back();
    const MerchantLists lists(row_counts, kRowCount, chunk_bits, get_merchant_index);
    for (std::uint32_t merchant = 0; merchant < kMerchantCount; ++merchant) {
      const std::uint32_t row_count = row_counts[merchant];
      ASSERT_EQ(lists.has_list(merchant),
                row_count > 0 && row_count <= get_max_listed_row_count(kRowCount));
      if (!lists.has_list(merchant)) continue;
      std::vector<std::uint32_t> actual;
      lists.visit_chunks(merchant, [&](std::uint32_t chunk) {
        actual.push_back(chunk * lists.get_rows_per_chunk());
      });
      EXPECT_EQ(actual, expected[merchant]) << merchant;
    }
  }
}

}  // namespace
}  // namespace kestrel::cold
