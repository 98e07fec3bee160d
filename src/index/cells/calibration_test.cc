#include "index/cells/calibration.h"

#include <gtest/gtest.h>

#include "index/cells/test_nodes.h"

namespace kestrel::cells {
namespace {

constexpr std::size_t kGarmentCount = 12'000;
constexpr std::size_t kQueryCount = 400;

// The plain search is a scan for the hits.
class TestTarget final : public CalibrationTarget {
 public:
  TestTarget(const TestNodes& nodes, const CellIndex& index) : nodes_(nodes), index_(index) {}

  std::optional<StoredPhoto> draw_photo(std::uint64_t random_bits) const override {
    const std::uint32_t node = random_bits % index_.get_node_count();
    return StoredPhoto{nodes_.shapes[node].photos[0], nodes_.shapes[node].vector, node, node};
  }
  std::optional<StoredPhoto> read_photo(const index::Hit& hit) const override {
    return draw_photo(hit.product_id);
  }
  void search_graph(const Vector& query, std::optional<ProductId> excluded_product_id,
                    const HitRule& hit_rule, index::HitCollector& hits) const override {
    search_cells(query, excluded_product_id, {.last_hit = hit_rule}, hits);
  }
  void search_cells(const Vector& query, std::optional<ProductId> excluded_product_id,
                    const StopRule& rule, index::HitCollector& hits) const override {
    TestScorer scorer(nodes_, query, rule, hits, excluded_product_id);
    EXPECT_TRUE(scan_cells(index_, {query}, scorer, statistics).ok());
  }
  void find_code_factors(const Vector& /*query*/, const Ball& /*ball*/,
                         const StoredPhoto& /*photo*/, StageFactors& /*factors*/) const override {}
  Vector rotate_vector(const Vector& vector) const override { return vector; }

  mutable ScanStatistics statistics;

 private:
  const TestNodes& nodes_;
  const CellIndex& index_;
};

class CellCalibrationTest : public testing::Test {
 protected:
  // Each garment has one of four backgrounds.
  CellCalibrationTest() {
    std::ranges::generate(backgrounds_, [&] { return draw_unit_vector(generator_); });
    while (garments_.size() < kGarmentCount) {
      const Column scales = Column::LinSpaced(2, kDimension + 1).cwiseInverse();
      garments_.push_back(convert_to_vector(
          scales.cwiseProduct(view_column(draw_unit_vector(generator_))).normalized()));
      nodes_.add_node({take_photo(garments_.back())});
    }
  }

  Vector take_photo(const Vector& garment) {
    const Column background = view_column(backgrounds_[generator_() % backgrounds_.size()]);
    return add_noise(convert_to_vector(view_column(garment) + 0.35F * background), 0.1F,
                     generator_);
  }

  // Counts the queries for which a search for the hits, and then one for the best match, lack it.
  static std::size_t count_misses(const TestTarget& target, std::span<const Vector> queries,
                                  const HitRule& hit_rule,
                                  const std::optional<HitRule>& match_rule) {
    return std::ranges::count_if(queries, [&](const Vector& query) {
      index::HitCollector hits(index::kCalibratedLimit, true);
      target.search_graph(query, {}, hit_rule, hits);
      if (match_rule) target.search_cells(query, {}, {.first_hit = match_rule}, hits);
      const float score = hits.get_best_score();
      target.search_cells(query, {}, {.first_hit = kExactRule}, hits);
      return hits.get_best_score() > score;
    });
  }

  std::mt19937_64 generator_{1};
  std::array<Vector, 4> backgrounds_;
  std::vector<Vector> garments_;
  TestNodes nodes_;
  const CalibrationOptions options_{.stored_count = 512, .far_count = 8};
};

TEST_F(CellCalibrationTest, MatchRulesFindGarmentsOnOtherBackgroundsInAPartOfTheCodes) {
  const auto index = nodes_.build_index(kGarmentCount);
  const TestTarget target(nodes_, *index);
  const CalibratedRules rules = calibrate_rules(*index, target, options_);
  std::vector<Vector> queries(kQueryCount);
  std::ranges::generate(queries,
                        [&] { return take_photo(garments_[generator_() % kGarmentCount]); });
  const HitRule narrow_rule = HitRule::make_uniform({0.1F, 0.05F, 0.3F});
  EXPECT_GT(count_misses(target, queries, narrow_rule, std::nullopt), kQueryCount / 20);
  EXPECT_LT(count_misses(target, queries, narrow_rule, rules.first_hit), kQueryCount / 100);
  EXPECT_LT(count_misses(target, queries, rules.last_hit, rules.joint_first_hit),
            kQueryCount / 100);

  target.statistics = {};
  for (const Vector& query : queries) {
    index::HitCollector hits(index::kCalibratedLimit, true);
    target.search_cells(query, {}, {rules.first_hit, rules.last_hit}, hits);
  }
  EXPECT_LT(target.statistics.code_count / kQueryCount, kGarmentCount / 3);
}

TEST_F(CellCalibrationTest,
       MatchRuleFindsAtypicalMatchesBesideTightClustersThatWereBuiltOrAppended) {
  constexpr std::size_t kClusterCount = 4;
  constexpr std::size_t kAtypicalCount = 200;
  for (std::size_t rank = 0; rank < 2000; ++rank)
    nodes_.add_node({add_noise(nodes_.shapes[rank % kClusterCount].vector, 0.4F, generator_)});
  const std::size_t typical_count = nodes_.shapes.size();
  std::vector<Vector> queries;
  while (queries.size() < kAtypicalCount) {
    nodes_.add_node({draw_unit_vector(generator_)});
    const Column center = view_column(nodes_.shapes[queries.size() % kClusterCount].vector);
    queries.push_back(
        convert_to_vector((view_column(nodes_.shapes.back().vector) + 0.9F * center).normalized()));
  }
  for (const std::size_t built_count : {nodes_.shapes.size(), typical_count}) {
    const auto index = nodes_.build_index(built_count, 200);
    const TestTarget target(nodes_, *index);
    const CalibratedRules rules = calibrate_rules(*index, target, options_);
    for (std::uint32_t node = built_count; node < nodes_.shapes.size(); ++node)
      index->append_node(node, nodes_.shapes[node]);
    EXPECT_LT(count_misses(target, queries, rules.last_hit, rules.first_hit), kAtypicalCount / 100)
        << "built_count=" << built_count;
    std::vector<std::uint32_t> atypical_nodes(kAtypicalCount);
    std::iota(atypical_nodes.begin(), atypical_nodes.end(), typical_count);
    const auto is_outlier = [&](const std::optional<SlotLocation>& location) {
      return index->groups[location.value().group].holds_outliers != 0;
    };
    EXPECT_GT(std::ranges::count_if(index->locate_nodes(atypical_nodes), is_outlier),
              kAtypicalCount / 2)
        << "built_count=" << built_count;
  }
}

TEST_F(CellCalibrationTest, StoppedCalibrationGivesExactRules) {
  const auto index = nodes_.build_index(100);
  std::stop_source source;
  source.request_stop();
  const CalibratedRules rules =
      calibrate_rules(*index, TestTarget(nodes_, *index), {.stop_token = source.get_token()});
  for (const HitRule& rule : {rules.first_hit, rules.joint_first_hit, rules.last_hit})
    EXPECT_EQ(rule.near_factors, kExactRule.near_factors);
}

TEST_F(CellCalibrationTest, TinyIndexesAndEqualVectorsGiveValidFactors) {
  TestNodes equal_nodes;
  while (equal_nodes.shapes.size() < 50) equal_nodes.add_node({garments_[0]});
  for (const TestNodes* nodes : {&nodes_, &equal_nodes}) {
    for (const std::size_t node_count : {1, 3, 50}) {
      const auto index = nodes->build_index(node_count);
      const CalibratedRules rules = calibrate_rules(*index, TestTarget(*nodes, *index), options_);
      for (const HitRule& rule : {rules.first_hit, rules.joint_first_hit, rules.last_hit}) {
        for (std::size_t stage = 0; stage < kStageCount; ++stage) {
          EXPECT_GE(rule.near_factors[stage], 0);
          EXPECT_GE(rule.far_factors[stage], rule.near_factors[stage]);
          EXPECT_LE(rule.far_factors[stage], 1);
        }
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::cells
