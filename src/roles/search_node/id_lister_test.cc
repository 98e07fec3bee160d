#include "roles/search_node/id_lister.h"

#include <gtest/gtest.h>

#include <set>

#include "base/bytes.h"
#include "base/tier.h"
#include "index/cold/search/cold_segment.h"
#include "index/cold/segment_builder.h"
#include "index/hot/hot_index.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::search_node {
namespace {

using Ids = std::set<std::uint64_t>;

void add_ids(const google::protobuf::RepeatedField<std::int64_t>& deltas, Ids& ids) {
  std::uint64_t id = 0;
  for (const std::int64_t delta : deltas) ids.insert(id += delta);
}

TEST(IdListerTest, PagesHoldEveryImageAndProductId) {
  std::vector<ImageRow> rows;
  Ids image_ids;
  Ids product_ids;
  for (std::uint64_t index = 0; index < 8000; ++index) {
    ImageRow& row = rows.emplace_back(synthetic::make_image_row(index, index + 1, 0));
    // 0 and the maximum are valid IDs. One product fills several pages of its table.
    row.image_id = index < 2 ? -index : mix_bits(index);
    row.product_id = index < 2 ? -index : mix_bits(index % 2 * index);
    image_ids.insert(row.image_id);
    product_ids.insert(row.product_id);
  }
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "segment";
  ASSERT_OK(cold::build_segment(rows, path, 1));
  std::unique_ptr<hot::HotIndex> hot_index = hot::HotIndex::create_empty();
  ASSERT_OK(hot_index->append_rows(rows));
  const PerTier<std::shared_ptr<index::SegmentIndex>> indexes = {
      std::move(hot_index), cold::ColdSegment::open(path).value()};

  for (const Tier tier : kTiers) {
    Ids listed_image_ids;
    Ids listed_product_ids;
    int page_count = 0;
    pb::IdPage page;
    do {
      pb::ListIdsOperation operation;
      *operation.mutable_cursor() = page.next_cursor();
      page =
          std::array{list_hot_ids, list_cold_ids}[tier](*indexes[tier], {}, operation, 700).value();
      if (page_count++ == 0) {
        EXPECT_EQ(page.row_count(), rows.size());
      }
      add_ids(page.image_id_deltas(), listed_image_ids);
      add_ids(page.product_id_deltas(), listed_product_ids);
    } while (page.has_next_cursor());
    EXPECT_GT(page_count, 8);
    EXPECT_EQ(listed_image_ids, image_ids);
    EXPECT_EQ(listed_product_ids, product_ids);
  }
}

}  // namespace
}  // namespace kestrel::search_node
