// The history that a product's repeated delistings and relistings leave in a search node.
#include <gtest/gtest.h>

#include "index/common/row_history.h"
#include "index/hot/hot_index.h"
#include "roles/search_node/segment_table.h"
#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

constexpr std::uint64_t kRowCount = 10'000;
constexpr std::uint64_t kToggleCount = 400;

// Holds kRowCount images of product 1, and records the largest history.
class ToggledSegment final : public ServedSegment {
 public:
  explicit ToggledSegment(const std::shared_ptr<hot::HotIndex>& index)
      : ServedSegment(make_descriptor(), index), index_(*index) {
    std::vector<ImageRow> rows(kRowCount);
    for (std::uint64_t id = 0; id < kRowCount; ++id) {
      rows[id] = {.image_id = id, .product_id = 1, .position = id + 1, .vector = {0x3C00}};
    }
    EXPECT_OK(index_.append_rows(rows));
  }

  std::uint64_t peak_change_count = 0;

 private:
  static pb::Segment make_descriptor() {
    pb::Segment descriptor;
    descriptor.set_reflected_position(kRowCount);
    return descriptor;
  }

  Status update_index(const RecordBatch& records, bool /*is_memory_full*/) override {
    std::vector<index::RowChangeRun> runs;
    for (const auto& record : records) record->append_runs(get_applied_position(), runs);
    for (const index::RowChangeRun& run : runs) index_.apply_and_match(run);
    peak_change_count = std::max(peak_change_count, index::count_retained_row_changes());
    return {};
  }

  hot::HotIndex& index_;
};

Status read_toggles(const log_client::RecordRange& range,
                    const log_client::LogClient::RecordVisitor& visit) {
  for (LogPosition position = range.after_position + 1; position <= range.through_position;
       ++position) {
    pb::Record record;
    record.set_first_position(position);
    record.set_last_position(position);
    pb::Write& write = *record.mutable_write();
    (position % 2 == 1 ? write.mutable_delist_products() : write.mutable_relist_products())
        ->add_ids(1);
    RETURN_IF_ERROR(visit(record));
  }
  return {};
}

class ToggleHistoryTest : public testing::Test {
 protected:
  void join_at_position(LogPosition position) {
    state.position = position;
    table.bootstrap(state);
    ASSERT_OK(table.join_segment(segment, {}));
  }

  NodeOptions options{.read_records = read_toggles};
  SegmentTable table{options};
  log_client::LogState state;
  std::shared_ptr<ToggledSegment> segment =
      std::make_shared<ToggledSegment>(hot::HotIndex::create_empty());
};

TEST_F(ToggleHistoryTest, ReplayKeepsAFewChangesPerRow) {
  join_at_position(kRowCount + 20);
  EXPECT_GT(segment->peak_change_count, kRowCount);
  EXPECT_LE(segment->peak_change_count, 4 * kRowCount);
}

TEST_F(ToggleHistoryTest, NodeThatCatchesUpExpiresPositionsEarly) {
  join_at_position(kRowCount);
  ASSERT_OK(read_toggles({kRowCount, kRowCount + kToggleCount}, [&](const pb::Record& record) {
    state.position = record.last_position();
    if (table.add_record(record, state)) table.apply_pending_batch();
    return Status();
  }));
  table.apply_pending_batch();
  EXPECT_LT(segment->peak_change_count, 3'100'000);
  EXPECT_GT(table.get_oldest_readable_position(), kRowCount);
}

}  // namespace
}  // namespace kestrel::search_node
