#include "index/common/row_states.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

#include "index/common/row_history.h"

namespace kestrel::index {
namespace {

TEST(RowStatesTest, ReadSeesStateAtItsPosition) {
  RowStates states(100);
  states.initialize_delisted(17);
  states.set_delisted(17, false, 10);
  states.set_delisted(17, true, 20);
  states.mask_row(17, 30);

  EXPECT_FALSE(states.is_searchable(17, 9));
  EXPECT_TRUE(states.is_searchable(17, 10));
  EXPECT_TRUE(states.is_searchable(17, 19));
  EXPECT_EQ(states.get_state(17, 29), (RowState{.is_masked = false, .is_delisted = true}));
  EXPECT_TRUE(states.is_masked(17, 30));
  EXPECT_TRUE(states.is_searchable(16, 30));
}

TEST(RowStatesTest, RelistingDoesNotRestoreMaskedRow) {
  RowStates states(1);
  states.mask_row(0, 5);
  states.set_delisted(0, false, 6);
  states.mask_row(0, 7);

  EXPECT_FALSE(states.is_searchable(0, 6));
  EXPECT_EQ(states.count_masked(6), 1);
  EXPECT_EQ(states.count_masked(7), 1);
}

TEST(RowStatesTest, ExpiryFreesHistory) {
  constexpr std::uint32_t kRowCount = 100'000;
  RowStates states(kRowCount);
  for (std::uint32_t row_index = 0; row_index < kRowCount; ++row_index)
    states.mask_row(row_index, 1);
  states.expire_history(1);

  EXPECT_LT(states.get_memory_bytes(kRowCount), kRowCount);
  EXPECT_EQ(states.count_masked(1), kRowCount);
}

TEST(RowStatesTest, MatchesSnapshotsUnderRandomChangesAndExpiry) {
  constexpr std::uint32_t kRowCount = 70;
  constexpr LogPosition kHistoryLength = 40;
  std::mt19937 random(1);
  RowStates states(kRowCount);
  std::vector<std::vector<RowState>> snapshots{std::vector<RowState>(kRowCount)};
  for (LogPosition position = 1; position < 600; ++position) {
    snapshots.push_back(snapshots.back());
    const std::uint32_t changed_index = random() % kRowCount;
    RowState& changed_state = snapshots.back()[changed_index];
    if (random() % 8 == 0) {
      states.mask_row(changed_index, position);
      changed_state.is_masked = true;
    } else {
      const bool is_delisted = random() % 2 == 0;
      states.set_delisted(changed_index, is_delisted, position);
      if (!changed_state.is_masked) changed_state.is_delisted = is_delisted;
    }
    const LogPosition oldest_position = position - std::min(position, kHistoryLength);
    states.expire_history(oldest_position);

    for (auto read_position = oldest_position; read_position <= position; ++read_position) {
      const std::vector<RowState>& expected = snapshots[read_position];
      for (std::uint32_t row_index = 0; row_index < kRowCount; ++row_index) {
        ASSERT_EQ(states.get_state(row_index, read_position), expected[row_index]);
      }
      ASSERT_EQ(states.count_masked(read_position),
                std::ranges::count_if(expected, &RowState::is_masked));
      ASSERT_EQ(states.count_masked(5, 60, read_position),
                std::ranges::count_if(&expected[5], &expected[60], &RowState::is_masked));
    }
  }
}

TEST(RowStatesTest, BulkMaskEqualsSingleMasksInLessMemory) {
  constexpr std::uint32_t kRowCount = 30'000;
  constexpr LogPosition kHistoryLength = 7;
  std::mt19937 random(1);
  RowStates actual(kRowCount), expected(kRowCount);
  for (LogPosition position = 1; position < 30; ++position) {
    std::vector<std::uint32_t> row_indexes;
    for (std::uint32_t row = kRowCount; row-- > 0;) {
      if (random() % (position % 4 == 0 ? 100 : 5) == 0) row_indexes.push_back(row);
    }
    const bool is_mask = position % 2 == 0;
    const std::uint64_t memory_bytes = actual.get_memory_bytes(kRowCount);
    if (is_mask) actual.mask_rows(row_indexes, position);
    if (position % 4 == 2) {
      EXPECT_LE(actual.get_memory_bytes(kRowCount) - memory_bytes, 4 * row_indexes.size());
    }
    for (const std::uint32_t row : row_indexes) {
      if (is_mask) expected.mask_row(row, position);
      for (RowStates* states : {&actual, &expected}) {
        if (!is_mask) states->set_delisted(row, position % 4 == 1, position);
      }
    }
    const LogPosition oldest_position = position - std::min(position, kHistoryLength);
    actual.expire_history(oldest_position);
    for (auto read_position = oldest_position; read_position <= position; ++read_position) {
      ASSERT_EQ(actual.encode_flags(kRowCount, read_position),
                expected.encode_flags(kRowCount, read_position));
      ASSERT_EQ(actual.count_masked(read_position), expected.count_masked(read_position));
      ASSERT_EQ(actual.count_masked(77, 9000, read_position),
                expected.count_masked(77, 9000, read_position));
    }
  }
  actual.expire_history(30);
  EXPECT_LT(actual.get_memory_bytes(kRowCount), kRowCount);
}

TEST(RowStatesTest, ConcurrentReaderNeverSeesLaterChange) {
  constexpr LogPosition kLastPosition = 200'000;
  RowStates states(1);
  std::atomic<LogPosition> applied_position = 0;
  const std::jthread writer([&] {
    for (LogPosition position = 1; position <= kLastPosition; ++position) {
      states.set_delisted(0, position % 2 == 1, position);
      applied_position = position;
    }
  });
  for (LogPosition position = 0; position < kLastPosition;) {
    position = applied_position;
    ASSERT_EQ(states.is_searchable(0, position), position % 2 == 0) << position;
  }
}

TEST(RowStatesTest, ProcessCountsRetainedChanges) {
  {
    RowStates states(1024);
    for (std::uint32_t row = 0; row < 1024; ++row) states.set_delisted(row, true, 1);
    for (std::uint32_t row = 0; row < 600; ++row) states.set_delisted(row, false, 2);
    EXPECT_EQ(count_retained_row_changes(), 1024 + 512);
    states.expire_history(1);
    EXPECT_EQ(count_retained_row_changes(), 512);
  }
  EXPECT_EQ(count_retained_row_changes(), 0);
}

// A node reports the usage of a segment while it restores the segment's masks.
TEST(RowStatesTest, CountOverlapsARestore) {
  constexpr std::uint32_t kRowCount = 400'000;
  RowStates states(kRowCount);
  const std::string masked_flags(RowStates::get_encoded_size(kRowCount), '\x55');
  const std::jthread writer([&] { states.restore_flags(masked_flags); });
  std::uint64_t masked_count = 0;
  while (masked_count == 0) masked_count = states.count_masked(0);
  EXPECT_EQ(masked_count, kRowCount);
}

}  // namespace
}  // namespace kestrel::index
