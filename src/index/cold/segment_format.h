// The stored structures of a cold segment file. docs/formats/cold-segment.md is the reference.
//
// Rows are numbered in file order. Graph rows come first: one per distinct vector (its newest
// image), ordered by cell, with padding rows that align each cell to a block. Copy rows follow from
// the next page boundary: the older images of each repeated vector, newest first.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"
#include "base/types.h"
#include "index/cold/row_page.h"
#include "index/simd/residual_codes.h"

namespace kestrel::cold {

static_assert(std::endian::native == std::endian::little);

static_assert(kRowsPerBlock == simd::kCodesPerBlock);

inline constexpr std::array<char, 8> kSegmentMagic = {'K', 'S', 'T', 'R', 'C', 'O', 'L', 'D'};
inline constexpr std::uint32_t kSegmentVersion = 1;

// An edge is a 24-bit block index. The limit leaves room for padding rows.
inline constexpr std::size_t kMaxImageCount = 64'000'000;
inline constexpr std::uint32_t kTimeBucketCount = 256;
inline constexpr std::uint32_t kMerchantClassCount = 1U << 16;
inline constexpr std::size_t kSectionCount = 21;

constexpr std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

struct LookupPage {
  std::uint64_t checksum;
  std::uint32_t entry_count;
  // Variable-length entries, each relative to its predecessor.
  std::array<std::uint8_t, kPageBytes - 12> entries;
};
static_assert(sizeof(LookupPage) == kPageBytes);

enum LookupKind : std::uint8_t { kByImage, kByProduct, kByMerchant, kByTime, kLookupKindCount };

struct SectionExtent {
  std::uint64_t first_page;
  std::uint64_t byte_count;
  std::uint64_t checksum;
};

// Page 0. Row pages start at page 1.
struct SegmentHeader {
  std::uint64_t checksum;
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t page_count;
  // A hash of the rows that seeds the other checksums, so a page of another segment fails its own.
  std::uint64_t salt;
  std::uint64_t image_count;
  LogPosition min_position;
  LogPosition max_position;
  TimeMs min_time_ms;
  TimeMs max_time_ms;
  RowFormat row_format;
  std::array<std::uint32_t, kLookupKindCount> first_lookup_pages;
  std::array<SectionExtent, kSectionCount> sections;
  float scan_width;  // See ColdSegment::get_scan_width.
  std::array<std::uint8_t, 3452> reserved;
};
static_assert(sizeof(SegmentHeader) == kPageBytes);

inline std::uint32_t get_row_page_index(std::uint32_t row_index) {
  return 1 + row_index / kRowsPerPage;
}

inline std::uint64_t compute_page_checksum(const void* page, std::uint64_t salt,
                                           std::uint32_t page_index) {
  const std::string_view bytes(static_cast<const char*>(page), kPageBytes);
  return compute_checksum(bytes.substr(sizeof(std::uint64_t)), salt + page_index);
}

// What a search knows of a row without a read: the tag of its code in a simd::CodeBlock.
struct RowTag {
  std::uint32_t scale : 7;            // 0 for a padding row.
  std::uint32_t has_older_copy : 1;   // Another row has the same vector and a lower position.
  std::uint32_t time_bucket : 8;      // The number of time bounds <= the upload time.
  std::uint32_t merchant_class : 16;  // The merchant index modulo kMerchantClassCount.
};

// A cluster of consecutive graph rows, whose codes are residuals from its centroid.
struct Cell {
  simd::Int8Vector direction;
  float length;  // The centroid is the unit vector of `direction` times `length`.
  std::uint32_t reserved;
  std::uint32_t first_row;
  std::uint32_t row_count;  // A multiple of kRowsPerBlock.
};

// A cluster of consecutive cells. It ends where the next group starts.
struct CellGroup {
  std::uint32_t first_cell;
  std::uint32_t first_tile;
};

struct DuplicateSet {
  std::uint32_t graph_row;
  std::uint32_t first_copy_row;
};

}  // namespace kestrel::cold
