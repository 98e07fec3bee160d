// Divides a segment's memory budget among its resident structures.
#pragma once

#include <cstdint>
#include <optional>

#include "index/cold/format/segment_format.h"

namespace kestrel::cold {

// What the size of the resident structures depends on.
struct SegmentCounts {
  std::size_t image_count;
  std::size_t row_count;
  // By row count: the nodes that the graph rows may form.
  std::array<std::size_t, kRowsPerBlock + 1> node_counts;
  std::size_t duplicate_set_count;
  std::size_t cell_count;
  std::size_t product_count;
  std::size_t owner_count;
  std::size_t category_count;
  std::size_t coarse_list_bytes;  // Of the MerchantLists.
  std::size_t fine_list_bytes;
  std::optional<std::size_t> filter_bytes;  // Of the Bloom filters, if a converted file has them.
};

struct MemoryPlan {
  TagFormat tag_format;
  std::uint32_t min_member_count;  // See NodeTable::create.
  std::uint32_t radius_bytes;      // See Codebook.
  // See simd::CodeFormat.
  std::uint32_t node_fine_bytes;
  std::uint32_t member_fine_bytes;
  // Of the Bloom filters, per key.
  std::uint32_t image_filter_bits;
  std::uint32_t product_filter_bits;
  std::uint8_t list_chunk_bits;  // See SegmentHeader.
};

// Returns the plan with the fewest page reads that fits index::kResidentBytesPerRow, or else the
// smallest one. No plan affects recall.
MemoryPlan plan_memory(const SegmentCounts& counts);

}  // namespace kestrel::cold
