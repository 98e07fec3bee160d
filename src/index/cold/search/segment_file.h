// An open segment file: its header, its resident sections, and access to its pages.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "index/cold/format/lookup_table.h"
#include "index/cold/format/resident_sections.h"
#include "index/common/search_query.h"

namespace kestrel::cold {

struct StoredRow {
  index::Hit hit;  // Its score is 0.
  HalfVector vector;
};

// Immutable and thread-safe.
struct SegmentFile {
  // Returns kDataLoss for a corrupt or truncated file, and kUnimplemented for an unknown
  // format version. An older file gets the resident sections of the current version, and no
  // calibration.
  static Result<SegmentFile> open(const Path& path);

  // Padding rows included.
  std::uint32_t get_row_count() const { return header.row_count; }
  LookupTable get_lookup_table(LookupKind kind) const {
    return {pages, header.first_lookup_pages[kind], resident.lookups[kind]};
  }
  // `page` holds the row, which must not be a padding row.
  index::Hit make_hit(const RowPage& page, std::uint32_t row_index, float score) const;
  // Returns the row of each entry, which must not be a padding row.
  // Blocks on batched reads.
  Result<std::vector<StoredRow>> read_rows(std::span<const LookupEntry> entries) const;

  // Reads and verifies one section of `array`'s element type.
  template <typename T>
  Status read_section(const SectionExtent& extent, simd::HugeArray<T>& array) const {
    array = simd::HugeArray<T>(extent.byte_count / sizeof(T));
    return read_section_bytes(extent, array.data(), view_array_bytes(array).size());
  }
  Status read_section_bytes(const SectionExtent& extent, void* buffer, std::size_t size) const;

  PageFile pages;
  SegmentHeader header;
  ResidentSections resident;
};

}  // namespace kestrel::cold
