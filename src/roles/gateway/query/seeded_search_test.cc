// The order of a search's requests, and the hits that they carry, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "index/common/hit_collector.h"
#include "roles/gateway/query/image_merge.h"
#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

constexpr int kNodeCount = 8;

class SeededSearchTest : public testing::Test, public FakeSearchCluster {
 protected:
  SeededSearchTest() : FakeSearchCluster(make_fake_manifest(kNodeCount)) {}

  FakeNode& get_node(Tier tier, int index) {
    return nodes[fmt::format("{}-{}", get_tier_name(tier), index)];
  }
  void edit_tier(Tier tier, const std::function<void(FakeNode&)>& edit) {
    for (int index = 0; index < kNodeCount; ++index) edit(get_node(tier, index));
  }
  std::vector<pb::ReadRequest> list_requests(Tier tier) {
    std::vector<pb::ReadRequest> requests;
    edit_tier(tier, [&](auto& node) { std::ranges::copy(node.requests, back_inserter(requests)); });
    return requests;
  }
};

TEST_F(SeededSearchTest, SeedsComeFromTheOwnTierWhicheverTierIsLate) {
  constexpr PerTier<float> kBestScores = {-0.2F, -0.4F};
  for (const TierSelection tiers : {TierSelection::kAll, TierSelection::kAuto}) {
    for (const Tier late_tier : kTiers) {
      for (const Tier tier : kTiers) {
        edit_tier(tier, [&](FakeNode& node) {
          node = {.latency = tier == late_tier ? 60ms : 1ms};
          node.best_score = kBestScores[tier];
        });
      }
      ASSERT_TRUE(run_read(make_search(tiers))->coverage.is_full());
      for (const Tier tier : kTiers) {
        std::set<float> best_seed_scores;
        for (const pb::ReadRequest& request : list_requests(tier)) {
          const auto& scores = request.search().seed_scores();
          EXPECT_EQ(scores.empty(),
                    request.targets(0).segment_id() == get_fake_segment_id(tier, 0));
          if (!scores.empty()) best_seed_scores.insert(scores[0]);
        }
        EXPECT_THAT(best_seed_scores, testing::ElementsAre(kBestScores[tier]));
      }
      advance_time(2s);
    }
  }
}

TEST_F(SeededSearchTest, ColdTierDoesNotWaitForTheHotTier) {
  EXPECT_TRUE(run_read()->coverage.is_full());
  EXPECT_EQ(last_latency, 1ms);
}

TEST_F(SeededSearchTest, HedgeCarriesTheSeedsOfTheFirstAttempt) {
  LogPosition position = 0;
  add_images = [&](const pb::ReadRequest&, pb::ReadResponse& response) {
    pb::Image& image = *response.add_images();
    image.set_position(++position);
    image.set_product_id(position);
  };
  for (const int index : {3, 5, 7}) get_node(kHot, index).latency = 200ms;
  const Result<ReadResult> result = run_read(make_search(TierSelection::kHotOnly));
  ASSERT_FALSE(result->coverage.is_partial());
  ASSERT_GT(result->statistics.extra_attempt_count, 0);
  for (const pb::ReadRequest& request : list_requests(kHot))
    EXPECT_LE(request.search().seed_scores_size(), 1);
}

// As in an approximate index, the hits of a partition depend on the bound that its search has.
class SeedDependentSearchTest : public SeededSearchTest {
 protected:
  SeedDependentSearchTest() {
    const Vector vector = {0.73F, 0, 0, 0, 0.683F};  // Near the boundary of partition 4.
    spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
    add_images = [](const pb::ReadRequest& request, pb::ReadResponse& response) {
      const SegmentId segment_id = request.targets(0).segment_id();
      response.set_pruned_target_count(request.targets_size() - 1);
      const bool is_own = segment_id == get_fake_segment_id(kHot, 0);
      for (int index = 0; index < (is_own ? 10 : 1); ++index) {
        pb::Image& image = *response.add_images();
        image.set_image_id(segment_id * 100 + index + request.search().seed_scores_size());
        image.set_product_id(image.image_id());
        image.set_position(image.image_id());
        image.set_score(is_own ? 0.99F : 0.995F);
      }
    };
  }

  std::set<ImageId> search_image_ids(RangeStatus expected_status = RangeStatus::kCovered) {
    const Result<ReadResult> result = run_read(spec);
    EXPECT_EQ(result->coverage.ranges[1].outcome.status, expected_status);
    std::set<ImageId> image_ids;
    for (const Image& image : result->images) image_ids.insert(image.image_id);
    advance_time(2s);
    return image_ids;
  }

  ReadSpec spec = make_search(TierSelection::kHotOnly);
};

TEST_F(SeedDependentSearchTest, LateOwnPartitionDoesNotChangeACompleteAnswer) {
  for (const int replica_count : {2, 1}) {
    set_manifest(make_fake_manifest(kNodeCount, replica_count));
    edit_tier(kHot, [](auto& node) { node.latency = 1ms; });
    const std::set<ImageId> expected = search_image_ids();
    // The reply without seeds arrives before that of the own partition, or after it.
    for (const auto neighbor_latency : {1ms, 40ms}) {
      for (const int index : {0, 1}) get_node(kHot, index).latency = 200ms;
      for (const int index : {4, 5}) get_node(kHot, index).latency = neighbor_latency;
      EXPECT_EQ(search_image_ids(), expected) << "replica_count=" << replica_count;
    }
  }
}

TEST_F(SeedDependentSearchTest, LateOwnPartitionLeavesAnswersCompleteWithoutExtraAttempts) {
  const std::set<ImageId> expected = search_image_ids();
  for (const int index : {0, 1}) get_node(kHot, index).latency = 200ms;
  std::uint32_t extra_attempt_count = 1;
  for (int round = 0; extra_attempt_count > 0; ++round) {
    ASSERT_LT(round, 40) << "the attempt budget did not run out";
    const Result<ReadResult> result = run_read(spec);
    ASSERT_FALSE(result->coverage.is_partial()) << "round=" << round;
    for (const Image& image : result->images) EXPECT_TRUE(expected.contains(image.image_id));
    extra_attempt_count = result->statistics.extra_attempt_count;
  }
}

TEST_F(SeedDependentSearchTest, HitsWithoutSeedsAreKeptInAPartialAnswer) {
  for (const int index : {0, 1}) get_node(kHot, index).latency = 200ms;
  schedule_event(190ms, [&] {
    for (const int index : {4, 5}) get_node(kHot, index).is_down = true;
  });
  EXPECT_THAT(search_image_ids(RangeStatus::kPartial),
              testing::Contains(get_fake_segment_id(kHot, 4) * 100));
}

// A node that holds both partitions searches them in one request, and the second without seeds.
// This is a documented limit.
TEST_F(SeededSearchTest, ChoiceOfAReplicaChangesTheSearchOfACompleteAnswer) {
  ReadSpec spec = make_search(TierSelection::kHotOnly);
  const Vector vector = {0.73F, 0.683F};  // Near the boundary of partition 1.
  spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
  std::set<int> seed_counts;
  for (const int slow_index : {0, 1}) {
    edit_tier(kHot, [](auto& node) { node = {}; });
    get_node(kHot, slow_index).latency = 1s;
    ASSERT_FALSE(run_read(spec)->coverage.is_partial());
    get_node(kHot, slow_index).requests.clear();
    for (const pb::ReadRequest& request : list_requests(kHot)) {
      if (std::ranges::count(request.targets(), get_fake_segment_id(kHot, 1),
                             &pb::SegmentTarget::segment_id) > 0) {
        seed_counts.insert(request.search().seed_scores_size());
      }
    }
  }
  EXPECT_GT(seed_counts.size(), 1);
}

TEST_F(SeededSearchTest, ShortHotResultDoesNotWaitForAPausedColdTier) {
  edit_tier(kHot, [](auto& node) { node.hits_per_segment = 0; });
  edit_tier(kCold, [&](auto& node) { node.paused_until = now.steady + 1h; });
  Result<ReadResult> result;
  start_read(make_search(), [&](const auto& value) { result = value; });
  advance_time(3ms);
  EXPECT_GT(list_requests(kHot).size(), 1);
  advance_time(300ms);
  EXPECT_EQ(result->coverage.ranges[1].outcome.status, RangeStatus::kCovered);
  EXPECT_EQ(result->statistics.partition_count, kFakePartitionCount);
}

TEST_F(SeededSearchTest, FailedOptionalPartitionMattersOnlyIfItIsNeeded) {
  edit_tier(kHot, [](auto& node) {
    for (int index = 1; index < kFakePartitionCount; ++index)
      node.failures[get_fake_segment_id(kHot, index)] = pb::TARGET_OUTCOME_OVERLOADED;
  });
  EXPECT_TRUE(run_read()->coverage.is_full());
  EXPECT_GT(list_requests(kHot).at(0).targets_size(), 1);
  edit_tier(kHot, [](auto& node) { node.best_score = 0.1F; });
  EXPECT_TRUE(run_read(make_search(TierSelection::kHotOnly))->coverage.is_partial());
}

TEST_F(SeededSearchTest, FailedOwnPartitionGivesHitsOnlyIfItsRangeIsPartial) {
  for (const auto other_outcome : {pb::TARGET_OUTCOME_COMPLETE, pb::TARGET_OUTCOME_WORK_LIMIT}) {
    edit_tier(kHot, [&](auto& node) {
      for (int index = 0; index < kFakePartitionCount; ++index)
        node.failures[get_fake_segment_id(kHot, index)] = other_outcome;
      node.failures[get_fake_segment_id(kHot, 0)] = pb::TARGET_OUTCOME_TIMEOUT;
    });
    // The hits of the failed partition prune the others.
    const bool has_result = other_outcome == pb::TARGET_OUTCOME_WORK_LIMIT;
    const Result<ReadResult> result = run_read(make_search(TierSelection::kHotOnly));
    EXPECT_EQ(result->coverage.ranges[1].outcome.status,
              has_result ? RangeStatus::kPartial : RangeStatus::kMissing);
    EXPECT_EQ(result->images.size(), has_result ? 10 : 0);
  }
}

TEST_F(SeededSearchTest, HiddenNeighborsWidenTheRouteAndReopenPrunedPartitions) {
  ReadSpec spec = make_search(TierSelection::kHotOnly);
  const Vector vector = {0.8F, 0.6F};  // 0.14 from the boundary of partition 1.
  spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
  edit_tier(kHot, [](auto& node) { node.best_score = 0.98F; });  // The last hit is 0.24 away.
  get_node(kHot, 0).is_down = true;                              // Node 1 has both partitions.
  get_node(kHot, 1).match_score = 0.997F;
  advance_time(2s);
  for (const auto& [score, partition_count] : {std::pair(0.975F, 1), {0.995F, 2}}) {
    get_node(kHot, 1).hidden_score = score;
    const Result<ReadResult> result = run_read(spec);
    EXPECT_FALSE(result->coverage.is_partial());
    EXPECT_EQ(result->statistics.partition_count, partition_count);
    EXPECT_EQ(result->statistics.extra_attempt_count, 0);
  }
}

TEST_F(SeededSearchTest, RouteIncludesEveryPartitionThatCanHoldTheBestMatch) {
  const auto count_partitions = [&](const Vector& vector, float best_score) {
    ReadSpec spec = make_search(TierSelection::kHotOnly);
    spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
    if (best_score == 1) spec.min_score = 1;
    edit_tier(kHot, [&](auto& node) { node.best_score = best_score; });
    return run_read(spec)->statistics.partition_count;
  };
  const Vector vector = {0.8F, 0, 0, 0, 0.6F};     // 0.14 from the boundary of partition 4.
  EXPECT_EQ(count_partitions(vector, 0.995F), 1);  // The best hit is 0.1 away.
  EXPECT_EQ(count_partitions(vector, 0.98F), 2);   // 0.2.
  // A row beyond a boundary at 0.002 can still score 1.
  EXPECT_EQ(count_partitions({0.7085F, 0, 0, 0, 0.7057F}, 1), 2);
}

TEST_F(SeededSearchTest, EffortAndTimeRangesWidenTheRoute) {
  edit_tier(kHot, [](auto& node) { node = {.best_score = 0.98F, .match_score = 0.997F}; });
  const auto count_partitions = [&](const std::function<void(pb::SearchOperation&)>& configure) {
    ReadSpec spec = make_search(TierSelection::kHotOnly);
    const Vector vector = {0.8F, 0.6F};
    spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
    configure(*spec.request.mutable_search());
    return run_read(spec)->statistics.partition_count;
  };
  EXPECT_EQ(count_partitions([](auto& search) { search.set_effort(1); }), 1);
  EXPECT_EQ(count_partitions([](auto& search) { search.set_effort(2); }), 2);
  EXPECT_EQ(count_partitions([](auto& search) { search.set_min_uploaded_at_ms(5000); }), 2);
  EXPECT_EQ(count_partitions([](auto& search) { search.set_max_uploaded_at_ms(5000); }), 2);
}

TEST_F(SeededSearchTest, SilentOwnPartitionLeavesTheHitsOfTheProbableOnes) {
  ReadSpec spec = make_search(TierSelection::kHotOnly);
  const Vector vector = {0.72F, 0, 0, 0, 0.694F};
  spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
  for (const int index : {0, 1}) get_node(kHot, index).paused_until = now.steady + 1h;
  // The later searches find the nodes at their limit of outstanding attempts.
  for (int index = 0; index < 8; ++index) {
    const Result<ReadResult> result = run_read(spec);
    EXPECT_EQ(result->coverage.ranges[1].outcome.status, RangeStatus::kPartial);
    EXPECT_EQ(result->images.size(), 10);
  }
}

TEST_F(SeededSearchTest, RequestsDoNotDependOnTheScoresOrTheNumberOfOtherSearches) {
  std::set<std::tuple<bool, float, std::uint64_t>> efforts_and_allowances;
  for (const auto& [other_score, interval] : {std::pair(0.99F, 200us), {0.3F, 5000us}}) {
    FakeSearchCluster cluster;
    cluster.add_images = [score = other_score](const pb::ReadRequest& request,
                                               pb::ReadResponse& response) {
      response.set_spent_work(1);
      for (int index = 0; index < 10; ++index) {
        pb::Image& image = *response.add_images();
        image.set_position(index);
        image.set_score(request.search().buyer_id() == 7 ? 0.6F : score);
      }
    };
    ReadSpec spec = make_search();
    spec.request.mutable_search()->set_effort(0.9F);
    for (int index = 0; index < 2000; ++index) {
      cluster.start_read(spec, [](const auto&) {});
      cluster.advance_time(interval);
    }
    spec.request.mutable_search()->set_buyer_id(7);
    ASSERT_TRUE(cluster.run_read(spec)->coverage.is_full());
    for (const auto& [name, node] : cluster.nodes) {
      for (const pb::ReadRequest& request : node.requests) {
        if (request.search().buyer_id() != 7) continue;
        efforts_and_allowances.emplace(name.starts_with("hot"), request.search().effort(),
                                       request.work_allowance());
      }
    }
  }
  EXPECT_THAT(efforts_and_allowances, testing::ElementsAre(std::tuple(false, 0.9F, kMinAllowance),
                                                           std::tuple(true, 0.9F, kMinAllowance)));
}

// Nodes search catalogs whose rows obey the routing bounds, so every answer must be exact.
class ExactSearchTest : public SeededSearchTest {
 protected:
  ExactSearchTest() {
    add_images = [this](const auto& request, auto& response) { search_rows(request, response); };
  }

  std::uint32_t draw_index(std::uint32_t count) { return random() % count; }

  ReadSpec draw_search() {
    ReadSpec spec = make_search(draw_index(4) == 0 ? TierSelection::kAuto : TierSelection::kAll);
    spec.match_score = 2;
    spec.has_parallel_partitions = draw_index(4) == 0;
    if (draw_index(4) == 0) spec.min_score = draw_index(10) / 10.0F;
    std::vector<double> components(kDimension);
    for (int axis = 0; axis < kFakePartitionCount; ++axis) components[axis] = draw_index(100) + 1;
    vector = normalize_vector(components).value_or(Vector());
    pb::SearchOperation& search = *spec.request.mutable_search();
    search.set_vector(vector.data(), sizeof(vector));
    search.set_limit(std::array{1, 3, 10, 100}[draw_index(4)]);
    search.set_group_by_product(draw_index(3) > 0);
    search.set_max_per_merchant(draw_index(2) * draw_index(4));
    return spec;
  }

  // Scores tie often, and products span tiers and merchants. Returns all rows.
  std::vector<Image> draw_rows() {
    rows.clear();
    std::vector<Image> all_rows;
    const std::uint32_t product_count = 5 + draw_index(500);
    for (const Tier tier : kTiers) {
      const std::uint32_t max_row_count = std::array{1, 3, 40}[draw_index(3)];
      const routing::Route route =
          coordinator.get_topology()->layouts[tier].router->route_query(encode_half_vector(vector));
      for (const routing::RankedPartition& partition : route.partitions) {
        const float max_score = 1 - std::pow(partition.min_hit_distance, 2.0F) / 2;
        for (std::uint32_t count = draw_index(max_row_count); count > 0; --count) {
          const LogPosition row = all_rows.size() + 1;
          const ProductId product_id = draw_index(product_count);
          const MerchantId merchant_id = draw_index(20) == 0 ? draw_index(9) : product_id % 9;
          const float score = (std::floor(max_score * 32) - 1 - draw_index(8)) / 32;
          const TimeMs time_ms = draw_index(3);
          rows[partition.partition_id].push_back(
              {row, product_id, merchant_id, row, time_ms, score});
          all_rows.push_back({row, product_id, merchant_id, row, time_ms, score, false, tier});
        }
      }
    }
    return all_rows;
  }

  // A failed target still contributes its hits, which then seed its retry.
  void search_rows(const pb::ReadRequest& request, pb::ReadResponse& response) {
    const pb::SearchOperation& search = request.search();
    index::HitCollector hits(search.limit(), search.group_by_product(), search.max_per_merchant(),
                             search.candidates_per_merchant());
    for (int index = 0; index < search.seed_keys_size() && !has_old_nodes; ++index)
      hits.add_seed(search.seed_keys(index), search.seed_scores(index));
    for (int index = 0; index < search.full_merchant_ids_size() && !has_old_nodes; ++index) {
      hits.add_merchant_bound(search.full_merchant_ids(index), search.full_merchant_scores(index));
      ++full_merchant_count;
    }
    for (const pb::SegmentTarget& target : request.targets()) {
      if (!has_old_nodes && target.has_max_score() && hits.get_score_bound() > target.max_score() &&
          hits.get_best_score() > target.max_match_score()) {
        response.set_pruned_target_count(response.pruned_target_count() + 1);
        continue;
      }
      for (const index::Hit& row : rows[target.segment_id()]) {
        if (!search.has_min_score() || row.score >= search.min_score()) hits.add_hit(row);
      }
    }
    for (const index::Hit& hit : hits.list_candidates()) {
      pb::Image& image = *response.add_images();
      image.set_image_id(hit.image_id);
      image.set_product_id(hit.product_id);
      image.set_merchant_id(hit.merchant_id);
      image.set_position(hit.position);
      image.set_uploaded_at_ms(hit.uploaded_at_ms);
      image.set_score(hit.score);
    }
  }

  static std::vector<ImageId> list_ids(const std::vector<Image>& images, float min_score) {
    std::vector<ImageId> ids;
    for (const Image& image : images) {
      if (image.score >= min_score) ids.push_back(image.image_id);
    }
    return ids;
  }

  std::mt19937 random{1};
  Vector vector;
  std::map<SegmentId, std::vector<index::Hit>> rows;
  int full_merchant_count = 0;
  bool has_old_nodes = false;  // They ignore seeds and max_score.
};

TEST_F(ExactSearchTest, AnswerEqualsAFullScanWhateverTheOrderOfReplies) {
  std::uint32_t extra_attempt_count = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    const ReadSpec spec = draw_search();
    std::vector<Image> expected = draw_rows();
    merge_images(spec.request, expected);
    select_images(spec.request, expected);
    has_old_nodes = draw_index(8) == 0;
    for (const Tier tier : kTiers) {
      edit_tier(tier, [&](FakeNode& node) {
        node = {.latency = draw_index(30) == 0 ? 45ms : 100us * (1 + draw_index(20))};
      });
      get_node(tier, draw_index(kNodeCount))
          .failures[get_fake_segment_id(tier, draw_index(kFakePartitionCount))] =
          pb::TARGET_OUTCOME_TIMEOUT;
    }
    const Result<ReadResult> result = run_read(spec);
    ASSERT_TRUE(result->coverage.is_full()) << "trial=" << trial;
    ASSERT_EQ(list_ids(result->images, -INFINITY),
              list_ids(expected, spec.min_score.value_or(-INFINITY)))
        << "trial=" << trial;
    extra_attempt_count += result->statistics.extra_attempt_count;
    for (auto& [name, node] : nodes) node.failures.clear();
    advance_time(2s);
  }
  EXPECT_GT(extra_attempt_count, 100);
  EXPECT_GT(full_merchant_count, 1000);
}

// The first node may already have searched every partition that the last hit makes needed.
TEST_F(ExactSearchTest, FindsABestMatchInAnyPartitionThatCanHoldIt) {
  int uncalibrated_count = 0;
  for (int trial = 0; trial < 500; ++trial) {
    ReadSpec spec = draw_search();
    spec.tiers = TierSelection::kHotOnly;
    spec.min_score.reset();
    const routing::Route route =
        coordinator.get_topology()->layouts[kHot].router->route_query(encode_half_vector(vector));
    const std::size_t rank = 1 + draw_index(4);
    const float score = routing::convert_to_score(route.partitions[rank].boundary_distance);
    const float other_score = score - 1e-5F;
    uncalibrated_count += rank >= route.get_widened_count(other_score);
    rows = {{route.partitions[rank].partition_id, {{.position = 500, .score = score}}}};
    for (ImageId id = 1; id <= spec.request.search().limit(); ++id)
      rows[route.partitions[0].partition_id].push_back({id, id, id, id, 0, other_score});
    ASSERT_EQ(run_read(spec)->images.at(0).score, score) << "trial=" << trial;
  }
  EXPECT_GT(uncalibrated_count, 100);
}

TEST_F(ExactSearchTest, FailuresCauseNoThirdRequestAndNoHitFromAMissingRange) {
  int missing_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    ReadSpec spec = draw_search();
    spec.request.mutable_search()->clear_max_per_merchant();
    draw_rows();
    for (const Tier tier : kTiers) {
      const std::uint32_t failure_count = 1 << draw_index(12);
      edit_tier(tier, [&](FakeNode& node) {
        node = {.latency = draw_index(4) == 0 ? 1ms * draw_index(400) : 1ms};
        for (std::uint32_t count = draw_index(failure_count); count > 0; --count) {
          node.failures[get_fake_segment_id(tier, draw_index(kFakePartitionCount))] =
              static_cast<pb::TargetOutcome>(2 + draw_index(pb::TargetOutcome_MAX - 1));
        }
      });
    }
    const Result<ReadResult> result = run_read(spec);
    // A match round is new work, which its best_score identifies. Hit rounds have none.
    std::map<std::pair<SegmentId, float>, int> request_counts;
    for (const CoverageRange& range : result->coverage.ranges) {
      std::set<float> best_scores;
      for (const pb::ReadRequest& request : list_requests(range.tier)) {
        const pb::SearchOperation& search = request.search();
        if (search.has_best_score()) best_scores.insert(search.best_score());
        for (const pb::SegmentTarget& target : request.targets()) {
          const std::pair key(target.segment_id(),
                              search.has_best_score() ? search.best_score() : INFINITY);
          ASSERT_LE(++request_counts[key], 2) << "trial=" << trial;
        }
      }
      ASSERT_LE(best_scores.size(), 2) << "a provisional and a final round, trial=" << trial;
      if (range.outcome.status != RangeStatus::kMissing) continue;
      ++missing_count;
      ASSERT_EQ(std::ranges::count(result->images, range.tier, &Image::tier), 0)
          << "trial=" << trial;
    }
    ASSERT_GE(result->statistics.extra_attempt_count,
              std::ranges::any_of(request_counts, [](auto entry) { return entry.second == 2; }));
    for (auto& [name, node] : nodes) node = {};
    advance_time(2s);
  }
  EXPECT_GT(missing_count, 100);
}

}  // namespace
}  // namespace kestrel::query
