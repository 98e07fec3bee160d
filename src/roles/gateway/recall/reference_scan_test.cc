#include "roles/gateway/recall/reference_scan.h"

#include <gtest/gtest.h>

#include "support/fake_search_cluster.h"

namespace kestrel::recall {
namespace {

using Hits = std::vector<std::pair<ProductId, float>>;

// The query lies on the centroid of segment 100. Every other partition's boundary is at distance
// 0.707, so it holds no score above 0.75.
class ReferenceScanTest : public testing::Test {
 protected:
  ReferenceScanTest() {
    spec.measured_tier = kHot;
    spec.request.mutable_search()->set_limit(2);
    spec.request.mutable_search()->set_group_by_product(true);
  }

  Result<std::optional<double>> measure_answer(const Hits& answer) {
    ASSIGN_OR_RETURN(const std::optional<AnswerQuality> quality, measure_quality(answer));
    return quality ? std::optional(quality->recall) : std::nullopt;
  }

  bool is_best_match_missing(const Hits& answer) {
    return measure_quality(answer).value().value_or(AnswerQuality()).is_best_match_missing;
  }

  Measurement measure_quality(const Hits& answer) {
    query::ReadResult result{.coverage = {.watermark = 900, .read_position = 950}};
    for (const auto& [product_id, score] : answer)
      result.images.push_back({.product_id = product_id, .score = score});
    ReferenceScan scan(*topology, spec, result, failed_nodes, 1);
    std::map<std::size_t, pb::ReadRequest> pending;
    do {
      while (const auto attempt = scan.take_attempt()) {
        EXPECT_TRUE(pending.emplace(attempt->node_index, attempt->request).second);
      }
      if (pending.empty()) break;
      const auto entry = pending.extract(pending.begin());
      scan.handle_response(entry.key(), answer_request(entry.key(), entry.mapped()));
    } while (true);
    best_match_lookup = scan.get_best_match_lookup();
    return scan.compute_recall();
  }

  pb::ReadResponse answer_request(std::size_t node_index, const pb::ReadRequest& request) {
    EXPECT_TRUE(request.search().is_exhaustive());
    EXPECT_TRUE(request.has_work_allowance() && request.work_allowance() == 0);
    EXPECT_EQ(request.watermark(), 900);
    EXPECT_EQ(request.read_position(), 950);
    ++request_counts[node_index];
    pb::ReadResponse response;
    const auto failure = failures.find(node_index);
    response.add_outcomes(failure == failures.end() ? pb::TARGET_OUTCOME_COMPLETE
                                                    : failure->second);
    if (supports_exhaustive_search) response.set_exhaustive_cpu_ns(1);
    for (const auto& [product_id, score] : rows[request.targets(0).segment_id()]) {
      if (score < request.search().min_score()) continue;
      pb::Image& image = *response.add_images();
      image.set_image_id(1000 + product_id);
      image.set_product_id(product_id);
      image.set_score(score);
    }
    return response;
  }

  const std::shared_ptr<const query::Topology> topology =
      query::Topology::create(std::make_shared<pb::Manifest>(query::make_fake_manifest())).value();
  query::ReadSpec spec = query::FakeSearchCluster::make_search();
  std::map<SegmentId, Hits> rows;
  std::map<std::size_t, pb::TargetOutcome> failures;  // By node index.
  bool supports_exhaustive_search = true;
  NodeNames failed_nodes;
  std::optional<ReferenceScan::Attempt> best_match_lookup;
  std::array<int, 2> request_counts = {};
};

TEST_F(ReferenceScanTest, FindsMissedProductInAnotherPartition) {
  rows = {{100, {{1, 0.9F}, {2, 0.74F}}}, {115, {{3, 0.749F}}}};
  EXPECT_EQ(measure_answer(rows[100]).value(), 0.5);
  EXPECT_EQ(request_counts[0] + request_counts[1], query::kFakePartitionCount);
}

TEST_F(ReferenceScanTest, SkipsPartitionsBeyondTheLastHit) {
  rows = {{100, {{1, 0.9F}, {2, 0.8F}}}};
  EXPECT_EQ(measure_answer(rows[100]).value(), 1);
  EXPECT_EQ(request_counts[0] + request_counts[1], 1);
}

TEST_F(ReferenceScanTest, CountsTiesAndProductsFoundByAWorsePhoto) {
  rows = {{100, {{1, 0.9F}, {2, 0.9F}, {3, 0.899995F}, {4, 0.8999F}}}};
  EXPECT_EQ(measure_answer({{3, 0.899995F}, {1, 0.8F}}).value(), 1);
  EXPECT_EQ(measure_answer({{1, 0.9F}, {4, 0.8999F}}).value(), 0.5);
}

TEST_F(ReferenceScanTest, BestMatchIsMissingUnlessItsProductOrATieIsAnswered) {
  rows = {{100, {{1, 0.9F}, {2, 0.899995F}, {3, 0.8999F}, {4, 0.8F}}}};
  EXPECT_TRUE(is_best_match_missing({{3, 0.8999F}, {4, 0.8F}}));
  EXPECT_TRUE(is_best_match_missing({}));
  EXPECT_FALSE(is_best_match_missing({{2, 0.899995F}, {4, 0.8F}}));
  EXPECT_FALSE(is_best_match_missing({{3, 0.8999F}, {1, 0.7F}})) << "found by a worse photo";
}

TEST_F(ReferenceScanTest, LookupAsksForTheNearestImageAtTheScannedPosition) {
  rows = {{100, {{1, 0.7F}, {2, 0.6F}}}, {115, {{3, 0.74F}, {4, 0.65F}}}};
  EXPECT_TRUE(is_best_match_missing(rows[100]));
  const pb::ReadRequest request = best_match_lookup.value_or(ReferenceScan::Attempt()).request;
  EXPECT_EQ(request.lookup().image_id(), 1003);
  ASSERT_EQ(request.targets_size(), 1);
  EXPECT_EQ(request.targets(0).segment_id(), 115);
  EXPECT_EQ(request.read_position(), 950);
}

TEST_F(ReferenceScanTest, ShortAnswerIsComparedWithTheRowsThatExist) {
  EXPECT_EQ(measure_answer({}).value(), std::nullopt);
  rows = {{107, {{1, -0.5F}}}};
  EXPECT_EQ(measure_answer({}).value(), 0);
  EXPECT_EQ(measure_answer(rows[107]).value(), 1);
  spec.min_score = 0;
  EXPECT_EQ(measure_answer({}).value(), std::nullopt);
}

TEST_F(ReferenceScanTest, AvoidsFailedNodeAndUsesTheOtherReplica) {
  rows = {{100, {{1, 0.9F}}}, {101, {{2, 0.7F}}}};
  failures[0] = pb::TARGET_OUTCOME_WORK_LIMIT;
  EXPECT_EQ(measure_answer(rows[100]).value(), 0.5);
  EXPECT_EQ(measure_answer(rows[100]).value(), 0.5);
  EXPECT_EQ(request_counts[0], 1);
}

TEST_F(ReferenceScanTest, UnscannedPartitionDropsTheSample) {
  rows = {{100, {{1, 0.9F}, {2, 0.8F}}}};
  failures = {{0, pb::TARGET_OUTCOME_POSITION_EXPIRED}, {1, pb::TARGET_OUTCOME_NOT_HELD}};
  EXPECT_TRUE(absl::IsUnavailable(measure_answer(rows[100]).status()));
  failures.clear();
  EXPECT_EQ(measure_answer(rows[100]).value(), 1);
  supports_exhaustive_search = false;
  EXPECT_TRUE(absl::IsUnavailable(measure_answer(rows[100]).status()));
}

}  // namespace
}  // namespace kestrel::recall
