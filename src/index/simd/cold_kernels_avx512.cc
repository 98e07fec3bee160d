// g++ 12 reports the undefined pass-through operands inside its own AVX-512 intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop

#include "index/simd/cold_loops.h"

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

float prepare_sign_weights_avx512(const FixedPointVector& query, const FixedPointVector& centroid,
                                  const float* axis_weights, SignTest& test) {
  return prepare_sign_weights(query, centroid, axis_weights, test);
}

void estimate_tile_distances_avx512(const CentroidKey* keys, const ExtentTile* extents,
                                    std::size_t tile_count, float scan_width, float distance_error,
                                    float* min_distances) {
  estimate_tile_distances(keys, extents, tile_count, scan_width, distance_error, min_distances);
}

std::size_t scan_signs_avx512(const SignTest& test, const SignCode* signs,
                              const std::uint8_t* norms, std::size_t row_count,
                              std::uint32_t* matches) {
  // A 32-bit lane holds half of one row's signs.
  __m512i weights[2][8];
  for (std::size_t word = 0; word < 16; ++word) {
    weights[word % 2][word / 2] = _mm512_broadcastd_epi32(_mm_loadu_si32(test.weights + 4 * word));
  }
  const __m512i lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  const __m512i word_indexes[] = {_mm512_add_epi32(lanes, lanes),
                                  _mm512_add_epi32(lanes, lanes) | _mm512_set1_epi32(1)};
  const __m512i min_bits = _mm512_set1_epi32(static_cast<int>(test.norm_scale.min_bits));
  const __m512i step_bits = _mm512_set1_epi32(static_cast<int>(test.norm_scale.step_bits));
  const __m512 sum_factor = _mm512_set1_ps(test.sum_factor);
  const __m512 offset = _mm512_set1_ps(test.offset);
  const __m512 max_value = _mm512_set1_ps(test.max_value);
  std::size_t match_count = 0;
  for (std::uint32_t row = 0; row < row_count; row += 16) {
    const __m512i first_rows = _mm512_loadu_si512(signs + row);
    const __m512i last_rows = _mm512_loadu_si512(signs + row + 8);
    __m512i sums[2] = {};
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m512i low_bits = _mm512_permutex2var_epi32(first_rows, word_indexes[half], last_rows);
      const __m512i high_bits = _mm512_srli_epi16(low_bits, 4);
#pragma GCC unroll 4
      for (int bit = 0; bit < 4; ++bit) {
        const __m512i mask = _mm512_set1_epi8(static_cast<char>(1 << bit));
        sums[0] = _mm512_dpbusd_epi32(sums[0], low_bits & mask, weights[half][bit]);
        sums[1] = _mm512_dpbusd_epi32(sums[1], high_bits & mask, weights[half][bit + 4]);
      }
    }
    const __m512i codes =
        _mm512_cvtepu8_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(norms + row)));
    const __m512 norm =
        _mm512_castsi512_ps(_mm512_add_epi32(min_bits, _mm512_mullo_epi32(codes, step_bits)));
    const __m512 sum = _mm512_cvtepi32_ps(_mm512_add_epi32(sums[0], sums[1]));
    unsigned mask =
        _mm512_cmp_ps_mask(norm * (norm - sum_factor * sum - offset), max_value, _CMP_LE_OQ);
    if (row_count - row < 16) mask &= (1U << (row_count - row)) - 1;
    const __m512i rows = _mm512_add_epi32(lanes, _mm512_set1_epi32(static_cast<int>(row)));
    _mm512_storeu_si512(matches + match_count, _mm512_maskz_compress_epi32(mask, rows));
    match_count += __builtin_popcount(mask);
  }
  return match_count;
}

}  // namespace kestrel::simd
