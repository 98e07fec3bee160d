#include "cluster/delta/hot_delta.h"

#include <gmock/gmock.h>

#include <map>

#include "base/file.h"
#include "support/status_assertions.h"

namespace kestrel::delta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The record that ends at position p has time 10 * p.
HotDelta make_delta(LogPosition after_position, LogPosition through_position) {
  return {
      .index_checksum = 7,
      .after = {after_position, static_cast<TimeMs>(10 * after_position)},
      .through = {through_position, static_cast<TimeMs>(10 * through_position)},
      .evicted_position = 3,
      .rows = {{.image_id = 1, .product_id = 2, .merchant_id = 3, .position = after_position + 1}},
      .changes = {{2, through_position, RowChange::kDelistProduct}}};
}

TEST(HotDeltaTest, MatchesTheGoldenFile) {
  const std::string bytes = read_file(KESTREL_TEST_DATA "/hot_delta_v1.bin").value();
  EXPECT_EQ(decode_delta(bytes).value(), make_delta(100, 200));
  EXPECT_EQ(encode_delta(make_delta(100, 200)), bytes);
}

TEST(HotDeltaTest, MatchesTheGoldenFileWithTerms) {
  HotDelta expected = make_delta(100, 200);
  expected.after.term = 5;
  expected.through.term = 6;
  const std::string bytes = read_file(KESTREL_TEST_DATA "/hot_delta_v2.bin").value();
  EXPECT_EQ(decode_delta(bytes).value(), expected);
  EXPECT_EQ(encode_delta(expected), bytes);
}

TEST(HotDeltaTest, MatchesTheGoldenFileWithAttributes) {
  HotDelta expected = make_delta(100, 200);
  expected.after.term = 5;
  expected.through.term = 6;
  expected.rows[0].attribute_id =
      expected.attributes.add_values({{{0, AttributeKind::kInteger, 0, 990}}});
  expected.attribute_changes = {
      {2, 150, {{0, AttributeKind::kUnset, 0, 0}, {1, AttributeKind::kBoolean, 0, 1}}}};
  const std::string bytes = read_file(KESTREL_TEST_DATA "/hot_delta_v3.bin").value();
  EXPECT_EQ(decode_delta(bytes).value(), expected);
  EXPECT_EQ(encode_delta(expected), bytes);
  expected.rows[0].attribute_id = 2;
  EXPECT_TRUE(absl::IsDataLoss(decode_delta(encode_delta(expected)).status()));
}

TEST(HotDeltaTest, RejectsEveryDamagedByteAndTruncation) {
  const std::string bytes = encode_delta(make_delta(100, 200));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(decode_delta(damaged).status())) << index;
    EXPECT_TRUE(absl::IsDataLoss(decode_delta(bytes.substr(0, index)).status())) << index;
  }
}

TEST(HotDeltaTest, DecodesOneRow) {
  HotDelta delta = make_delta(100, 200);
  delta.rows.resize(20);
  for (std::size_t index = 0; index < delta.rows.size(); ++index)
    delta.rows[index].position = delta.rows[index].image_id = 102 + 2 * index;
  std::string bytes = encode_delta(delta);
  for (const ImageRow& row : delta.rows) {
    EXPECT_EQ(decode_row(bytes, row.position).value(), row);
    EXPECT_TRUE(absl::IsNotFound(decode_row(bytes, row.position + 1).status()));
  }
  bytes.back() ^= 1;
  EXPECT_TRUE(absl::IsDataLoss(decode_row(bytes, 102).status()));
}

TEST(HotDeltaTest, RejectsARowOutsideItsRange) {
  HotDelta delta = make_delta(100, 200);
  for (const LogPosition position : {100, 201}) {
    delta.rows[0].position = position;
    EXPECT_TRUE(absl::IsDataLoss(decode_delta(encode_delta(delta)).status()));
  }
}

class ChainTest : public testing::Test {
 protected:
  ChainTest() {
    snapshot_.set_through_position(100);
    snapshot_.mutable_index_file()->set_checksum(7);
    for (const LogPosition position : {100, 200, 300}) {
      deltas_[position] = make_delta(position, position + 100);
    }
  }

  std::vector<LogPosition> read_end_positions(LogPosition max_position = 1000) {
    const ChainSource source{.read_delta = [&](LogPosition position) -> Result<HotDelta> {
                               if (!deltas_.contains(position))
                                 return absl::NotFoundError("no delta");
                               return deltas_.at(position);
                             },
                             .read_records =
                                 [&](const log_client::RecordRange& range, const auto& visit) {
                                   if (range.through_position <= trimmed_position_)
                                     return absl::UnavailableError("the store is down");
                                   pb::Record record;
                                   record.set_last_position(range.through_position);
                                   record.set_time_ms(10 * range.through_position);
                                   return visit(record);
                                 },
                             .max_position = max_position};
    std::vector<LogPosition> positions;
    EXPECT_OK(read_chain(snapshot_, source, [&](const HotDelta& delta) {
      positions.push_back(delta.through.position);
      return Status();
    }));
    return positions;
  }

  pb::Segment snapshot_;
  LogPosition trimmed_position_ = 0;
  std::map<LogPosition, HotDelta> deltas_;
};

TEST_F(ChainTest, EndsAtAGapOrAtTheMaximumPosition) {
  EXPECT_THAT(read_end_positions(), ElementsAre(200, 300, 400));
  EXPECT_THAT(read_end_positions(399), ElementsAre(200, 300));
  deltas_.erase(200);
  EXPECT_THAT(read_end_positions(), ElementsAre(200));
}

TEST_F(ChainTest, EndsAtTheDeltaOfAnotherSnapshot) {
  deltas_[300].index_checksum = 8;
  EXPECT_THAT(read_end_positions(), ElementsAre(200, 300));
}

TEST_F(ChainTest, NeedsOnlyItsLastRecord) {
  deltas_[100].changes.resize(20'000, deltas_[100].changes[0]);
  trimmed_position_ = 300;
  EXPECT_THAT(read_end_positions(), ElementsAre(200, 300, 400));
}

TEST_F(ChainTest, IgnoresDeltasOfAnotherTermWithEqualPositionsAndTimes) {
  deltas_[300].through.term = 5;
  EXPECT_THAT(read_end_positions(), IsEmpty());
}

TEST_F(ChainTest, IgnoresDeltasOfRecordsThatTheLogHasLost) {
  // The later deltas are of the log's present records, but do not continue this one.
  deltas_[100].through.time_ms += 1;
  EXPECT_THAT(read_end_positions(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::delta
