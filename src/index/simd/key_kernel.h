// The loop of filter_keys, for every instruction set. `Isa` has internal linkage and provides
// compare_keys(keys, range), which returns the bits of 64 keys.
#pragma once

#include "index/simd/key_ranges.h"

namespace kestrel::simd {

template <typename Isa>
void filter_keys_with(const std::uint16_t* keys, KeyRange range, std::uint64_t* masks,
                      std::size_t word_count) {
  // The hardware's prefetcher stops at each small page.
  constexpr std::size_t kPrefetchedKeyCount = 2048;
  for (std::size_t index = 0; index < word_count; ++index, keys += 64) {
    __builtin_prefetch(keys + kPrefetchedKeyCount, 0, 2);
    __builtin_prefetch(keys + kPrefetchedKeyCount + 32, 0, 2);
    masks[index] &= Isa::compare_keys(keys, range);
  }
}

}  // namespace kestrel::simd
