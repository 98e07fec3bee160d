// The page that holds consecutive rows and the edges of their blocks.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "index/simd/fine_vector.h"

namespace kestrel::cold {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::uint32_t kRowsPerBlock = 4;
inline constexpr std::uint32_t kMaxBlocksPerPage = 8;
inline constexpr std::uint32_t kMaxRowsPerPage = kRowsPerBlock * kMaxBlocksPerPage;

// A 24-bit block index.
struct Edge {
  std::uint32_t get_block_index() const { return bytes[0] | bytes[1] << 8 | bytes[2] << 16; }

  std::array<std::uint8_t, 3> bytes;
};

enum RowField : std::uint8_t { kImageId, kProductId, kPosition, kUploadTime, kRowFieldCount };
using RowFields = std::array<std::uint64_t, kRowFieldCount>;

// Every page type starts with its checksum.
struct RowPage {
  std::uint64_t checksum;
  std::array<std::uint8_t, kMaxBlocksPerPage> edge_counts;
  // The fields of each row, then the edges of each block. The vectors end the page.
  std::array<std::uint8_t, kPageBytes - 16> packed_bytes;
};
static_assert(sizeof(RowPage) == kPageBytes);

enum class VectorEncoding : std::uint8_t {
  kHalf,
  kTenBits,  // Only in files of version 1.
};

// The layout of RowPage::packed_bytes in one segment. A field is stored as its difference from the
// segment's minimum, in as few bytes as the maximum needs, and edges take the remaining space.
// Stored as is.
struct RowFormat {
  // Differences are modulo 2^64, so a field may be a signed number.
  static RowFormat create(const RowFields& minima, const RowFields& maxima);

  std::uint32_t get_blocks_per_page() const { return rows_per_page / kRowsPerBlock; }
  std::uint32_t get_page_index(std::uint32_t row_index) const {
    return 1 + row_index / rows_per_page;
  }
  std::uint32_t get_first_row(std::uint32_t page_index) const {
    return (page_index - 1) * rows_per_page;
  }

  void write_row(const RowFields& fields, const HalfVector& vector, std::size_t row_slot,
                 RowPage& page) const;
  RowFields read_fields(const RowPage& page, std::size_t row_slot) const;
  HalfVector read_vector(const RowPage& page, std::size_t row_slot) const;
  // Writes the dot product of `query` and each row's vector.
  void multiply_vectors(const RowPage& page, const Vector& query, float* products) const;
  // Returns the input of index::Scorer.
  simd::FineVector read_fine_vector(const RowPage& page, std::size_t row_slot) const;
  // Requires fewer than max_edge_count edges in the block.
  void append_edge(std::uint32_t block_index, std::size_t block_slot, RowPage& page) const;
  std::span<const Edge> get_edges(const RowPage& page, std::size_t block_slot) const;

  RowFields minima;
  std::array<std::uint8_t, kRowFieldCount> field_bytes;
  std::uint8_t row_bytes;       // At least the sum of field_bytes.
  std::uint8_t max_edge_count;  // Per block.
  std::uint8_t rows_per_page;   // A multiple of kRowsPerBlock.
  VectorEncoding vector_encoding;
};
static_assert(sizeof(RowFormat) == 40);

}  // namespace kestrel::cold
