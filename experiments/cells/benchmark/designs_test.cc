#include "cells/benchmark/designs.h"

#include <gtest/gtest.h>

#include "cells/benchmark/query_classes.h"
#include "dataset/ground_truth.h"
#include "index/cells/calibration.h"
#include "index/cells/vector_math.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

constexpr std::size_t kThreadCount = 2;

dataset::Dataset make_rows(const std::string& name, std::size_t row_count,
                           std::size_t query_count) {
  const dataset::DatasetOptions options{name, row_count, query_count, 1, kThreadCount};
  dataset::Dataset data = load_corpus(options, {}).value().data;
  assign_attributes(data.rows, kThreadCount);
  return data;
}

// Adds a stored vector, its opposite and a random vector to the queries.
void add_extreme_queries(dataset::Dataset& data) {
  std::mt19937_64 generator(1);
  const Vector stored = dataset::decode_unit_vector(data.rows.back().vector);
  data.queries.insert(data.queries.end(), {stored, convert_to_vector(-view_column(stored)),
                                           draw_unit_vector(generator)});
}

void expect_exact_results(const dataset::Dataset& data, const Design& index,
                          const TagFilter& filter = {}) {
  const std::vector<MerchantId>& merchant_ids = index.get_set().merchant_ids;
  const dataset::SearchResults expected =
      dataset::search_exactly(data, kThreadCount, 10, [&](const ImageRow& row) {
        const auto owner = std::ranges::lower_bound(merchant_ids, row.merchant_id);
        return filter.accepts_tags(
            {static_cast<std::uint16_t>(owner - merchant_ids.begin()), row.category_id});
      });
  for (std::size_t query = 0; query < data.queries.size(); ++query) {
    index::HitCollector hits(10, true);
    index.search_nodes({data.queries[query], {.last_hit = kExactRule}, filter}, hits);
    ASSERT_EQ(hits.get_hits().size(), expected[query].size()) << "query=" << query;
    for (std::size_t rank = 0; rank < expected[query].size(); ++rank)
      ASSERT_NEAR(hits.get_hits()[rank].score, expected[query][rank].score, 1e-5)
          << "query=" << query;
    if (expected[query].empty()) continue;

    // The tightest ball that holds the first hit.
    index::HitCollector first_hit(1, true);
    first_hit.raise_best_score(expected[query][0].score - 1e-5F);
    index.search_nodes({data.queries[query], {.first_hit = kExactRule}, filter}, first_hit);
    ASSERT_FALSE(first_hit.get_hits().empty()) << "query=" << query;
    ASSERT_NEAR(first_hit.get_hits()[0].score, expected[query][0].score, 1e-5) << "query=" << query;
  }
}

class DesignTest : public testing::TestWithParam<std::string> {};

TEST_P(DesignTest, ExactRuleEqualsBruteForceInBothTiers) {
  for (const auto& [name, tier] : {std::pair("reference", Tier::kCold),
                                   {"clustered", Tier::kHot},
                                   {"rare-outliers", Tier::kCold},
                                   {"aligned", Tier::kHot}}) {
    SCOPED_TRACE(name);
    dataset::Dataset data = make_rows(name, 12'000, 40);
    add_extreme_queries(data);
    const NodeSet set(data.rows, tier, kThreadCount);
    expect_exact_results(data, *build_design(GetParam(), set, kThreadCount));
  }
}

TEST_P(DesignTest, ExactRuleEqualsBruteForceUnderFilters) {
  dataset::Dataset data = make_rows("reference", 12'000, 20);
  add_extreme_queries(data);
  const NodeSet set(data.rows, Tier::kHot, kThreadCount);
  const auto design = build_design(GetParam(), set, kThreadCount);
  std::vector<std::uint8_t> owners(kOwnerCount);
  for (std::size_t owner = 0; owner < owners.size(); owner += 10) owners[owner] = 1;
  // The selectivity decides the plan, and must not change the result.
  for (const float selectivity : {0.5F, 0.001F}) {
    for (TagFilter filter : {TagFilter{owners}, TagFilter{owners, 100, 30'000},
                             TagFilter{{}, 0, 60}, TagFilter{{}, kRegionAttribute}}) {
      filter.selectivity = selectivity;
      expect_exact_results(data, *design, filter);
    }
  }
}

TEST_P(DesignTest, FindsSingleRowsAndEqualVectors) {
  for (const std::size_t row_count : {1, 17, 1500}) {
    dataset::Dataset data = make_rows("reference", row_count, 3);
    for (ImageRow& row : data.rows) {
      row.product_id = row.image_id;
      if (row.image_id % 5 != 0) row.vector = data.rows[0].vector;
    }
    add_extreme_queries(data);
    const NodeSet set(data.rows, Tier::kHot, kThreadCount);
    expect_exact_results(data, *build_design(GetParam(), set, kThreadCount));
  }
}

TEST_P(DesignTest, InstructionSetsDoTheSameWork) {
  const dataset::Dataset data = make_rows("reference", 12'000, 20);
  const NodeSet set(data.rows, Tier::kHot, kThreadCount);
  const auto design = build_design(GetParam(), set, kThreadCount);
  std::optional<std::vector<std::uint64_t>> expected_counts;
  // The last one is the default.
  for (const simd::InstructionSet instruction_set : simd::get_supported_instruction_sets()) {
    simd::set_instruction_set(instruction_set);
    std::vector<std::uint64_t> counts;
    for (const Vector& query : data.queries) {
      index::HitCollector hits(1, true);
      hits.raise_best_score(0.95F);
      counts.push_back(design->search_nodes({query, {kExactRule}}, hits).byte_count);
    }
    if (!expected_counts) expected_counts = counts;
    EXPECT_EQ(counts, expected_counts);
  }
}

INSTANTIATE_TEST_SUITE_P(Designs, DesignTest,
                         testing::Values("cones", "cones-64", "cones-appended-50", "gaps", "boxes",
                                         "boxes-kmeans"));

struct CalibratedResults {
  double recall;
  double first_hit_recall;
  std::uint64_t code_count = 0;
};

CalibratedResults search_calibrated(const dataset::Dataset& data,
                                    const CalibrationOptions& options) {
  const NodeSet set(data.rows, Tier::kCold, kThreadCount);
  const auto design = build_design("cones-64", set, kThreadCount);
  const Design& index = *design;
  const CalibratedRules rules = index.calibrate_rules(DesignTarget(index), options);
  const StopRule rule{rules.first_hit, rules.last_hit};
  CalibratedResults results;
  dataset::SearchResults actual;
  for (const Vector& query : data.queries) {
    index::HitCollector hits(10, true);
    results.code_count += index.search_nodes({query, rule}, hits).code_count;
    actual.push_back(hits.get_hits());
  }
  results.recall =
      dataset::compute_recall(data, dataset::search_exactly(data, kThreadCount), actual);
  results.first_hit_recall =
      dataset::compute_recall(data, dataset::search_exactly(data, kThreadCount, 1), actual);
  return results;
}

TEST(CellCalibrationTest, KeepsRecallWithoutScanningEveryCode) {
  const dataset::Dataset data = make_rows("reference", 48'000, 300);
  const CalibratedResults results = search_calibrated(data, {512, 16});
  EXPECT_GE(results.recall, 0.97);
  EXPECT_GE(results.first_hit_recall, 0.99);
  EXPECT_LT(results.code_count / data.queries.size(), data.rows.size() / 4 / 2);
}

TEST(CellCalibrationTest, OnlyFarProbesKeepTheRecallOfOutliersAndAlignedPhotos) {
  for (const char* name : {"outliers", "aligned"}) {
    const dataset::Dataset data = make_rows(name, 48'000, 300);
    const CalibratedResults results = search_calibrated(data, {256, 48});
    EXPECT_GE(results.recall, 0.96) << name;
    EXPECT_GE(results.first_hit_recall, 0.99) << name;
    EXPECT_LT(search_calibrated(data, {256, 0}).recall, 0.9) << name;
  }
}

}  // namespace
}  // namespace kestrel::cells
