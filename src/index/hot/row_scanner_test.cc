#include "index/hot/row_scanner.h"

#include <numeric>

#include "support/background_dataset.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kScannedRowCount = 60'000;
constexpr MerchantId kMerchantId = 1'000'000;
// The merchant owns the first rows: the old ones, which each test makes ineligible, and the new.
constexpr std::size_t kOldRowCount = 5000;
constexpr std::size_t kNewRowCount = 40;

std::vector<index::Hit> scan_merchant(const HotIndex& hot_index, index::SearchQuery query,
                                      const Vector& vector) {
  const IndexData& data = hot_index.get_data();
  const auto lists = data.regions.get_lists();
  const RegionList* list =
      &lists->lists_by_merchant.at(data.merchants.find_list(kMerchantId).value());
  query.vector = vector;
  const index::Scorer scorer(vector);
  index::HitCollector hits(query.limit, query.group_by_product);
  RowMatcher matcher(data, query, scorer, hits);
  scan_near_regions(matcher, lists->centroids, {&list, 1});
  return hits.get_hits();
}

class RegionScanTest : public HotIndexFixture {
 protected:
  // The scans need no graph, so the rows stay unlinked.
  void SetUp() override {
    generate_rows(kScannedRowCount);
    for (ImageRow& row : data_.rows) {
      row.product_id = row.image_id;
      if (row.image_id < kOldRowCount + kNewRowCount) row.merchant_id = kMerchantId;
    }
    ASSERT_OK(index_->append_rows(data_.rows));
    index_->link_pending_rows(0);
  }

  void expect_exact_results() {
    data_.queries.resize(10);
    dataset::SearchResults actual;
    for (const Vector& vector : data_.queries)
      actual.push_back(scan_merchant(*index_, query_, vector));
    const auto expected =
        dataset::search_exactly(data_, kThreadCount, query_.limit, [](const ImageRow& row) {
          return row.merchant_id == kMerchantId && row.position > kOldRowCount;
        });
    EXPECT_EQ(dataset::compute_recall(data_, expected, actual), 1);
  }
};

TEST_F(RegionScanTest, RowsOutsideTheTimeRangeOrTheViewDoNotEndTheScan) {
  query_.min_uploaded_at_ms = data_.rows[kOldRowCount].uploaded_at_ms;
  expect_exact_results();
  query_.min_uploaded_at_ms = 0;
  query_.view.after_position = kOldRowCount;
  expect_exact_results();
}

TEST_F(RegionScanTest, DeletedRowsDoNotEndTheScan) {
  std::vector<ImageId> image_ids(kOldRowCount);
  std::iota(image_ids.begin(), image_ids.end(), 0);
  ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, image_ids, kScannedRowCount + 1));
  expect_exact_results();
}

using MerchantSearchTest = HotIndexFixture;

TEST_F(MerchantSearchTest, RegionScanFindsTheGarmentOnAnotherBackground) {
  data_ = dataset::make_background_dataset(kScannedRowCount, 400, 0.6);
  for (ImageRow& row : std::span(data_.rows).first(13'000)) row.merchant_id = kMerchantId;
  ASSERT_OK(index_->append_rows(data_.rows));
  index_->link_pending_rows(0);
  const auto search = [&](const Vector& vector, float) {
    return scan_merchant(*index_, query_, vector);
  };
  EXPECT_LE(dataset::count_missed_matches(data_, search), 1);
}

}  // namespace
}  // namespace kestrel::hot
