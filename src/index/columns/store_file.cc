#include "index/columns/store_file.h"

#include <bit>
#include <cstring>

#include "base/bytes.h"

namespace kestrel::columns {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'S', 'T', 'A', 'T', 'T', 'R', 'S'};
constexpr std::uint64_t kVersion = 1;

struct FileHeader {
  std::array<char, 8> magic = kMagic;
  std::uint64_t checksum = 0;  // Of everything after it.
  std::uint64_t version = kVersion;
  std::uint32_t row_count = 0;
  std::uint32_t run_count = 0;
};

struct PlaneHeader {
  std::uint8_t attribute;
  AttributeKind kind;
  std::uint16_t plane_index;
  std::uint32_t reserved;
};

std::uint64_t compute_file_checksum(std::string_view bytes) {
  return compute_checksum(bytes.substr(offsetof(FileHeader, version)));
}

template <typename T>
T read_element(std::string_view bytes, std::size_t index = 0) {
  T element;
  std::memcpy(&element, bytes.data() + index * sizeof(T), sizeof(T));
  return element;
}

void append_column(const Column& column, std::uint8_t attribute, std::uint32_t run_count,
                   std::string& bytes) {
  std::vector<std::uint64_t> words(count_words(run_count));
  for (std::size_t index = 0; index < column.get_plane_count(); ++index) {
    const Plane plane = column.get_plane(index);
    if (plane.words == nullptr) continue;
    for (std::size_t word = 0; word < words.size(); ++word) words[word] = plane.load_word(word);
    // The writer may have appended further runs.
    if (run_count % kRunsPerWord != 0) words.back() &= ~(UINT64_MAX << run_count % kRunsPerWord);
    const PlaneHeader header{attribute, column.get_kind(), static_cast<std::uint16_t>(index), 0};
    bytes.append(view_object_bytes(header)).append(view_array_bytes(words));
  }
}

// A run that changes meanwhile may get a mix of old and new bits.
std::string encode_columns(const AttributeStore& store, FileHeader& header) {
  header = {.row_count = store.get_row_count()};
  std::vector<std::uint64_t> starts(count_words(header.row_count));
  for (std::uint32_t row = 0; row < header.row_count; ++row) {
    const bool starts_run = store.get_runs().starts_run(row);
    starts[row / 64] |= std::uint64_t{starts_run} << row % 64;
    header.run_count += starts_run ? 1 : 0;
  }
  std::string bytes(view_object_bytes(header));
  bytes.append(view_array_bytes(starts));
  for (std::size_t attribute = 0; attribute < kAttributeSlotCount; ++attribute) {
    if (const Column* const column = store.find_column(attribute))
      append_column(*column, static_cast<std::uint8_t>(attribute), header.run_count, bytes);
  }
  header.checksum = compute_file_checksum(bytes);
  return bytes.replace(0, sizeof(header), view_object_bytes(header));
}

bool are_run_starts_valid(std::string_view starts, const FileHeader& header) {
  std::uint64_t run_count = 0;
  for (std::size_t index = 0; index < count_words(header.row_count); ++index) {
    const auto word = read_element<std::uint64_t>(starts, index);
    if (index == 0 && (word & 1) == 0) return false;
    if (index * 64 + std::bit_width(word) > header.row_count) return false;
    run_count += std::popcount(word);
  }
  return run_count == header.run_count;
}

bool are_planes_valid(std::string_view bytes, std::size_t plane_bytes,
                      const AttributeStore& store) {
  std::array<AttributeKind, kAttributeSlotCount> kinds{};
  for (; bytes.size() >= plane_bytes; bytes.remove_prefix(plane_bytes)) {
    const auto plane = read_element<PlaneHeader>(bytes);
    if (plane.attribute >= kinds.size() || plane.plane_index >= get_max_plane_count(plane.kind))
      return false;
    AttributeKind& kind = kinds[plane.attribute];
    const Column* const column = store.find_column(plane.attribute);
    if (kind == AttributeKind::kUnset) kind = column != nullptr ? column->get_kind() : plane.kind;
    if (kind != plane.kind) return false;
  }
  return bytes.empty();
}

}  // namespace

std::string encode_store(const AttributeStore& store, LogPosition read_position) {
  FileHeader header;
  std::string bytes = encode_columns(store, header);
  std::optional<AttributeStore> copy;
  for (std::uint32_t word = 0; word < count_words(header.run_count); ++word) {
    for (std::uint64_t runs = store.find_changed_runs(word, read_position); runs != 0;
         runs &= runs - 1) {
      const std::uint32_t run_index = word * kRunsPerWord + std::countr_zero(runs);
      const auto values = store.find_replaced_values(run_index, read_position);
      if (!values || run_index >= header.run_count) continue;
      if (!copy) {
        const Status status = load_store(bytes, copy.emplace(header.row_count));
        KESTREL_CHECK(status.ok(), "{}", get_message(status));
      }
      copy->overwrite_run(run_index, *values);
    }
  }
  return copy ? encode_columns(*copy, header) : bytes;
}

Status load_store(std::string_view bytes, AttributeStore& store) {
  const auto header = bytes.size() >= sizeof(FileHeader) ? read_element<FileHeader>(bytes)
                                                         : FileHeader{.magic = {}};
  if (header.magic != kMagic || header.checksum != compute_file_checksum(bytes)) {
    return make_error(StatusCode::kDataLoss, "corrupt attribute file: size={}", bytes.size());
  }
  if (header.version != kVersion) {
    return make_error(StatusCode::kUnimplemented, "unknown attribute file version={}, expected {}",
                      header.version, kVersion);
  }
  bytes.remove_prefix(sizeof(header));
  const std::size_t start_bytes = count_words(header.row_count) * sizeof(std::uint64_t);
  const std::size_t word_count = count_words(header.run_count);
  const std::size_t plane_bytes = sizeof(PlaneHeader) + word_count * sizeof(std::uint64_t);
  if (header.row_count > store.get_max_row_count() || header.row_count < store.get_row_count() ||
      bytes.size() < start_bytes || !are_run_starts_valid(bytes, header) ||
      !are_planes_valid(bytes.substr(start_bytes), plane_bytes, store)) {
    return make_error(StatusCode::kDataLoss, "inconsistent attribute file: row_count={}",
                      header.row_count);
  }
  for (std::uint32_t row = store.get_row_count(); row < header.row_count; ++row)
    store.append_loaded_row((bytes[row / 8] >> row % 8 & 1) != 0);
  for (bytes.remove_prefix(start_bytes); !bytes.empty(); bytes.remove_prefix(plane_bytes)) {
    const auto stored = read_element<PlaneHeader>(bytes);
    const Plane plane =
        store.create_column(stored.attribute, stored.kind).create_plane(stored.plane_index);
    if (plane.stride > 1 && (stored.plane_index - kFirstMagnitudePlane) % plane.stride == 0)
      simd::advise_huge_pages(plane.words, word_count * plane.stride * sizeof(Word));
    for (std::size_t word = 0; word < word_count; ++word) {
      plane.words[word * plane.stride].store(read_element<std::uint64_t>(bytes, 1 + word),
                                             std::memory_order_relaxed);
    }
  }
  return {};
}

Status load_store(std::string_view bytes, std::uint64_t checksum, AttributeStore& store) {
  if (compute_checksum(bytes) == checksum) return load_store(bytes, store);
  return make_error(StatusCode::kDataLoss, "the attribute file has checksum={:#x}, expected {:#x}",
                    compute_checksum(bytes), checksum);
}

}  // namespace kestrel::columns
