#include "index/cold/format/node_table.h"

namespace kestrel::cold {

NodeTable NodeTable::create(std::span<const std::uint8_t> node_sizes,
                            std::uint32_t min_member_count, std::span<Cell> cells) {
  NodeTable table;
  table.chunks = simd::HugeArray<Chunk>(divide_rounding_up(node_sizes.size(), kRowsPerChunk) + 1);
  Chunk next{.start_mask = ~std::uint64_t{0}};
  for (std::size_t index = 0; index < table.chunks.size(); ++index) {
    const std::size_t first_row = index * kRowsPerChunk;
    while (next.first_cell + 1 < cells.size() &&
           cells[next.first_cell + 1].first_row <= first_row) {
      ++next.first_cell;
    }
    Chunk& chunk = table.chunks[index] = next;
    const std::size_t end_row = std::min(first_row + kRowsPerChunk, node_sizes.size());
    for (std::size_t row = first_row; row < end_row; ++next.first_node) {
      const std::uint32_t size = node_sizes[row] >= min_member_count ? node_sizes[row] : 1;
      chunk.start_mask &= ~(((std::uint64_t{1} << size) - 2) << (row - first_row));
      next.first_member += size > 1 ? size : 0;
      row += size;
    }
  }
  for (Cell& cell : cells) {
    cell.first_node = table.count_nodes(cell.first_row);
    cell.node_count = table.count_nodes(cell.first_row + cell.row_count) - cell.first_node;
  }
  return table;
}

}  // namespace kestrel::cold
