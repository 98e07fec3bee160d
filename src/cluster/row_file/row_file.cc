#include "cluster/row_file/row_file.h"

#include <cstring>
#include <map>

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
Result<std::vector<Element>> read_array(store::ObjectStore& store, const std::string& key,
                                        std::uint64_t offset, std::uint64_t element_count,
                                        std::uint64_t expected_checksum) {
  if (element_count == 0) return std::vector<Element>();
  ASSIGN_OR_RETURN(const std::string bytes,
                   store.get_object_range(key, offset, element_count * sizeof(Element)));
  const std::uint64_t checksum = compute_checksum(bytes, offset);
  if (checksum != expected_checksum || bytes.size() != element_count * sizeof(Element)) {
    return make_error(StatusCode::kDataLoss,
                      "checksum mismatch: key={} offset={} expected={:#x} actual={:#x}", key,
                      offset, expected_checksum, checksum);
  }
  std::vector<Element> elements(element_count);
  std::memcpy(elements.data(), bytes.data(), bytes.size());
  return elements;
}

}  // namespace

std::string encode_row_file(std::span<const ImageRow> rows,
                            std::span<const std::uint64_t> section_ids) {
  std::map<std::uint64_t, std::vector<const ImageRow*>> groups;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    groups[section_ids[index]].push_back(&rows[index]);
  }
  std::string bytes(sizeof(Header) + groups.size() * sizeof(Section), '\0');
  bytes.reserve(bytes.size() + rows.size_bytes());
  std::string directory;
  for (const auto& [id, group] : groups) {
    Section section{.id = id,
                    .offset = bytes.size(),
                    .row_count = group.size(),
                    .min_position = group[0]->position,
                    .min_time_ms = group[0]->uploaded_at_ms};
    for (const ImageRow* row : group) {
      bytes += view_object_bytes(*row);
      section.min_position = std::min(section.min_position, row->position);
      section.max_position = std::max(section.max_position, row->position);
      section.min_time_ms = std::min(section.min_time_ms, row->uploaded_at_ms);
    }
    section.checksum =
        compute_checksum(std::string_view(bytes).substr(section.offset), section.offset);
    directory += view_object_bytes(section);
  }
  Header header{.section_count = static_cast<std::uint32_t>(groups.size()),
                .directory_checksum = compute_checksum(directory, sizeof(Header))};
  header.checksum = compute_header_checksum(header);
  bytes.replace(0, sizeof(Header), view_object_bytes(header));
  bytes.replace(sizeof(Header), directory.size(), directory);
  return bytes;
}

Result<std::vector<Section>> read_directory(store::ObjectStore& store, const std::string& key) {
  ASSIGN_OR_RETURN(const std::string bytes, store.get_object_range(key, 0, sizeof(Header)));
  Header header;
  std::memcpy(&header, bytes.data(), std::min(bytes.size(), sizeof(Header)));
  if (header.magic != kMagic || header.checksum != compute_header_checksum(header)) {
    return make_error(StatusCode::kDataLoss, "corrupt row file header: key={}", key);
  }
  if (header.version != kVersion) {
    return make_error(StatusCode::kUnimplemented, "unknown row file version={}: key={}",
                      header.version, key);
  }
  return read_array<Section>(store, key, sizeof(Header), header.section_count,
                             header.directory_checksum);
}

Result<std::vector<ImageRow>> read_section(store::ObjectStore& store, const std::string& key,
                                           const Section& section) {
  return read_array<ImageRow>(store, key, section.offset, section.row_count, section.checksum);
}

}  // namespace kestrel::row_file
