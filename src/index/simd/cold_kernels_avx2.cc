#include <immintrin.h>

#include "index/simd/cold_kernels.h"

namespace kestrel::simd {
namespace {

__m256i load_bytes(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

__m256i broadcast_word(const void* address) {
  return _mm256_broadcastq_epi64(_mm_loadl_epi64(static_cast<const __m128i*>(address)));
}

// Returns two 32-bit partial sums for each of 4 rows.
__m256i add_sign_weights(const SignCode* signs, const __m256i* weights) {
  const __m256i low_bits = load_bytes(signs);
  const __m256i high_bits = _mm256_srli_epi16(low_bits, 4);
  __m256i sums = _mm256_setzero_si256();
  for (int bit = 0; bit < 4; ++bit) {
    const __m256i mask = _mm256_set1_epi8(static_cast<char>(1 << bit));
    sums = _mm256_add_epi16(sums, _mm256_maddubs_epi16(low_bits & mask, weights[bit]));
    sums = _mm256_add_epi16(sums, _mm256_maddubs_epi16(high_bits & mask, weights[bit + 4]));
  }
  return _mm256_madd_epi16(sums, _mm256_set1_epi16(1));
}

// Returns -1 in each byte of `bytes` that has the bit of `mask`, and 0 in the others.
__m256i test_bits(__m256i bytes, __m256i mask) { return _mm256_cmpeq_epi8(bytes & mask, mask); }

}  // namespace

void compute_centroid_keys_avx2(const CentroidQuery& query, const CentroidTile* tiles,
                                std::size_t tile_count, std::uint32_t first_index,
                                CentroidKey* keys) {
  constexpr std::size_t kLaneCount = 8;
  __m256i indexes = _mm256_add_epi32(_mm256_set1_epi32(static_cast<int>(first_index)),
                                     _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
  for (const CentroidTile* tile = tiles; tile != tiles + tile_count; ++tile) {
    for (std::size_t slot = 0; slot < kCentroidsPerTile; slot += kLaneCount, keys += kLaneCount) {
      __m256i sums = _mm256_set1_epi32(-query.bias_product);
      for (std::size_t axis = 0; axis < kDimension; axis += 4) {
        const __m256i pairs =
            _mm256_maddubs_epi16(load_bytes(tile->components[axis / 4][slot]),
                                 _mm256_broadcastd_epi32(_mm_loadu_si32(query.components + axis)));
        sums = _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
      }
      const __m256 distances =
          _mm256_load_ps(tile->offsets + slot) -
          _mm256_load_ps(tile->scales + slot) * query.inverse_norm * _mm256_cvtepi32_ps(sums);
      const __m256i units = _mm256_cvttps_epi32(_mm256_max_ps(distances, _mm256_setzero_ps()));
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(keys),
                          _mm256_or_si256(_mm256_slli_epi32(units, kKeyIndexBits), indexes));
      indexes = _mm256_add_epi32(indexes, _mm256_set1_epi32(kLaneCount));
    }
  }
}

std::uint32_t find_min_difference_avx2(const CentroidKey* keys, std::size_t key_count,
                                       CentroidKey min_key) {
  const __m256i min_keys = _mm256_set1_epi32(static_cast<int>(min_key));
  __m256i minima = _mm256_set1_epi32(-1);
  for (std::size_t index = 0; index < key_count; index += 8) {
    minima = _mm256_min_epu32(minima, _mm256_sub_epi32(load_bytes(keys + index), min_keys));
  }
  __m128i half = _mm_min_epu32(_mm256_castsi256_si128(minima), _mm256_extracti128_si256(minima, 1));
  half = _mm_min_epu32(half, _mm_shuffle_epi32(half, _MM_SHUFFLE(1, 0, 3, 2)));
  return _mm_cvtsi128_si32(_mm_min_epu32(half, _mm_shuffle_epi32(half, _MM_SHUFFLE(2, 3, 0, 1))));
}

std::size_t scan_signs_avx2(const SignTest& test, const SignCode* signs, const std::uint8_t* norms,
                            std::size_t row_count, std::uint32_t* matches) {
  __m256i weights[8];
  for (std::size_t bit = 0; bit < 8; ++bit) weights[bit] = broadcast_word(test.weights + 8 * bit);
  const __m256i min_bits = _mm256_set1_epi32(static_cast<int>(test.norm_scale.min_bits));
  const __m256i step_bits = _mm256_set1_epi32(static_cast<int>(test.norm_scale.step_bits));
  const __m256 sum_factor = _mm256_set1_ps(test.sum_factor);
  const __m256 offset = _mm256_set1_ps(test.offset);
  const __m256 max_value = _mm256_set1_ps(test.max_value);
  std::size_t match_count = 0;
  for (std::uint32_t row = 0; row < row_count; row += 8) {
    const __m256i sums =
        _mm256_permute4x64_epi64(_mm256_hadd_epi32(add_sign_weights(signs + row, weights),
                                                   add_sign_weights(signs + row + 4, weights)),
                                 _MM_SHUFFLE(3, 1, 2, 0));
    const __m256i codes = _mm256_cvtepu8_epi32(_mm_loadu_si64(norms + row));
    const __m256 norm =
        _mm256_castsi256_ps(_mm256_add_epi32(min_bits, _mm256_mullo_epi32(codes, step_bits)));
    const __m256 values = norm * (norm - sum_factor * _mm256_cvtepi32_ps(sums) - offset);
    unsigned lanes = _mm256_movemask_ps(_mm256_cmp_ps(values, max_value, _CMP_LE_OQ));
    if (row_count - row < 8) lanes &= (1U << (row_count - row)) - 1;
    for (; lanes != 0; lanes &= lanes - 1) matches[match_count++] = row + __builtin_ctz(lanes);
  }
  return match_count;
}

void multiply_codes_avx2(const FixedPointVector& query, const CodeArrays& codes,
                         const CodeLocation* locations, std::size_t count, CodeProducts* products) {
  constexpr long long kOnes = 0x0101'0101'0101'0101;
  const __m256i byte_indexes = _mm256_setr_epi64x(0, kOnes, 2 * kOnes, 3 * kOnes);
  const __m256i fine_offsets =
      _mm256_cmpgt_epi8(_mm256_set1_epi8(static_cast<char>(codes.fine_bytes)), byte_indexes) &
      _mm256_set1_epi8(8);
  const __m256i fine_masks = _mm256_set1_epi64x(static_cast<long long>(0x8040'2010'0804'0201));
  const __m256i sign_masks = _mm256_setr_epi64x(kOnes, 2 * kOnes, 4 * kOnes, 8 * kOnes);
  const __m256i table =
      _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&codes.levels)));
  const __m256i ones = _mm256_set1_epi8(1);
  for (const CodeLocation* location = locations; location != locations + count; ++location) {
    const std::uint8_t* code =
        codes.magnitudes + location->row_index * (kCoarseBytes + codes.fine_bytes);
    const std::int16_t* centroid = codes.centroids[location->cell_index].components;
    const __m256i signs = broadcast_word(codes.signs + location->row_index);
    const __m256i coarse_bits = _mm256_srlv_epi64(
        _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(code))),
        _mm256_setr_epi64x(0, 0, 2, 2));
    const __m256i fine_bits =
        _mm256_shuffle_epi8(broadcast_word(code + kCoarseBytes), byte_indexes);
    const __m256i levels[] = {(_mm256_slli_epi16(coarse_bits, 1) & _mm256_set1_epi8(6)) |
                                  fine_offsets | (test_bits(fine_bits, fine_masks) & ones),
                              _mm256_srli_epi16(coarse_bits, 3) & _mm256_set1_epi8(6)};
    __m256i offset_times_code = _mm256_setzero_si256();
    __m256i squared_code = _mm256_setzero_si256();
    __m256i squared_offset = _mm256_setzero_si256();
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256i is_positive =
          test_bits(half == 0 ? signs : _mm256_srli_epi16(signs, 4), sign_masks);
      const __m256i negated =
          _mm256_sign_epi8(_mm256_shuffle_epi8(table, levels[half]), is_positive | ones);
      const __m128i parts[] = {_mm256_castsi256_si128(negated),
                               _mm256_extracti128_si256(negated, 1)};
#pragma GCC unroll 2
      for (std::size_t part = 0; part < 2; ++part) {
        const std::size_t axis = 32 * half + 16 * part;
        const __m256i values = _mm256_cvtepi8_epi16(parts[part]);
        const __m256i offsets =  // Negated as well.
            _mm256_sub_epi16(load_bytes(centroid + axis), load_bytes(query.components + axis));
        offset_times_code = _mm256_add_epi32(offset_times_code, _mm256_madd_epi16(offsets, values));
        squared_code = _mm256_add_epi32(squared_code, _mm256_madd_epi16(values, values));
        squared_offset = _mm256_add_epi32(squared_offset, _mm256_madd_epi16(offsets, offsets));
      }
    }
    const __m256i sums =
        _mm256_hadd_epi32(_mm256_hadd_epi32(offset_times_code, squared_code),
                          _mm256_hadd_epi32(squared_offset, _mm256_setzero_si256()));
    _mm_storeu_si128(
        reinterpret_cast<__m128i*>(products++),
        _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256(sums, 1)));
  }
}

}  // namespace kestrel::simd
