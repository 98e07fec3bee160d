// A stored object of ImageRow values in one section per partition, each readable on its own.
// docs/formats/row-file.md describes the format. Every read verifies checksums (kDataLoss).
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/row_batch.h"
#include "io/store/file_transfer.h"

namespace kestrel::row_file {

struct Section {
  std::uint64_t id = 0;
  std::uint64_t offset = 0;
  std::uint64_t row_count = 0;
  std::uint64_t checksum = 0;
  LogPosition min_position = 0;
  LogPosition max_position = 0;
  TimeMs min_time_ms = 0;
  std::uint64_t attribute_bytes = 0;  // Of the AttributeTable that follows the rows.
};

inline constexpr std::uint64_t kNoSection = UINT64_MAX;

// Returns a file with rows[i] in section section_ids[i], unless that is kNoSection. Sections keep
// the order of their rows. Without attribute values it has version 1, which every release reads.
std::string encode_row_file(std::span<const ImageRow> rows,
                            std::span<const std::uint64_t> section_ids,
                            const AttributeTable& attributes = {});

// Identifies a file's contents: the directory that it covers holds the checksum of every section.
std::uint32_t get_file_checksum(std::string_view encoded_file);
std::uint32_t compute_file_checksum(std::span<const Section> directory);

// Returns the non-empty sections in ascending ID. An upper bound of their count saves a request.
// `key` names the file in error messages.
Result<std::vector<Section>> read_directory(const store::RangeReader& read_range,
                                            const std::string& key,
                                            std::uint32_t max_section_count = 0);
Result<RowBatch> read_section(const store::RangeReader& read_range, const std::string& key,
                              const Section& section);

}  // namespace kestrel::row_file
