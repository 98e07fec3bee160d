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
#include "index/cells/calibration.h"
#include "index/cold/format/row_page.h"
#include "index/cold/format/row_tags.h"
#include "index/common/format_version.h"
#include "index/simd/residual_codes.h"

namespace kestrel::cold {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::array<char, 8> kSegmentMagic = {'K', 'S', 'T', 'R', 'C', 'O', 'L', 'D'};
inline constexpr std::uint32_t kSegmentVersion = index::kFormatVersion[Tier::kCold];

// An edge is a 24-bit block index. The limit leaves room for padding rows.
inline constexpr std::size_t kMaxImageCount = 64'000'000;
inline constexpr std::size_t kMaxSectionCount = 64;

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

enum LookupKind : std::uint8_t {
  kByImage,
  kByProduct,
  kByMerchant,
  kByTime,
  kByCategory,
  kLookupKindCount
};

struct SectionExtent {
  std::uint64_t first_page;
  std::uint64_t byte_count;
  std::uint64_t checksum;
};

// How far a search scans. The build measures these.
struct ScanCalibration {
  cells::CalibratedRules rules;
  // A query with a higher base distance of cells is about as far from the rows as a random vector.
  float min_far_distance = HUGE_VALF;
  float clear_match_share = 0;  // See cells::calibrate_clear_match_share.
};

// The start of page 0 in every version.
struct HeaderPrefix {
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
};

// Page 0. Row pages start at page 1.
struct SegmentHeader : HeaderPrefix {
  RowFormat row_format;
  std::array<std::uint32_t, kLookupKindCount> first_lookup_pages;
  std::uint32_t row_count;        // Padding rows included.
  std::uint32_t graph_row_count;  // Likewise.
  TagFormat tag_format;
  std::uint8_t list_chunk_bits;  // Of the MerchantLists, or 0 if memory does not suffice for them.
  cells::CellCounts cell_counts;
  std::array<std::uint8_t, 16> unused;
  std::array<SectionExtent, kMaxSectionCount> sections;  // Unused ones are zero.
  ScanCalibration calibration;
  std::array<std::uint8_t, 2384 - sizeof(ScanCalibration)> reserved;
};
static_assert(sizeof(SegmentHeader) == kPageBytes);

inline std::uint64_t compute_page_checksum(const void* page, std::uint64_t salt,
                                           std::uint32_t page_index) {
  const std::string_view bytes(static_cast<const char*>(page), kPageBytes);
  return compute_checksum(bytes.substr(sizeof(std::uint64_t)), salt + page_index);
}

// The scale of a node's radius: the distance from its decoded point to the farthest of its rows.
// It spans 2^-11 to over 2.
inline constexpr simd::NormScale kRadiusScale = {116U << 23, (12U << 23) / UINT8_MAX + 1};

// A cluster of consecutive graph rows, whose nodes are coded as residuals from its mean.
struct Cell {
  std::uint32_t first_row;
  std::uint32_t row_count;  // A multiple of kRowsPerBlock.
  std::uint32_t first_node;
  std::uint32_t node_count;
  std::uint32_t first_slot;           // In the cells::CellIndex, which holds the nodes' signs.
  simd::NormScale norm_scale;         // Of the nodes' distances from the mean.
  simd::NormScale member_norm_scale;  // Of the members' distances from their nodes.
  float max_radius;                   // Of its nodes. See kRadiusScale.
  // The highest distance between a member and its decoded point, per unit of the member's norm.
  float max_member_error;
  // The index of the merchant that owns every row and copy, or kMixedMerchants.
  std::uint32_t sole_merchant_index;
};
inline constexpr std::uint32_t kMixedMerchants = UINT32_MAX;

// At least kMinLargeProductRowCount rows with the same product, merchant and listing state.
struct LargeProduct {
  ProductId product_id;
  std::uint32_t merchant_index;
  std::uint32_t row_count;
};
inline constexpr std::uint32_t kMinLargeProductRowCount = 64;

struct DuplicateSet {
  std::uint32_t graph_row;
  std::uint32_t first_copy_row;
};

}  // namespace kestrel::cold
