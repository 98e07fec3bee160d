#include "roles/gateway/query/read_coordinator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

class ReadTest : public testing::Test, public FakeSearchCluster {
 protected:
  void edit_tier(Tier tier, const std::function<void(FakeNode&)>& edit) {
    for (const int index : {0, 1}) edit(nodes[fmt::format("{}-{}", get_tier_name(tier), index)]);
  }
  void pause_tier(Tier tier) {
    edit_tier(tier, [&](FakeNode& node) { node.paused_until = now.steady + 1h; });
  }
  std::vector<pb::ReadRequest> list_requests(Tier tier) {
    std::vector<pb::ReadRequest> requests;
    edit_tier(tier, [&](auto& node) { std::ranges::copy(node.requests, back_inserter(requests)); });
    return requests;
  }
};

std::string describe_ranges(const Result<ReadResult>& result) {
  if (!result.ok()) return result.status().ToString();
  std::string text;
  for (const CoverageRange& range : result->coverage.ranges) {
    text += fmt::format("{}{}-{} {}", text.empty() ? "" : ", ", range.from_position,
                        range.to_position, get_status_name(range.outcome.status));
    if (range.outcome.failure != Failure::kNone)
      text += fmt::format(" {}", get_failure_name(range.outcome.failure));
  }
  return text;
}

TEST_F(ReadTest, BothTiersGetTheSameWatermarkAndReadPosition) {
  const Result<ReadResult> result = run_read();
  EXPECT_EQ(describe_ranges(result), "1-900 covered, 901-1000 covered");
  EXPECT_TRUE(result->coverage.is_full());
  EXPECT_EQ(result->images.size(), 10);
  for (const Tier tier : kTiers) {
    ASSERT_EQ(list_requests(tier).size(), 1);
    EXPECT_EQ(list_requests(tier)[0].watermark(), 900);
    EXPECT_EQ(list_requests(tier)[0].read_position(), 1000);
    EXPECT_EQ(list_requests(tier)[0].targets(0).segment_id(), get_fake_segment_id(tier, 0));
  }
}

TEST_F(ReadTest, HotOnlyAnswerIsNeitherFullNorPartial) {
  const Result<ReadResult> result = run_read(make_search(TierSelection::kHotOnly));
  EXPECT_EQ(describe_ranges(result), "1-900 not_requested, 901-1000 covered");
  EXPECT_FALSE(result->coverage.is_full());
  EXPECT_FALSE(result->coverage.is_partial());
}

TEST_F(ReadTest, PausedColdTierIsCutOffAtThreeQuartersOfTheTimeout) {
  pause_tier(kCold);
  EXPECT_EQ(describe_ranges(run_read()), "1-900 missing timeout, 901-1000 covered");
  EXPECT_EQ(last_latency, 300ms);
}

TEST_F(ReadTest, ProfileTellsFailedLateAndUnneededAttemptsApart) {
  const auto list_failures = [&](Tier tier) {
    const ReadResult result = run_read().value();
    EXPECT_EQ(result.profile.size(), result.statistics.attempt_count);
    std::set<std::string_view> names;
    for (const AttemptProfile& attempt : result.profile) {
      EXPECT_TRUE(attempt.node_name.starts_with(get_tier_name(attempt.tier)));
      if (attempt.tier == tier)
        names.insert(attempt.failure ? get_failure_name(*attempt.failure) : "cancelled");
    }
    return fmt::format("{}", fmt::join(names, " "));
  };
  EXPECT_EQ(list_failures(kHot), "none");
  // Its replica answers the hedge, until the paused node gets no more attempts.
  nodes["hot-0"].paused_until = now.steady + 1h;
  std::set<std::string> results;
  for (int index = 0; index < 10; ++index) results.insert(list_failures(kHot));
  EXPECT_EQ(results, (std::set<std::string>{"cancelled none", "none"}));
  edit_tier(kCold, [](auto& node) {
    node.failures[get_fake_segment_id(kCold, 0)] = pb::TARGET_OUTCOME_CORRUPT;
  });
  EXPECT_TRUE(list_failures(kCold).starts_with("corrupt"));
  pause_tier(kCold);
  EXPECT_EQ(list_failures(kCold), "timeout");
}

TEST_F(ReadTest, PausedHotTierGivesColdHitsBeforeTheTimeout) {
  pause_tier(kHot);
  for (const TierSelection tiers : {TierSelection::kAll, TierSelection::kAuto}) {
    EXPECT_EQ(describe_ranges(run_read(make_search(tiers))),
              "1-900 covered, 901-1000 missing timeout");
    EXPECT_LT(last_latency, 400ms);
  }
}

TEST_F(ReadTest, CorruptPartitionMakesTheCountPartial) {
  edit_tier(kCold, [](auto& node) {
    node.failures[get_fake_segment_id(kCold, 3)] = pb::TARGET_OUTCOME_CORRUPT;
  });
  ReadSpec spec;
  spec.request.mutable_count();
  const Result<ReadResult> result = run_read(spec);
  EXPECT_EQ(describe_ranges(result), "1-900 partial corrupt, 901-1000 covered");
  EXPECT_EQ(result->image_counts, (PerTier<std::uint64_t>{160, 150}));
  EXPECT_EQ(result->statistics.extra_attempt_count, 1);
}

TEST_F(ReadTest, PartitionThatTwoReplicasAnswerIsCountedOnce) {
  edit_tier(kCold, [](auto& node) { node.latency = 50ms; });
  nodes["cold-0"].failures[get_fake_segment_id(kCold, 3)] = pb::TARGET_OUTCOME_OVERLOADED;
  nodes["cold-1"].failures[get_fake_segment_id(kCold, 4)] = pb::TARGET_OUTCOME_OVERLOADED;
  ReadSpec spec;
  spec.request.mutable_count();
  const Result<ReadResult> result = run_read(spec);
  EXPECT_TRUE(result->coverage.is_full());
  EXPECT_EQ(result->image_counts[kCold], 160);
}

TEST_F(ReadTest, ShortResultWidensOnceToEveryPartition) {
  set_manifest(make_fake_manifest(8));
  for (int index = 0; index < 8; ++index) nodes[fmt::format("hot-{}", index)].hits_per_segment = 0;
  EXPECT_EQ(run_read(make_search(TierSelection::kHotOnly))->statistics.partition_count,
            kFakePartitionCount);
  EXPECT_EQ(last_latency, 2ms);
}

TEST_F(ReadTest, FailedPartitionDoesNotCauseWidening) {
  edit_tier(kHot, [](auto& node) {
    node.hits_per_segment = 0;
    node.failures[get_fake_segment_id(kHot, 0)] = pb::TARGET_OUTCOME_OVERLOADED;
  });
  const Result<ReadResult> result = run_read(make_search(TierSelection::kHotOnly));
  EXPECT_TRUE(result->coverage.is_partial());
  EXPECT_EQ(result->statistics.attempt_count - result->statistics.extra_attempt_count, 1);
}

TEST_F(ReadTest, SearchThatIsTruncatedKeepsItsHitsAndIsNotRetried) {
  edit_tier(kCold, [](auto& node) {
    node.best_score = 1;
    node.failures[get_fake_segment_id(kCold, 0)] = pb::TARGET_OUTCOME_WORK_LIMIT;
  });
  const Result<ReadResult> result = run_read();
  EXPECT_EQ(describe_ranges(result), "1-900 partial work_limit, 901-1000 covered");
  EXPECT_EQ(result->images.at(0).tier, kCold);
  EXPECT_EQ(list_requests(kCold).size(), 1);
}

TEST_F(ReadTest, NodesAndRoundsShareOneAllowance) {
  set_manifest(make_fake_manifest(8));
  for (int index = 0; index < 8; ++index) {
    FakeNode& node = nodes[fmt::format("hot-{}", index)];
    node.hits_per_segment = 0;
    node.spent_work = kMinAllowance / 4;
  }
  const ReadStatistics statistics = run_read(make_search(TierSelection::kHotOnly))->statistics;
  std::multiset<std::uint64_t, std::greater<>> allowances;
  for (const auto& [name, node] : nodes) {
    for (const pb::ReadRequest& request : node.requests)
      allowances.insert(request.work_allowance());
  }
  ASSERT_GT(statistics.attempt_count, 4);
  EXPECT_EQ(*allowances.begin(), kMinAllowance);
  EXPECT_NEAR(std::accumulate(std::next(allowances.begin()), allowances.end(), 0.0),
              0.75 * kMinAllowance, statistics.attempt_count);
}

TEST_F(ReadTest, CappedSearchIsRepeatedOnlyIfAProductHasSeveralMerchants) {
  ReadSpec spec = make_search();
  spec.request.mutable_search()->set_group_by_product(true);
  spec.request.mutable_search()->set_max_per_merchant(1);
  EXPECT_EQ(run_read(spec)->images.size(), 10);
  EXPECT_EQ(list_requests(kHot).size(), 1);
  edit_tier(kHot, [](auto& node) { node.images_per_product = 2; });
  EXPECT_EQ(run_read(spec)->images.size(), 10);
  EXPECT_TRUE(std::ranges::any_of(list_requests(kCold), [](const pb::ReadRequest& request) {
    return request.search().limit() == 19;
  }));
}

TEST_F(ReadTest, CancelledReadStopsItsAttemptsAndNeverCallsBack) {
  edit_tier(kCold, [](auto& node) { node.latency = 15ms; });
  const auto read_id = start_read(make_search(), [](const auto&) { ADD_FAILURE(); });
  advance_time(5ms);
  coordinator.cancel_read(read_id.value(), now.steady);
  advance_time(1s);
  EXPECT_EQ(cancelled_ids, std::vector{list_requests(kCold).at(0).read_id()});
}

TEST_F(ReadTest, SlowerAttemptOfAHedgedReadIsCancelled) {
  edit_tier(kCold, [](auto& node) { node.latency = 50ms; });
  EXPECT_EQ(run_read()->statistics.extra_attempt_count, 1);
  EXPECT_EQ(cancelled_ids.size(), 1);
}

TEST_F(ReadTest, MerchantFilterSearchesEveryPartitionOnlyIfTheResultIsShort) {
  ReadSpec spec = make_search(TierSelection::kHotOnly);
  spec.request.mutable_search()->add_merchant_ids(7);
  EXPECT_EQ(run_read(spec)->statistics.partition_count, 1);
  edit_tier(kHot, [](auto& node) { node.hits_per_segment = 0; });
  EXPECT_EQ(run_read(spec)->statistics.partition_count, kFakePartitionCount);
}

TEST_F(ReadTest, MinScoreLimitsTheWideningOfAShortResult) {
  edit_tier(kHot, [](auto& node) { node.hits_per_segment = 0; });
  ReadSpec spec = make_search(TierSelection::kHotOnly);
  spec.min_score = 0.99;
  EXPECT_EQ(run_read(spec)->statistics.partition_count, 1);
  spec.min_score = -0.5;
  EXPECT_EQ(run_read(spec)->statistics.partition_count, kFakePartitionCount);
}

TEST_F(ReadTest, AutoReadsTheColdTierOnlyWithoutAHotMatch) {
  ReadSpec spec = make_search(TierSelection::kAuto);
  spec.match_score = 0.9F;
  EXPECT_EQ(describe_ranges(run_read(spec)), "1-900 not_requested, 901-1000 covered");
  EXPECT_TRUE(list_requests(kCold).empty());
  edit_tier(kHot, [](auto& node) { node.best_score = 0.89F; });
  EXPECT_EQ(describe_ranges(run_read(spec)), "1-900 covered, 901-1000 covered");
}

TEST_F(ReadTest, TimeFilterSkipsATierOnlyBeyondTheWatermarkTime) {
  ReadSpec spec = make_search();
  spec.request.mutable_search()->set_min_uploaded_at_ms(2001);
  EXPECT_TRUE(run_read(spec)->coverage.is_full());
  EXPECT_TRUE(list_requests(kCold).empty());
  spec.request.mutable_search()->set_min_uploaded_at_ms(2000);
  EXPECT_TRUE(run_read(spec)->coverage.is_full());
  EXPECT_FALSE(list_requests(kCold).empty());
}

TEST_F(ReadTest, LookupEndsWhenTheImageIsFound) {
  pause_tier(kCold);
  ReadSpec spec;
  spec.request.mutable_lookup();
  EXPECT_FALSE(run_read(spec)->images.empty());
  EXPECT_EQ(last_latency, 1ms);
}

TEST_F(ReadTest, ReleasedSegmentCausesANewPlanWithTheNewManifest) {
  edit_tier(kCold, [](auto& node) {
    node.failures[get_fake_segment_id(kCold, 0)] = pb::TARGET_OUTCOME_NOT_HELD;
  });
  pb::Manifest manifest = make_fake_manifest();
  manifest.set_watermark(950);
  manifest.mutable_cold()->mutable_partitions(0)->mutable_segments(0)->set_id(999);
  schedule_event(500us, [&] { set_manifest(manifest); });
  EXPECT_EQ(describe_ranges(run_read()), "1-950 covered, 951-1000 covered");
}

TEST(CoverageTest, UploadsDuringAPendingImportStartAtItsStartTime) {
  pb::Manifest manifest;
  manifest.set_first_time_ms(5000);
  pb::PendingImport& pending = *manifest.mutable_pending_import();
  pending.set_first_position(1);
  pending.set_last_position(800);
  pending.set_first_time_ms(10);
  pending.set_last_time_ms(20);
  pb::Job& job = *manifest.add_jobs();
  job.set_kind(pb::JOB_KIND_IMPORT);
  job.set_started_at_ms(7000);
  const Coverage coverage = compute_coverage(manifest, {.position = 900, .time_ms = 9000}, {});
  ASSERT_EQ(coverage.ranges.size(), 2);
  EXPECT_EQ(coverage.ranges[0].from_time_ms, 10);
  EXPECT_EQ(coverage.ranges[1].from_time_ms, 7000);
}

TEST_F(ReadTest, PendingImportIsMissing) {
  pb::Manifest manifest = make_fake_manifest();
  manifest.set_watermark(0);
  manifest.mutable_pending_import()->set_first_position(5);
  manifest.mutable_pending_import()->set_last_position(800);
  set_manifest(manifest);
  EXPECT_EQ(describe_ranges(run_read()),
            "1-4 covered, 5-800 missing import_pending, 801-1000 covered");
}

TEST_F(ReadTest, ReadPositionExcludesARecordOnlyUntilNodesHaveProbablyAppliedIt) {
  append_record();
  EXPECT_EQ(run_read()->coverage.read_position, 1000);
  append_record();
  advance_time(31ms);
  EXPECT_EQ(run_read()->coverage.read_position, 1002);
}

TEST_F(ReadTest, ReadPositionIsARecordBoundaryAtOrAfterEveryReflectedPosition) {
  pb::Manifest manifest = make_fake_manifest();
  manifest.mutable_cold()->mutable_partitions(0)->mutable_segments(0)->set_reflected_position(1005);
  append_record(10);
  append_record();
  set_manifest(manifest);
  EXPECT_EQ(run_read()->coverage.read_position, 1010);
}

TEST_F(ReadTest, ReadPositionDoesNotDecreaseBetweenHealthyNodes) {
  append_record();
  ReadSpec spec = make_search();
  spec.preferred_position = 1001;
  EXPECT_EQ(run_read(spec)->coverage.read_position, 1001);
}

TEST_F(ReadTest, LaggingColdTierLowersTheReadPositionAndIsThenLeftOut) {
  edit_tier(kCold, [](auto& node) { node.stalled_position = 1000; });
  append_record();
  advance_time(1500ms);
  EXPECT_EQ(describe_ranges(run_read()), "1-900 covered, 901-1000 covered");
  EXPECT_EQ(run_read(make_search(TierSelection::kHotOnly))->coverage.read_position, 1001);
  advance_time(1s);
  EXPECT_EQ(describe_ranges(run_read()), "1-900 missing lagging, 901-1001 covered");
  EXPECT_EQ(last_latency, 1ms);
}

TEST_F(ReadTest, ReadWaitsForMinPosition) {
  ReadSpec spec = make_search();
  spec.min_position = 1001;
  EXPECT_EQ(run_read(spec).status().code(), StatusCode::kDeadlineExceeded);
  EXPECT_LT(last_latency, 400ms);
  schedule_event(100ms, [&] { append_record(); });
  EXPECT_EQ(describe_ranges(run_read(spec)), "1-900 covered, 901-1001 covered");
}

TEST_F(ReadTest, ReadIsRefusedOnlyAfterTheFreshnessBound) {
  is_log_reachable = false;
  advance_time(3800ms);
  EXPECT_TRUE(run_read().ok());
  advance_time(200ms);
  EXPECT_EQ(run_read().status().code(), StatusCode::kUnavailable);
}

TEST_F(ReadTest, FreshnessIsCheckedAgainBeforeDelivery) {
  is_log_reachable = false;
  advance_time(3800ms);
  pause_tier(kCold);
  EXPECT_EQ(run_read().status().code(), StatusCode::kUnavailable);
}

TEST_F(ReadTest, LogTimeInAResponseExposesFrozenLocalClocks) {
  is_log_reachable = false;
  node_time_ms = now.boot_ms + 60'000;
  EXPECT_EQ(run_read().status().code(), StatusCode::kUnavailable);
}

TEST_F(ReadTest, GatewayThatStopsApplyingRecordsRefuses) {
  ++position;
  advance_time(4100ms);
  EXPECT_EQ(run_read().status().code(), StatusCode::kUnavailable);
}

TEST_F(ReadTest, WallClockJumpDelaysAReadUntilTheNextConfirmation) {
  now.wall_ms += 3'600'000;
  EXPECT_TRUE(run_read().ok());
  EXPECT_GE(last_latency, 50ms);
}

TEST_F(ReadTest, LaggingAndSilentColdTierGivesHotHitsAtEveryTimeout) {
  for (const auto timeout : {400ms, 2700ms, 3500ms, 4500ms, 10'000ms}) {
    edit_tier(kCold, [&](FakeNode& node) { node = {.stalled_position = position}; });
    advance_time(20s);
    append_record();
    advance_time(1900ms);
    edit_tier(kCold, [&](FakeNode& node) { node.paused_until = now.steady + 10s; });
    ReadSpec spec = make_search();
    spec.timeout = timeout;
    const Result<ReadResult> result = run_read(spec);
    ASSERT_TRUE(result.ok()) << "timeout_ms=" << timeout.count();
    EXPECT_TRUE(result->coverage.is_partial());
    EXPECT_EQ(result->coverage.ranges.back().outcome.status, RangeStatus::kCovered);
    EXPECT_EQ(result->images.size(), 10);
  }
}

TEST_F(ReadTest, CappedSearchCoversARangeOnlyAfterItWasRepeated) {
  ReadSpec spec = make_search();
  spec.request.mutable_search()->set_group_by_product(true);
  spec.request.mutable_search()->set_max_per_merchant(1);
  edit_tier(kHot, [](auto& node) {
    node.images_per_product = 2;
    node.hits_per_segment = 40;
  });
  edit_tier(kCold, [](auto& node) { node.latency = 350ms; });
  EXPECT_EQ(describe_ranges(run_read(spec)), "1-900 missing timeout, 901-1000 covered");
  EXPECT_TRUE(std::ranges::any_of(list_requests(kHot), [](const pb::ReadRequest& request) {
    return request.search().limit() == 19;
  }));

  advance_time(5s);
  schedule_event(200ms, [&] { pause_tier(kHot); });
  const Result<ReadResult> result = run_read(spec);
  EXPECT_EQ(describe_ranges(result), "1-900 missing timeout, 901-1000 partial timeout");
  EXPECT_EQ(result->images.size(), 10);
}

TEST_F(ReadTest, AutoDiscardsTheColdTierAfterALateHotMatch) {
  ReadSpec spec = make_search(TierSelection::kAuto);
  spec.match_score = 0.9F;
  edit_tier(kHot, [](auto& node) { node.latency = 160ms; });
  edit_tier(kCold, [](auto& node) { node.best_score = 1; });
  const Result<ReadResult> result = run_read(spec);
  EXPECT_EQ(describe_ranges(result), "1-900 not_requested, 901-1000 covered");
  EXPECT_EQ(std::ranges::count(result->images, kHot, &Image::tier), 10);
}

TEST_F(ReadTest, LookupOfAHiddenImageEndsLikeThatOfAnUnknownOne) {
  pause_tier(kCold);
  ReadSpec spec{.is_hidden = [](const Image&, LogPosition) { return true; }};
  spec.request.mutable_lookup();
  const Result<ReadResult> result = run_read(spec);
  EXPECT_TRUE(result->images.empty());
  EXPECT_EQ(describe_ranges(result), "1-900 missing timeout, 901-1000 covered");
  EXPECT_EQ(last_latency, 300ms);
}

}  // namespace
}  // namespace kestrel::query
