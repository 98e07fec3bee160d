#include "index/cold/search/segment_file.h"

#include "index/cold/search/segment_conversion.h"

namespace kestrel::cold {
namespace {

Status read_header(const File& file, SegmentHeader& header) {
  const std::string path = file.get_path().string();
  RETURN_IF_ERROR(file.read_at(0, &header, sizeof(header)));
  if (header.magic == kSegmentMagic && (header.version == 0 || header.version > kSegmentVersion)) {
    return make_error(StatusCode::kUnimplemented,
                      "unsupported cold segment version: path={} max_version={} version={}", path,
                      kSegmentVersion, header.version);
  }
  if (header.magic != kSegmentMagic || header.checksum != compute_page_checksum(&header, 0, 0)) {
    return make_error(StatusCode::kDataLoss, "invalid cold segment header: path={}", path);
  }
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  if (size != header.page_count * kPageBytes) {
    return make_error(StatusCode::kDataLoss, "wrong file size: path={} expected={} actual={}", path,
                      header.page_count * kPageBytes, size);
  }
  return {};
}

Status read_sections(SegmentFile& segment) {
  std::size_t byte_count = 0;
  for (const SectionExtent& extent : segment.header.sections) {
    byte_count += simd::HugeArena::round_up_to_pages(extent.byte_count);
  }
  simd::HugeArena arena(byte_count);
  Status status;
  const SectionExtent* extent = segment.header.sections.data();
  segment.resident.visit_sections([&]<typename T>(simd::HugeArray<T>& array) {
    if (!status.ok()) return;
    array = arena.take_array<T>(extent->byte_count / sizeof(T));
    status = segment.read_section_bytes(*extent++, array.data(), view_array_bytes(array).size());
  });
  ResidentSections& resident = segment.resident;
  resident.cell_index =
      std::make_unique<cells::CellIndex>(segment.header.cell_counts, kCellOptions);
  resident.cell_index->visit_arrays([&]<typename T>(simd::GrowingArray<T>& array) {
    if (!status.ok()) return;
    array.resize(std::min(array.capacity(), extent->byte_count / sizeof(T)));
    status = segment.read_section_bytes(*extent++, array.data(), array.size() * sizeof(T));
  });
  RETURN_IF_ERROR(status);
  resident.tag_format = segment.header.tag_format;
  resident.graph_row_count = segment.header.graph_row_count;
  return resident.cell_index->finish_load(resident.get_node_count());
}

}  // namespace

Result<SegmentFile> SegmentFile::open(const Path& path) {
  SegmentFile segment{};
  ASSIGN_OR_RETURN(segment.pages.file, File::open(path, O_RDONLY));
  RETURN_IF_ERROR(read_header(segment.pages.file, segment.header));
  segment.pages.salt = segment.header.salt;
  RETURN_IF_ERROR(segment.header.version == kSegmentVersion ? read_sections(segment)
                                                            : convert_segment(segment));
  segment.resident.derive_tables(segment.header);
  return segment;
}

Status SegmentFile::read_section_bytes(const SectionExtent& extent, void* buffer,
                                       std::size_t size) const {
  RETURN_IF_ERROR(pages.file.read_at(extent.first_page * kPageBytes, buffer, size));
  const std::uint64_t actual =
      compute_checksum({static_cast<const char*>(buffer), size}, pages.salt + extent.first_page);
  if (actual == extent.checksum) return {};
  return make_error(StatusCode::kDataLoss,
                    "section checksum mismatch: path={} first_page={} expected={:#x} actual={:#x}",
                    pages.file.get_path().string(), extent.first_page, extent.checksum, actual);
}

index::Hit SegmentFile::make_hit(const RowPage& page, std::uint32_t row_index, float score) const {
  const RowFormat& format = header.row_format;
  const RowFields fields = format.read_fields(page, row_index % format.rows_per_page);
  const RowTag tag = resident.get_tag(row_index);
  return {.image_id = fields[kImageId],
          .product_id = fields[kProductId],
          .merchant_id = resident.merchant_ids[resident.get_merchant_index(tag.owner_index)],
          .position = fields[kPosition],
          .uploaded_at_ms = static_cast<TimeMs>(fields[kUploadTime]),
          .score = score,
          .category_id = resident.category_ids[tag.category_index]};
}

Result<std::vector<StoredRow>> SegmentFile::read_rows(std::span<const LookupEntry> entries) const {
  const RowFormat& format = header.row_format;
  std::vector<std::uint32_t> page_indexes;
  for (const LookupEntry& entry : entries) {
    const std::uint32_t page_index = format.get_page_index(entry.row_index);
    if (page_indexes.empty() || page_indexes.back() != page_index) {
      page_indexes.push_back(page_index);
    }
  }
  std::vector<StoredRow> rows;
  auto entry = entries.begin();
  const auto collect_rows = [&](std::size_t index, const RowPage& page) {
    for (; entry != entries.end() && format.get_page_index(entry->row_index) == page_indexes[index];
         ++entry) {
      rows.push_back({make_hit(page, entry->row_index, 0),
                      format.read_vector(page, entry->row_index % format.rows_per_page)});
    }
  };
  RETURN_IF_ERROR(visit_pages<RowPage>(pages, page_indexes, collect_rows));
  return rows;
}

}  // namespace kestrel::cold
