#include "roles/log/state/replacement_index.h"

#include <gmock/gmock.h>

#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

using testing::Optional;
using testing::UnorderedElementsAre;

constexpr MerchantId kMerchantId = 7;
constexpr TimeMs kDayMs = 86'400'000;

// The product has the ID of its first image.
pb::ImageUpload make_upload(ImageId first_image_id, std::size_t image_count = 1,
                            MerchantId merchant_id = kMerchantId) {
  pb::ImageUpload upload;
  for (std::size_t index = 0; index < image_count; ++index) {
    upload.add_image_ids(first_image_id + index);
    upload.add_product_ids(first_image_id);
    upload.add_merchant_ids(merchant_id);
  }
  return upload;
}

std::vector<std::string> serialize_index(const ReplacementIndex& index) {
  std::vector<std::string> blocks;
  EXPECT_OK(index.write_blocks([&](const pb::ReplacementBlock& block) {
    blocks.push_back(block.SerializeAsString());
    return Status();
  }));
  return blocks;
}

TEST(ReplacementIndexTest, RepeatedReplacementsCountAsOneProduct) {
  ReplacementIndex index;
  for (std::uint64_t version = 1; version <= 2500; ++version)
    index.add_replacement(make_upload(10), version, version < 2400 ? 0 : kDayMs);
  index.add_replacement(make_upload(20), 2300, kDayMs);
  EXPECT_THAT(index.list_newer_products(kMerchantId, 0, 2), Optional(UnorderedElementsAre(10, 20)));
}

TEST(ReplacementIndexTest, ListsOnlyTheMerchantsHigherVersionsOfEveryGeneration) {
  ReplacementIndex index;
  index.add_replacement(make_upload(10, 2), 5, 0);
  index.add_replacement(make_upload(20), UINT64_MAX, 0);
  index.add_replacement(make_upload(30, 1, kMerchantId + 1), 9, kDayMs);
  index.add_replacement(make_upload(10), 6, kDayMs);
  EXPECT_THAT(index.list_newer_products(kMerchantId, 5, 2), Optional(UnorderedElementsAre(10, 20)));
  EXPECT_THAT(index.list_newer_products(kMerchantId, UINT64_MAX, 0), Optional(testing::IsEmpty()));
  EXPECT_EQ(index.list_newer_products(kMerchantId, 4, 1), std::nullopt);
  EXPECT_EQ(index.find_image_version(10), 6);
  EXPECT_EQ(index.find_image_version(11), 5);
  index.expire_generations(1);
  EXPECT_EQ(index.find_image_version(11), std::nullopt);
  EXPECT_EQ(index.get_max_unindexed_version(), 0);
}

TEST(ReplacementIndexTest, EvictedVersionsStayUnindexedUntilTheyExpire) {
  ReplacementIndex index(/*max_entry_count=*/16);
  for (ImageId id = 1; id <= 20; ++id) index.add_replacement(make_upload(id), 100 + id, id);
  EXPECT_EQ(index.find_image_version(12), std::nullopt);
  EXPECT_EQ(index.find_image_version(13), 113);
  EXPECT_EQ(index.get_max_unindexed_version(), 112);
  index.expire_generations(13);
  EXPECT_EQ(index.get_max_unindexed_version(), 0);
}

TEST(ReplacementIndexTest, BlocksRestoreGenerationsOfAnySize) {
  ReplacementIndex index;
  index.add_unindexed_version(3, 0);
  index.add_replacement(make_upload(1, 150'000), 4, kDayMs);
  index.add_replacement(make_upload(200'000), 5, 2 * kDayMs);
  ReplacementIndex restored;
  ASSERT_OK(index.write_blocks([&](const pb::ReplacementBlock& block) {
    restored.restore_block(block);
    return Status();
  }));
  EXPECT_EQ(serialize_index(restored), serialize_index(index));
  EXPECT_EQ(restored.find_image_version(150'000), 4);
  EXPECT_EQ(restored.get_max_unindexed_version(), 3);
  EXPECT_THAT(restored.list_newer_products(kMerchantId, 3, 9),
              Optional(UnorderedElementsAre(1, 200'000)));
}

}  // namespace
}  // namespace kestrel::log
