// Compares 16-bit keys with a range, 64 at a time. Thread-safe.
#pragma once

#include <cstdint>
#include <span>

namespace kestrel::simd {

// Inclusive.
struct KeyRange {
  std::uint16_t min;
  std::uint16_t max;

  [[gnu::always_inline]] bool contains(std::uint16_t key) const {
    return static_cast<std::uint16_t>(key - min) <= static_cast<std::uint16_t>(max - min);
  }
};

// Clears bit j of masks[i] unless `range` contains keys[64 * i + j]. Requires min <= max. The bit
// of a key that another thread writes meanwhile is arbitrary.
void filter_keys(const std::uint16_t* keys, KeyRange range, std::span<std::uint64_t> masks);

}  // namespace kestrel::simd
