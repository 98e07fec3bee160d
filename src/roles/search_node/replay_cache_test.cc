#include "roles/search_node/replay_cache.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace kestrel::search_node {
namespace {

// A log whose records have 1,000 positions each, and whose first is a manifest update.
class ReplayCacheTest : public testing::Test {
 protected:
  static constexpr LogPosition kRecordSize = 1000;
  static constexpr LogPosition kEnd = 100 * kRecordSize;

  Status read_log(const log_client::RecordRange& range, const auto& visit) {
    for (LogPosition position = range.after_position / kRecordSize * kRecordSize;
         position < range.through_position; position += kRecordSize) {
      if (position >= unavailable_from_) return absl::UnavailableError("no replica answered");
      pb::Record record;
      record.set_first_position(position + 1);
      record.set_last_position(position + kRecordSize);
      record.mutable_write()->mutable_delete_images()->add_ids(position);
      if (position == 0) record.mutable_write()->mutable_update_manifest();
      ++fetched_count_;
      RETURN_IF_ERROR(visit(record));
    }
    return {};
  }

  static Status replay_range(ReplayCache& cache, LogPosition after_position,
                             LogPosition through_position, const std::stop_token& stop_token = {}) {
    LogPosition position = after_position / kRecordSize * kRecordSize;
    RETURN_IF_ERROR(cache.read_records(
        {after_position, through_position}, stop_token, [&](const pb::Record& record) {
          EXPECT_EQ(record.first_position(), position + 1);
          EXPECT_EQ(record.has_write(), position > 0);
          if (position > 0) {
            EXPECT_EQ(record.write().delete_images().ids(0), position);
          }
          position = record.last_position();
          return Status();
        }));
    EXPECT_EQ(position, (through_position + kRecordSize - 1) / kRecordSize * kRecordSize);
    return {};
  }

  std::atomic<int> fetched_count_ = 0;
  LogPosition unavailable_from_ = UINT64_MAX;
  const RecordReader reader_ = [this](const auto& range, const auto& visit) {
    return read_log(range, visit);
  };
  ReplayCache cache_{reader_, 1 << 20};
};

TEST_F(ReplayCacheTest, ConcurrentAndLaterReplaysFetchEachRecordOnce) {
  {
    std::vector<std::jthread> threads(8);
    for (std::jthread& thread : threads)
      thread = std::jthread([this] { EXPECT_TRUE(replay_range(cache_, 0, kEnd).ok()); });
  }
  ASSERT_TRUE(replay_range(cache_, 20'500, 70'001).ok());
  EXPECT_EQ(fetched_count_, 100);
  ASSERT_TRUE(replay_range(cache_, 0, kEnd + 2 * kRecordSize).ok());
  EXPECT_EQ(fetched_count_, 102);
}

TEST_F(ReplayCacheTest, EveryRangeHasItsRecordsWhateverWasCached) {
  for (LogPosition step = 0; step < 200; ++step) {
    const LogPosition after_position = step * 7919 % 60'000;
    ASSERT_TRUE(
        replay_range(cache_, after_position, after_position + 1 + step * 613 % 20'000).ok());
  }
}

TEST_F(ReplayCacheTest, FreesRecordsBeyondItsLimitAndWhenIdle) {
  ReplayCache small_cache(reader_, 2000);
  for (int pass = 0; pass < 2; ++pass) ASSERT_TRUE(replay_range(small_cache, 0, kEnd).ok());
  EXPECT_EQ(fetched_count_.exchange(0), 200);
  for (int pass = 0; pass < 2; ++pass) {
    ASSERT_TRUE(replay_range(cache_, 0, kEnd).ok());
    cache_.expire_spans(Clock::now() + 2 * ReplayCache::kIdleTimeout);
  }
  EXPECT_EQ(fetched_count_, 200);
}

TEST_F(ReplayCacheTest, FailedOrCancelledReplayDoesNotAffectTheNext) {
  unavailable_from_ = 40'000;
  EXPECT_TRUE(absl::IsUnavailable(replay_range(cache_, 0, kEnd)));
  unavailable_from_ = UINT64_MAX;
  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_TRUE(absl::IsCancelled(replay_range(cache_, 0, kEnd, stop_source.get_token())));
  EXPECT_TRUE(replay_range(cache_, 0, kEnd).ok());
}

}  // namespace
}  // namespace kestrel::search_node
