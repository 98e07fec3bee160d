// Searches of a merchant that is too small for the graph, and too large to list.
#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "index/common/row_filter.h"
#include "support/background_dataset.h"
#include "support/garment_kind_dataset.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kMerchantTestRowCount = 60'000;
constexpr MerchantId kLargeMerchantId = 1'000'000;

class MerchantSearchTest : public HotIndexFixture {
 protected:
  // The scans need no graph, so the rows stay unlinked.
  void append_and_build_cells(std::size_t row_count) {
    ASSERT_OK(index_->append_rows(std::span(data_.rows).first(row_count)));
    index_->rebuild_cells(kThreadCount);
    ASSERT_OK(index_->append_rows(std::span(data_.rows).subspan(row_count)));
    name_merchants();
  }

  void name_merchants() {
    filter_.restrict_to(merchant_ids_);
    query_.visibility = &filter_;
    query_.merchant_ids = merchant_ids_;
  }

  void generate_merchant_rows() {
    generate_rows(kMerchantTestRowCount);
    for (ImageRow& row : data_.rows) {
      if (row.product_id % 4 == 0) row.merchant_id = kLargeMerchantId;
      row.category_id = row.product_id / 4 % 8;
    }
  }

  // Compares with the exact search of the named merchants' rows that pass `predicate`, and returns
  // the mean distance count.
  double expect_recall(const dataset::RowPredicate& predicate, double min_recall = 0.96) {
    const auto is_match = [&](const ImageRow& row) {
      return std::ranges::binary_search(merchant_ids_, row.merchant_id) && predicate(row);
    };
    dataset::SearchResults actual;
    double distance_count = 0;
    for (const Vector& vector : data_.queries) {
      index::SearchStatistics statistics;
      actual.push_back(search_vector(vector, &statistics));
      distance_count += static_cast<double>(statistics.distance_count) / data_.queries.size();
      for (const index::Hit& hit : actual.back())
        EXPECT_TRUE(is_match(data_.rows[hit.position - 1]));
    }
    const auto expected = dataset::search_exactly(data_, kThreadCount, query_.limit, is_match);
    EXPECT_GE(dataset::compute_recall(data_, expected, actual), min_recall);
    return distance_count;
  }

  const std::vector<MerchantId> merchant_ids_ = {3, kLargeMerchantId};
  MerchantFilter filter_ = MerchantFilter::make_unrestricted();
};

// The groups of cells near the query hold no row of the merchant.
TEST_F(MerchantSearchTest, FindsTheBestMatchOfAMerchantOfAnotherGarmentKind) {
  data_ = dataset::make_garment_kind_dataset(/*seed=*/5);
  create_index(data_.rows.size());
  std::size_t miss_count = 0;
  for (std::size_t index = 0; index < data_.queries.size(); ++index) {
    const std::array merchant_ids = {dataset::select_merchant_of_other_kind(index)};
    MerchantFilter visibility = MerchantFilter::make_unrestricted();
    visibility.restrict_to(merchant_ids);
    query_ = {.visibility = &visibility, .merchant_ids = merchant_ids};
    const float score = search_vector(data_.queries[index]).at(0).score;
    query_.is_exhaustive = true;
    miss_count += score < search_vector(data_.queries[index]).at(0).score ? 1 : 0;
  }
  EXPECT_LT(miss_count, data_.queries.size() / 200);
}

TEST_F(MerchantSearchTest, FindsBuiltAndAppendedRowsUnderEveryFilter) {
  generate_merchant_rows();
  append_and_build_cells(kMerchantTestRowCount * 4 / 5);
  const auto accept_row = [](const ImageRow&) { return true; };
  EXPECT_LT(expect_recall(accept_row), kMerchantTestRowCount / 4 * 3 / 4);
  for (std::size_t index = 0; index < kMerchantTestRowCount; index += 97) {
    const ImageRow& row = data_.rows[index];
    if (row.merchant_id == kLargeMerchantId) {
      EXPECT_GT(search_row(row).at(0).score, 0.9999F);
    }
  }
  for (const std::uint32_t limit : {1, 100, 10}) {
    query_.limit = limit;
    expect_recall(accept_row);
  }

  const std::vector<CategoryId> category_ids = {5};
  query_.category_ids = category_ids;
  expect_recall([](const ImageRow& row) { return row.category_id == 5; });
  query_.category_ids = {};

  query_.view = {.after_position = kMerchantTestRowCount / 4 + 1,
                 .read_position = kMerchantTestRowCount * 3 / 4 + 1};
  expect_recall(
      [&](const ImageRow& row) { return index::contains_position(query_.view, row.position); });
}

TEST_F(MerchantSearchTest, IneligibleRowsDoNotEndTheScan) {
  constexpr std::size_t kOldRowCount = kMerchantTestRowCount - 160;
  generate_merchant_rows();
  data_.queries.resize(10);
  append_and_build_cells(kMerchantTestRowCount);
  const auto is_new = [](const ImageRow& row) { return row.position > kOldRowCount; };
  query_.min_uploaded_at_ms = data_.rows[kOldRowCount].uploaded_at_ms;
  expect_recall(is_new, 1);
  query_.min_uploaded_at_ms = 0;
  query_.view.after_position = kOldRowCount;
  expect_recall(is_new, 1);
  query_.view.after_position = 0;
  std::vector<ImageId> image_ids(kOldRowCount);
  std::iota(image_ids.begin(), image_ids.end(), 0);
  ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, image_ids, kMerchantTestRowCount + 1));
  expect_recall(is_new, 1);
}

TEST_F(MerchantSearchTest, SkipsEvictedRowsAndFindsConcurrentlyAppendedOnes) {
  constexpr std::size_t kRowCount = 24'000;
  constexpr std::size_t kBuiltCount = kRowCount * 3 / 4;
  constexpr std::size_t kEvictedCount = kRowCount / 10;
  generate_merchant_rows();
  const std::vector<ImageRow> rows(data_.rows.begin(), data_.rows.begin() + kRowCount);
  data_.rows.resize(kBuiltCount);
  create_index(kBuiltCount);
  name_merchants();
  std::vector<ImageId> deleted_ids;
  for (std::size_t index = 0; index < kBuiltCount; index += 7) deleted_ids.push_back(index);
  ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, deleted_ids, kRowCount + 1));
  index_->expire_history(2 * kRowCount);
  query_.view.after_position = kEvictedCount;
  ASSERT_TRUE(index_->evict_rows(kEvictedCount, kThreadCount));
  const auto is_present = [](const ImageRow& row) {
    return row.position > kEvictedCount && (row.position > kBuiltCount || row.image_id % 7 != 0);
  };
  expect_recall(is_present);

  data_.rows = rows;
  {
    const std::jthread reader([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) EXPECT_EQ(search_vector(data_.queries[0]).size(), 10);
    });
    ASSERT_OK(index_->append_rows(std::span(rows).subspan(kBuiltCount)));
    index_->link_pending_rows(SIZE_MAX);
  }
  expect_recall(is_present);
}

using CategorySearchTest = HotIndexFixture;

// The ball around the query holds nearly every row of the other category.
TEST_F(CategorySearchTest, CategoryFarFromTheQueryCostsAFewScansOfItsRows) {
  constexpr std::size_t kRowCount = 24'000;
  constexpr std::size_t kRowsPerCategoryRow = 10;
  data_ = dataset::make_background_dataset(kRowCount, 0, 0);
  for (std::size_t index = 0; index < kRowCount; index += kRowsPerCategoryRow) {
    ImageRow& row = data_.rows[index];
    const Vector garment = decode_half_vector(row.vector);
    std::vector<double> components(garment.begin(), garment.end());
    components[0] = 5;
    row.vector = encode_half_vector(normalize_vector(components).value());
    row.category_id = 1;
  }
  ASSERT_OK(index_->append_rows(data_.rows));
  index_->rebuild_cells(kThreadCount);
  const CategoryId category_id = 1;
  query_.category_ids = {&category_id, 1};
  const auto measure_work = [&] {
    index::WorkBudget budget;
    query_.budget = &budget;
    EXPECT_EQ(search_row(data_.rows[1]).size(), 10);
    query_.budget = nullptr;
    return budget.get_spent_work();
  };
  query_.goal = index::SearchGoal::kExactHits;
  query_.min_score = -0.9F;  // With a bound, the planner starts on the cells.
  const index::WorkUnits work = measure_work();
  query_.is_exhaustive = true;
  EXPECT_LT(work, 3 * measure_work());
}

TEST_F(MerchantSearchTest, FindsTheGarmentOnAnotherBackground) {
  data_ = dataset::make_background_dataset(kMerchantTestRowCount, 400, 0.6);
  for (ImageRow& row : std::span(data_.rows).first(13'000)) row.merchant_id = kLargeMerchantId;
  append_and_build_cells(kMerchantTestRowCount);
  const auto search = [&](const Vector& vector, float) { return search_vector(vector); };
  EXPECT_LE(dataset::count_missed_matches(data_, search), 1);
}

}  // namespace
}  // namespace kestrel::hot
