#pragma once

#include <span>
#include <vector>

#include "base/file.h"
#include "base/vector.h"

namespace kestrel::import_file {

// Reads the rows of a NumPy .npy matrix (float16, float32 or float64, in either order), or of an
// .fbin file (uint32 row count, uint32 dimension, float32 rows). The content selects the format.
class VectorFile {
 public:
  static Result<VectorFile> open(const Path& path);

  std::uint64_t get_row_count() const { return row_count_; }
  const Path& get_path() const { return file_.get_path(); }
  // Fastest in ascending order. The result is valid until the next call.
  Result<std::span<const double>> read_vector(std::uint64_t row_index);

 private:
  // Each returns the dimension.
  Result<std::uint64_t> parse_npy_header(std::string_view prefix);
  Result<std::uint64_t> parse_fbin_header(std::string_view prefix);
  Status load_block(std::uint64_t first_row_index);
  template <typename Component>
  std::array<Component, kDimension> gather_row(std::size_t row_offset) const;

  File file_;
  std::uint64_t row_count_ = 0;
  std::uint64_t data_offset_ = 0;
  std::size_t component_bytes_ = sizeof(float);
  bool is_column_major_ = false;

  std::vector<char> block_;
  std::uint64_t block_first_row_ = 0;
  std::size_t block_row_count_ = 0;
  std::array<double, kDimension> components_{};
};

}  // namespace kestrel::import_file
