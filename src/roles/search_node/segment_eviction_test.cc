#include <gmock/gmock.h>

#include <numeric>

#include "cluster/delta/hot_delta.h"
#include "roles/search_node/delta_recorder.h"
#include "support/intercepted_store.h"
#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

using testing::Contains;
using testing::Not;

class EvictionTest : public SearchNodeFixture {
 protected:
  EvictionTest() : SearchNodeFixture(Tier::kHot) { options.retirement_delay = {}; }

  void commit_watermark(LogPosition watermark) {
    manifest.set_watermark(watermark);
    commit_manifest();
  }

  pb::SegmentStatus get_segment_status() const {
    const pb::NodeStatus status = get_status();
    return status.segments().empty() ? pb::SegmentStatus() : status.segments(0);
  }

  bool wait_for_eviction() const {
    return wait_until(
        [&] { return get_segment_status().evicted_position() == manifest.watermark(); });
  }

  pb::ReadRequest add_watermark(pb::ReadRequest request) const {
    request.set_watermark(manifest.watermark());
    return request;
  }

  std::uint64_t count_hot_images() const {
    return read_completely(add_watermark(make_request("count {}", state.position))).image_counts(0);
  }

  std::vector<ImageId> search_hot_images(ImageId image_id) const {
    return read_image_ids(add_watermark(make_search(image_id, state.position)));
  }
};

TEST_F(EvictionTest, HandedOffRowsLeaveMemoryWithoutTheStoreAndAgainAfterARestart) {
  start_node();
  std::filesystem::remove_all(directory.get_path() / "store");
  append_write("delete_images { ids: 500 }");
  append_write("delist_products { ids: 150 }");
  append_upload({kRowCount});
  commit_watermark(200);
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_TRUE(wait_for_eviction());
    // The deleted row stays while its mask is in the history, which a restart does not restore.
    EXPECT_EQ(get_segment_status().row_count(), kRowCount - 199 - start_count);
    EXPECT_EQ(get_segment_status().masked_row_count(), 1 - start_count);
    EXPECT_EQ(get_segment_status().evicted_row_count(), 200 + start_count);
    EXPECT_GT(get_segment_status().reusable_memory_bytes(), 200 * 80);
    EXPECT_GT(get_status().metrics().at("evicted_bytes_total"), 200 * 100);
    EXPECT_EQ(count_hot_images(), kRowCount - 200);
    EXPECT_THAT(search_hot_images(kRowCount), Contains(kRowCount));
    EXPECT_THAT(search_hot_images(500), Not(Contains(500)));
    EXPECT_THAT(search_hot_images(600), Not(Contains(600)));
    EXPECT_EQ(get_outcome(make_request("count {} watermark: 199", state.position)),
              pb::TARGET_OUTCOME_NOT_HELD);
    start_node();
  }
}

TEST_F(EvictionTest, SegmentThatUploadsHaveGrownGetsCells) {
  start_node();
  pb::Write write;
  for (MerchantId merchant_id = kRowCount; merchant_id < 6000; ++merchant_id) {
    pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
    change.set_merchant_id(merchant_id);
    change.set_mode(pb::MERCHANT_MODE_PUBLIC);
  }
  append_record(write, write.change_visibility().changes_size());
  std::vector<ImageId> image_ids(1000);
  for (ImageId first_id = kRowCount; first_id < 20'000; first_id += image_ids.size()) {
    std::iota(image_ids.begin(), image_ids.end(), first_id);
    append_upload(image_ids);
  }
  pb::ReadRequest request = make_search(image_ids.back(), state.position);
  request.mutable_search()->set_goal(pb::SEARCH_GOAL_EXACT_FIRST_HIT);
  request.mutable_search()->set_best_score(0.99F);
  // Without cells, the proof reads each of at least 5,000 nodes.
  EXPECT_TRUE(wait_until([&] { return read_completely(request).distance_count() < 2500; }));
  EXPECT_THAT(read_image_ids(request), Contains(image_ids.back()));
}

TEST_F(EvictionTest, RowsStayWhileAGatewayMayUseTheEarlierWatermark) {
  options.retirement_delay = std::chrono::hours(1);
  start_node();
  commit_watermark(200);
  stage_segment(2);
  // The manager has then run several times with the new watermark.
  ASSERT_TRUE(wait_until_served(2));
  EXPECT_EQ(count_images(state.position), kRowCount);
  EXPECT_EQ(get_segment_status().evicted_position(), 0);
}

TEST_F(EvictionTest, DeletedRowsLeaveMemoryWithoutAHandoff) {
  options.history_duration = {};
  start_node();
  for (ProductId id = 0; id < 25; ++id)
    append_write(fmt::format("delete_products {{ ids: {} }}", id));
  EXPECT_TRUE(wait_until([&] {
    node->finish_batch(/*is_caught_up=*/true);
    return get_segment_status().evicted_row_count() == 100;
  }));
  EXPECT_EQ(get_segment_status().row_count(), kRowCount - 100);
}

TEST_F(EvictionTest, WritesDuringEvictionsAreAllApplied) {
  start_node();
  ImageId step = 0;
  for (; get_segment_status().evicted_position() < 20 && step < 200; ++step) {
    append_upload({kRowCount + step});
    append_write(fmt::format("delete_images {{ ids: {} }}", kRowCount - 1 - step));
    commit_watermark(step + 1);
    ASSERT_EQ(count_hot_images(), kRowCount - step - 1);
    ASSERT_TRUE(step % 20 != 19 || wait_for_eviction());
  }
  EXPECT_EQ(get_segment_status().row_count() - get_segment_status().masked_row_count(),
            kRowCount - step);
}

TEST_F(EvictionTest, NodeWithoutMemoryForACopyEvicts) {
  start_node();
  ASSERT_TRUE(wait_until([&] { return get_segment_status().is_ready(); }));
  options.memory_limit_bytes = get_segment_status().memory_bytes() * 3 / 2;
  start_node();
  commit_watermark(200);
  EXPECT_TRUE(wait_for_eviction());
  EXPECT_EQ(get_segment_status().row_count(), kRowCount - 200);
  EXPECT_EQ(count_hot_images(), kRowCount - 200);
}

TEST(DeltaRecorderTest, DeltaEndsAtTheRowLimitAndStillAtTheInterval) {
  std::vector<LogPosition> end_positions;
  DeltaRecorder recorder(1, {}, 20'000, [&](const delta::HotDelta& delta) {
    end_positions.push_back(delta.through.position);
  });
  const std::vector<ImageRow> rows(1000);
  for (LogPosition position = 1000; position <= 30'000; position += 1000) {
    recorder.add_record({position}, {rows}, {}, 0);
  }
  EXPECT_THAT(end_positions, testing::ElementsAre(9000, 18'000, 20'000, 29'000));
}

class DeltaTest : public EvictionTest {
 protected:
  DeltaTest() {
    options.delta_interval = 10;
    options.read_records = [this](const log_client::RecordRange& range, const auto& visit) {
      if (range.with_vectors)
        replay_position_ = std::min(replay_position_.load(), range.after_position);
      return read_records(range, visit);
    };
  }

  // Leaves images 1, 9 and kRowCount + 1 hidden.
  void write_history() {
    append_upload({kRowCount, kRowCount + 1});
    append_write("delete_images { ids: 1 }");
    append_write("delist_products { ids: 2 }");
    append_write("delist_products { ids: 3 }");
    append_upload({20});
    append_write("delete_images { ids: 123456 }");
    while (state.position < kRowCount + 15) append_write("");
    append_write("relist_products { ids: 3 }");
    append_write(fmt::format("delete_images {{ ids: {} }}", kRowCount + 1));
    while (state.position < kRowCount + 35) append_write("");
    ASSERT_TRUE(wait_until([&] { return read_stored_delta(kRowCount + 20).ok(); }));
  }

  Result<delta::HotDelta> read_stored_delta(LogPosition after_position) {
    ASSIGN_OR_RETURN(const std::string bytes,
                     options.store->get_object(delta::make_delta_key(
                         get_layout().partitions(0).segments(0), after_position)));
    return delta::decode_delta(bytes);
  }

  void expect_restart_from(LogPosition position) {
    replay_position_ = UINT64_MAX;
    start_node();
    EXPECT_EQ(replay_position_, position);
    EXPECT_EQ(count_hot_images(), kRowCount);
    for (const ImageId id : {ImageId{1}, ImageId{9}, kRowCount + 1}) {
      EXPECT_THAT(search_hot_images(id), Not(Contains(id)));
    }
    for (const ImageId id : {ImageId{13}, ImageId{20}, kRowCount}) {
      EXPECT_THAT(search_hot_images(id), Contains(id));
    }
  }

  std::atomic<LogPosition> replay_position_ = UINT64_MAX;
};

TEST_F(DeltaTest, HoldsOnlyWhatChangedThePartition) {
  start_node();
  write_history();
  const delta::HotDelta delta = read_stored_delta(kRowCount).value();
  EXPECT_EQ(delta.through.position, kRowCount + 10);
  EXPECT_EQ(delta.rows.size(), 3);
  std::vector<std::uint64_t> ids;
  for (const delta::Change& change : delta.changes) ids.push_back(change.id);
  EXPECT_THAT(ids, testing::ElementsAre(1, 2, 3, 20));
}

TEST_F(DeltaTest, RestartReplaysOnlyTheEndOfTheLogWithoutTheStore) {
  start_node();
  write_history();
  std::filesystem::remove_all(directory.get_path() / "store");
  expect_restart_from(kRowCount + 30);
}

TEST_F(DeltaTest, NewReplicaReadsTheStore) {
  start_node();
  write_history();
  node.reset();
  std::filesystem::remove_all(options.cache_directory);
  expect_restart_from(kRowCount + 30);
}

TEST_F(DeltaTest, DamagedDeltaIsReplayedFromTheLogAndWrittenAgain) {
  start_node();
  write_history();
  node.reset();
  std::filesystem::remove_all(options.cache_directory);
  overwrite_file(directory.get_path() / "store" / fmt::format("index.{}.delta", kRowCount + 10));
  expect_restart_from(kRowCount + 10);
  EXPECT_TRUE(wait_until([&] { return read_stored_delta(kRowCount + 10).ok(); }));
}

TEST_F(DeltaTest, DeltasOfALostLogSuffixAreIgnored) {
  start_node();
  write_history();
  node.reset();
  for (pb::Record& record : records) record.set_time_ms(1);
  expect_restart_from(kRowCount);
}

TEST_F(DeltaTest, ReleasedSegmentLeavesNoFileAlthoughItsSavesWereQueued) {
  // The second save cannot write its file, and then blocks in the store, so the later ones queue.
  const auto is_released = std::make_shared<std::atomic<bool>>(false);
  const std::string file_name = fmt::format("{}.delta", kRowCount + 10);
  options.store = std::make_shared<InterceptedStore>(options.store, file_name, [is_released] {
    EXPECT_TRUE(wait_until([&] { return is_released->load(); }));
  });
  start_node();
  pb::Partition& partition = *get_layout().mutable_partitions(0);
  std::filesystem::create_directories(
      SegmentCache(options).get_delta_directory(partition.segments(0)) / file_name);
  while (state.position < kRowCount + 500) append_write("");
  partition.clear_replicas();
  commit_manifest();
  ASSERT_TRUE(wait_until([&] { return get_status().segments().empty(); }));
  *is_released = true;

  // Saves run in order, so a delta of another segment follows all of those.
  partition.add_replicas("node");
  partition.mutable_segments(0)->set_id(2);
  commit_manifest();
  while (state.position < kRowCount + 535) append_write("");
  ASSERT_TRUE(wait_until([&] { return read_stored_delta(kRowCount + 520).ok(); }));
  for (const auto& entry : std::filesystem::directory_iterator(options.cache_directory)) {
    EXPECT_THAT(entry.path().filename().string(), testing::StartsWith("2-"));
  }
}

// A documented limit: nodes trust every object of the store that has a valid checksum.
TEST_F(DeltaTest, AlteredDeltaInTheStoreRestoresADeletedImage) {
  start_node();
  write_history();
  node.reset();
  std::filesystem::remove_all(options.cache_directory);
  delta::HotDelta delta = read_stored_delta(kRowCount).value();
  delta.changes.erase(delta.changes.begin());
  ASSERT_OK(options.store->put_object(
      delta::make_delta_key(get_layout().partitions(0).segments(0), kRowCount),
      delta::encode_delta(delta)));
  start_node();
  EXPECT_THAT(search_hot_images(1), Contains(1));
}

TEST_F(DeltaTest, ChainContinuesThroughAnEvictionAndKeepsItsWatermark) {
  start_node();
  commit_watermark(200);
  ASSERT_TRUE(wait_for_eviction());
  // The index no longer has this row, so no delta has its delete.
  append_write("delete_images { ids: 100 }");
  write_history();
  options.retirement_delay = std::chrono::hours(1);
  start_node();
  EXPECT_EQ(count_hot_images(), kRowCount - 200 + 2);
  EXPECT_EQ(get_outcome(make_request("count {}", state.position)), pb::TARGET_OUTCOME_NOT_HELD);
}

}  // namespace
}  // namespace kestrel::search_node
