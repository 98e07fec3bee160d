#include "base/bytes.h"
#include "index/hot/snapshot_file.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

using CollidingIdsTest = HotIndexFixture;

TEST_F(CollidingIdsTest, IdsThatShareAStoredBucketAreSpreadInMemory) {
  generate_rows(600);
  constexpr std::uint64_t kTagAndBucketMask = 0xF000'0000'0000'00FF;
  std::uint64_t id = 0;
  for (ImageRow& row : data_.rows) {
    while ((mix_bits(++id) & kTagAndBucketMask) != 0) {
    }
    row.image_id = row.product_id = row.merchant_id = id;
  }
  create_index(data_.rows.size());
  const auto loaded = std::make_unique<IndexData>();
  ASSERT_OK(read_snapshot_file(snapshot_path_, *loaded));
  const auto count_candidates = [&](std::uint64_t hash) {
    std::size_t count = 0;
    loaded->rows_by_image.visit_candidates(hash, [&](std::uint32_t) { return ++count > 0; });
    return count;
  };
  EXPECT_LT(count_candidates(hash_id(id)), 30);
  for (const ImageRow& row : data_.rows) {
    EXPECT_EQ(index_->find_image(row.image_id, {})->value().position, row.position);
    EXPECT_EQ(index_->list_merchant_images(row.merchant_id, 0, 10, {})->size(), 1);
    int row_count = 0;
    loaded->products.visit_rows(row.product_id, 0, [&](std::uint32_t) { ++row_count; });
    EXPECT_EQ(row_count, 1);
  }
  // Earlier releases use the stored tables with this hash.
  loaded->rehash_tables(kStoredHashSeed);
  EXPECT_EQ(count_candidates(mix_bits(id)), data_.rows.size());
}

}  // namespace
}  // namespace kestrel::hot
