#include <numeric>
#include <set>
#include <thread>

#include "index/cold/search/segment_filter.h"
#include "support/background_dataset.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using index::SearchQuery;

// Large enough that a search scans only some of the cells.
constexpr std::size_t kLargeRowCount = 60'000;
constexpr double kMinRecall = 0.96;

class SegmentSearchTest : public ColdSegmentFixture {
 protected:
  // Also expects full results whose hits pass the filters. Sets mean_read_count_.
  double measure_recall(const std::function<void(SearchQuery&, std::uint64_t)>& configure_query) {
    double expected_count = 0;
    double found_count = 0;
    mean_read_count_ = mean_distance_count_ = 0;
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      SearchQuery query = make_query(synthetic::embed_query(mix_bits(seed) % rows_.size(), seed));
      configure_query(query, seed);
      const auto expected_hits = search_exactly(query);
      const auto actual_hits = search_index(query);
      EXPECT_EQ(actual_hits.size(), expected_hits.size()) << "seed=" << seed;
      mean_read_count_ += statistics_.page_read_count / 100.0;
      mean_distance_count_ += statistics_.distance_count / 100.0;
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

  double mean_read_count_ = 0;
  double mean_distance_count_ = 0;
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
  EXPECT_GE(measure_recall(), kMinRecall);
  EXPECT_LT(statistics_.page_read_count, 30);
  EXPECT_LT(statistics_.distance_count, rows.size() / 2);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.limit = 1; }), kMinRecall);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.limit = 100; }), kMinRecall);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.group_by_product = false; }),
            kMinRecall);
  EXPECT_GE(measure_recall([](SearchQuery& query, auto) { query.min_score = 0.8F; }), kMinRecall);
}

TEST_F(SegmentSearchTest, LowEffortNeverShortensResult) {
  add_segment(make_rows(kLargeRowCount));
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SearchQuery query = make_query(synthetic::embed_query(seed * 1000, seed));
    query.limit = 100;
    query.effort = 1e-6F;
    EXPECT_EQ(search_index(query).size(), query.limit);
  }
}

TEST_F(SegmentSearchTest, SearchIsCompleteOrReportsItsWorkLimit) {
  add_segment(make_rows(kLargeRowCount));
  SearchQuery query = make_query(perturb_vector({}, 1, 1));
  const std::vector<ImageId> expected_ids = get_image_ids(search_index(query));
  std::set<bool> outcomes;
  for (index::WorkUnits allowance = 10'000; allowance < 10'000'000; allowance *= 2) {
    index::WorkBudget budget(Deadline::max(), [&](index::WorkUnits work) {
      return work <= allowance ? Status() : index::make_work_limit_error(work, allowance);
    });
    query.budget = &budget;
    const std::vector<ImageId> actual_ids = get_image_ids(search_unchecked(query));
    outcomes.insert(targets_[0].status.ok());
    EXPECT_TRUE(targets_[0].status.ok() ? actual_ids == expected_ids
                                        : index::is_work_limit_error(targets_[0].status));
    EXPECT_LE(statistics_.page_read_count * index::kPageReadCost,
              allowance + index::WorkBudget::kCheckpointInterval);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(SegmentSearchTest, ExhaustiveSearchIsExactAtAnyEffort) {
  add_segment(make_rows(kLargeRowCount));
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SearchQuery query = make_query(seed % 4 == 0 ? perturb_vector({}, 1, seed)
                                                 : synthetic::embed_query(seed * 1000, seed));
    query.effort = 0.01F;
    query.is_exhaustive = true;
    expect_exact_result(query);
    EXPECT_LT(statistics_.page_read_count, 500);
  }
}

TEST_F(SegmentSearchTest, InitialHitsSaveReads) {
  const std::vector<ImageRow> rows = make_rows(2 * kLargeRowCount);
  add_segment(std::span(rows).first(kLargeRowCount));
  std::size_t unseeded_read_count = 0;
  std::size_t seeded_read_count = 0;
  double found_count = 0;
  constexpr std::size_t kQueryCount = 100;
  std::vector<SearchQuery> queries;
  std::vector<std::vector<index::Hit>> seeds;
  for (std::uint64_t seed = 0; seed < kQueryCount; ++seed) {
    seeds.push_back(
        search_index(queries.emplace_back(make_query(synthetic::embed_query(seed * 1000, seed)))));
  }
  segments_.clear();
  add_segment(std::span(rows).subspan(kLargeRowCount));
  for (std::size_t index = 0; index < kQueryCount; ++index) {
    search_index(queries[index]);
    unseeded_read_count += statistics_.page_read_count;
    const float min_score = search_exactly(queries[index]).back().score;
    for (const index::Hit& hit : search_unchecked(queries[index], seeds[index])) {
      found_count += hit.score >= min_score;
    }
    seeded_read_count += statistics_.page_read_count;
  }
  EXPECT_GE(found_count / (10 * kQueryCount), kMinRecall);
  EXPECT_LT(seeded_read_count, 0.7 * unseeded_read_count);
}

TEST_F(SegmentSearchTest, QueriesOfAnotherPartitionFindTheirFewHits) {
  const ColdSegment& segment = add_segment(make_rows(kLargeRowCount));
  constexpr std::size_t kQueryCount = 300;
  constexpr std::size_t kOwnHitCount = 2;
  double found_count = 0;
  for (std::uint64_t seed = 0; seed < kQueryCount; ++seed) {
    const SearchQuery query = make_query(synthetic::embed_query(kLargeRowCount + 4 * seed, seed));
    const float seed_score = search_exactly(query).at(kOwnHitCount).score;
    index::HitCollector hits(query.limit, true);
    for (ProductId id = 0; id < query.limit; ++id) {
      hits.add_hit({.product_id = ~id, .score = seed_score});
    }
    index::SearchTarget target{&segment, /*routing_gap=*/0.3F};
    search_segments(query, {&target, 1}, hits);
    for (const index::Hit& hit : hits.get_hits()) found_count += hit.score > seed_score;
  }
  EXPECT_GE(found_count / (kOwnHitCount * kQueryCount), kMinRecall);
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
  add_segment(rows);
  EXPECT_GE(measure_recall(
                [&](SearchQuery& query, auto seed) { query.vector = make_uniform_vector(~seed); }),
            kMinRecall);
}

TEST_F(SegmentSearchTest, RepostedPhotosDoNotWidenTheScan) {
  constexpr std::size_t kItemCount = kLargeRowCount / 20;
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (ImageRow& row : rows) {
    // A few items have thousands of copies, and most have a few.
    const double quantile = static_cast<double>(row.image_id) / kLargeRowCount;
    const auto item = static_cast<ImageId>(std::pow(kItemCount, quantile));
    row.product_id = row.image_id;
    row.vector =
        encode_half_vector(perturb_vector(synthetic::embed_image(4 * item), 0.03, row.image_id));
  }
  add_segment(rows);
  const auto make_absent_item = [](SearchQuery& query, auto seed) {
    query.vector = synthetic::embed_image(4 * (kItemCount + seed));
  };
  EXPECT_GE(measure_recall(make_absent_item), kMinRecall);
  // In so small a segment, the search for the best match follows the true bounds of the cells.
  EXPECT_LT(mean_distance_count_, kLargeRowCount * 3 / 4);
  // With a match from another segment, only the rule for the hits decides the scan.
  std::size_t distance_count = 0;
  const index::Hit match{.product_id = kLargeRowCount, .score = 0.995F};
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SearchQuery query = make_query({});
    make_absent_item(query, seed);
    ++query.limit;
    search_unchecked(query, {&match, 1});
    distance_count += statistics_.distance_count;
  }
  EXPECT_LT(distance_count / 100, kLargeRowCount / 5);
}

TEST_F(SegmentSearchTest, FindsTheGarmentOnAnotherBackground) {
  const dataset::Dataset data = dataset::make_background_dataset(36'000, 150, 0.55);
  add_segment(data.rows);
  for (const bool has_min_score : {false, true}) {
    const auto search = [&](const Vector& vector, float match_score) {
      SearchQuery query = make_query(vector);
      if (has_min_score) query.min_score = match_score;
      return search_index(query);
    };
    EXPECT_LE(dataset::count_missed_matches(data, search), 1) << has_min_score;
  }
}

TEST_F(SegmentSearchTest, RepostOfTheQueryDoesNotHideTheGarmentOnAnotherBackground) {
  const dataset::Dataset data = dataset::make_background_dataset(36'000, 300, 0.55);
  std::vector<ImageRow> rows = data.rows;
  for (const Vector& vector : data.queries) {
    ImageRow& row = rows.emplace_back(rows[0]);
    row.image_id = row.product_id = row.position = 2 * rows.size();
    row.vector = encode_half_vector(vector);
  }
  add_segment(rows);
  const auto search_without_repost = [&](const Vector& vector, float) {
    const std::vector<index::Hit> hits = search_index(make_query(vector));
    EXPECT_EQ(hits.at(0).score, 1);
    return std::vector(hits.begin() + 1, hits.end());
  };
  EXPECT_LT(dataset::count_missed_matches(data, search_without_repost), 3);
}

TEST_F(SegmentSearchTest, FiltersKeepRecall) {
  add_segment(make_rows(kLargeRowCount));
  for (const TimeMs duration_s : {3, 600, 25'000}) {
    EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
                query.min_uploaded_at_ms = kFirstTimeMs + seed * 300'000;
                query.max_uploaded_at_ms = query.min_uploaded_at_ms + duration_s * 1000;
              }),
              kMinRecall)
        << duration_s;
  }
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.merchant_ids = {&rows_[4 * seed].merchant_id, 1};
            }),
            kMinRecall);
  for (const std::uint64_t divisor : {2, 10, 100, 2000}) {
    visibility_ = MerchantFilter::select_merchants(
        [&](MerchantId merchant_id) { return mix_bits(merchant_id) % divisor == 0; });
    EXPECT_GE(measure_recall(), kMinRecall) << divisor;
  }
}

TEST_F(SegmentSearchTest, CategoriesKeepRecallWithFewReads) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (ImageRow& row : rows) row.category_id = 65'535 - mix_bits(row.product_id) % 500;
  add_segment(rows);
  for (const std::size_t category_count : {1, 30, 250}) {
    std::vector<CategoryId> category_ids(category_count);
    std::iota(category_ids.begin(), category_ids.end(), 65'536 - category_count);
    EXPECT_GE(measure_recall([&](SearchQuery& query, auto) { query.category_ids = category_ids; }),
              kMinRecall);
    EXPECT_LT(mean_read_count_, 20) << category_count;
  }
  const CategoryId absent_id = 7;
  SearchQuery query = make_query(synthetic::embed_image(0));
  query.category_ids = {&absent_id, 1};
  EXPECT_THAT(search_index(query), testing::IsEmpty());
  EXPECT_EQ(statistics_.page_read_count, 0);
}

TEST_F(SegmentSearchTest, MerchantListNeedsNoReadsPerSegment) {
  std::vector<ImageRow> rows = make_rows(160'000);
  for (ImageRow& row : rows) row.merchant_id = mix_bits(row.product_id) % 2000;
  for (std::size_t begin = 0; begin < rows.size(); begin += 40'000) {
    add_segment(std::span(rows).subspan(begin, 40'000));
  }
  std::vector<MerchantId> merchant_ids;
  for (MerchantId id = 0; id < 2000; id += 100) merchant_ids.push_back(id);
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.vector = perturb_vector({}, 1, seed);
              query.merchant_ids = merchant_ids;
            }),
            kMinRecall);
  EXPECT_LT(mean_read_count_, 22);
}

TEST_F(SegmentSearchTest, LongMerchantListsAreScoredOnlyInNearCells) {
  std::vector<ImageRow> rows = make_rows(160'000);
  for (ImageRow& row : rows) row.merchant_id = mix_bits(row.product_id) % 100;
  // The older of two rows with one vector is a copy, which lies in no cell.
  const std::array<MerchantId, 8> merchant_ids = {0, 1, 2, 3, 4, 5, 6, 7};
  rows.front().merchant_id = merchant_ids.front();
  rows.back().merchant_id = 99;
  rows.back().vector = rows.front().vector;
  const ColdSegment& segment = add_segment(rows);
  SearchQuery copy_query = make_query(decode_half_vector(rows.front().vector));
  copy_query.merchant_ids = merchant_ids;
  const ListPlan plan = SegmentFilter(segment, copy_query).plan_query_list().value();
  ASSERT_EQ(plan.merchant_indexes.size(), merchant_ids.size());
  EXPECT_EQ(search_index(copy_query).at(0).image_id, rows.front().image_id);
  EXPECT_LT(statistics_.distance_count, plan.row_count / 2);
  // Without the search for the best match, which passes over a copy.
  copy_query.goal = index::SearchGoal::kHits;
  EXPECT_EQ(search_index(copy_query).at(0).image_id, rows.front().image_id);
  EXPECT_LT(statistics_.distance_count, plan.row_count / 5);
  for (const std::uint32_t limit : {1, 10, 100}) {
    EXPECT_GE(measure_recall([&](SearchQuery& query, auto) {
                query.merchant_ids = merchant_ids;
                query.limit = limit;
              }),
              kMinRecall)
        << "limit=" << limit;
  }
}

TEST_F(SegmentSearchTest, MerchantListsFitWithOnePhotoPerProductAndCategories) {
  std::vector<ImageRow> rows = make_rows(400'000);
  for (ImageRow& row : rows) {
    row.vector = encode_half_vector(synthetic::embed_image(4 * row.image_id));
    row.product_id = row.image_id;
    row.merchant_id = mix_bits(row.image_id) % 4000;
    row.category_id = row.image_id % 200;
  }
  const ColdSegment& segment = add_segment(rows);
  EXPECT_LE(segment.get_usage().memory_bytes, 33 * rows.size());
  const std::array<MerchantId, 3> merchant_ids = {1, 2000, 3999};
  SearchQuery query = make_query(synthetic::embed_image(0));
  query.merchant_ids = merchant_ids;
  const ListPlan plan = SegmentFilter(segment, query).plan_query_list().value();
  EXPECT_EQ(plan.merchant_indexes.size(), merchant_ids.size());
  EXPECT_EQ(plan.page_count, 0);
}

TEST_F(SegmentSearchTest, MerchantCapKeepsRecallWithFewReads) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  const Vector center = synthetic::embed_image(0);
  for (ImageRow& row : rows) {
    row.merchant_id = row.image_id < 20'000 ? 0 : row.product_id % 50;
    if (row.merchant_id == 0)
      row.vector = encode_half_vector(perturb_vector(center, 0.3, row.image_id));
  }
  add_segment(rows);
  const std::array<MerchantId, 3> merchant_ids = {0, 1, 2};
  for (const std::uint32_t max_per_merchant : {1, 3}) {
    max_per_merchant_ = max_per_merchant;
    for (const std::size_t merchant_count : {0, 3}) {
      EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
                  query.vector = perturb_vector(center, 0.5, ~seed);
                  query.merchant_ids = std::span(merchant_ids).first(merchant_count);
                }),
                kMinRecall);
      EXPECT_LT(mean_read_count_, 60);
    }
  }
}

TEST_F(SegmentSearchTest, ShortCappedResultDoesNotScanTheFullMerchant) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (ImageRow& row : rows)
    row.merchant_id = row.product_id == rows[0].product_id    ? 1
                      : row.product_id == rows[99].product_id ? 2
                                                              : 0;
  add_segment(rows);
  max_per_merchant_ = 2;
  const std::array<MerchantId, 3> merchant_ids = {0, 1, 2};
  for (const std::size_t merchant_count : {0, 2, 3}) {
    index::WorkBudget budget;
    EXPECT_GE(measure_recall([&](SearchQuery& query, auto) {
                query.merchant_ids = std::span(merchant_ids).first(merchant_count);
                query.budget = &budget;
              }),
              kMinRecall);
    EXPECT_LT(budget.get_spent_work() / 100, 2'000'000) << merchant_count;
  }
}

TEST_F(SegmentSearchTest, CapOverFewerMerchantsThanTheLimitScoresFewRows) {
  std::vector<ImageRow> rows = make_rows(60'000);
  for (ImageRow& row : rows) row.merchant_id = row.product_id % 5;
  add_segment(rows);
  max_per_merchant_ = 1;
  std::size_t distance_count = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    expect_exact_result(make_query(synthetic::embed_query(seed * 1000, seed)));
    distance_count += statistics_.distance_count;
  }
  EXPECT_LT(distance_count / 10, rows.size() * 3 / 4);
}

// A documented limit: within a far, tight cluster, no bound excludes a row.
TEST_F(SegmentSearchTest, CapOverManyClusteredMerchantsScoresEveryRow) {
  constexpr std::size_t kMerchantCount = 40;
  // At this cost, a partition of 10M rows finishes within the default timeout.
  constexpr index::WorkUnits kMaxWorkPerRow = 30;
  std::vector<ImageRow> rows = make_rows(40'000);
  for (ImageRow& row : rows) {
    row.product_id = row.image_id;
    row.merchant_id = row.image_id % kMerchantCount;
    Vector center{};
    center[row.merchant_id] = 1;
    row.vector = encode_half_vector(perturb_vector(center, 0.45, row.image_id));
  }
  add_segment(rows);
  max_per_merchant_ = 1;
  index::WorkBudget budget;
  SearchQuery query = make_query(perturb_vector({}, 1, 1));
  query.limit = kMerchantCount - 2;
  query.budget = &budget;
  EXPECT_EQ(search_index(query).size(), query.limit);
  const index::WorkUnits scan_work =
      budget.get_spent_work() - statistics_.page_read_count * index::kPageReadCost;
  EXPECT_GE(scan_work, kMaxWorkPerRow * rows.size());
}

TEST_F(SegmentSearchTest, OnlyFarQueriesDeclareTheirWork) {
  add_segment(make_rows(4 * kLargeRowCount));
  std::array<int, 2> declaration_counts{};
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const bool is_random = seed % 2 == 1;
    SearchQuery query = make_query(is_random ? perturb_vector({}, 1, seed)
                                             : synthetic::embed_query(seed * 1000, seed));
    query.limit = 100;
    index::WorkBudget budget(Deadline::max(), nullptr,
                             [&](index::WorkUnits) { ++declaration_counts[is_random ? 1 : 0]; });
    query.budget = &budget;
    search_unchecked(query);
  }
  EXPECT_EQ(declaration_counts[0], 0);
  EXPECT_GT(declaration_counts[1], 50);
}

TEST_F(SegmentSearchTest, WorkLimitInterruptsAnOversizedCell) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  const Vector center = synthetic::embed_image(0);
  for (ImageRow& row : rows)
    row.vector = encode_half_vector(perturb_vector(center, 2e-4, row.image_id));
  add_segment(rows);
  index::WorkBudget budget(Deadline::max(), [](index::WorkUnits work) {
    return work < 100'000 ? Status() : index::make_work_limit_error(work, 100'000);
  });
  SearchQuery query = make_query(center);
  query.budget = &budget;
  search_unchecked(query);
  EXPECT_TRUE(index::is_work_limit_error(targets_[0].status));
  EXPECT_LT(statistics_.distance_count, kLargeRowCount / 4);
}

TEST_F(SegmentSearchTest, ManyMerchantsAreToldApart) {
  constexpr MerchantId kFirstVisibleId = 1 << 16;
  std::vector<ImageRow> rows = make_rows(kFirstVisibleId + 100);
  for (ImageRow& row : rows) row.merchant_id = row.image_id;
  add_segment(rows);
  visibility_ = MerchantFilter::select_merchants(
      [](MerchantId merchant_id) { return merchant_id >= kFirstVisibleId; });
  EXPECT_GE(measure_recall(), kMinRecall);
}

TEST_F(SegmentSearchTest, ExactCopiesAmongNoisyOnesRankNewestFirst) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  const Vector center = synthetic::embed_image(0);
  for (std::size_t index = 0; index < rows.size(); index += 16) {
    rows[index].vector =
        encode_half_vector(index % 512 == 0 ? center : perturb_vector(center, 0.03, index));
  }
  add_segment(rows);
  SearchQuery query = make_query(center);
  for (const std::uint32_t limit : {1, 10, 100}) {
    query.limit = limit;
    expect_exact_result(query);
  }
}

// A copy that shares a cell with its product's other photo has a far noisier estimate than the
// rest.
TEST_F(SegmentSearchTest, NoisyEstimatesDoNotHideReencodedCopies) {
  constexpr std::size_t kRowsPerCopy = 9;
  constexpr std::size_t kPhotoCount = 7;
  std::vector<ImageRow> rows = make_rows(40'000);
  for (ImageRow& row : rows) {
    const ImageId id = row.image_id;
    const ImageId photo = id / kRowsPerCopy % kPhotoCount;
    row.merchant_id = row.product_id = id / 2;
    // The copies of the first photo all score 1.
    row.vector = encode_half_vector(
        id % kRowsPerCopy == 0
            ? perturb_vector(synthetic::embed_image(4 * photo), photo == 0 ? 5e-4 : 0.008, id)
            : synthetic::embed_image(4 * (kPhotoCount + id)));
  }
  add_segment(rows);
  for (std::size_t copy = 0; copy < 10 * kPhotoCount; ++copy) {
    SearchQuery query = make_query(decode_half_vector(rows[copy * kRowsPerCopy].vector));
    query.limit = copy % kPhotoCount == 0 ? 10 : 1;
    expect_exact_result(query);
  }
  EXPECT_GE(measure_recall([](SearchQuery& query, auto seed) {
              const ImageId photo = 1 + seed % (kPhotoCount - 1);
              query.vector = perturb_vector(synthetic::embed_image(4 * photo), 0.2, ~seed);
              query.limit = 1;
            }),
            kMinRecall);
}

TEST_F(SegmentSearchTest, CopiesRankByUploadTimeBeforePosition) {
  std::vector<ImageRow> rows = make_rows(2000);
  for (ImageRow& row : rows) {
    row.vector = rows[0].vector;
    row.uploaded_at_ms += row.image_id < 100 ? 10'000'000 : 0;
  }
  add_segment(rows);
  EXPECT_EQ(search_index(make_query(synthetic::embed_image(0))).at(0).image_id, 99);
}

TEST_F(SegmentSearchTest, ResultIsFullAmongProductsOfManySizes) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (std::size_t index = 0, product = 0; index < rows.size(); ++product) {
    const std::size_t end = std::min(rows.size(), index + (std::size_t{1} << product % 9));
    for (; index < end; ++index) {
      rows[index].product_id = product;
      rows[index].vector =
          encode_half_vector(perturb_vector(synthetic::embed_image(4 * product), 0.3, index));
    }
  }
  add_segment(rows);
  EXPECT_GE(measure_recall(), kMinRecall);
  EXPECT_LT(mean_read_count_, 50);
}

TEST_F(SegmentSearchTest, IsolatedRowsAreFoundByTheirOwnVectors) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (std::size_t index = 0; index < rows.size(); index += 200) {
    rows[index].vector = encode_half_vector(perturb_vector({}, 1, index));
  }
  add_segment(rows);
  for (std::size_t index = 0; index < rows.size(); index += 50) {
    SearchQuery query = make_query(decode_half_vector(rows[index].vector));
    query.min_score = 1;
    EXPECT_THAT(get_image_ids(search_index(query)), testing::Contains(index));
  }
}

TEST_F(SegmentSearchTest, OnlySimilarPhotosShareANode) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  const auto count_nodes = [&] { return add_segment(rows).get_file().resident.get_node_count(); };
  EXPECT_LT(count_nodes(), kLargeRowCount / 3);
  for (ImageRow& row : rows) {
    row.vector = encode_half_vector(perturb_vector(synthetic::embed_image(0), 0.2, row.image_id));
  }
  EXPECT_GE(count_nodes(), kLargeRowCount);
}

TEST_F(SegmentSearchTest, EveryPhotoOfANodeIsFoundByItsOwnVector) {
  add_segment(make_rows(kLargeRowCount));
  for (std::size_t index = 0; index < rows_.size(); index += 13) {
    SearchQuery query = make_query(decode_half_vector(rows_[index].vector));
    query.limit = 1;
    query.min_score = index % 2 == 0 ? 1 : -1;
    EXPECT_THAT(search_index(query), testing::ElementsAre(testing::Field(&index::Hit::score, 1)));
  }
}

TEST_F(SegmentSearchTest, FiltersApplyToEachPhotoOfANode) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (ImageRow& row : rows) {
    row.category_id = mix_bits(row.image_id) % 4 == 0 ? row.product_id % 100 : 100;
  }
  add_segment(rows);
  for (const std::size_t category_count : {1, 100}) {
    std::vector<CategoryId> category_ids(category_count);
    std::iota(category_ids.begin(), category_ids.end(), 0);
    EXPECT_GE(measure_recall([&](SearchQuery& query, auto) { query.category_ids = category_ids; }),
              kMinRecall);
  }
}

TEST_F(SegmentSearchTest, CellsOfOneHiddenMerchantAreNotScanned) {
  std::vector<ImageRow> rows = make_rows(2 * kLargeRowCount);
  const Vector center = synthetic::embed_image(0);
  for (ImageRow& row : std::span(rows).first(kLargeRowCount)) {
    row.merchant_id = 0;
    row.vector = encode_half_vector(perturb_vector(center, 0.15, row.image_id));
  }
  add_segment(rows);
  visibility_ = MerchantFilter::select_merchants([](MerchantId id) { return id != 0; });
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.vector = perturb_vector(center, 0.15, ~seed);
            }),
            kMinRecall);
  EXPECT_LT(statistics_.distance_count, kLargeRowCount / 2);
}

TEST_F(SegmentSearchTest, RandomVectorsKeepRecall) {
  add_segment(make_rows(4 * kLargeRowCount));
  EXPECT_GE(measure_recall(
                [](SearchQuery& query, auto seed) { query.vector = perturb_vector({}, 1, seed); }),
            kMinRecall);
}

TEST_F(SegmentSearchTest, IdenticalPhotosRankNewestFirstWithFewReads) {
  std::vector<ImageRow> rows = make_rows(kLargeRowCount);
  for (std::size_t index = 0; index < rows.size(); index += 12) rows[index].vector = rows[0].vector;
  add_segment(rows);
  EXPECT_GE(measure_recall(), kMinRecall);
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
  EXPECT_GE(measure_recall(), kMinRecall);
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.vector = perturb_vector(center, 0.05, ~seed);
            }),
            kMinRecall);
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
            kMinRecall);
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
            kMinRecall);

  segments_.clear();
  rows_.clear();
  vectors_.clear();
  for (ImageRow& row : rows) row.merchant_id = rows[4 * row.product_id].merchant_id;
  add_segment(rows);
  EXPECT_GE(measure_recall([&](SearchQuery& query, auto seed) {
              query.vector = perturb_vector(center, 0.3, ~seed);
            }),
            kMinRecall);
  EXPECT_LT(mean_read_count_, 40);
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
            kMinRecall);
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
  add_segment(std::span(rows).first(kRowsPerBlock));
  add_segment(std::span(rows).subspan(kRowsPerBlock));
  corrupt_byte(kPageBytes + 2000);
  const auto hits = search_unchecked(make_query(synthetic::embed_image(0)));
  EXPECT_EQ(targets_[0].status.code(), StatusCode::kDataLoss);
  EXPECT_OK(targets_[1].status);
  EXPECT_THAT(get_image_ids(hits),
              testing::AllOf(testing::SizeIs(10), testing::Each(testing::Ge(kRowsPerBlock))));
}

}  // namespace
}  // namespace kestrel::cold
