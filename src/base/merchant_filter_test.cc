#include "base/merchant_filter.h"

#include <gmock/gmock.h>

#include "base/parallel.h"

namespace kestrel {
namespace {

std::vector<MerchantId> list_merchants(const MerchantFilter& filter) {
  std::vector<MerchantId> merchant_ids;
  filter.visit_merchants([&](MerchantOrdinal ordinal) {
    merchant_ids.push_back(get_merchant_id(ordinal));
    return true;
  });
  return merchant_ids;
}

TEST(MerchantOrdinalTest, ConcurrentCallersAgreeOnDenseOrdinals) {
  constexpr std::size_t kMerchantCount = 70'000;
  run_in_parallel(4, 4 * kMerchantCount, 1000, [](std::size_t begin, std::size_t end, std::size_t) {
    for (std::size_t index = begin; index < end; ++index) {
      const MerchantId merchant_id = ~MerchantId{0} - index / 4000 * 1000 - index % 1000;
      const MerchantOrdinal ordinal = assign_merchant_ordinal(merchant_id);
      ASSERT_EQ(get_merchant_id(ordinal), merchant_id);
      ASSERT_EQ(find_merchant_ordinal(merchant_id), ordinal);
    }
  });
  EXPECT_LT(count_merchant_ordinals(), kMerchantCount + 1000);
}

TEST(MerchantFilterTest, OnlyAnUnrestrictedFilterContainsLaterMerchants) {
  assign_merchant_ordinal(1);
  const auto selected = MerchantFilter::select_merchants([](MerchantId) { return true; });
  const auto unrestricted = MerchantFilter::make_unrestricted();
  const MerchantOrdinal later_ordinal = count_merchant_ordinals();
  for (const MerchantOrdinal ordinal : {later_ordinal, later_ordinal + 64, ~MerchantOrdinal{0}}) {
    EXPECT_FALSE(selected.contains(ordinal));
    EXPECT_FALSE(MerchantFilter().contains(ordinal));
    EXPECT_TRUE(unrestricted.contains(ordinal));
  }
  EXPECT_EQ(list_merchants(unrestricted), list_merchants(selected));
  EXPECT_EQ(unrestricted.count_merchants(), selected.count_merchants());
}

TEST(MerchantFilterTest, RestrictionKeepsTheIntersection) {
  for (MerchantId id = 0; id < 300; ++id) assign_merchant_ordinal(id);
  auto filter = MerchantFilter::select_merchants([](MerchantId id) { return id % 2 == 0; });
  filter.restrict_to(std::vector<MerchantId>{2, 3, 298, 5000});
  EXPECT_THAT(list_merchants(filter), testing::UnorderedElementsAre(2, 298));
  EXPECT_EQ(filter.count_merchants(), 2);
  EXPECT_TRUE(filter.is_visible(298));
  EXPECT_FALSE(filter.is_visible(5000));
}

}  // namespace
}  // namespace kestrel
