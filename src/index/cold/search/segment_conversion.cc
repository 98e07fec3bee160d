#include "index/cold/search/segment_conversion.h"

#include <numeric>

#include "index/cold/encoding/cell_encoder.h"
#include "index/cold/encoding/row_attributes.h"
#include "index/cold/format/arrays.h"
#include "index/cold/format/centroid_tree.h"

namespace kestrel::cold {
namespace {

// docs/formats/cold-segment.md describes these structures.
constexpr std::uint32_t kRowsPerPage = 32;

enum Section : std::uint8_t {
  kCodeBlocks,
  kCopyTags,
  kDuplicateSets,
  kCells,
  kFirstCellByPage,
  kGroupTiles,
  kCellTiles,
  kGroups,
  kQuantizer,
  kMerchantIds,
  kMerchantRowCounts,
  kTimeBounds,
  kDelistedMasks,
  kFirstLookupSection,
};

struct HeaderV1 : HeaderPrefix {
  RowFields minima;
  std::uint64_t min_merchant_index;
  std::array<std::uint8_t, kRowFieldCount> field_bytes;
  std::uint8_t merchant_index_bytes;
  std::uint8_t row_bytes;
  std::uint16_t max_edge_count;
  std::array<std::uint32_t, 4> first_lookup_pages;
  std::array<SectionExtent, 21> sections;
  std::array<std::uint8_t, 3456> unused;
};
static_assert(sizeof(HeaderV1) == kPageBytes);

struct TagV1 {
  std::uint32_t scale : 7;  // 0 for a padding row.
  std::uint32_t has_older_copy : 1;
  std::uint32_t time_bucket : 8;
  std::uint32_t merchant_class : 16;
};

struct CodeBlockV1 {
  std::array<TagV1, kRowsPerBlock> tags;
  std::array<std::uint8_t, 104> codes;
};

struct CellV1 {
  std::array<std::uint8_t, 72> centroid;
  std::uint32_t first_row;
  std::uint32_t row_count;
};

struct CellV2 {
  std::uint32_t first_row;
  std::uint32_t row_count;
  std::array<std::uint8_t, 32> unused;
};

// What the codes are computed from, besides the vectors.
struct StoredLayout {
  CentroidTree tree;
  std::vector<RowTag> tags;
  std::vector<std::uint8_t> node_sizes;  // See group_rows.
};

// Calls visit(row_index, page) for each of the rows in order.
template <typename Visitor>
Status visit_rows(const SegmentFile& segment, std::uint32_t first_row, std::uint32_t end_row,
                  const Visitor& visit) {
  const std::uint32_t rows_per_page = segment.header.row_format.rows_per_page;
  std::vector<std::uint32_t> page_indexes(divide_rounding_up(end_row, rows_per_page) -
                                          first_row / rows_per_page);
  std::iota(page_indexes.begin(), page_indexes.end(), 1 + first_row / rows_per_page);
  std::uint32_t row = first_row;
  return visit_pages<RowPage>(
      segment.pages, page_indexes, [&](std::size_t index, const RowPage& page) {
        for (; row < std::min(end_row, page_indexes[index] * rows_per_page); ++row)
          visit(row, page);
      });
}

void copy_row_ranges(const auto& stored_cells, ResidentSections& resident) {
  resident.cells = simd::HugeArray<Cell>(stored_cells.size());
  std::ranges::transform(stored_cells, resident.cells.begin(), [](const auto& cell) {
    return Cell{cell.first_row, cell.row_count};
  });
}

Status read_unchanged_sections(const HeaderV1& header, SegmentFile& segment, CentroidTree& tree) {
  ResidentSections& resident = segment.resident;
  Status status;
  const auto read = [&](std::size_t section, auto& array) {
    if (status.ok()) status = segment.read_section(header.sections[section], array);
  };
  read(kDuplicateSets, resident.duplicate_sets);
  read(kGroupTiles, tree.group_tiles);
  read(kCellTiles, tree.cell_tiles);
  read(kGroups, tree.groups);
  read(kMerchantIds, resident.merchant_ids);
  read(kMerchantRowCounts, resident.merchant_row_counts);
  read(kTimeBounds, resident.time_bounds);
  read(kDelistedMasks, resident.delisted_masks);
  for (std::size_t kind = 0; kind < header.first_lookup_pages.size(); ++kind) {
    read(kFirstLookupSection + 2 * kind, resident.lookups[kind].first_keys);
    read(kFirstLookupSection + 2 * kind + 1, resident.lookups[kind].filter);
    segment.header.first_lookup_pages[kind] = header.first_lookup_pages[kind];
  }
  simd::HugeArray<CellV1> cells;
  read(kCells, cells);
  copy_row_ranges(cells, resident);
  return status;
}

// Also sets the row counts.
Result<std::vector<RowTag>> convert_tags(const HeaderV1& header, SegmentFile& segment) {
  simd::HugeArray<CodeBlockV1> blocks;
  simd::HugeArray<TagV1> copy_tags;
  RETURN_IF_ERROR(segment.read_section(header.sections[kCodeBlocks], blocks));
  RETURN_IF_ERROR(segment.read_section(header.sections[kCopyTags], copy_tags));
  ResidentSections& resident = segment.resident;
  segment.header.graph_row_count = resident.graph_row_count = blocks.size() * kRowsPerBlock;
  segment.header.row_count = resident.graph_row_count + copy_tags.size();
  std::vector<RowTag> tags(segment.header.row_count);
  for (std::uint32_t row = 0; row < tags.size(); ++row) {
    const bool is_graph_row = resident.is_graph_row(row);
    const TagV1 tag = is_graph_row ? blocks[row / kRowsPerBlock].tags[row % kRowsPerBlock]
                                   : copy_tags[row - resident.graph_row_count];
    tags[row] = {.owner_index = tag.scale == 0 ? resident.get_owner_count() : tag.merchant_class,
                 .time_bucket = tag.time_bucket,
                 .has_older_copy = tag.has_older_copy != 0};
  }
  blocks = {};
  // Only the pages have the product of a row, and its merchant beyond the class.
  const RowFormat& format = segment.header.row_format;
  ProductId previous_product_id = 0;
  RETURN_IF_ERROR(visit_rows(segment, 0, tags.size(), [&](auto row, const RowPage& page) {
    if (resident.is_padding(tags[row])) return;
    const ProductId product_id = format.read_fields(page, row % kRowsPerPage)[kProductId];
    tags[row].continues_product = row > 0 && resident.is_graph_row(row) &&
                                  !resident.is_padding(tags[row - 1]) &&
                                  product_id == previous_product_id;
    previous_product_id = product_id;
    const std::size_t end_offset = (row % kRowsPerPage + 1) * std::size_t{header.row_bytes};
    std::memcpy(&tags[row].owner_index,
                &page.packed_bytes[end_offset - header.merchant_index_bytes],
                header.merchant_index_bytes);
  }));
  return tags;
}

Result<StoredLayout> read_version_1(SegmentFile& segment) {
  const auto header = std::bit_cast<HeaderV1>(segment.header);
  segment.header = {header};
  segment.header.row_format = {.minima = header.minima,
                               .field_bytes = header.field_bytes,
                               .row_bytes = header.row_bytes,
                               .max_edge_count = static_cast<std::uint8_t>(header.max_edge_count),
                               .rows_per_page = kRowsPerPage,
                               .vector_encoding = VectorEncoding::kTenBits};
  ResidentSections& resident = segment.resident;
  StoredLayout layout;
  RETURN_IF_ERROR(read_unchanged_sections(header, segment, layout.tree));
  resident.category_ids = simd::HugeArray<CategoryId>(1);
  resident.category_row_counts = simd::HugeArray<std::uint32_t>(1);
  resident.category_row_counts[0] = header.image_count;

  ASSIGN_OR_RETURN(layout.tags, convert_tags(header, segment));
  layout.node_sizes.assign(resident.graph_row_count, 1);
  return layout;
}

// Returns the tags with kMaxTimeBits, and repeats the time bounds to match.
std::vector<RowTag> unpack_tags(const SegmentHeader& header, ResidentSections& resident) {
  const std::uint32_t shift = kMaxTimeBits - header.tag_format.time_bits;
  std::vector<RowTag> tags(header.row_count);
  for (std::size_t row = 0; row < tags.size(); ++row) {
    tags[row] = header.tag_format.read_tag(resident.tags.data(), row);
    tags[row].time_bucket <<= shift;
  }
  std::vector<TimeMs> bounds;
  for (const TimeMs bound : resident.time_bounds) bounds.insert(bounds.end(), 1U << shift, bound);
  bounds.resize((1U << kMaxTimeBits) - 1, std::numeric_limits<TimeMs>::max());
  resident.time_bounds = copy_to_huge_array(bounds);
  return tags;
}

Result<StoredLayout> read_version_2(SegmentFile& segment) {
  ResidentSections& resident = segment.resident;
  Status status;
  const auto read_sections = [&](std::size_t section, auto&... arrays) {
    (status.Update(segment.read_section(segment.header.sections[section++], arrays)), ...);
  };
  StoredLayout layout;
  simd::HugeArray<CellV2> cells;
  read_sections(3, resident.tags, resident.duplicate_sets, cells);
  read_sections(7, layout.tree.group_tiles, layout.tree.cell_tiles, layout.tree.groups);
  read_sections(13, resident.merchant_ids, resident.merchant_row_counts, resident.large_products,
                resident.category_ids, resident.category_row_counts, resident.time_bounds,
                resident.delisted_masks);
  read_sections(21, resident.nodes.chunks);
  for (std::size_t kind = 0; kind < kLookupKindCount; ++kind)
    read_sections(22 + 2 * kind, resident.lookups[kind].first_keys, resident.lookups[kind].filter);
  RETURN_IF_ERROR(status);
  copy_row_ranges(cells, resident);
  resident.graph_row_count = segment.header.graph_row_count;
  layout.tags = unpack_tags(segment.header, resident);
  layout.node_sizes.resize(resident.graph_row_count);
  for (std::uint32_t row = 0; row < resident.graph_row_count; row += layout.node_sizes[row])
    layout.node_sizes[row] = resident.nodes.find_rows(row).row_count;
  return layout;
}

}  // namespace

Status convert_segment(SegmentFile& segment) {
  ASSIGN_OR_RETURN(StoredLayout layout,
                   segment.header.version == 1 ? read_version_1(segment) : read_version_2(segment));
  segment.header.calibration = {};
  const MemoryPlan plan = pack_tags(std::exchange(layout.tags, {}), layout.node_sizes,
                                    /*product_count=*/0, segment.header, segment.resident);
  const RowFormat& format = segment.header.row_format;
  const auto read_vectors = [&](std::uint32_t first_row, std::span<HalfVector> vectors) {
    return visit_rows(segment, first_row, first_row + vectors.size(),
                      [&](std::uint32_t row, const RowPage& page) {
                        vectors[row - first_row] =
                            format.read_vector(page, row % format.rows_per_page);
                      });
  };
  return encode_cells(read_vectors, layout.tree.list_groups(), plan, kConversionThreadCount,
                      segment.resident);
}

}  // namespace kestrel::cold
