// Prefetching into the L1 cache. The hint for the L2 cache is as fast in a loop over one index, but
// up to a third slower once other work has displaced it. See journal/scan-latency.md.
#pragma once

#include <cstdint>
#include <span>

namespace kestrel::cells {

// g++ deletes calls to a function that only prefetches, unless it inlines them first.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_elements(const T* first, std::size_t count = 1) {
  const auto end = reinterpret_cast<std::uintptr_t>(first + count);
  for (auto line = reinterpret_cast<std::uintptr_t>(first) / 64 * 64; line < end; line += 64)
    prefetch_line(reinterpret_cast<const void*>(line));
}

}  // namespace kestrel::cells
