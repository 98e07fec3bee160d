#pragma once

#include <unistd.h>

#include <cstdint>
#include <fstream>

namespace kestrel {

// The resident set of this process, mapped files included.
inline std::uint64_t measure_resident_bytes() {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

}  // namespace kestrel
