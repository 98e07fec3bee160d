#include "index/cold/segment_file.h"

namespace kestrel::cold {
namespace {

Status read_header(const File& file, SegmentHeader& header) {
  const std::string path = file.get_path().string();
  RETURN_IF_ERROR(file.read_at(0, &header, sizeof(header)));
  if (header.magic == kSegmentMagic && header.version != kSegmentVersion) {
    return make_error(StatusCode::kUnimplemented,
                      "unsupported cold segment version: path={} expected={} actual={}", path,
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

template <typename T>
Status read_section(const PageFile& source, const SectionExtent& extent,
                    simd::HugeArray<T>& array) {
  array = simd::HugeArray<T>(extent.byte_count / sizeof(T));
  const std::string_view bytes = view_array_bytes(array);
  RETURN_IF_ERROR(source.file.read_at(extent.first_page * kPageBytes, array.data(), bytes.size()));
  const std::uint64_t actual = compute_checksum(bytes, source.salt + extent.first_page);
  if (actual == extent.checksum) return {};
  return make_error(StatusCode::kDataLoss,
                    "section checksum mismatch: path={} first_page={} expected={:#x} actual={:#x}",
                    source.file.get_path().string(), extent.first_page, extent.checksum, actual);
}

}  // namespace

Result<SegmentFile> SegmentFile::open(const Path& path) {
  SegmentFile segment{};
  ASSIGN_OR_RETURN(segment.pages.file, File::open(path, O_RDONLY));
  RETURN_IF_ERROR(read_header(segment.pages.file, segment.header));
  segment.pages.salt = segment.header.salt;
  Status status;
  const SectionExtent* extent = segment.header.sections.data();
  segment.resident.visit_sections([&](auto& array) {
    if (status.ok()) status = read_section(segment.pages, *extent++, array);
  });
  RETURN_IF_ERROR(status);

  return segment;
}

index::Hit SegmentFile::make_hit(const RowPage& page, std::size_t row_slot, float score) const {
  const RowFields fields = header.row_format.read_fields(page, row_slot);
  return {.image_id = fields[kImageId],
          .product_id = fields[kProductId],
          .merchant_id = resident.merchant_ids[fields[kMerchantIndex]],
          .position = fields[kPosition],
          .uploaded_at_ms = static_cast<TimeMs>(fields[kUploadTime]),
          .score = score};
}

Result<std::vector<StoredRow>> SegmentFile::read_rows(std::span<const LookupEntry> entries) const {
  std::vector<std::uint32_t> page_indexes;
  for (const LookupEntry& entry : entries) {
    const std::uint32_t page_index = get_row_page_index(entry.row_index);
    if (page_indexes.empty() || page_indexes.back() != page_index)
      page_indexes.push_back(page_index);
  }
  std::vector<StoredRow> rows;
  auto entry = entries.begin();
  const auto collect_rows = [&](std::size_t index, const RowPage& page) {
    for (; entry != entries.end() && get_row_page_index(entry->row_index) == page_indexes[index];
         ++entry) {
      const std::size_t slot = entry->row_index % kRowsPerPage;
      rows.push_back({make_hit(page, slot, 0), page.vectors[slot]});
    }
  };
  RETURN_IF_ERROR(visit_pages<RowPage>(pages, page_indexes, collect_rows));
  return rows;
}

}  // namespace kestrel::cold
