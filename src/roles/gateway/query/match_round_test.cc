// The round for the best match, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kTierNodeCount = 8;
// The query is 0.14 from the boundary of this partition, and 0.57 from those of the others.
constexpr int kNeighborIndex = 4;

// In each tier, hit rounds find ten rows of the own partition, and a match round finds one more.
class MatchRoundTest : public testing::Test, public FakeSearchCluster {
 protected:
  struct TierRows {
    float hit_score = 0.98F;  // 0.2 from the query.
    float sufficient_best_score = 0.99F;
    std::optional<float> match_score;
    int match_index = 0;
    // As in an approximate index, a search from a higher best score misses the match.
    float max_finding_score = 1;
    bool is_release_0_4 = false;
    bool is_always_proved = false;
    bool has_copy = false;
  };

  MatchRoundTest() : FakeSearchCluster(make_fake_manifest(kTierNodeCount)) {
    const Vector vector = {0.8F, 0, 0, 0, 0.6F};
    spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
    add_images = [this](const auto& request, auto& response) { search_rows(request, response); };
  }

  void search_rows(const pb::ReadRequest& request, pb::ReadResponse& response) {
    const pb::SearchOperation& search = request.search();
    const Tier tier = find_tier(request);
    const TierRows& tier_rows = rows[tier];
    const auto goal =
        tier_rows.is_release_0_4 ? pb::SEARCH_GOAL_HITS_AND_BEST_MATCH : search.goal();
    const auto add_image = [&](ImageId id, float score) {
      pb::Image& image = *response.add_images();
      image.set_image_id(id);
      image.set_position(id);
      image.set_score(score);
    };
    if (tier_rows.has_copy) add_image(2000, 1);
    const bool is_exact =
        goal == pb::SEARCH_GOAL_EXACT_FIRST_HIT || goal == pb::SEARCH_GOAL_EXACT_HITS;
    response.add_base_distances(tier);
    response.add_base_distances(0.5F);
    for (const pb::SegmentTarget& target : request.targets()) {
      response.add_proved_flags(is_exact || tier_rows.is_always_proved);
      if (goal == pb::SEARCH_GOAL_HITS)
        response.add_sufficient_best_scores(tier_rows.sufficient_best_score);
      if (target.has_max_score() && tier_rows.hit_score > target.max_score()) {
        response.set_pruned_target_count(response.pruned_target_count() + 1);
        continue;
      }
      if (goal != pb::SEARCH_GOAL_BEST_MATCH && target.segment_id() == get_fake_segment_id(tier, 0))
        for (int rank = 0; rank < 10; ++rank) add_image(100 * tier + rank, tier_rows.hit_score);
      if (goal != pb::SEARCH_GOAL_HITS && tier_rows.match_score > search.best_score() &&
          target.segment_id() == get_fake_segment_id(tier, tier_rows.match_index) &&
          search.best_score() < tier_rows.max_finding_score) {
        add_image(get_match_id(tier), *tier_rows.match_score);
      }
    }
  }

  static ImageId get_match_id(Tier tier) { return 1000 + tier; }
  static Tier find_tier(const pb::ReadRequest& request) {
    return request.targets(0).segment_id() < get_fake_segment_id(kCold, 0) ? kHot : kCold;
  }

  void set_latency(Tier tier, Clock::duration latency) {
    for (int index = 0; index < kTierNodeCount; ++index)
      nodes[fmt::format("{}-{}", get_tier_name(tier), index)].latency = latency;
  }

  // Forgets the requests of earlier searches.
  ReadResult run_search() {
    advance_time(2s);
    for (auto& [name, node] : nodes) node.requests.clear();
    return run_read(spec).value();
  }

  std::vector<pb::ReadRequest> list_match_requests(Tier tier) const {
    std::vector<pb::ReadRequest> requests;
    for (const auto& [name, node] : nodes) {
      std::ranges::copy_if(node.requests, back_inserter(requests), [&](const auto& request) {
        return find_tier(request) == tier && request.search().goal() != pb::SEARCH_GOAL_HITS;
      });
    }
    return requests;
  }

  std::multiset<int> list_match_partitions(Tier tier) const {
    std::multiset<int> indexes;
    for (const pb::ReadRequest& request : list_match_requests(tier)) {
      for (const pb::SegmentTarget& target : request.targets())
        indexes.insert(target.segment_id() - get_fake_segment_id(tier, 0));
    }
    return indexes;
  }

  static RangeStatus get_status(const ReadResult& result, Tier tier) {
    return std::ranges::find(result.coverage.ranges, tier, &CoverageRange::tier)->outcome.status;
  }

  ReadSpec spec = make_search();
  PerTier<TierRows> rows;
};

TEST_F(MatchRoundTest, RunsOnceFromTheBestHitOfBothTiers) {
  rows[kCold].hit_score = 0.985F;
  rows[kHot].match_score = 0.987F;
  rows[kHot].match_index = kNeighborIndex;
  const ReadResult result = run_search();
  EXPECT_TRUE(result.coverage.is_full());
  EXPECT_EQ(result.images[0].image_id, get_match_id(kHot));
  EXPECT_EQ(result.statistics.partition_count, 4);
  for (const Tier tier : kTiers) {
    EXPECT_THAT(list_match_partitions(tier), ElementsAre(0, kNeighborIndex));
    for (const pb::ReadRequest& request : list_match_requests(tier))
      EXPECT_FLOAT_EQ(request.search().best_score(), 0.985F);
  }
}

TEST_F(MatchRoundTest, NearMatchInEitherTierMakesItNeedless) {
  for (const Tier tier : kTiers) {
    rows = {};
    rows[tier].hit_score = 0.995F;
    const ReadResult result = run_search();
    EXPECT_TRUE(result.coverage.is_full());
    EXPECT_EQ(result.statistics.attempt_count, 2);
  }
}

TEST_F(MatchRoundTest, CopyOfThePhotoDoesNotMakeItNeedless) {
  rows[kHot].has_copy = true;
  rows[kCold].match_score = 0.987F;
  const ReadResult result = run_search();
  EXPECT_EQ(result.images[0].score, 1);
  EXPECT_EQ(result.images[1].image_id, get_match_id(kCold));
}

TEST_F(MatchRoundTest, FindsARowThatTiesWithTheBestHit) {
  rows[kHot].match_score = rows[kHot].hit_score;
  rows[kHot].match_index = kNeighborIndex;
  EXPECT_EQ(run_search().images[0].image_id, get_match_id(kHot));
}

TEST_F(MatchRoundTest, CompleteAnswerDoesNotDependOnALateTier) {
  // One replica leaves no hedge, so a partition that is named twice was in two rounds.
  set_manifest(make_fake_manifest(kTierNodeCount, 1));
  for (const auto& [tier, late_tier] : {std::pair(kHot, kCold), {kCold, kHot}}) {
    for (const bool is_late_hit_better : {false, true}) {
      rows = {};
      rows[tier].match_score = 0.988F;
      rows[tier].max_finding_score = 0.982F;
      // The late tier needs no match round, so it can be late once.
      rows[late_tier] = {.hit_score = is_late_hit_better ? 0.985F : 0.97F,
                         .sufficient_best_score = 0};
      for (const auto latency : {1ms, 100ms, 200ms}) {
        SCOPED_TRACE(fmt::format("tier={} latency_ms={}", get_tier_name(tier), latency.count()));
        set_latency(tier, 1ms);
        set_latency(late_tier, 1ms);
        nodes[fmt::format("{}-0", get_tier_name(late_tier))].latency = latency;
        const ReadResult result = run_search();
        EXPECT_TRUE(result.coverage.is_full());
        EXPECT_EQ(result.images[0].score, is_late_hit_better ? 0.985F : 0.988F);
        EXPECT_EQ(list_match_partitions(tier).count(0),
                  is_late_hit_better && latency == 200ms ? 2 : 1);
      }
    }
  }
}

TEST_F(MatchRoundTest, SilentTierCostsTheOtherNeitherItsRangeNorItsMatch) {
  for (const auto& [tier, silent_tier] : {std::pair(kHot, kCold), {kCold, kHot}}) {
    rows = {};
    rows[tier].match_score = 0.988F;
    set_latency(tier, 1ms);
    advance_time(60s);
    set_latency(silent_tier, 1s);
    const ReadResult result = run_read(spec).value();
    EXPECT_EQ(get_status(result, tier), RangeStatus::kCovered);
    EXPECT_EQ(result.images[0].image_id, get_match_id(tier));
    EXPECT_LE(last_latency, spec.timeout * 85 / 100);
  }
}

TEST_F(MatchRoundTest, ProvisionalHitsStayInAPartialAnswerIfNoTimeRemainsToRepeatTheRound) {
  set_manifest(make_fake_manifest(kTierNodeCount, 1));
  rows[kCold].match_score = 0.988F;
  rows[kHot] = {.hit_score = 0.985F, .sufficient_best_score = 0};
  nodes["hot-0"].latency = 320ms;  // After the cold tier's cutoff.
  const ReadResult result = run_search();
  EXPECT_EQ(get_status(result, kHot), RangeStatus::kCovered);
  EXPECT_EQ(get_status(result, kCold), RangeStatus::kPartial);
  EXPECT_EQ(result.images[0].image_id, get_match_id(kCold));
}

TEST_F(MatchRoundTest, FailureLeavesItsRangePartial) {
  for (const int index : {kNeighborIndex, kNeighborIndex + 1}) {
    nodes[fmt::format("hot-{}", index)].failures[get_fake_segment_id(kHot, kNeighborIndex)] =
        pb::TARGET_OUTCOME_WORK_LIMIT;
  }
  const ReadResult result = run_search();
  EXPECT_EQ(get_status(result, kHot), RangeStatus::kPartial);
  EXPECT_EQ(get_status(result, kCold), RangeStatus::kCovered);
  EXPECT_EQ(result.images.size(), 10);
}

TEST_F(MatchRoundTest, SearchesThatWaitForTheColdTierDoNotHoldUpHotSearches) {
  set_latency(kCold, 1s);
  for (std::size_t index = 0; index < NodeHealth::kMaxOutstanding; ++index) {
    ASSERT_TRUE(coordinator.can_start_read(0, now.steady)) << "index=" << index;
    start_read(spec, [](const auto&) {});
    advance_time(Clock::duration(50ms) / NodeHealth::kMaxOutstanding);
  }
  EXPECT_THAT(list_match_requests(kHot), IsEmpty());
}

TEST_F(MatchRoundTest, AutoSeeksAHotMatchWithoutTheColdTiersBestHit) {
  spec.tiers = TierSelection::kAuto;
  spec.match_score = 0.983F;
  rows[kHot].match_score = 0.984F;
  rows[kCold].hit_score = 0.995F;
  // The cold tier starts first if the hot one is late.
  for (const auto latency : {1ms, 140ms}) {
    set_latency(kHot, latency);
    const ReadResult result = run_search();
    EXPECT_FALSE(result.coverage.is_partial());
    EXPECT_EQ(result.images[0].image_id, get_match_id(kHot));
  }
}

TEST_F(MatchRoundTest, NodeOfRelease040SearchesEachPartitionOnce) {
  rows[kHot] = {.match_score = 0.987F, .match_index = kNeighborIndex, .is_release_0_4 = true};
  const ReadResult result = run_search();
  EXPECT_TRUE(result.coverage.is_full());
  EXPECT_EQ(result.images[0].image_id, get_match_id(kHot));
  EXPECT_THAT(list_match_partitions(kHot), ElementsAre(kNeighborIndex));
}

TEST_F(MatchRoundTest, OnlyALargeTierFollowsTheCalibratedRatio) {
  const auto list_partitions = [&](std::uint64_t row_count, std::optional<float> match_ratio) {
    pb::Manifest manifest = make_fake_manifest(kTierNodeCount);
    pb::TierLayout& layout = *manifest.mutable_hot();
    layout.mutable_partitions(0)->mutable_segments(0)->set_row_count(row_count);
    if (match_ratio) layout.mutable_routing()->mutable_nodes(0)->set_match_ratio(*match_ratio);
    set_manifest(manifest);
    run_search();
    return list_match_partitions(kHot);
  };
  constexpr std::uint64_t kLargeRowCount = kMaxExactlyRoutedRowCount + 1;
  EXPECT_THAT(list_partitions(kLargeRowCount, 0.6F), ElementsAre(0));
  EXPECT_THAT(list_partitions(kLargeRowCount, 0.7F), ElementsAre(0, kNeighborIndex));
  EXPECT_THAT(list_partitions(kLargeRowCount, std::nullopt), ElementsAre(0, kNeighborIndex));
  EXPECT_THAT(list_partitions(kMaxExactlyRoutedRowCount, 0.6F), ElementsAre(0, kNeighborIndex));
  spec.request.mutable_search()->set_effort(1.2F);
  EXPECT_THAT(list_partitions(kLargeRowCount, 0.6F), ElementsAre(0, kNeighborIndex));
}

TEST_F(MatchRoundTest, ClearMatchInALargeTierSettlesThePartitionsThatTheHitsDidNotNeed) {
  const auto list_partitions = [&](std::uint64_t row_count, float own_score, float best_score) {
    pb::Manifest manifest = make_fake_manifest(kTierNodeCount);
    manifest.mutable_hot()->mutable_partitions(0)->mutable_segments(0)->set_row_count(row_count);
    set_manifest(manifest);
    rows[kHot].sufficient_best_score = own_score;
    rows[kCold].hit_score = best_score;
    run_search();
    return list_match_partitions(kHot);
  };
  constexpr std::uint64_t kLargeRowCount = kMaxExactlyRoutedRowCount + 1;
  // The last hot hit is 0.2 from the query, and the two best hits are 0.15 and 0.17.
  EXPECT_THAT(list_partitions(kLargeRowCount, 0.98F, 0.9888F), IsEmpty());
  EXPECT_THAT(list_partitions(kLargeRowCount, 0.98F, 0.9855F), ElementsAre(kNeighborIndex));
  EXPECT_THAT(list_partitions(kLargeRowCount, 0.99F, 0.9888F), ElementsAre(0, kNeighborIndex));
  EXPECT_THAT(list_partitions(kLargeRowCount, -HUGE_VALF, 0.9888F), ElementsAre(kNeighborIndex));
  EXPECT_THAT(list_partitions(kMaxExactlyRoutedRowCount, 0.98F, 0.9888F),
              ElementsAre(kNeighborIndex));
  spec.accuracy = Accuracy::kExactFirstHit;
  EXPECT_THAT(list_partitions(kLargeRowCount, 0.98F, 0.9888F), ElementsAre(0, kNeighborIndex));
}

TEST_F(MatchRoundTest, HasItsOwnAllowanceUnlessTheOtherTierWasTruncated) {
  const auto sum_allowances = [&](Tier tier) {
    std::uint64_t sum = 0;
    for (const pb::ReadRequest& request : list_match_requests(tier))
      sum += request.work_allowance();
    return sum;
  };
  for (const int index : {0, 1}) nodes[fmt::format("hot-{}", index)].spent_work = 5 * kMinAllowance;
  run_search();
  for (const Tier tier : kTiers)
    EXPECT_EQ(sum_allowances(tier), kMatchAllowanceFactor * kMinAllowance);
  for (const int index : {0, 1}) {
    nodes[fmt::format("hot-{}", index)].failures[get_fake_segment_id(kHot, 0)] =
        pb::TARGET_OUTCOME_WORK_LIMIT;
  }
  run_search();
  EXPECT_FALSE(list_match_requests(kCold).empty());
  EXPECT_EQ(sum_allowances(kCold), 0);
}

TEST_F(MatchRoundTest, AllowanceGrowsWithTheSquareRootOfTheRows) {
  pb::Manifest manifest = make_fake_manifest(kTierNodeCount);
  manifest.mutable_hot()->mutable_partitions(0)->mutable_segments(0)->set_row_count(100'000'000);
  set_manifest(manifest);
  run_search();
  for (const auto& [name, node] : nodes) {
    for (const pb::ReadRequest& request : node.requests) {
      if (request.search().goal() != pb::SEARCH_GOAL_HITS) continue;
      EXPECT_EQ(request.work_allowance(), find_tier(request) == kHot ? 40'000'000 : kMinAllowance);
    }
  }
}

TEST_F(MatchRoundTest, CarriesTheBaseDistancesOfTheOwnPartition) {
  run_search();
  for (const auto& [name, node] : nodes) {
    for (const pb::ReadRequest& request : node.requests) {
      const auto& distances = request.search().max_base_distances();
      if (request.search().goal() == pb::SEARCH_GOAL_HITS) {
        EXPECT_THAT(distances, IsEmpty());
      } else {
        EXPECT_THAT(distances, ElementsAre(find_tier(request), 0.5F));
      }
    }
  }
}

TEST_F(MatchRoundTest, ExactFirstHitFollowsTheTrueBoundDespiteTheCalibration) {
  pb::Manifest manifest = make_fake_manifest(kTierNodeCount);
  pb::TierLayout& layout = *manifest.mutable_hot();
  layout.mutable_partitions(0)->mutable_segments(0)->set_row_count(kMaxExactlyRoutedRowCount + 1);
  layout.mutable_routing()->mutable_nodes(0)->set_match_ratio(0.6F);
  set_manifest(manifest);
  rows[kHot] = {.sufficient_best_score = 0, .match_score = 0.987F, .match_index = kNeighborIndex};
  ReadResult result = run_search();
  EXPECT_NE(result.images[0].image_id, get_match_id(kHot));
  EXPECT_FALSE(result.statistics.is_first_hit_exact);

  spec.accuracy = Accuracy::kExactFirstHit;
  result = run_search();
  EXPECT_EQ(result.images[0].image_id, get_match_id(kHot));
  EXPECT_TRUE(result.statistics.is_first_hit_exact);
  EXPECT_THAT(list_match_partitions(kHot), ElementsAre(0, kNeighborIndex));
  for (const pb::ReadRequest& request : list_match_requests(kHot))
    EXPECT_EQ(request.search().goal(), pb::SEARCH_GOAL_EXACT_FIRST_HIT);
}

TEST_F(MatchRoundTest, ProofOfAHitRoundSettlesTheFirstHitButNotTheOthers) {
  for (const Tier tier : kTiers) rows[tier] = {.hit_score = 0.995F, .is_always_proved = true};
  for (const auto accuracy : {Accuracy::kCalibrated, Accuracy::kExactFirstHit, Accuracy::kExact}) {
    spec.accuracy = accuracy;
    const ReadStatistics statistics = run_search().statistics;
    EXPECT_TRUE(statistics.is_first_hit_exact);
    EXPECT_EQ(statistics.attempt_count, accuracy == Accuracy::kExact ? 4 : 2);
  }
}

TEST_F(MatchRoundTest, FirstHitIsNotExactIfAPartitionWithinItsBoundLacksAProof) {
  rows[kHot].is_always_proved = true;
  EXPECT_FALSE(run_search().statistics.is_first_hit_exact);
  spec.tiers = TierSelection::kHotOnly;
  EXPECT_TRUE(run_search().statistics.is_first_hit_exact);

  spec.accuracy = Accuracy::kExactFirstHit;
  for (const int index : {kNeighborIndex, kNeighborIndex + 1}) {
    nodes[fmt::format("hot-{}", index)].failures[get_fake_segment_id(kHot, kNeighborIndex)] =
        pb::TARGET_OUTCOME_WORK_LIMIT;
  }
  const ReadResult result = run_search();
  EXPECT_EQ(get_status(result, kHot), RangeStatus::kPartial);
  EXPECT_FALSE(result.statistics.is_first_hit_exact);
}

TEST_F(MatchRoundTest, ExactSearchProvesFromTheHigherLastHitOfBothTiers) {
  spec.accuracy = Accuracy::kExact;
  rows[kCold].hit_score = 0.995F;
  EXPECT_TRUE(run_search().statistics.is_first_hit_exact);
  EXPECT_THAT(list_match_partitions(kHot), ElementsAre(0));
  const pb::SearchOperation search = list_match_requests(kHot).at(0).search();
  EXPECT_EQ(search.goal(), pb::SEARCH_GOAL_EXACT_HITS);
  EXPECT_FLOAT_EQ(search.min_score(), 0.995F);
  EXPECT_EQ(search.seed_keys_size(), 10);

  // Ten hits of one tier say nothing about the last hit under a cap.
  spec.request.mutable_search()->set_max_per_merchant(10);
  run_search();
  EXPECT_THAT(list_match_partitions(kHot), ElementsAre(0, kNeighborIndex));
}

}  // namespace
}  // namespace kestrel::query
