// A row-major matrix after two uint32 values, its row count and its column count.
#pragma once

#include <fstream>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"

namespace kestrel::dataset {

// `convert_item` returns one matrix row as a std::array.
template <typename Item, typename Convert>
Status write_matrix(const Path& path, const std::vector<Item>& items, Convert convert_item) {
  std::ofstream stream(path, std::ios::binary);
  stream << view_object_bytes<std::uint32_t>(items.size())
         << view_object_bytes<std::uint32_t>(std::tuple_size_v<decltype(convert_item(items[0]))>);
  for (const Item& item : items) stream << view_array_bytes(convert_item(item));
  return stream.flush() ? Status() : make_file_error(errno, "write", path);
}

// Calls visit_row(row_index, row) for the first `max_row_count` rows. Row is a std::array.
template <typename Row, typename Visitor>
Status read_matrix(const Path& path, std::size_t max_row_count, Visitor visit_row) {
  std::ifstream stream(path, std::ios::binary);
  const auto read_object = [&](auto& object) {
    return stream.read(reinterpret_cast<char*>(&object), sizeof(object)).good();
  };
  std::array<std::uint32_t, 2> shape{};
  if (!read_object(shape) || shape[1] != std::tuple_size_v<Row>) {
    return make_error(StatusCode::kInvalidArgument, "{} is not a matrix of {} columns",
                      path.string(), std::tuple_size_v<Row>);
  }
  for (std::size_t index = 0; index < std::min<std::size_t>(shape[0], max_row_count); ++index) {
    Row row;
    if (!read_object(row)) {
      return make_error(StatusCode::kDataLoss, "{} ends at row {}", path.string(), index);
    }
    visit_row(index, row);
  }
  return {};
}

}  // namespace kestrel::dataset
