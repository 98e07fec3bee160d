#include "tools/import/file/vector_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>
#include <limits>

#include "tools/import/file/file_format.h"

namespace kestrel::import_file {
namespace {

constexpr std::uint64_t kMaxHeaderBytes = 4096;
constexpr std::uint16_t kHalfExponentMask = 0x7C00;

// Returns 0 for the bytes beyond `bytes`.
std::uint32_t load_integer(std::string_view bytes, std::size_t offset, std::size_t size) {
  std::uint32_t value = 0;
  bytes.copy(reinterpret_cast<char*>(&value), size, std::min(offset, bytes.size()));
  return value;
}

}  // namespace

Result<VectorFile> VectorFile::open(const Path& path) {
  VectorFile vectors;
  ASSIGN_OR_RETURN(vectors.file_, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const std::uint64_t size, vectors.file_.get_size());
  std::string prefix(std::min(size, kMaxHeaderBytes), '\0');
  RETURN_IF_ERROR(vectors.file_.read_at(0, prefix.data(), prefix.size()));
  const auto make_format_error = [&](const std::string& problem) {
    return make_error(StatusCode::kInvalidArgument, "{}: {}", path.string(), problem);
  };
  const bool is_npy = prefix.starts_with(kNpyMagic);
  // An .fbin row count may equal a magic number.
  const auto format = find_binary_format(prefix);
  if (format && !is_npy && size != 8 + load_integer(prefix, 0, 4) * sizeof(Vector)) {
    return make_format_error(fmt::format(
        "is {}; expected an uncompressed .npy matrix from numpy.save, or an .fbin file", *format));
  }
  const auto dimension =
      is_npy ? vectors.parse_npy_header(prefix) : vectors.parse_fbin_header(prefix);
  if (!dimension.ok()) return make_format_error(get_message(dimension.status()));
  if (*dimension != kDimension) {
    return make_format_error(fmt::format("the {} header has dimension {}, expected {}",
                                         is_npy ? ".npy" : ".fbin", *dimension, kDimension));
  }
  const std::uint64_t row_bytes = kDimension * vectors.component_bytes_;
  if (vectors.row_count_ > size || size != vectors.data_offset_ + vectors.row_count_ * row_bytes) {
    return make_format_error(
        fmt::format("the file has {} bytes, but its header promises {} rows of {} bytes", size,
                    vectors.row_count_, row_bytes));
  }
  return vectors;
}

// The header is a Python literal: {'descr': '<f4', 'fortran_order': False, 'shape': (10, 64), }
Result<std::uint64_t> VectorFile::parse_npy_header(std::string_view prefix) {
  const std::size_t length_bytes = load_integer(prefix, kNpyMagic.size(), 1) == 1 ? 2 : 4;
  const std::size_t header_offset = std::min(8 + length_bytes, prefix.size());
  const std::size_t header_bytes = load_integer(prefix, 8, length_bytes);
  data_offset_ = header_offset + header_bytes;
  const std::vector<std::string> tokens =
      absl::StrSplit(std::string(prefix.substr(header_offset, header_bytes)),
                     absl::ByAnyChar("{}()'\":, \n"), absl::SkipEmpty());
  const auto get_value = [&](const char* key, std::ptrdiff_t distance = 1) {
    const auto token = std::ranges::find(tokens, key);
    return tokens.end() - token > distance ? token[distance] : "";
  };
  const std::string type = get_value("descr");
  if (type != "<f2" && type != "<f4" && type != "<f8") {
    return absl::InvalidArgumentError(
        "dtype is not little-endian float16, float32 or float64; convert it with "
        "astype('float32')");
  }
  component_bytes_ = type.back() - '0';
  is_column_major_ = get_value("fortran_order") == "True";
  std::uint64_t dimension = 0;
  std::uint64_t third_extent = 0;
  if (!absl::SimpleAtoi(get_value("shape"), &row_count_) ||
      !absl::SimpleAtoi(get_value("shape", 2), &dimension) ||
      absl::SimpleAtoi(get_value("shape", 3), &third_extent)) {
    return make_error(StatusCode::kInvalidArgument, "shape is not (row_count, {})", kDimension);
  }
  return dimension;
}

Result<std::uint64_t> VectorFile::parse_fbin_header(std::string_view prefix) {
  data_offset_ = 8;
  if (prefix.size() < data_offset_)
    return absl::InvalidArgumentError("too short for a .npy or .fbin header");
  row_count_ = load_integer(prefix, 0, 4);
  return load_integer(prefix, 4, 4);
}

Result<VectorBlock> VectorFile::read_block(std::uint64_t first_row_index,
                                           std::size_t row_count) const {
  const std::size_t column_bytes = row_count * component_bytes_;
  VectorBlock block;
  block.bytes_ = std::make_unique_for_overwrite<char[]>(column_bytes * kDimension);
  block.row_count_ = row_count;
  block.component_bytes_ = component_bytes_;
  block.is_column_major_ = is_column_major_;
  if (!is_column_major_) {
    RETURN_IF_ERROR(file_.read_at(data_offset_ + first_row_index * kDimension * component_bytes_,
                                  block.bytes_.get(), column_bytes * kDimension));
    return block;
  }
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    RETURN_IF_ERROR(
        file_.read_at(data_offset_ + (axis * row_count_ + first_row_index) * component_bytes_,
                      &block.bytes_[axis * column_bytes], column_bytes));
  }
  return block;
}

template <typename Component>
std::array<Component, kDimension> VectorBlock::gather_row(std::size_t row_offset) const {
  std::array<Component, kDimension> row;
  if (!is_column_major_) {
    std::memcpy(row.data(), &bytes_[row_offset * sizeof(row)], sizeof(row));
    return row;
  }
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    std::memcpy(&row[axis], &bytes_[(axis * row_count_ + row_offset) * sizeof(Component)],
                sizeof(Component));
  }
  return row;
}

std::span<const double> VectorBlock::get_vector(std::size_t row_offset) {
  if (component_bytes_ == sizeof(double)) {
    components_ = gather_row<double>(row_offset);
  } else if (component_bytes_ == sizeof(float)) {
    std::ranges::copy(gather_row<float>(row_offset), components_.begin());
  } else {
    const HalfVector halves = gather_row<std::uint16_t>(row_offset);
    const Vector decoded = decode_half_vector(halves);  // Handles only finite values.
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      const bool is_finite = (halves[axis] & kHalfExponentMask) != kHalfExponentMask;
      components_[axis] = is_finite ? decoded[axis] : std::numeric_limits<double>::quiet_NaN();
    }
  }
  return components_;
}

}  // namespace kestrel::import_file
