#include "index/cold/format/node_table.h"

#include <gtest/gtest.h>

#include <vector>

namespace kestrel::cold {
namespace {

TEST(NodeTableTest, MapsRowsNodesAndMembersOntoEachOther) {
  const std::vector<std::array<std::uint8_t, kRowsPerBlock>> blocks = {
      {1, 1, 1, 1}, {4, 0, 0, 0}, {3, 0, 0, 1}, {1, 3, 0, 0}, {2, 0, 2, 0}, {1, 2, 0, 1}};
  for (const std::uint32_t row_count : {4, 64, 1000}) {
    for (const std::uint32_t min_member_count : {2, 3}) {
      std::vector<std::uint8_t> sizes(row_count);
      for (std::size_t row = 0; row < row_count; ++row) {
        sizes[row] = blocks[mix_bits(row / kRowsPerBlock) % blocks.size()][row % kRowsPerBlock];
      }
      std::array cells = {Cell{0, 4}, Cell{4, 0}, Cell{4, row_count - 4}};
      const NodeTable table = NodeTable::create(sizes, min_member_count, cells);
      std::uint32_t node = 0;
      std::uint32_t member_count = 0;
      for (std::uint32_t row = 0; row < row_count; ++node) {
        const std::uint32_t size = sizes[row] >= min_member_count ? sizes[row] : 1;
        EXPECT_EQ(table.count_nodes(row), node);
        EXPECT_EQ(table.count_members(row), member_count);
        for (const NodeRows rows :
             {table.find_rows(row), table.find_rows(row + size - 1), table.select_rows(node, 0),
              table.select_rows(node, row_count - 1)}) {
          EXPECT_EQ(std::pair(rows.first_row, rows.row_count), std::pair(row, size));
        }
        member_count += size > 1 ? size : 0;
        row += size;
      }
      EXPECT_EQ(cells[1].node_count, 0);
      EXPECT_EQ(cells[2].first_node + cells[2].node_count, node);
      EXPECT_EQ(table.count_members(row_count), member_count);
    }
  }
}

}  // namespace
}  // namespace kestrel::cold
