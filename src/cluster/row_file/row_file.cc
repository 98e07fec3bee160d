#include "cluster/row_file/row_file.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"

namespace kestrel::row_file {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'E', 'S', 'T', 'R', 'O', 'W', 'S'};
constexpr std::uint32_t kAttributeVersion = 2;

struct Header {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = 0;
  std::uint32_t section_count = 0;
  std::uint64_t directory_checksum = 0;
  std::uint64_t checksum = 0;  // Of the preceding fields.
};
static_assert(sizeof(Header) == 32 && sizeof(Section) == 64);

std::uint64_t compute_header_checksum(const Header& header) {
  return compute_checksum(view_object_bytes(header).substr(0, offsetof(Header, checksum)));
}

std::uint32_t select_version(std::span<const Section> sections) {
  return std::ranges::any_of(sections, &Section::attribute_bytes) ? kAttributeVersion : 1;
}

std::size_t get_entry_bytes(std::uint32_t version) {
  return version == kAttributeVersion ? sizeof(Section) : offsetof(Section, attribute_bytes);
}

std::string encode_directory(std::span<const Section> sections) {
  const std::size_t entry_bytes = get_entry_bytes(select_version(sections));
  std::string bytes;
  for (const Section& section : sections)
    bytes += view_object_bytes(section).substr(0, entry_bytes);
  return bytes;
}

std::uint64_t get_section_bytes(const Section& section) {
  return section.row_count * sizeof(ImageRow) + section.attribute_bytes;
}

Status verify_checksum(std::string_view bytes, const std::string& key, std::uint64_t offset,
                       std::uint64_t expected_checksum) {
  const std::uint64_t checksum = compute_checksum(bytes, offset);
  if (checksum == expected_checksum) return {};
  return make_error(StatusCode::kDataLoss,
                    "checksum mismatch: key={} offset={} expected={:#x} actual={:#x}", key, offset,
                    expected_checksum, checksum);
}

// A section that is being encoded.
struct SectionOutput {
  Section section;
  AttributeTable attributes;
  std::string attribute_bytes;
  std::uint64_t next_offset = 0;
};

}  // namespace

std::string encode_row_file(std::span<const ImageRow> rows,
                            std::span<const std::uint64_t> section_ids,
                            const AttributeTable& attributes) {
  absl::flat_hash_map<std::uint64_t, SectionOutput> outputs;
  std::vector<std::uint32_t> attribute_ids(rows.size());  // In the table of each row's section.
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::uint64_t id = section_ids[index];
    if (id == kNoSection) continue;
    const ImageRow& row = rows[index];
    SectionOutput& output = outputs[id];
    Section& section = output.section;
    if (section.row_count == 0)
      section = {.id = id, .min_position = row.position, .min_time_ms = row.uploaded_at_ms};
    ++section.row_count;
    section.min_position = std::min(section.min_position, row.position);
    section.max_position = std::max(section.max_position, row.position);
    section.min_time_ms = std::min(section.min_time_ms, row.uploaded_at_ms);
    attribute_ids[index] = output.attributes.add_values(attributes.get_values(row));
  }
  std::vector<Section> sections;
  for (auto& [id, output] : outputs) {
    output.attribute_bytes = std::exchange(output.attributes, {}).encode();
    sections.emplace_back(output.section).attribute_bytes = output.attribute_bytes.size();
  }
  std::ranges::sort(sections, {}, &Section::id);
  const std::uint32_t version = select_version(sections);
  std::uint64_t size = sizeof(Header) + sections.size() * get_entry_bytes(version);
  for (Section& section : sections) {
    section.offset = outputs[section.id].next_offset = size;
    size += get_section_bytes(section);
  }
  std::string bytes(size, '\0');
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (section_ids[index] == kNoSection) continue;
    std::uint64_t& offset = outputs[section_ids[index]].next_offset;
    ImageRow row = rows[index];
    row.attribute_id = attribute_ids[index];
    std::memcpy(&bytes[offset], &row, sizeof(ImageRow));
    offset += sizeof(ImageRow);
  }
  for (Section& section : sections) {
    const SectionOutput& output = outputs[section.id];
    bytes.replace(output.next_offset, section.attribute_bytes, output.attribute_bytes);
    section.checksum = compute_checksum(
        std::string_view(bytes).substr(section.offset, get_section_bytes(section)), section.offset);
  }
  const std::string directory = encode_directory(sections);
  Header header{.version = version,
                .section_count = static_cast<std::uint32_t>(sections.size()),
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
  return static_cast<std::uint32_t>(compute_checksum(encode_directory(directory), sizeof(Header)));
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
  if (header.version != 1 && header.version != kAttributeVersion) {
    return make_error(StatusCode::kUnimplemented, "unknown row file version={}: key={}",
                      header.version, key);
  }
  const std::size_t entry_bytes = get_entry_bytes(header.version);
  const std::uint64_t directory_size = header.section_count * entry_bytes;
  bytes = header.section_count <= max_section_count ? bytes->substr(sizeof(Header), directory_size)
                                                    : read_range(sizeof(Header), directory_size);
  RETURN_IF_ERROR(bytes.status());
  RETURN_IF_ERROR(verify_checksum(*bytes, key, sizeof(Header), header.directory_checksum));
  std::vector<Section> sections(bytes->size() / entry_bytes);
  for (std::size_t index = 0; index < sections.size(); ++index)
    bytes->copy(reinterpret_cast<char*>(&sections[index]), entry_bytes, index * entry_bytes);
  return sections;
}

Result<RowBatch> read_section(const store::RangeReader& read_range, const std::string& key,
                              const Section& section) {
  ASSIGN_OR_RETURN(const std::string bytes, read_range(section.offset, get_section_bytes(section)));
  RETURN_IF_ERROR(verify_checksum(bytes, key, section.offset, section.checksum));
  std::vector<ImageRow> rows(std::min(section.row_count, bytes.size() / sizeof(ImageRow)));
  const std::size_t row_bytes =
      bytes.copy(reinterpret_cast<char*>(rows.data()), rows.size() * sizeof(ImageRow));
  auto attributes = AttributeTable::decode(std::string_view(bytes).substr(row_bytes), rows);
  if (!attributes) {
    return make_error(StatusCode::kDataLoss, "invalid attribute values: key={} offset={}", key,
                      section.offset);
  }
  return RowBatch{std::move(rows), *std::move(attributes)};
}

}  // namespace kestrel::row_file
