#include "dataset/ground_truth.h"

#include <gtest/gtest.h>

#include <map>

namespace kestrel::dataset {
namespace {

TEST(GroundTruthTest, EqualsUnfilteredFloatScan) {
  const Dataset dataset =
      *make_dataset({.name = "clustered", .row_count = 5000, .query_count = 20});
  const SearchResults results = search_exactly(dataset, 3);
  for (std::size_t query = 0; query < results.size(); ++query) {
    std::map<ProductId, float> best_scores;
    for (const ImageRow& row : dataset.rows) {
      float& score = best_scores[row.product_id];
      score = std::max(score,
                       compute_dot_product(dataset.queries[query], decode_unit_vector(row.vector)));
    }
    ASSERT_EQ(results[query].size(), 10);
    for (const index::Hit& hit : results[query]) {
      EXPECT_EQ(hit.score, best_scores[hit.product_id]);
      best_scores.erase(hit.product_id);
    }
    for (const auto& [product_id, score] : best_scores)
      ASSERT_LE(score, results[query].back().score);
  }
}

TEST(GroundTruthTest, RecallCountsRepeatedAndDistantProductsAsMisses) {
  const Dataset dataset = *make_dataset({.name = "clustered", .row_count = 1000, .query_count = 1});
  const SearchResults expected = search_exactly(dataset, 1);
  SearchResults actual = expected;
  EXPECT_EQ(compute_recall(dataset, expected, actual), 1);
  actual[0][1] = actual[0][0];
  actual[0][2] = search_exactly(dataset, 1, 11)[0].back();
  EXPECT_DOUBLE_EQ(compute_recall(dataset, expected, actual), 0.8);
}

}  // namespace
}  // namespace kestrel::dataset
