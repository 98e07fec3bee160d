// The memory of the applied records that a search node retains for joining segments.
#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/record/merchant_scan.h"
#include "index/hot/hot_index.h"
#include "roles/search_node/segment_table.h"
#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

class RecordObserver final : public ServedSegment {
 public:
  RecordObserver() : ServedSegment(pb::Segment(), hot::HotIndex::create_empty()) {}

  std::vector<std::weak_ptr<const DecodedRecord>> applied_records;

 private:
  Status update_index(const RecordBatch& records, bool /*is_memory_full*/) override {
    applied_records.insert(applied_records.end(), records.begin(), records.end());
    return {};
  }
};

TEST(RetainedRecordsTest, LateDeletionsAreRetainedWithinTheMemoryLimit) {
  constexpr std::size_t kImageCount = 100'000;
  constexpr LogPosition kDeletionCount = 20;
  NodeOptions options;
  options.memory_limit_bytes = 8 << 20;
  SegmentTable table(options);
  log_client::LogState state;
  table.bootstrap(state);
  const auto segment = std::make_shared<RecordObserver>();
  ASSERT_OK(table.join_segment(segment, {}));
  pb::Record record;
  record.mutable_write()->mutable_scan_page()->set_version(1);
  for (ImageId id = 1; id <= record::kMaxScanPageSize; ++id)
    record.mutable_write()->mutable_delete_images()->add_ids(id);
  while (state.position < kDeletionCount * kImageCount) {
    record.set_first_position(state.position + 1);
    record.set_last_position(state.position += record::kMaxScanPageSize);
    table.add_record(record, state);
    table.apply_pending_batch();
  }
  ASSERT_EQ(segment->applied_records.size(), state.position / record::kMaxScanPageSize);
  const std::size_t retained_bytes =
      record.SpaceUsedLong() *
      std::ranges::count_if(segment->applied_records,
                            [](const auto& applied) { return !applied.expired(); });
  EXPECT_LT(retained_bytes, options.memory_limit_bytes);
}

}  // namespace
}  // namespace kestrel::search_node
