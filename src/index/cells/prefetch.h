// Prefetching into the L2 cache, which tracks about twice as many misses as the L1 cache. On Zen 4
// that doubles the rate of scattered reads. See journal/cell-design.md.
#pragma once

#include <cstdint>
#include <span>

namespace kestrel::cells {

// g++ deletes calls to a function that only prefetches, unless it inlines them first.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, 0, 2);
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_elements(const T* first, std::size_t count = 1) {
  const auto end = reinterpret_cast<std::uintptr_t>(first + count);
  for (auto line = reinterpret_cast<std::uintptr_t>(first) / 64 * 64; line < end; line += 64)
    prefetch_line(reinterpret_cast<const void*>(line));
}

}  // namespace kestrel::cells
