#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/status.h"

namespace kestrel {

// The contents of a file or of a stored object, for one pass from the start.
struct ByteSource {
  std::string name;
  std::uint64_t size_bytes = 0;
  // Reads exactly the next `size` bytes. Returns kDataLoss if fewer remain.
  std::function<Status(void* buffer, std::size_t size)> read_next;
};

}  // namespace kestrel
