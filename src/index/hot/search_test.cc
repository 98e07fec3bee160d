#include <gmock/gmock.h>

#include <set>

#include "index/common/scorer.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kRowCount = 24'000;

class SearchTest : public HotIndexFixture {
 protected:
  void create_reference_index() {
    generate_rows(kRowCount);
    create_index(kRowCount);
  }

  // Also expects full results that hold only rows that pass `predicate`.
  double measure_recall(const dataset::RowPredicate& predicate) {
    const auto expected = dataset::search_exactly(data_, kThreadCount, query_.limit, predicate);
    dataset::SearchResults actual;
    mean_distance_count_ = 0;
    for (const Vector& vector : data_.queries) {
      index::SearchStatistics statistics;
      const std::vector<index::Hit> hits = search_vector(vector, &statistics);
      mean_distance_count_ += static_cast<double>(statistics.distance_count) / data_.queries.size();
      EXPECT_EQ(hits.size(), expected[actual.size()].size());
      for (const index::Hit& hit : hits) EXPECT_TRUE(predicate(data_.rows[hit.position - 1]));
      actual.push_back(hits);
    }
    return dataset::compute_recall(data_, expected, actual);
  }

  double measure_unfiltered_recall() {
    return measure_recall([](const ImageRow&) { return true; });
  }

  double mean_distance_count_ = 0;
};

class RecallTest : public SearchTest, public testing::WithParamInterface<const char*> {};

TEST_P(RecallTest, BulkAndOnlineGraphsReachRecallWithoutScanning) {
  generate_rows(kRowCount, GetParam());
  for (const std::size_t built_count : {kRowCount, std::size_t{0}}) {
    create_index(built_count);
    EXPECT_GE(measure_unfiltered_recall(), 0.95) << "built_count=" << built_count;
    EXPECT_LT(mean_distance_count_, kRowCount / 8) << "built_count=" << built_count;
  }
}

INSTANTIATE_TEST_SUITE_P(, RecallTest, testing::Values("reference", "clustered", "fashion-mnist"));

TEST_F(SearchTest, RecallHoldsForEveryVisibleShare) {
  create_reference_index();
  for (const double share : {0.5, 0.1, 0.01, 0.001, 0.0}) {
    visibility_ = dataset::SampledMerchantFilter(share);
    EXPECT_GE(measure_recall(
                  [&](const ImageRow& row) { return visibility_.is_visible(row.merchant_id); }),
              0.95)
        << "share=" << share;
  }
}

TEST_F(SearchTest, RecallHoldsForSmallestAndLargestLimit) {
  create_reference_index();
  for (const std::uint32_t limit : {1, 100}) {
    query_.limit = limit;
    EXPECT_GE(measure_unfiltered_recall(), 0.95) << "limit=" << limit;
  }
}

TEST_F(SearchTest, MerchantFilterScansOnlyThoseMerchants) {
  create_reference_index();
  const std::vector<MerchantId> merchant_ids = {1, 3, 99'999};
  query_.merchant_ids = merchant_ids;
  EXPECT_GE(measure_recall(
                [](const ImageRow& row) { return row.merchant_id == 1 || row.merchant_id == 3; }),
            0.97);
  EXPECT_LT(mean_distance_count_, kRowCount / 20);
}

TEST_F(SearchTest, CapOverManyClusteredMerchantsCostsAboutOneScan) {
  constexpr std::size_t kMerchantCount = 40;
  generate_rows(kRowCount);
  for (ImageRow& row : data_.rows) {
    row.product_id = row.image_id;
    row.merchant_id = row.image_id % kMerchantCount;
    const Vector garment = decode_half_vector(row.vector);
    std::vector<double> components(garment.begin(), garment.end());
    components[row.merchant_id] += 2;
    row.vector = encode_half_vector(normalize_vector(components).value());
  }
  create_index(kRowCount);
  index::WorkBudget budget;
  query_.budget = &budget;
  query_.limit = kMerchantCount - 2;
  max_per_merchant_ = 1;
  const std::vector<index::Hit> actual = search_row(data_.rows[0]);
  EXPECT_LT(budget.get_spent_work(), 50 * kRowCount);

  const index::Scorer scorer(decode_half_vector(data_.rows[0].vector));
  std::vector<float> expected_scores(kMerchantCount, -1);
  for (const ImageRow& row : data_.rows) {
    float& score = expected_scores[row.merchant_id];
    score = std::max(score, scorer.compute_score(row.vector));
  }
  std::ranges::sort(expected_scores, std::greater());
  expected_scores.resize(query_.limit);
  EXPECT_TRUE(std::ranges::equal(actual, expected_scores, {}, &index::Hit::score));
}

TEST_F(SearchTest, CappedScanOfGroupsAndCopiesFindsEachMerchantsBestRow) {
  constexpr std::size_t kMerchantCount = 7;
  generate_rows(3000);
  for (ImageRow& row : data_.rows) {
    row.merchant_id = row.image_id % kMerchantCount;
    if (row.image_id % 5 == 4) row.vector = data_.rows[row.image_id / 2].vector;
  }
  create_index(data_.rows.size());
  query_.is_exhaustive = true;
  query_.group_by_product = false;
  max_per_merchant_ = 1;
  for (const Vector& vector : data_.queries) {
    const index::Scorer scorer(vector);
    std::vector<float> expected_scores(kMerchantCount, -1);
    for (const ImageRow& row : data_.rows) {
      float& score = expected_scores[row.merchant_id];
      score = std::max(score, scorer.compute_score(row.vector));
    }
    std::ranges::sort(expected_scores, std::greater());
    EXPECT_TRUE(std::ranges::equal(search_vector(vector), expected_scores, {}, &index::Hit::score));
  }
}

TEST_F(SearchTest, ShortCappedResultDoesNotScanTheFullMerchant) {
  generate_rows(kRowCount);
  for (ImageRow& row : data_.rows) row.merchant_id = row.position == 1 ? 1 : 0;
  create_index(kRowCount);
  const std::vector<MerchantId> merchant_ids = {0, 1};
  query_.limit = 2;
  const auto expected = dataset::search_exactly(
      data_, kThreadCount, 2, [](const ImageRow& row) { return row.merchant_id == 0; });
  query_.limit = 10;
  max_per_merchant_ = 2;
  for (const std::size_t merchant_count : {0, 2}) {
    query_.merchant_ids = std::span(merchant_ids).first(merchant_count);
    dataset::SearchResults actual;
    for (const Vector& vector : data_.queries) {
      index::SearchStatistics statistics;
      actual.push_back(search_vector(vector, &statistics));
      ASSERT_EQ(std::erase_if(actual.back(), [](auto& hit) { return hit.merchant_id == 1; }), 1);
      // Without a match, two scans of the cells follow the walks.
      ASSERT_LT(statistics.distance_count,
                dataset::has_match(actual.size() - 1) ? kRowCount / 4 : kRowCount / 3);
    }
    EXPECT_GE(dataset::compute_recall(data_, expected, actual), 0.96);
  }
}

TEST_F(SearchTest, CategoryFilterHoldsForLargeAndSmallCategories) {
  generate_rows(kRowCount);
  for (ImageRow& row : data_.rows) {
    row.category_id = row.product_id % 2 == 0 ? 0 : 1 + row.product_id % 200;
  }
  create_index(kRowCount - 1000);
  for (const std::vector<CategoryId>& category_ids : {std::vector<CategoryId>{0}, {2, 8, 999}}) {
    query_.category_ids = category_ids;
    EXPECT_GE(measure_recall([&](const ImageRow& row) {
                return std::ranges::binary_search(category_ids, row.category_id);
              }),
              0.96);
  }
  EXPECT_NEAR(mean_distance_count_, kRowCount * 0.01, 0.01);
}

TEST_F(SearchTest, ExhaustiveSearchIsExact) {
  generate_rows(kRowCount);
  ASSERT_OK(index_->append_rows(data_.rows));
  query_.effort = 0;
  query_.is_exhaustive = true;
  EXPECT_GE(measure_unfiltered_recall(), 0.998);
  create_index(kRowCount);
  EXPECT_GE(measure_unfiltered_recall(), 0.998);
}

TEST_F(SearchTest, MinScoreOfOneFindsAnImageByItsVectorAndItsStoredVector) {
  generate_rows(kRowCount, "clustered");
  create_index(kRowCount - 1000);
  query_.min_score = 1;
  for (std::size_t index = 0; index < kRowCount; index += 17) {
    const ImageRow& row = data_.rows[index];
    for (const ImageRow& query : {row, index_->find_image(row.image_id, {})->value()}) {
      ASSERT_THAT(search_row(query),
                  testing::Contains(testing::Field(&index::Hit::image_id, row.image_id)));
    }
  }
}

TEST_F(SearchTest, BudgetStopsALongSearch) {
  create_reference_index();
  query_.vector = data_.queries[0];
  query_.limit = 100;
  for (const bool is_exhaustive : {false, true}) {
    query_.is_exhaustive = is_exhaustive;
    index::WorkBudget budget(Deadline::max(), [](index::WorkUnits work) {
      return work > 0 ? index::make_work_limit_error(work, 0) : Status();
    });
    query_.budget = &budget;
    index::HitCollector hits(query_.limit, true);
    index::SearchTarget target{.index = index_.get()};
    search_indexes(query_, {&target, 1}, hits);
    EXPECT_TRUE(index::is_work_limit_error(target.status));
    EXPECT_LT(budget.get_spent_work(), 3 * index::WorkBudget::kCheckpointInterval);
  }
}

TEST_F(SearchTest, OnlyFarQueriesDeclareTheirWorkInTheirOwnPartition) {
  generate_rows(200'000);
  create_index(data_.rows.size());
  query_.limit = 100;
  const auto count_declarations = [&](std::span<const Vector> vectors, float routing_gap) {
    std::size_t count = 0;
    for (const Vector& vector : vectors) {
      index::WorkBudget budget(Deadline::max(), nullptr, [&](index::WorkUnits) { ++count; });
      query_.vector = vector;
      query_.budget = &budget;
      index::HitCollector hits(query_.limit, true);
      index::SearchTarget target{.index = index_.get(), .routing_gap = routing_gap};
      search_indexes(query_, {&target, 1}, hits);
    }
    return count;
  };
  std::vector<Vector> axes(kDimension);
  for (std::size_t axis = 0; axis < kDimension; ++axis) axes[axis][axis] = 1;
  EXPECT_EQ(count_declarations(data_.queries, 0), 0);
  EXPECT_GT(count_declarations(axes, 0), axes.size() / 2);
  EXPECT_EQ(count_declarations(axes, 0.1F), 0);
}

TEST_F(SearchTest, NearlySkippedPartitionGetsLessEffortUnlessNeighborsAreHidden) {
  generate_rows(200'000);
  create_index(data_.rows.size());
  const dataset::SearchResults expected = dataset::search_exactly(data_, kThreadCount, 5);
  const auto count_distances = [&](float score_gap, bool has_hidden_neighbors) {
    std::size_t count = 0;
    for (std::size_t rank = 0; rank < expected.size(); ++rank) {
      const float score = expected[rank].back().score;
      index::HitCollector hits(query_.limit, true);
      for (ProductId other = 0; other < query_.limit; ++other)
        hits.add_seed(data_.rows.size() + other, score);
      if (has_hidden_neighbors) hits.assume_hidden_neighbors();
      query_.vector = data_.queries[rank];
      index::SearchTarget target{.index = index_.get(), .max_score = score + score_gap};
      count += search_indexes(query_, {&target, 1}, hits).distance_count;
    }
    return count;
  };
  EXPECT_LT(count_distances(0.01F, false), 0.9 * count_distances(1, false));
  EXPECT_EQ(count_distances(0.01F, true), count_distances(1, false));
}

TEST_F(SearchTest, TimeFilterHoldsForOrderedAndUnorderedTimes) {
  generate_rows(kRowCount / 2);
  query_.min_uploaded_at_ms = 5000;
  query_.max_uploaded_at_ms = 5100;
  for (const TimeMs last_time_ms : {kRowCount, std::size_t{5050}}) {
    data_.rows.back().uploaded_at_ms = last_time_ms;
    create_index(data_.rows.size());
    EXPECT_GE(measure_recall([](const ImageRow& row) {
                return row.uploaded_at_ms >= 5000 && row.uploaded_at_ms <= 5100;
              }),
              0.97);
    EXPECT_EQ(search_row(data_.rows.back())[0].position == data_.rows.size(), last_time_ms == 5050);
  }
}

TEST_F(SearchTest, RecallHoldsAfterNeighborhoodIsDelisted) {
  create_reference_index();
  data_.queries.resize(20);
  std::set<ProductId> delisted;
  for (const auto& hits : dataset::search_exactly(data_, kThreadCount, 100)) {
    for (const index::Hit& hit : hits) delisted.insert(hit.product_id);
  }
  ASSERT_OK(index_->apply_changes(RowChange::kDelistProduct,
                                  std::vector(delisted.begin(), delisted.end()), kRowCount + 1));
  EXPECT_GE(measure_recall([&](const ImageRow& row) { return !delisted.contains(row.product_id); }),
            0.95);
}

TEST_F(SearchTest, CopiesOfOnePhotoRankNewestFirstAndPassFilters) {
  generate_rows(kRowCount);
  const ImageRow original = data_.rows[0];
  for (std::size_t index = 0; index < kRowCount; index += 8) {
    data_.rows[index].vector = original.vector;
    data_.rows[index].merchant_id = 100'000 + index;
  }
  create_index(kRowCount - 40);
  const std::vector<index::Hit> hits = search_row(original);
  ASSERT_EQ(hits.size(), 10);
  for (std::size_t rank = 0; rank < hits.size(); ++rank)
    EXPECT_EQ(hits[rank].image_id, kRowCount - 8 * (rank + 1));
  EXPECT_GE(measure_unfiltered_recall(), 0.95);

  visibility_ = dataset::SampledMerchantFilter(0.01);
  EXPECT_GT(search_row(original).at(9).score, 0.999);
}

TEST_F(SearchTest, HighMinScoreStillReachesTheMatch) {
  create_reference_index();
  const dataset::SearchResults expected = dataset::search_exactly(data_, kThreadCount, 1);
  for (std::size_t index = 0; index < data_.queries.size(); ++index) {
    query_.min_score = expected[index][0].score - 0.005F;
    const std::vector<index::Hit> hits = search_vector(data_.queries[index]);
    ASSERT_FALSE(hits.empty()) << "query=" << index;
    EXPECT_GE(hits.back().score, query_.min_score);
  }
}

TEST_F(SearchTest, ExcludedProductIsReplacedByTheNextOne) {
  create_reference_index();
  const std::vector<index::Hit> first_page = search_vector(data_.queries[0]);
  query_.excluded_product_ids = {&first_page[0].product_id, 1};
  EXPECT_EQ(search_vector(data_.queries[0]).at(0).product_id, first_page[1].product_id);
}

TEST_F(SearchTest, ExpiredDeadlineFailsTheTarget) {
  generate_rows(10);
  create_index(10);
  query_.vector = data_.queries[0];
  index::WorkBudget budget(Clock::now());
  query_.budget = &budget;
  index::HitCollector hits(10, true);
  index::SearchTarget target{.index = index_.get()};
  search_indexes(query_, {&target, 1}, hits);
  EXPECT_EQ(target.status.code(), StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace kestrel::hot
