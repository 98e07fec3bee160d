#include "support/background_dataset.h"
#include "support/cold_segment_fixture.h"
#include "support/garment_kind_dataset.h"
#include "support/mixed_dataset.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kQueryCount = 400;

class HiddenNeighborhoodTest : public ColdSegmentFixture {
 protected:
  // Delists the `delisted_count` nearest products of each query in turn.
  std::size_t count_missed_matches(std::span<const ImageRow> rows, std::span<const Vector> queries,
                                   std::size_t delisted_count) {
    ColdSegment& segment = add_segment(rows);
    LogPosition position = rows.size() + 1;
    std::size_t miss_count = 0;
    for (const Vector& vector : queries) {
      const index::SearchQuery query = make_query(vector);
      index::SearchQuery exact_query = query;
      exact_query.limit = delisted_count + 1;
      const std::vector<index::Hit> expected = search_exactly(exact_query);
      std::vector<ProductId> product_ids(delisted_count);
      std::ranges::transform(std::span(expected).first(delisted_count), product_ids.begin(),
                             &index::Hit::product_id);
      const auto apply_change = [&](RowChange change) {
        EXPECT_OK(segment.apply_changes(change, product_ids, position));
        position += product_ids.size();
      };
      apply_change(RowChange::kDelistProduct);
      miss_count += search_index(query).at(0).score < expected.back().score ? 1 : 0;
      apply_change(RowChange::kRelistProduct);
    }
    return miss_count;
  }
};

// Beyond the delisted products, the best hit is barely nearer than the last one.
TEST_F(HiddenNeighborhoodTest, FindsABestMatchThatBarelyLeadsTheBound) {
  const std::vector<ImageRow> garments = dataset::make_background_dataset(36'000, 0, 0).rows;
  std::vector<ImageRow> rows = garments;
  for (ImageRow& row : rows)
    row.vector =
        encode_half_vector(perturb_vector(decode_half_vector(row.vector), 0.4, row.position));
  std::vector<Vector> queries(kQueryCount);
  for (std::size_t index = 0; index < kQueryCount; ++index)
    queries[index] = perturb_vector(decode_half_vector(garments[index].vector), 3, ~index);
  EXPECT_LT(count_missed_matches(rows, queries, 500), kQueryCount / 100);
}

TEST_F(HiddenNeighborhoodTest, FindsAPhotoThatLiesTowardTheQueryFromItsNode) {
  const dataset::Dataset data = dataset::make_one_axis_dataset(9'000, kQueryCount);
  EXPECT_LT(count_missed_matches(data.rows, data.queries, 100), kQueryCount / 100);
}

TEST_F(HiddenNeighborhoodTest, FindsAPhotoThatLiesTowardTheQueryFromItsCell) {
  const dataset::Dataset data = dataset::make_one_axis_dataset(20'000, kQueryCount);
  EXPECT_LT(count_missed_matches(data.rows, data.queries, 0), kQueryCount / 100);
}

TEST_F(HiddenNeighborhoodTest, FindsAMatchAmongAMinorityOfAlignedProducts) {
  const dataset::Dataset data = make_mixed_dataset(5);
  EXPECT_LT(count_missed_matches(data.rows, data.queries, 100), kQueryCount / 100);
}

TEST_F(HiddenNeighborhoodTest, FindsAMatchAmongRareAlignedProducts) {
  const dataset::Dataset data = make_mixed_dataset(50);
  EXPECT_LT(count_missed_matches(data.rows, data.queries, 0), kQueryCount / 100);
}

TEST_F(HiddenNeighborhoodTest, AlignedProductsKeepTheRecallOfLaterHits) {
  const dataset::Dataset data = make_mixed_dataset(10);
  add_segment(data.rows);
  double recall = 0;
  for (const Vector& vector : data.queries) {
    const index::SearchQuery query = make_query(vector);
    const float min_score = search_exactly(query).back().score;
    for (const index::Hit& hit : search_index(query))
      recall += hit.score >= min_score ? 1.0 / (query.limit * kQueryCount) : 0;
  }
  EXPECT_GE(recall, 0.96);
}

// Such photos are too far apart to share a node.
TEST_F(HiddenNeighborhoodTest, FindsOutliersTowardAFarQuery) {
  const dataset::Dataset data = make_mixed_dataset(10, /*spread=*/1, /*query_offset=*/6);
  EXPECT_LT(count_missed_matches(data.rows, data.queries, 0), kQueryCount / 100);
}

TEST_F(HiddenNeighborhoodTest, FindsOutliersOfNamedMerchantsTowardAFarQuery) {
  dataset::Dataset data = make_mixed_dataset(10, /*spread=*/1, /*query_offset=*/6);
  for (ImageRow& row : data.rows) row.merchant_id = mix_bits(row.product_id) % 20;
  add_segment(data.rows);
  const std::array<MerchantId, 5> merchant_ids = {0, 1, 2, 3, 4};
  std::size_t miss_count = 0;
  for (std::size_t index = 0; index < kQueryCount; ++index) {
    index::SearchQuery query = make_query(data.queries[index]);
    query.merchant_ids = std::span(merchant_ids).first(1 + index % merchant_ids.size());
    miss_count += search_index(query).at(0).score < search_exactly(query).at(0).score ? 1 : 0;
  }
  EXPECT_LT(miss_count, kQueryCount / 100);
}

// The groups of cells near the query hold no row of the merchant.
TEST_F(HiddenNeighborhoodTest, FindsTheBestMatchOfAMerchantOfAnotherGarmentKind) {
  const dataset::Dataset data = dataset::make_garment_kind_dataset(/*seed=*/6);
  add_segment(data.rows);
  std::size_t miss_count = 0;
  for (std::size_t index = 0; index < data.queries.size(); ++index) {
    const std::array merchant_ids = {dataset::select_merchant_of_other_kind(index)};
    index::SearchQuery query = make_query(data.queries[index]);
    query.merchant_ids = merchant_ids;
    miss_count += search_index(query).at(0).score < search_exactly(query).at(0).score ? 1 : 0;
  }
  EXPECT_LT(miss_count, data.queries.size() / 200);
}

// The scores of a pair of photos differ by 0.00003 in float32, or in every second pair by just over
// the documented tolerance of 0.0001.
TEST_F(HiddenNeighborhoodTest, StoredPrecisionReordersOnlyScoresWithinTheTolerance) {
  std::vector<ImageRow> rows = make_rows(400);
  std::vector<Vector> queries;
  for (std::size_t index = 0; index < rows.size(); index += 2) {
    const Vector query = queries.emplace_back(perturb_vector({}, 1, index));
    for (const std::size_t rank : {0, 1}) {
      const Vector other = perturb_vector({}, 1, ~(index + rank));
      const double overlap = compute_dot_product(query, other);
      const double score = 0.9 - (index % 4 == 0 ? 0.00003 : 0.000101) * rank;
      const double weight = std::sqrt((1 - score * score) / (1 - overlap * overlap));
      std::array<double, kDimension> components{};
      for (std::size_t axis = 0; axis < kDimension; ++axis)
        components[axis] = score * query[axis] + weight * (other[axis] - overlap * query[axis]);
      rows[index + rank].vector = encode_half_vector(normalize_vector(components).value());
      rows[index + rank].product_id = index + rank;
    }
  }
  add_segment(rows);
  std::array<std::size_t, 2> reordered_counts{};
  for (std::size_t index = 0; index < queries.size(); ++index) {
    const ImageId image_id = search_index(make_query(queries[index])).at(0).image_id;
    ASSERT_EQ(image_id / 2, index);
    reordered_counts[index % 2] += image_id % 2;
  }
  EXPECT_GT(reordered_counts[0], 0);
  EXPECT_EQ(reordered_counts[1], 0);
}

}  // namespace
}  // namespace kestrel::cold
