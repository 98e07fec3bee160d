#include "index/hot/row_table.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/bytes.h"

namespace kestrel::hot {
namespace {

constexpr std::uint32_t kTableRowCount = 70'000;

// The width of the IDs changes from block to block, and takes every value from 1 to 64.
StoredRow make_row(std::uint32_t row_index) {
  const std::uint32_t shift = row_index / RowTable::kRowsPerBlock % 64;
  return {mix_bits(row_index) >> shift, ~(mix_bits(~row_index) >> (63 - shift)), row_index + 1,
          encode_time(row_index < 1000 ? 100'000 : TimeMs{row_index} - 5000), row_index % 3};
}

TEST(RowTableTest, ReaderGetsEveryRowWhileBlocksArePacked) {
  RowTable table(kTableRowCount);
  table.add_row(make_row(0));
  const std::jthread reader([&](const std::stop_token& stop) {
    for (std::uint32_t step = 0; !stop.stop_requested(); ++step) {
      const std::uint32_t row_count = table.size();
      const std::uint32_t row_index = row_count - 1 - step % std::min(row_count, 600U);
      ASSERT_EQ(table.read_row(row_index), make_row(row_index));
      ASSERT_EQ(table.read_field(row_index, kProductId), make_row(row_index)[kProductId]);
    }
  });
  for (std::uint32_t index = 1; index < kTableRowCount; ++index) table.add_row(make_row(index));
  for (std::uint32_t index = 0; index < kTableRowCount; ++index) {
    ASSERT_EQ(table.read_row(index), make_row(index));
  }
}

TEST(RowTableTest, NarrowsRangeToBlocksWithMatchingTimes) {
  RowTable table(kTableRowCount);
  for (std::uint32_t index = 0; index < kTableRowCount; ++index) table.add_row(make_row(index));
  RowRange range{1024, 69'000};
  EXPECT_EQ(table.narrow_range({35'000, 35'001}, range), 512);
  EXPECT_EQ(range.begin, 40'000 / 512 * 512);
  range = {0, 69'000};
  EXPECT_EQ(table.narrow_range({63'700, 100'000}, range), 1024 + 69'000 - 68'700 / 512 * 512);
  EXPECT_EQ(range.size(), 69'000);
}

}  // namespace
}  // namespace kestrel::hot
