// Byte views and the checksum used by every stored format.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <iterator>
#include <string_view>
#include <type_traits>

namespace kestrel {

// XXH3-64. Formats pass a block's offset or index as `seed` to detect misplaced blocks.
inline std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

template <typename T>
std::string_view view_object_bytes(const T& object) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const char*>(&object), sizeof(T)};
}

template <typename Array>
std::string_view view_array_bytes(const Array& array) {
  return {reinterpret_cast<const char*>(std::data(array)),
          std::size(array) * sizeof(*std::data(array))};
}

// The SplitMix64 output function: a bijective hash that is stable across releases.
constexpr std::uint64_t mix_bits(std::uint64_t key) {
  key += 0x9E3779B97F4A7C15ULL;
  key = (key ^ (key >> 30)) * 0xBF58476D1CE4E5B9ULL;
  key = (key ^ (key >> 27)) * 0x94D049BB133111EBULL;
  return key ^ (key >> 31);
}

}  // namespace kestrel
