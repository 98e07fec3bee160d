#include <numeric>
#include <set>
#include <thread>

#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using index::SearchQuery;

// Large enough that a search scans only some of the cells.
constexpr std::size_t kLargeRowCount = 60'000;

class SegmentSearchTest : public ColdSegmentFixture {
 protected:
  // Also expects full results whose hits pass the filters.
  double measure_recall(const std::function<void(SearchQuery&, std::uint64_t)>& configure_query) {
    double expected_count = 0;
    double found_count = 0;
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      SearchQuery query = make_query(synthetic::embed_query(mix_bits(seed) % rows_.size(), seed));
      configure_query(query, seed);
      const auto expected_hits = search_exactly(query);
      const auto actual_hits = search_index(query);
      EXPECT_EQ(actual_hits.size(), expected_hits.size());
      expected_count += expected_hits.size();
      for (const index::Hit& hit : actual_hits) {
        EXPECT_TRUE(passes_merchant_filters(query, hit.merchant_id) &&
                    passes_row_filters(query, hit));
        found_count += !expected_hits.empty() && hit.score >= expected_hits.back().score;
      }
    }
    return found_count / expected_count;
  }
  double measure_recall() {
    return measure_recall([](SearchQuery&, std::uint64_t) {});
  }
};

TEST_F(SegmentSearchTest, SmallSegmentsAreExact) {
  const std::vector<ImageRow> rows = make_rows(6000);
  std::size_t begin = 0;
  for (const std::size_t row_count : {1, 2, 5, 33, 300, 5000}) {
    add_segment(std::span(rows).subspan(begin, row_count));
    begin += row_count;
    EXPECT_EQ(measure_recall(), 1) << row_count;
  }
}

TEST_F(SegmentSearchTest, AxisAlignedAndOppositeVectorsAreRankedExactly) {
  std::vector<ImageRow> rows = make_rows(2 * kDimension);
  for (ImageRow& row : rows) {
    Vector vector{};
    vector[row.image_id / 2] = row.image_id % 2 == 0 ? 1 : -1;
    row.vector = encode_half_vector(vector);
  }
  add_segment(rows);
  for (const ImageRow& row : rows) expect_exact_result(make_query(decode_half_vector(row.vector)));
}

TEST_F(SegmentSearchTest, SharedBeamReachesRecallWithFewReads) {
  const std::vector<ImageRow> rows = make_rows(100'000);
  add_segment(std::span(rows).first(kLargeRowCount));
  add_segment(std::span(rows).subspan(kLargeRowCount));
  EXPECT_GE(measure_recall(), 0.95);
  EXPECT_LT(statistics_.page_read_count, 30);
  EXPECT_LT(statistics_.distance_count, rows.size() / 2);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.limit = 1; }), 0.95);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.limit = 100; }), 0.95);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.group_by_product = false; }), 0.95);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.min_score = 0.8F; }), 0.95);
}

TEST_F(SegmentSearchTest, CodeLimitNeverShortensResult) {
  add_segment(make_rows(kLargeRowCount));
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SearchQuery query = make_query(synthetic::embed_query(seed * 1000, seed));
    query.limit = 100;
    query.effort = 1e-6F;  // Scales the limit to 4 codes.
    EXPECT_EQ(search_index(query).size(), query.limit);
  }
}

TEST_F(SegmentSearchTest, CalibrationWidensTheScanForUniformData) {
  const auto make_uniform_vector = [](std::uint64_t seed) {
    std::array<double, kDimension> components{};
    std::copy_n(perturb_vector({}, 1, seed).begin(), 24, components.begin());
    return normalize_vector(components).value();
  };
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (ImageRow& row : rows) {
    row.product_id = row.image_id;
    row.vector = encode_half_vector(make_uniform_vector(row.image_id));
  }
  EXPECT_GT(add_segment(rows).get_scan_width(), 0.5);
  EXPECT_GE(measure_recall(
                [&](SearchQuery& query, auto seed) { query.vector = make_uniform_vector(~seed); }),
            0.95);
}

TEST_F(SegmentSearchTest, FiltersKeepRecall) {
  add_segment(make_rows(kLargeRowCount));
  for (const TimeMs duration_s : {3, 600, 25'000}) {
    EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
                query.min_uploaded_at_ms = kFirstTimeMs + seed * 300'000;
                query.max_uploaded_at_ms = query.min_uploaded_at_ms + duration_s * 1000;
              }),
              0.95)
        << duration_s;
  }
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.merchant_ids = {&rows_[4 * seed].merchant_id, 1};
            }),
            0.95);
  for (const std::uint64_t divisor : {2, 10, 100, 2000}) {
    visibility_ = MerchantFilter::select_merchants(
        [&](MerchantId merchant_id) { return mix_bits(merchant_id) % divisor == 0; });
    EXPECT_GE(measure_recall(), 0.95) << divisor;
  }
}

TEST_F(SegmentSearchTest, MerchantsThatShareAClassAreToldApart) {
  std::vector<ImageRow> rows = make_rows(kMerchantClassCount + 100);
  for (ImageRow& row : rows) row.merchant_id = row.image_id;
  add_segment(rows);
  visibility_ = MerchantFilter::select_merchants(
      [](MerchantId merchant_id) { return merchant_id >= kMerchantClassCount; });
  EXPECT_GE(search_index(make_query(synthetic::embed_image(7))).at(0).image_id,
            kMerchantClassCount);
  EXPECT_GE(measure_recall(), 0.95);
}

TEST_F(SegmentSearchTest, IsolatedRowsAreFoundByTheirOwnVectors) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (std::size_t index = 0; index < rows.size(); index += 200) {
    rows[index].vector = encode_half_vector(perturb_vector({}, 1, index));
  }
  add_segment(rows);
  for (std::size_t index = 0; index < rows.size(); index += 50) {
    SearchQuery query = make_query(decode_half_vector(rows[index].vector));
    query.min_score = 0.999F;
    EXPECT_THAT(get_image_ids(search_index(query)), testing::Contains(index));
  }
}

TEST_F(SegmentSearchTest, IdenticalPhotosRankNewestFirstWithFewReads) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (std::size_t index = 0; index < rows.size(); index += 12) rows[index].vector = rows[0].vector;
  add_segment(rows);
  EXPECT_GE(measure_recall(), 0.95);
  SearchQuery query = make_query(synthetic::embed_image(0));
  for (const std::uint64_t divisor : {1, 10, 100}) {
    visibility_ = MerchantFilter::select_merchants(
        [&](MerchantId merchant_id) { return mix_bits(merchant_id) % divisor == 0; });
    expect_exact_result(query);
    EXPECT_LT(statistics_.page_read_count, 40);
  }
  visibility_ = MerchantFilter::make_unrestricted();
  query.limit = 100;
  expect_exact_result(query);
  query.limit = 1;
  for (std::size_t index = 0; index < rows.size(); index += 1200) {
    query.merchant_ids = {&rows[index].merchant_id, 1};
    expect_exact_result(query);
  }
}

TEST_F(SegmentSearchTest, SegmentOfOneRepeatedVectorYieldsEveryProduct) {
  std::vector<ImageRow> rows = make_rows(5000);
  for (ImageRow& row : rows) {
    row.vector = rows[0].vector;
    row.product_id = row.image_id / 1000;
  }
  add_segment(rows);
  expect_exact_result(make_query(synthetic::embed_image(77)));
  EXPECT_LT(statistics_.round_count, 30);
}

TEST_F(SegmentSearchTest, NearlyIdenticalPhotosKeepRecall) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  const Vector center = synthetic::embed_image(0);
  for (std::size_t index = 0; index < rows.size(); index += 4) {
    rows[index].vector = encode_half_vector(perturb_vector(center, 0.05, index));
  }
  add_segment(rows);
  EXPECT_GE(measure_recall(), 0.95);
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.vector = perturb_vector(center, 0.05, ~seed);
            }),
            0.95);
}

TEST_F(SegmentSearchTest, NearTiesBeyondTheCodesPrecisionKeepRecall) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  const Vector center = synthetic::embed_query(kLargeRowCount, 0);
  std::uint64_t seed = 0;
  for (std::size_t index = 0; index < 1200; index += 4) {
    Vector vector{};
    while (std::abs(compute_dot_product(center, vector) - 0.9F) > 0.003F)
      vector = perturb_vector(center, 0.48, ++seed);
    rows[index].vector = encode_half_vector(vector);
  }
  add_segment(rows);
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto query_seed) {
              query.vector = perturb_vector(center, 0.01, ~query_seed);
            }),
            0.95);
}

TEST_F(SegmentSearchTest, ResultIsFullNextToAProductWithThousandsOfPhotos) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  const Vector center = synthetic::embed_image(0);
  for (std::size_t index = 0; index < 2000; ++index) {
    rows[index].product_id = 0;
    rows[index].vector = encode_half_vector(perturb_vector(center, 0.2, index));
  }
  add_segment(rows);
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.vector = perturb_vector(center, 0.3, ~seed);
            }),
            0.95);
}

TEST_F(SegmentSearchTest, DelistedNeighborhoodKeepsRecall) {
  ColdSegment& segment = add_segment(make_rows(kLargeRowCount));
  const Vector center = synthetic::embed_image(0);
  std::set<ProductId> delisted_ids;
  for (const ImageRow& row : rows_) {
    if (compute_dot_product(center, decode_half_vector(row.vector)) > 0.4)
      delisted_ids.insert(row.product_id);
  }
  ASSERT_GT(delisted_ids.size(), 500);
  for (ImageRow& row : rows_) row.is_delisted = delisted_ids.contains(row.product_id);
  ASSERT_OK(segment.apply_changes(RowChange::kDelistProduct,
                                  std::vector(delisted_ids.begin(), delisted_ids.end()),
                                  kLargeRowCount + 1));
  EXPECT_LT(search_index(make_query(center)).at(0).score, 0.41);
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.vector = perturb_vector(center, 0.3, seed);
            }),
            0.95);
}

TEST_F(SegmentSearchTest, HonorsTheViewAndExcludedProducts) {
  add_segment(make_rows(5000));
  SearchQuery query = make_query(synthetic::embed_image(0));
  std::vector<ProductId> excluded_ids(1000);
  std::iota(excluded_ids.begin(), excluded_ids.end(), 0);
  query.excluded_product_ids = excluded_ids;
  expect_exact_result(query);
  query.view = {4500, 4520};
  expect_exact_result(query);
}

TEST_F(SegmentSearchTest, ConcurrentMasksDoNotAffectAnEarlierReadPosition) {
  ColdSegment& segment = add_segment(make_rows(2000));
  const std::jthread writer([&] {
    for (ImageId id = 0; id < 500; ++id)
      EXPECT_OK(segment.apply_changes(RowChange::kMaskImage, {&id, 1}, 2001 + id));
  });
  EXPECT_EQ(measure_recall([](SearchQuery& query, auto) { query.view.read_position = 2000; }), 1);
}

TEST_F(SegmentSearchTest, ExpiredDeadlineFailsBeforeAnyRead) {
  add_segment(make_rows(500));
  SearchQuery query = make_query(synthetic::embed_image(0));
  index::WorkBudget budget(Clock::now());
  query.budget = &budget;
  for (const std::size_t merchant_count : {0, 1}) {
    query.merchant_ids = {&rows_[0].merchant_id, merchant_count};
    search_unchecked(query);
    EXPECT_EQ(targets_[0].status.code(), StatusCode::kDeadlineExceeded);
    EXPECT_EQ(statistics_.page_read_count, 0);
  }
}

TEST_F(SegmentSearchTest, CorruptPageFailsOnlyItsSegment) {
  const std::vector<ImageRow> rows = make_rows(500);
  add_segment(std::span(rows).first(kRowsPerPage));
  add_segment(std::span(rows).subspan(kRowsPerPage));
  corrupt_byte(kPageBytes + 2000);
  const auto hits = search_unchecked(make_query(synthetic::embed_image(0)));
  EXPECT_EQ(targets_[0].status.code(), StatusCode::kDataLoss);
  EXPECT_OK(targets_[1].status);
  EXPECT_THAT(get_image_ids(hits),
              testing::AllOf(testing::SizeIs(10), testing::Each(testing::Ge(kRowsPerPage))));
}

}  // namespace
}  // namespace kestrel::cold
