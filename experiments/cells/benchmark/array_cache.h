// Keeps arrays that take minutes to compute in files. Only the program that wrote one may read it.
#pragma once

#include <fstream>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"

namespace kestrel::cells {

// Returns the elements in `path`, after writing compute_elements() there if it does not exist.
// Aborts on an I/O error.
template <typename Compute>
auto load_cached_array(const Path& path, Compute compute_elements) {
  decltype(compute_elements()) elements;
  if (!std::filesystem::exists(path)) {
    elements = compute_elements();
    const Path temporary_path = path.string() + ".partial";
    KESTREL_CHECK(
        (std::ofstream(temporary_path, std::ios::binary) << view_array_bytes(elements)).flush(),
        "cannot write {}", temporary_path.string());
    std::filesystem::rename(temporary_path, path);
    return elements;
  }
  const std::size_t byte_count = std::filesystem::file_size(path);
  elements.resize(byte_count / sizeof(elements[0]));
  KESTREL_CHECK(
      std::ifstream(path, std::ios::binary)
          .read(reinterpret_cast<char*>(elements.data()), elements.size() * sizeof(elements[0])),
      "cannot read {}", path.string());
  return elements;
}

}  // namespace kestrel::cells
