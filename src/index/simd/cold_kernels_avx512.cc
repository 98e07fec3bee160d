// g++ 12 reports the undefined pass-through operands inside its own AVX-512 intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop

#include "index/simd/cold_kernels.h"

namespace kestrel::simd {

void compute_centroid_keys_avx512(const CentroidQuery& query, const CentroidTile* tiles,
                                  std::size_t tile_count, std::uint32_t first_index,
                                  CentroidKey* keys) {
  constexpr std::size_t kWordCount = kDimension / 4;
  __m512i words[kWordCount];
  for (std::size_t word = 0; word < kWordCount; ++word) {
    words[word] = _mm512_broadcastd_epi32(_mm_loadu_si32(query.components + 4 * word));
  }
  __m512i indexes =
      _mm512_add_epi32(_mm512_set1_epi32(static_cast<int>(first_index)),
                       _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
  for (const CentroidTile* tile = tiles; tile != tiles + tile_count; ++tile) {
    __m512i sums[2] = {_mm512_set1_epi32(-query.bias_product), _mm512_setzero_si512()};
    for (std::size_t word = 0; word < kWordCount; ++word) {
      sums[word % 2] = _mm512_dpbusd_epi32(sums[word % 2],
                                           _mm512_load_si512(tile->components[word]), words[word]);
    }
    const __m512 products = _mm512_cvtepi32_ps(_mm512_add_epi32(sums[0], sums[1]));
    const __m512 distances = _mm512_load_ps(tile->offsets) -
                             _mm512_load_ps(tile->scales) * query.inverse_norm * products;
    const __m512i units = _mm512_cvttps_epi32(_mm512_max_ps(distances, _mm512_setzero_ps()));
    _mm512_storeu_si512(keys, _mm512_or_si512(_mm512_slli_epi32(units, kKeyIndexBits), indexes));
    indexes = _mm512_add_epi32(indexes, _mm512_set1_epi32(kCentroidsPerTile));
    keys += kCentroidsPerTile;
  }
}

std::uint32_t find_min_difference_avx512(const CentroidKey* keys, std::size_t key_count,
                                         CentroidKey min_key) {
  const __m512i min_keys = _mm512_set1_epi32(static_cast<int>(min_key));
  __m512i minima = _mm512_set1_epi32(-1);
  for (std::size_t index = 0; index < key_count; index += kCentroidsPerTile) {
    minima = _mm512_min_epu32(minima, _mm512_sub_epi32(_mm512_loadu_si512(keys + index), min_keys));
  }
  return _mm512_reduce_min_epu32(minima);
}

}  // namespace kestrel::simd
