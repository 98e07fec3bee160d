#include "index/simd/key_ranges.h"

#include "index/simd/kernels.h"

namespace kestrel::simd {

void filter_keys(const std::uint16_t* keys, KeyRange range, std::span<std::uint64_t> masks) {
  get_kernels().filter_keys(keys, range, masks.data(), masks.size());
}

}  // namespace kestrel::simd
