#include "roles/search_node/segment_table.h"

#include <gmock/gmock.h>

#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

using testing::ElementsAre;
using Runs = std::vector<index::RowChangeRun>;

// Avoids parse_text, whose first use on two threads ThreadSanitizer reports as a race.
pb::Segment make_segment(SegmentId segment_id) {
  pb::Segment segment;
  segment.set_id(segment_id);
  return segment;
}

// Passes the row changes of each batch to a callback.
class ObservedSegment final : public ServedSegment {
 public:
  ObservedSegment(SegmentId segment_id, std::function<void(const Runs&)> on_batch,
                  std::optional<PartitionId> partition_id = {})
      : ServedSegment(make_segment(segment_id), nullptr),
        on_batch_(std::move(on_batch)),
        partition_id_(partition_id) {}

  std::optional<PartitionId> get_appended_partition() const override { return partition_id_; }

 private:
  Status update_index(const RecordBatch& records, bool /*is_memory_full*/) override {
    Runs runs;
    for (const auto& record : records) record->append_runs(get_applied_position(), runs);
    on_batch_(runs);
    return {};
  }

  const std::function<void(const Runs&)> on_batch_;
  const std::optional<PartitionId> partition_id_;
};

class SegmentTableTest : public testing::Test {
 protected:
  SegmentTableTest() { table_.bootstrap(state_); }

  void join_segment(SegmentId segment_id, std::function<void(const Runs&)> on_batch) {
    ASSERT_OK(table_.join_segment(
        std::make_shared<ObservedSegment>(segment_id, std::move(on_batch)), {}));
  }

  void add_record(const std::string& write_text, std::size_t item_count = 1) {
    pb::Record record;
    *record.mutable_write() = parse_text<pb::Write>(write_text);
    record.set_first_position(state_.position + 1);
    record.set_last_position(state_.position += item_count);
    table_.add_record(record, state_);
  }

  NodeOptions options_{.tier = Tier::kCold, .thread_count = 2};
  SegmentTable table_{options_};
  log_client::LogState state_;
};

TEST_F(SegmentTableTest, SmallRecordsReachASegmentAsOneBatch) {
  std::vector<std::size_t> run_counts;
  join_segment(1, [&](const Runs& runs) { run_counts.push_back(runs.size()); });
  for (int index = 0; index < 100; ++index) {
    add_record("delete_images { ids: 1 }");
    add_record("delist_products { ids: 1 }");
  }
  EXPECT_EQ(table_.get_state().applied_position, 0);
  table_.apply_pending_batch();
  EXPECT_THAT(run_counts, ElementsAre(200));
  EXPECT_EQ(table_.get_state().applied_position, 200);
}

TEST_F(SegmentTableTest, RepeatedIdKeepsOnlyItsFirstPosition) {
  std::vector<std::pair<ProductId, LogPosition>> items;
  join_segment(1, [&](const Runs& runs) {
    for (const index::RowChangeRun& run : runs) {
      for (std::size_t index = 0; index < run.ids.size(); ++index) {
        items.emplace_back(run.ids[index], run.first_position + index);
      }
    }
  });
  add_record("delete_products { ids: [7, 8, 7, 7, 9, 8] }", 6);
  table_.apply_pending_batch();
  EXPECT_THAT(items, ElementsAre(std::pair(7, 1), std::pair(8, 2), std::pair(9, 5)));
}

TEST_F(SegmentTableTest, OneMerchantDeleteIsAppliedToSegmentsInParallel) {
  constexpr int kSegmentCount = 4;
  std::atomic<int> started_count = 0;
  for (int id = 1; id <= kSegmentCount; ++id) {
    join_segment(id, [&](const Runs&) {
      ++started_count;
      EXPECT_TRUE(wait_until([&] { return started_count == kSegmentCount; }));
    });
  }
  add_record("delete_merchants { ids: 1 }");
  table_.apply_pending_batch();
  EXPECT_EQ(started_count, kSegmentCount);
}

TEST_F(SegmentTableTest, SlowCatchUpDoesNotHoldUpTheLiveStream) {
  add_record("delete_merchants { ids: 1 }");
  table_.apply_pending_batch();
  std::atomic<int> batch_count = 0;
  std::jthread loader([&] {
    join_segment(1, [&](const Runs&) {
      if (++batch_count > 1) return;
      EXPECT_TRUE(wait_until([&] { return table_.get_state().applied_position == 2; }));
    });
  });
  ASSERT_TRUE(wait_until([&] { return batch_count == 1; }));
  add_record("delete_images { ids: 1 }");
  table_.apply_pending_batch();
  loader.join();
  EXPECT_EQ(table_.get_state().segments->at(1)->get_applied_position(), 2);
}

TEST_F(SegmentTableTest, JoiningSegmentReadsFromTheLogWhatWasFetchedWithoutItsVectors) {
  std::vector<LogPosition> reread_positions;
  options_.read_records = [&](const log_client::RecordRange& range, const auto& visit) {
    for (LogPosition position = range.after_position + 1; position <= range.through_position;
         ++position) {
      reread_positions.push_back(position);
      RETURN_IF_ERROR(visit(
          parse_text<pb::Record>(fmt::format("first_position: {0} last_position: {0}", position))));
    }
    return Status();
  };
  const auto join_partition = [&](SegmentId segment_id) {
    EXPECT_OK(table_.join_segment(std::make_shared<ObservedSegment>(
                                      segment_id, [](const Runs&) {}, 7),
                                  {}));
  };
  EXPECT_THAT(table_.select_partitions(), ElementsAre());
  std::jthread loader(join_partition, 1);
  // The response to a request that may have preceded the join.
  add_record("delete_images { ids: 1 }");
  table_.apply_pending_batch();
  EXPECT_TRUE(table_.get_state().segments->empty());
  ASSERT_TRUE(wait_until([&] { return !table_.select_partitions().empty(); }));
  loader.join();
  EXPECT_THAT(reread_positions, ElementsAre(1));

  EXPECT_THAT(table_.select_partitions(), ElementsAre(7));
  table_.remove_segment(1);
  EXPECT_THAT(table_.select_partitions(), ElementsAre());
}

}  // namespace
}  // namespace kestrel::search_node
