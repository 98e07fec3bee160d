// Builds the resident sections that filters use: owners, categories, time bounds and tags.
#pragma once

#include "index/cold/encoding/memory_plan.h"
#include "index/cold/encoding/row_layout.h"
#include "index/cold/format/resident_sections.h"

namespace kestrel::cold {

// Tags have this many time bits until they are packed.
inline constexpr std::uint32_t kMaxTimeBits = 8;

std::size_t count_products(std::span<const ImageRow> rows);

// Sets the merchants, large products, categories, time bounds and delisted masks of `resident`.
// Returns the tag of each row of `layout`.
std::vector<RowTag> index_attributes(std::span<const ImageRow> rows, const RowLayout& layout,
                                     ResidentSections& resident);

// Plans the memory of a segment that has its cells and attributes, and stores `tags` and the nodes
// accordingly. See group_rows for `node_sizes`. `product_count` is unused if `resident` has its
// Bloom filters.
MemoryPlan pack_tags(std::span<const RowTag> tags, std::span<const std::uint8_t> node_sizes,
                     std::size_t product_count, SegmentHeader& header, ResidentSections& resident);

}  // namespace kestrel::cold
