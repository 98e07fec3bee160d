#pragma once

#include <memory>
#include <span>

#include "base/file.h"
#include "base/vector.h"

namespace kestrel::import_file {

// Consecutive rows of a VectorFile.
class VectorBlock {
 public:
  // The result is valid until the next call.
  std::span<const double> get_vector(std::size_t row_offset);

 private:
  friend class VectorFile;
  template <typename Component>
  std::array<Component, kDimension> gather_row(std::size_t row_offset) const;

  std::unique_ptr<char[]> bytes_;
  std::size_t row_count_ = 0;
  std::size_t component_bytes_ = 0;
  bool is_column_major_ = false;
  std::array<double, kDimension> components_{};
};

// Reads the rows of a NumPy .npy matrix (float16, float32 or float64, in either order), or of an
// .fbin file (uint32 row count, uint32 dimension, float32 rows). The content selects the format.
// Thread-safe.
class VectorFile {
 public:
  static Result<VectorFile> open(const Path& path);

  std::uint64_t get_row_count() const { return row_count_; }
  const Path& get_path() const { return file_.get_path(); }
  // Requires first_row_index + row_count <= get_row_count().
  Result<VectorBlock> read_block(std::uint64_t first_row_index, std::size_t row_count) const;

 private:
  // Each returns the dimension.
  Result<std::uint64_t> parse_npy_header(std::string_view prefix);
  Result<std::uint64_t> parse_fbin_header(std::string_view prefix);

  File file_;
  std::uint64_t row_count_ = 0;
  std::uint64_t data_offset_ = 0;
  std::size_t component_bytes_ = sizeof(float);
  bool is_column_major_ = false;
};

}  // namespace kestrel::import_file
