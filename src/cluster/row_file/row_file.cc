#include "cluster/row_file/row_file.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace kestrel::row_file {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'E', 'S', 'T', 'R', 'O', 'W', 'S'};
constexpr std::uint32_t kVersion = 1;

struct Header {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kVersion;
  std::uint32_t section_count = 0;
  std::uint64_t directory_checksum = 0;
  std::uint64_t checksum = 0;  // Of the preceding fields.
};
static_assert(sizeof(Header) == 32 && sizeof(Section) == 56);

std::uint64_t compute_header_checksum(const Header& header) {
  return compute_checksum(view_object_bytes(header).substr(0, offsetof(Header, checksum)));
}

template <typename Element>
Result<std::vector<Element>> decode_array(std::string_view bytes, const std::string& key,
                                          std::uint64_t offset, std::uint64_t expected_checksum) {
  const std::uint64_t checksum = compute_checksum(bytes, offset);
  if (checksum != expected_checksum) {
    return make_error(StatusCode::kDataLoss,
                      "checksum mismatch: key={} offset={} expected={:#x} actual={:#x}", key,
                      offset, expected_checksum, checksum);
  }
  std::vector<Element> elements(bytes.size() / sizeof(Element));
  bytes.copy(reinterpret_cast<char*>(elements.data()), elements.size() * sizeof(Element));
  return elements;
}

}  // namespace

std::string encode_row_file(std::span<const ImageRow> rows,
                            std::span<const std::uint64_t> section_ids) {
  absl::flat_hash_map<std::uint64_t, Section> sections_by_id;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::uint64_t id = section_ids[index];
    if (id == kNoSection) continue;
    const ImageRow& row = rows[index];
    const Section first{.id = id, .min_position = row.position, .min_time_ms = row.uploaded_at_ms};
    Section& section = sections_by_id.try_emplace(id, first).first->second;
    ++section.row_count;
    section.min_position = std::min(section.min_position, row.position);
    section.max_position = std::max(section.max_position, row.position);
    section.min_time_ms = std::min(section.min_time_ms, row.uploaded_at_ms);
  }
  std::vector<Section> sections;
  for (const auto& [id, section] : sections_by_id) sections.push_back(section);
  std::ranges::sort(sections, {}, &Section::id);
  absl::flat_hash_map<std::uint64_t, std::uint64_t> next_offsets;
  std::uint64_t size = sizeof(Header) + sections.size() * sizeof(Section);
  for (Section& section : sections) {
    section.offset = next_offsets[section.id] = size;
    size += section.row_count * sizeof(ImageRow);
  }
  std::string bytes(size, '\0');
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (section_ids[index] == kNoSection) continue;
    std::uint64_t& offset = next_offsets[section_ids[index]];
    std::memcpy(&bytes[offset], &rows[index], sizeof(ImageRow));
    offset += sizeof(ImageRow);
  }
  for (Section& section : sections) {
    section.checksum = compute_checksum(
        std::string_view(bytes).substr(section.offset, section.row_count * sizeof(ImageRow)),
        section.offset);
  }
  const std::string_view directory = view_array_bytes(sections);
  Header header{.section_count = static_cast<std::uint32_t>(sections.size()),
                .directory_checksum = compute_checksum(directory, sizeof(Header))};
  header.checksum = compute_header_checksum(header);
  bytes.replace(0, sizeof(Header), view_object_bytes(header));
  bytes.replace(sizeof(Header), directory.size(), directory);
  return bytes;
}

std::uint32_t get_file_checksum(std::string_view encoded_file) {
  Header header;
  encoded_file.copy(reinterpret_cast<char*>(&header), sizeof(Header));
  return static_cast<std::uint32_t>(header.directory_checksum);
}

std::uint32_t compute_file_checksum(std::span<const Section> directory) {
  return static_cast<std::uint32_t>(compute_checksum(view_array_bytes(directory), sizeof(Header)));
}

Result<std::vector<Section>> read_directory(const store::RangeReader& read_range,
                                            const std::string& key,
                                            std::uint32_t max_section_count) {
  Result<std::string> bytes = read_range(0, sizeof(Header) + max_section_count * sizeof(Section));
  // A file with few rows is shorter than the largest directory.
  if (max_section_count > 0 && absl::IsDataLoss(bytes.status())) {
    return read_directory(read_range, key);
  }
  RETURN_IF_ERROR(bytes.status());
  Header header;
  std::memcpy(&header, bytes->data(), std::min(bytes->size(), sizeof(Header)));
  if (header.magic != kMagic || header.checksum != compute_header_checksum(header)) {
    return make_error(StatusCode::kDataLoss, "corrupt row file header: key={}", key);
  }
  if (header.version != kVersion) {
    return make_error(StatusCode::kUnimplemented, "unknown row file version={}: key={}",
                      header.version, key);
  }
  const std::uint64_t directory_size = header.section_count * sizeof(Section);
  bytes = header.section_count <= max_section_count ? bytes->substr(sizeof(Header), directory_size)
                                                    : read_range(sizeof(Header), directory_size);
  RETURN_IF_ERROR(bytes.status());
  return decode_array<Section>(*bytes, key, sizeof(Header), header.directory_checksum);
}

Result<std::vector<ImageRow>> read_section(const store::RangeReader& read_range,
                                           const std::string& key, const Section& section) {
  ASSIGN_OR_RETURN(const std::string bytes,
                   read_range(section.offset, section.row_count * sizeof(ImageRow)));
  return decode_array<ImageRow>(bytes, key, section.offset, section.checksum);
}

}  // namespace kestrel::row_file
