// Runs a node with real indexes and a directory store on a log that the test holds in memory.
#include "roles/search_node/search_node.h"

#include <gmock/gmock.h>

#include <numeric>

#include "roles/search_node/cold_segment.h"
#include "roles/search_node/hot_segment.h"
#include "roles/search_node/read_executor.h"
#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class BothTiersTest : public SearchNodeFixture, public testing::WithParamInterface<Tier> {
 protected:
  BothTiersTest() : SearchNodeFixture(GetParam()) {}

  static std::size_t get_version_offset() { return GetParam() == Tier::kHot ? 8 : 16; }

  void expect_corrupt_object_report() {
    create_node();
    EXPECT_TRUE(wait_until([&] {
      const pb::NodeStatus status = get_status();
      return status.segments_size() == 1 && status.segments(0).is_object_corrupt();
    }));
    EXPECT_FALSE(get_status().is_ready());
  }
};
INSTANTIATE_TEST_SUITE_P(, BothTiersTest, testing::Values(Tier::kHot, Tier::kCold),
                         [](const auto& info) {
                           return info.param == Tier::kHot ? "Hot" : "Cold";
                         });

class HotNodeTest : public SearchNodeFixture {
 protected:
  HotNodeTest() : SearchNodeFixture(Tier::kHot) {}
};

class ColdNodeTest : public SearchNodeFixture {
 protected:
  ColdNodeTest() : SearchNodeFixture(Tier::kCold) {}
};

TEST_P(BothTiersTest, ReturnsOnlyHitsThatBeatTheSeedsAndPrunesTargetsBeyondTheirBound) {
  start_node();
  pb::ReadRequest request = make_search(10, state.position);
  pb::SearchOperation& search = *request.mutable_search();
  search.set_limit(2);
  search.set_group_by_product(true);
  const auto list_product_ids = [&] {
    std::vector<ProductId> ids;
    const pb::ReadResponse response = read_completely(request);
    for (const pb::Image& image : response.images()) ids.push_back(image.product_id());
    return ids;
  };
  ASSERT_EQ(list_product_ids().size(), 2);
  const float best_score = read_completely(request).images(0).score();
  for (const ProductId product_id : {9998, 9999}) {
    search.add_seed_keys(product_id);
    search.add_seed_scores(best_score);
  }
  EXPECT_THAT(list_product_ids(), ElementsAre(2)) << "a tie is for the gateway to decide";
  search.set_seed_keys(0, 2);
  search.set_seed_scores(0, best_score + 0.01F);
  EXPECT_THAT(list_product_ids(), ElementsAre());

  request.mutable_targets(0)->set_max_score(best_score);
  EXPECT_EQ(read_completely(request).pruned_target_count(), 0);
  request.mutable_targets(0)->set_max_score(best_score - 0.01F);
  const pb::ReadResponse response = read_completely(request);
  EXPECT_EQ(response.pruned_target_count(), 1);
  EXPECT_EQ(response.distance_count(), 0);
  EXPECT_THAT(response.outcomes(), ElementsAre(pb::TARGET_OUTCOME_COMPLETE));
}

TEST_P(BothTiersTest, SearchesForTheGoalOfTheRequest) {
  start_node();
  pb::ReadRequest request = make_search(10, state.position);
  pb::SearchOperation& search = *request.mutable_search();
  search.set_limit(2);
  const pb::ReadResponse without_goal = read_completely(request);
  ASSERT_EQ(without_goal.images_size(), 2);
  EXPECT_EQ(without_goal.sufficient_best_scores_size(), 0);

  search.set_goal(pb::SEARCH_GOAL_HITS);
  EXPECT_EQ(read_completely(request).images_size(), 2);
  EXPECT_EQ(read_completely(request).sufficient_best_scores_size(), request.targets_size());

  search.set_goal(pb::SEARCH_GOAL_BEST_MATCH);
  search.set_best_score(without_goal.images(1).score());
  const pb::ReadResponse response = read_completely(request);
  ASSERT_GE(response.images_size(), 1);
  EXPECT_EQ(response.images(0).image_id(), without_goal.images(0).image_id());
  // Besides better rows, it returns only those that are nearly as good as best_score.
  search.set_best_score((without_goal.images(0).score() + 0.99F) / 2);
  EXPECT_EQ(read_completely(request).images_size(), 1);
}

TEST_P(BothTiersTest, ReadsMasksListingsAndRulesAtExactlyReadPosition) {
  start_node();
  const std::vector<std::pair<ImageId, std::string>> removals = {
      {10, "delete_images { ids: 10 }"},
      {20, "delete_products { ids: 5 }"},
      {30, "delist_products { ids: 7 }"},
      {40, "change_visibility { changes { merchant_id: 10 block_buyers: 1 } }"},
      {50, "delete_merchants { ids: 12 }"}};
  for (const auto& [image_id, write] : removals) {
    const LogPosition position = append_write(write);
    EXPECT_THAT(search_image_ids(image_id, position - 1), Contains(image_id)) << write;
    EXPECT_THAT(search_image_ids(image_id, position), Not(Contains(image_id))) << write;
  }
  EXPECT_THAT(search_image_ids(30, append_write("relist_products { ids: 7 }")), Contains(30));
}

TEST_P(BothTiersTest, UploadMasksOlderCopies) {
  start_node();
  const LogPosition position = append_upload({10, 11, 11});
  EXPECT_EQ(count_images(position - 3), kRowCount);
  EXPECT_EQ(count_images(position), GetParam() == Tier::kHot ? kRowCount : kRowCount - 2);
}

TEST_P(BothTiersTest, ProductHasItsOldImagesBeforeAReplacementAndTheNewOnesAtIt) {
  start_node();
  const auto list_image_ids = [&](const std::string& fields, LogPosition position) {
    const pb::ReadResponse response =
        submit_read(make_request("list { product_id: 5 " + fields + " }", position)).get().value();
    std::vector<ImageId> image_ids;
    for (const pb::Image& image : response.images()) image_ids.push_back(image.image_id());
    return image_ids;
  };
  auto write = parse_text<pb::Write>(
      "upload_images { image_ids: [9000, 21, 30] product_ids: [5, 5, 5] merchant_ids: [1, 1, 1] "
      "replaces_product: true }");
  for (const ImageId image_id : {20, 21, 30})
    *write.mutable_upload_images()->mutable_vectors() +=
        view_array_bytes(make_row(image_id).vector);
  const LogPosition position = append_record(write, 3);

  EXPECT_THAT(list_image_ids("limit: 9", position - 3), ElementsAre(20, 21, 22, 23));
  EXPECT_THAT(list_image_ids("limit: 2 min_image_id: 21", position - 3), ElementsAre(21, 22));
  const auto expected_ids =
      GetParam() == Tier::kHot ? std::vector<ImageId>{21, 30, 9000} : std::vector<ImageId>();
  EXPECT_EQ(list_image_ids("limit: 9", position), expected_ids);
  EXPECT_EQ(count_images(position), kRowCount - 5 + expected_ids.size());
}

TEST_P(BothTiersTest, RestartReusesCacheAndReplaysMasks) {
  start_node();
  append_write("delete_images { ids: 1 }");
  node.reset();
  const LogPosition position = append_write("delete_images { ids: 2 }");
  std::filesystem::remove_all(directory.get_path() / "store");
  ASSERT_OK(write_file_atomically(options.cache_directory / "999-0123456789abcdef.index", "stale"));
  start_node();

  EXPECT_EQ(count_images(state.position), kRowCount - 2);
  EXPECT_EQ(get_outcome(make_search(1, position)), pb::TARGET_OUTCOME_POSITION_EXPIRED);
  EXPECT_EQ(list_cached_files().size(), 1);
}

TEST_P(BothTiersTest, SegmentThatLoadsDuringWritesMissesNone) {
  std::promise<void> replay_started;
  std::promise<void> writes_finished;
  options.read_records = [&](const auto& range, const auto& visit) {
    replay_started.set_value();
    writes_finished.get_future().wait();
    return read_records(range, visit);
  };
  append_write("delete_images { ids: 0 }");
  create_node();
  replay_started.get_future().wait();
  for (ImageId image_id = 1; image_id < kRowCount / 2; ++image_id) {
    if (image_id == kRowCount / 4) writes_finished.set_value();
    append_write(fmt::format("delete_images {{ ids: {} }}", image_id));
  }
  ASSERT_TRUE(wait_until_served(1));
  EXPECT_EQ(count_images(state.position), kRowCount / 2);
  EXPECT_EQ(count_images(state.position - 300), kRowCount / 2 + 300);
}

TEST_P(BothTiersTest, RepeatedIdsOfOneWriteAreMaskedOnce) {
  start_node();
  const auto write = parse_text<pb::Write>("delete_merchants { ids: [3, 3, 5, 3, 5, 7] }");
  const LogPosition position = append_record(write, 6);
  EXPECT_EQ(count_images(position - 6), kRowCount);
  EXPECT_EQ(count_images(position), kRowCount - 12);
}

TEST_P(BothTiersTest, MerchantMaskSparesOnlyThatMerchantsKeptProducts) {
  start_node();
  // Each merchant has the 4 images of the product with its own ID.
  const auto write = parse_text<pb::Write>(
      "delete_merchants { ids: [3, 5, 7, 5, 9] } kept_products { merchant_id: 5 product_ids: "
      "[3, 5] } kept_products { merchant_id: 7 product_ids: 8 }");
  const LogPosition position = append_record(write, 5);
  EXPECT_EQ(count_images(position - 5), kRowCount);
  EXPECT_EQ(count_images(position), kRowCount - 12);
  EXPECT_THAT(search_image_ids(20, position), Contains(20));
  EXPECT_EQ(count_images(append_write("delete_merchants { ids: 5 }")), kRowCount - 16);
}

TEST_P(BothTiersTest, LargeRecordReachesEverySegment) {
  start_node();
  stage_segment(2);
  ASSERT_TRUE(wait_until_served(2));
  pb::Write write;
  for (ImageId image_id = 0; image_id < 500; ++image_id)
    write.mutable_delete_images()->add_ids(image_id);
  const LogPosition position = append_record(write, 500);
  EXPECT_EQ(count_images(position, 1), kRowCount - 500);
  EXPECT_EQ(count_images(position, 2), kRowCount - 500);
}

TEST_P(BothTiersTest, ReadWaitsForItsPosition) {
  start_node();
  auto response = submit_read(make_request("count {}", state.position + 1));
  EXPECT_EQ(response.wait_for(30ms), std::future_status::timeout);
  append_write("delete_images { ids: 1 }");
  EXPECT_THAT(response.get().value().image_counts(), ElementsAre(kRowCount - 1));
}

TEST_P(BothTiersTest, UnappliedPositionIsLagging) {
  start_node();
  EXPECT_EQ(get_outcome(make_request("count {} timeout_us: 1000", state.position + 1)),
            pb::TARGET_OUTCOME_LAGGING);
}

TEST_P(BothTiersTest, ExpiredReadDoesNotRun) {
  start_node();
  pb::ReadRequest request = make_search(1, state.position);
  request.set_timeout_us(0);
  EXPECT_EQ(get_outcome(request), pb::TARGET_OUTCOME_TIMEOUT);
}

TEST_P(BothTiersTest, FullQueueIsOverloaded) {
  options.queue_limit = 0;
  start_node();
  EXPECT_EQ(get_outcome(make_request("count {}", state.position)), pb::TARGET_OUTCOME_OVERLOADED);
}

TEST_P(BothTiersTest, OutcomeIsPerTarget) {
  start_node();
  const auto response =
      submit_read(make_request("count {} targets { segment_id: 9 }", state.position)).get();
  EXPECT_THAT(response->outcomes(),
              ElementsAre(pb::TARGET_OUTCOME_COMPLETE, pb::TARGET_OUTCOME_NOT_HELD));
}

TEST_P(BothTiersTest, SearchBeyondItsAllowanceCompletesOnAnIdleNode) {
  start_node();
  pb::ReadRequest request = make_search(1, state.position);
  request.mutable_search()->set_limit(1000);
  const auto expected = submit_read(request).get();
  request.set_work_allowance(0);
  const auto response = submit_read(request).get();
  EXPECT_THAT(response->outcomes(), ElementsAre(pb::TARGET_OUTCOME_COMPLETE));
  EXPECT_EQ(response->images_size(), expected->images_size());
  EXPECT_EQ(get_status().metrics().at("reads_over_allowance_total"), 1);
}

TEST_P(BothTiersTest, SearchThatIsStoppedAtACheckpointIsIncompleteAndLeavesTheSegmentIntact) {
  commit_manifest();
  SegmentTable table(options);
  table.bootstrap(state);
  const Path path = directory.get_path() / "built.index";
  const pb::Segment& descriptor = get_layout().partitions(0).segments(0);
  ASSERT_OK(table.join_segment(
      options.tier == Tier::kHot
          ? std::make_shared<ServedSegment>(descriptor, hot::HotIndex::load_snapshot(path).value())
          : open_cold_segment(descriptor, path).value(),
      {}));
  pb::ReadRequest request = make_search(1, state.position);
  request.mutable_search()->set_limit(1000);
  index::WorkBudget budget(Deadline::max(), [](index::WorkUnits work) {
    return work > 0 ? absl::CancelledError("stopped") : Status();
  });
  EXPECT_THAT(execute_read(options.tier, table, request, budget).outcomes(),
              ElementsAre(pb::TARGET_OUTCOME_TIMEOUT));
  index::WorkBudget unlimited_budget;
  EXPECT_THAT(execute_read(options.tier, table, request, unlimited_budget).outcomes(),
              ElementsAre(pb::TARGET_OUTCOME_COMPLETE));
}

TEST_P(BothTiersTest, BurstOfSearchesFromAnEventLoopHasTheResultsOfSingleOnes) {
  start_node();
  std::vector<std::future<Result<pb::ReadResponse>>> responses;
  rpc::EventLoop loop;
  loop.run_and_wait([&] {
    for (ImageId image_id = 0; image_id < 60; ++image_id) {
      pb::ReadRequest request = make_search(image_id, state.position);
      if (image_id % 5 == 0) request.set_work_allowance(0);
      responses.push_back(submit_read(request));
    }
  });
  for (ImageId image_id = 0; image_id < responses.size(); ++image_id) {
    const pb::ReadResponse response = responses[image_id].get().value();
    EXPECT_THAT(response.outcomes(), ElementsAre(pb::TARGET_OUTCOME_COMPLETE));
    std::vector<ImageId> image_ids;
    for (const pb::Image& image : response.images()) image_ids.push_back(image.image_id());
    EXPECT_EQ(image_ids, search_image_ids(image_id, state.position));
  }
}

TEST_P(BothTiersTest, MalformedSearchIsRejected) {
  start_node();
  const auto response = submit_read(make_request("search { vector: 'x' limit: 1 }", 0)).get();
  EXPECT_TRUE(absl::IsInvalidArgument(response.status()));
}

TEST_P(BothTiersTest, PositionBeforeHistoryIsExpired) {
  options.history_duration = 0s;
  start_node();
  const LogPosition position = append_write("delete_images { ids: 1 }");
  ASSERT_TRUE(wait_until([&] {
    node->finish_batch(/*is_caught_up=*/true);
    return get_outcome(make_search(1, position - 1)) == pb::TARGET_OUTCOME_POSITION_EXPIRED;
  }));
  EXPECT_EQ(count_images(position), kRowCount - 1);
}

TEST_P(BothTiersTest, LookupAndListIncludeDelistedImages) {
  start_node();
  append_write("delist_products { ids: 2 }");
  const LogPosition position = append_write("delete_images { ids: 10 }");
  const auto lookup = submit_read(make_request("lookup { image_id: 9 }", position)).get();
  ASSERT_EQ(lookup->images_size(), 1);
  EXPECT_TRUE(lookup->images(0).is_delisted());
  EXPECT_EQ(lookup->images(0).vector().size(), sizeof(HalfVector));
  EXPECT_THAT(
      read_image_ids(make_request("list { merchant_id: 2 min_image_id: 9 limit: 5 }", position)),
      ElementsAre(9, 11));
}

TEST_P(BothTiersTest, RetiredSegmentFollowsLogUntilItIsReleased) {
  options.retirement_delay = 1h;
  start_node();
  get_layout().clear_partitions();
  commit_manifest();
  EXPECT_EQ(count_images(append_write("delete_images { ids: 1 }")), kRowCount - 1);
}

TEST_P(BothTiersTest, ReleaseFreesSegmentAndFile) {
  options.retirement_delay = 0s;
  start_node();
  get_layout().clear_partitions();
  commit_manifest();
  ASSERT_TRUE(wait_until([&] { return get_status().segments().empty(); }));
  EXPECT_TRUE(list_cached_files().empty());
  EXPECT_EQ(get_outcome(make_search(1, state.position)), pb::TARGET_OUTCOME_NOT_HELD);
}

TEST_P(BothTiersTest, CorruptCachedFileIsFetchedAgainAtStart) {
  start_node();
  node.reset();
  overwrite_file(list_cached_files().at(0));
  start_node();
  EXPECT_THAT(search_image_ids(1, state.position), Contains(1));
}

TEST_P(BothTiersTest, CorruptStoreObjectIsReported) {
  overwrite_file(directory.get_path() / "store" / "index");
  expect_corrupt_object_report();
}

TEST_P(BothTiersTest, StoreObjectOfUnknownFormatIsReported) {
  const std::string bytes(8192, 'x');
  ASSERT_OK(options.store->put_object("index", bytes));
  pb::ObjectReference& object =
      *get_layout().mutable_partitions(0)->mutable_segments(0)->mutable_index_file();
  object.set_size_bytes(bytes.size());
  object.set_checksum(compute_checksum(bytes));
  expect_corrupt_object_report();
}

TEST_P(BothTiersTest, FileOfALaterVersionIsKeptAndNotReportedCorrupt) {
  std::string bytes = options.store->get_object("index").value();
  bytes[get_version_offset()] = 99;
  ASSERT_OK(options.store->put_object("index", bytes));
  get_layout().mutable_partitions(0)->mutable_segments(0)->mutable_index_file()->set_checksum(
      compute_checksum(bytes));
  for (int start_count = 0; start_count < 2; ++start_count) {
    create_node();
    ASSERT_TRUE(wait_until(
        [&] { return (*get_status().mutable_metrics())["segments_with_unknown_version"] == 1; }));
    const pb::NodeStatus status = get_status();
    EXPECT_FALSE(status.is_ready());
    EXPECT_FALSE(status.segments(0).is_object_corrupt());
    EXPECT_EQ(status.metrics().at("segment_load_failures_total"), 0);
    EXPECT_EQ(list_cached_files().size(), 1);
    std::filesystem::remove_all(directory.get_path() / "store");  // A download would now fail.
  }
}

TEST_P(BothTiersTest, DamagedVersionOfACachedFileIsRepaired) {
  start_node();
  node.reset();
  ASSERT_OK(File::open(list_cached_files().at(0), O_WRONLY)->write_at(get_version_offset(), "c"));
  start_node();
  EXPECT_THAT(search_image_ids(1, state.position), Contains(1));
}

TEST_F(ColdNodeTest, CorruptPageIsNotCoveredAndIsRepaired) {
  start_node();
  const LogPosition position = append_write("delete_images { ids: 1 }");
  overwrite_file(list_cached_files().at(0));
  EXPECT_EQ(get_outcome(make_search(1, position)), pb::TARGET_OUTCOME_CORRUPT);
  ASSERT_TRUE(wait_until_served(1));
  EXPECT_THAT(search_image_ids(1, position), testing::AllOf(Contains(2), Not(Contains(1))));
}

TEST_F(HotNodeTest, SnapshotLoadsFromTheStoreIfTheDiskIsShort) {
  // The disk must keep room for this file of another node.
  manifest.mutable_cold()->add_partitions()->add_segments()->mutable_index_file()->set_size_bytes(
      1ULL << 60);
  start_node();
  EXPECT_THAT(search_image_ids(1, state.position), Contains(1));
  EXPECT_THAT(list_cached_files(), testing::IsEmpty());
  node.reset();
  overwrite_file(directory.get_path() / "store" / "index");
  create_node();
  EXPECT_TRUE(wait_until([&] {
    const pb::NodeStatus status = get_status();
    return status.segments_size() == 1 && status.segments(0).is_object_corrupt();
  }));
}

TEST_F(HotNodeTest, AnswersOnlyAboveWatermark) {
  get_layout().mutable_partitions(0)->mutable_segments(0)->set_after_position(50);
  start_node();
  const auto response = submit_read(make_request("count {} watermark: 100", state.position)).get();
  EXPECT_THAT(response->image_counts(), ElementsAre(kRowCount - 100));
  EXPECT_EQ(get_outcome(make_request("count {} watermark: 49", state.position)),
            pb::TARGET_OUTCOME_NOT_HELD);
}

TEST_F(HotNodeTest, SnapshotThatEndsInsideRecordGetsItsRemainingRows) {
  std::vector<ImageId> image_ids(kRowCount + 3);
  std::iota(image_ids.begin(), image_ids.end(), 0);
  records.clear();
  state.position = 0;
  const LogPosition position = append_upload(image_ids);
  start_node();
  EXPECT_EQ(count_images(position + 1), kRowCount + 3);
  EXPECT_TRUE(wait_until([&] { return get_status().is_ready(); }));
  EXPECT_EQ(get_status().segments(0).row_count(), kRowCount + 3);
}

TEST_F(HotNodeTest, RestartedSegmentAnswersCompletelyBeforeItsReplayedRowsAreLinked) {
  std::vector<ImageId> image_ids(16'000);
  std::iota(image_ids.begin(), image_ids.end(), kRowCount);
  append_upload(image_ids);
  append_write("change_visibility { changes { merchant_id: 2000 mode: MERCHANT_MODE_PUBLIC } }");
  SegmentTable table(options);
  table.bootstrap(state);
  const auto segment = std::make_shared<HotSegment>(
      parse_text<pb::Segment>(fmt::format("id: 1 reflected_position: {}", kRowCount)), 1,
      routing::Router::create(get_layout().routing()).value(), hot::HotIndex::create_empty());
  ASSERT_OK(table.join_segment(segment, {}));
  const auto expect_exact_hit = [&] {
    index::WorkBudget budget;
    pb::ReadResponse response =
        execute_read(Tier::kHot, table, make_search(8001, state.position), budget);
    unpack_hits(response);
    EXPECT_THAT(response.outcomes(), ElementsAre(pb::TARGET_OUTCOME_COMPLETE));
    ASSERT_GT(response.images_size(), 0);
    EXPECT_EQ(response.images(0).image_id(), 8001);
  };
  EXPECT_GE(segment->get_unlinked_row_count(), 2000);
  EXPECT_FALSE(segment->is_ready()) << "gateways must prefer another replica";
  expect_exact_hit();

  table.link_backlog(*segment, {});
  EXPECT_EQ(segment->get_unlinked_row_count(), 0);
  EXPECT_TRUE(segment->is_ready());
  expect_exact_hit();
}

TEST_F(HotNodeTest, StagedSplitDividesUploadsWhileParentGetsAll) {
  start_node();
  *manifest.add_jobs() = parse_text<pb::Job>(fmt::format(R"(staged_hot {{
      routing {{ root_id: 1 nodes {{ id: 1 child_ids: [2, 3] }} }}
      partitions {{ id: 2 replicas: "node" segments {{ id: 2 reflected_position: {0} }} }}
      partitions {{ id: 3 replicas: "node" segments {{ id: 3 reflected_position: {0} }} }} }})",
                                                         kRowCount));
  commit_manifest();
  std::vector<ImageId> image_ids(100);
  std::iota(image_ids.begin(), image_ids.end(), kRowCount);
  const LogPosition position = append_upload(image_ids);
  ASSERT_TRUE(wait_until_served(2) && wait_until_served(3));

  EXPECT_EQ(count_images(position, 1), kRowCount + 100);
  EXPECT_EQ(count_images(position, 2) + count_images(position, 3), 100);
  EXPECT_NEAR(count_images(position, 2), 50, 25);
}

}  // namespace
}  // namespace kestrel::search_node
