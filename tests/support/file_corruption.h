#pragma once

#include "base/bytes.h"
#include "base/file.h"

namespace kestrel {

inline void flip_file_byte(const Path& path, std::uint64_t offset) {
  const File file = File::open(path, O_RDWR).value();
  std::uint8_t byte = 0;
  KESTREL_CHECK(file.read_at(offset, &byte, 1).ok(), "path={} offset={}", path.string(), offset);
  byte ^= 0xFF;
  KESTREL_CHECK(file.write_at(offset, view_object_bytes(byte)).ok(), "path={}", path.string());
}

}  // namespace kestrel
