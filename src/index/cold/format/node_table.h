// Divides the graph rows into nodes, which are the unit of a scan.
//
// A node is one row, or 2 to 4 similar photos of one product in one block. The rows of such a node
// are its members: each has a short code of its own, relative to the node's. Rows, nodes and
// members are numbered in the same order.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "index/cold/format/segment_format.h"
#include "index/simd/huge_array.h"

namespace kestrel::cold {

struct NodeRows {
  std::uint32_t first_row;
  std::uint32_t row_count;
};

// Stored as is. The const methods are thread-safe.
struct NodeTable {
  static constexpr std::uint32_t kRowsPerChunk = 64;

  struct [[gnu::packed, gnu::aligned(4)]] Chunk {
    std::uint64_t start_mask;  // Bit i is set if row i starts a node, or lies beyond the last row.
    std::uint32_t first_node;
    std::uint32_t first_member;
    std::uint32_t first_cell;
  };

  // node_sizes[row] is the row count of the node that starts at a graph row, or 0. Nodes with fewer
  // than `min_member_count` rows are split into single rows. Sets the node range of each cell.
  static NodeTable create(std::span<const std::uint8_t> node_sizes, std::uint32_t min_member_count,
                          std::span<Cell> cells);

  const Chunk& get_chunk(std::uint32_t row_index) const {
    return chunks[row_index / kRowsPerChunk];
  }
  // The next two methods count those that start before the row, which may be the graph row count.
  std::uint32_t count_nodes(std::uint32_t row_index) const {
    const Chunk& chunk = get_chunk(row_index);
    return chunk.first_node + count_bits_below(chunk.start_mask, row_index);
  }
  std::uint32_t count_members(std::uint32_t row_index) const {
    const Chunk& chunk = get_chunk(row_index);
    return chunk.first_member +
           count_bits_below(~chunk.start_mask | ~chunk.start_mask >> 1, row_index);
  }

  // Returns the node that holds the row.
  NodeRows find_rows(std::uint32_t row_index) const {
    const std::uint64_t mask = get_chunk(row_index).start_mask;
    const std::uint32_t slot = row_index % kRowsPerChunk;
    const std::uint32_t preceding_count = std::countl_zero(mask << (63 - slot));
    return {row_index - preceding_count, preceding_count + 1 + std::countr_one(~mask >> slot >> 1)};
  }
  // Takes time linear in the distance between the node and `nearby_row`.
  NodeRows select_rows(std::uint32_t node_index, std::uint32_t nearby_row) const {
    std::uint32_t index = nearby_row / kRowsPerChunk;
    while (chunks[index].first_node > node_index) --index;
    while (chunks[index + 1].first_node <= node_index) ++index;
    const std::uint64_t mask = chunks[index].start_mask;
    const std::uint32_t slot = select_bit(mask, node_index - chunks[index].first_node);
    return {index * kRowsPerChunk + slot, 1U + std::countr_one(~mask >> slot >> 1)};
  }

  simd::HugeArray<Chunk> chunks;  // Ends with a chunk that has no row.

 private:
  static constexpr std::uint64_t kOnes = 0x0101'0101'0101'0101;

  // Byte i of the result counts the bits of bytes 0 to i. std::popcount would be a library call,
  // because the baseline instruction set has none.
  static std::uint64_t count_bits_by_byte(std::uint64_t word) {
    word -= word >> 1 & 0x55 * kOnes;
    word = (word & 0x33 * kOnes) + (word >> 2 & 0x33 * kOnes);
    return ((word + (word >> 4)) & 0x0F * kOnes) * kOnes;
  }
  static std::uint32_t count_bits_below(std::uint64_t word, std::uint32_t row_index) {
    return count_bits_by_byte(word & ((std::uint64_t{1} << row_index % kRowsPerChunk) - 1)) >> 56;
  }
  // Returns the index of the set bit that has `rank` set bits below it.
  static std::uint32_t select_bit(std::uint64_t word, std::uint32_t rank) {
    static constexpr auto kBitsByRank = [] {
      std::array<std::array<std::uint8_t, 8>, 256> table{};
      for (unsigned byte = 0; byte < table.size(); ++byte) {
        for (unsigned bit = 0, count = 0; bit < 8; ++bit) {
          if ((byte >> bit & 1) != 0) table[byte][count++] = bit;
        }
      }
      return table;
    }();
    const std::uint64_t counts = count_bits_by_byte(word);
    const std::uint64_t exceeds_rank = (counts + (0x7F - rank) * kOnes) & 0x80 * kOnes;
    const std::uint32_t shift = std::countr_zero(exceeds_rank) - 7;
    return shift + kBitsByRank[word >> shift & 0xFF][rank - (counts << 8 >> shift & 0xFF)];
  }
};

}  // namespace kestrel::cold
