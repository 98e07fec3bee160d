// The page that holds 32 rows and the edges of their 8 blocks.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "index/simd/quantization.h"

namespace kestrel::cold {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::uint32_t kRowsPerBlock = 4;
inline constexpr std::uint32_t kBlocksPerPage = 8;
inline constexpr std::uint32_t kRowsPerPage = kRowsPerBlock * kBlocksPerPage;

inline constexpr std::size_t kMaxEdgeCount = 42;  // Per block.

// A 24-bit block index.
struct Edge {
  std::uint32_t get_block_index() const { return bytes[0] | bytes[1] << 8 | bytes[2] << 16; }

  std::array<std::uint8_t, 3> bytes;
};

enum RowField : std::uint8_t {
  kImageId,
  kProductId,
  kPosition,
  kUploadTime,
  kMerchantIndex,
  kRowFieldCount
};
using RowFields = std::array<std::uint64_t, kRowFieldCount>;

// Every page type starts with its checksum.
struct RowPage {
  std::uint64_t checksum;
  std::array<std::uint8_t, kBlocksPerPage> edge_counts;
  // The fields of each row, then the edges of each block. RowFormat gives their sizes.
  std::array<std::uint8_t, 1520> packed_bytes;
  std::array<simd::Refinement, kRowsPerPage> refinements;
  std::array<simd::Int8Vector, kRowsPerPage> vectors;
};
static_assert(sizeof(RowPage) == kPageBytes);

// The layout of RowPage::packed_bytes in one segment. A field is stored as its difference from the
// segment's minimum, in as few bytes as the maximum needs, and edges take the remaining space.
// Stored as is.
struct RowFormat {
  // Differences are modulo 2^64, so a field may be a signed number.
  static RowFormat create(const RowFields& minima, const RowFields& maxima);

  void write_fields(const RowFields& fields, std::size_t row_slot, RowPage& page) const;
  RowFields read_fields(const RowPage& page, std::size_t row_slot) const;
  // Requires fewer than max_edge_count edges in the block.
  void append_edge(std::uint32_t block_index, std::size_t block_slot, RowPage& page) const;
  std::span<const Edge> get_edges(const RowPage& page, std::size_t block_slot) const;

  RowFields minima;
  std::array<std::uint8_t, kRowFieldCount> field_bytes;
  std::uint8_t row_bytes;        // The sum of field_bytes.
  std::uint16_t max_edge_count;  // Per block.
};
static_assert(sizeof(RowFormat) == 48);

}  // namespace kestrel::cold
