#include "roles/gateway/product_lookup.h"

#include <gtest/gtest.h>

namespace kestrel::gateway {
namespace {

TEST(ProductLookupTest, LastMerchantNeedsOnePage) {
  EXPECT_EQ(compute_page_size(/*read_image_count=*/0, /*merchant_count=*/1), 100'000);
  EXPECT_EQ(compute_page_size(/*read_image_count=*/30'000, /*merchant_count=*/1), 70'000);
}

TEST(ProductLookupTest, MerchantsShareTheRemainingImagesDownToAMinimum) {
  EXPECT_EQ(compute_page_size(/*read_image_count=*/20'000, /*merchant_count=*/4), 20'000);
  EXPECT_EQ(compute_page_size(/*read_image_count=*/0, /*merchant_count=*/1000), 5000);
  EXPECT_EQ(compute_page_size(/*read_image_count=*/100'000, /*merchant_count=*/1), 5000);
}

}  // namespace
}  // namespace kestrel::gateway
