#include <immintrin.h>

#include "index/simd/cold_kernels.h"

namespace kestrel::simd {
namespace {

__m256i load_bytes(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

// Returns 16 partial sums of magnitude at most 2 * 127 * (7 + 7), so nine of them fit 16 bits.
__m256i multiply_levels(__m256i code, __m256i low_weights, __m256i high_weights) {
  const __m256i low_levels = _mm256_and_si256(code, _mm256_set1_epi8(7));
  const __m256i high_levels = _mm256_and_si256(_mm256_srli_epi16(code, 3), _mm256_set1_epi8(7));
  return _mm256_add_epi16(_mm256_maddubs_epi16(low_levels, low_weights),
                          _mm256_maddubs_epi16(high_levels, high_weights));
}

// Repeats weights 0-3 in the low half of the result and weights 4-7 in the high half.
__m256i spread_weights(const std::int8_t* weights) {
  return _mm256_permutevar8x32_epi32(load_bytes(weights),
                                     _mm256_setr_epi32(0, 0, 0, 0, 1, 1, 1, 1));
}

// Returns 16-bit partial sums. In each half of the result, 32-bit lane j belongs to code j.
__m256i multiply_high_bits(std::uint32_t word, __m256i weights) {
  const __m256i shifted = _mm256_srlv_epi32(_mm256_set1_epi32(static_cast<int>(word)),
                                            _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
  return _mm256_maddubs_epi16(shifted & _mm256_set1_epi8(1), weights);
}

// Returns the total of each of the four codes.
__m128i reduce_sums(const __m256i* sums, __m256i high_bit_sums) {
  const __m256i first = _mm256_add_epi16(_mm256_unpacklo_epi32(sums[0], sums[1]),
                                         _mm256_unpackhi_epi32(sums[0], sums[1]));
  const __m256i second = _mm256_add_epi16(_mm256_unpacklo_epi32(sums[2], sums[3]),
                                          _mm256_unpackhi_epi32(sums[2], sums[3]));
  const __m256i pairs =
      _mm256_add_epi16(_mm256_unpacklo_epi64(first, second), _mm256_unpackhi_epi64(first, second));
  const __m256i totals = _mm256_madd_epi16(
      _mm256_add_epi16(pairs, _mm256_slli_epi16(high_bit_sums, 3)), _mm256_set1_epi16(1));
  return _mm_add_epi32(_mm256_castsi256_si128(totals), _mm256_extracti128_si256(totals, 1));
}

__m128 decode_scales(__m128i tags) {
  const __m128i bits = _mm_slli_epi32(_mm_and_si128(tags, _mm_set1_epi32(kScaleMask)), kScaleShift);
  return _mm_castsi128_ps(_mm_add_epi32(bits, _mm_set1_epi32(kMinScaleBits)));
}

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

std::size_t scan_codes_avx2(const CodeQuery& query, const CodeBlock* blocks,
                            std::size_t block_count, CodeThreshold threshold, CodeMatch* matches) {
  const __m256i low_weights = load_bytes(query.weights);
  const __m256i high_weights = load_bytes(query.weights + kAxisPairCount);
  const __m256i fine_weights[] = {spread_weights(query.weights), spread_weights(query.weights + 8)};
  const __m128 unit = _mm_set1_ps(query.unit);
  const __m128 offset = _mm_set1_ps(query.offset);
  std::size_t match_count = 0;
  for (std::uint32_t index = 0; index < block_count; ++index) {
    const CodeBlock& block = blocks[index];
    __m256i sums[kCodesPerBlock];
    __m256i last_code = _mm256_setzero_si256();
    for (int part = 0; part < 3; ++part) {
      const __m256i code = load_bytes(block.pairs[part]);
      sums[part] = multiply_levels(code, low_weights, high_weights);
      last_code |= _mm256_srli_epi16(code & _mm256_set1_epi8(~63), 6 - 2 * part);
    }
    sums[3] = multiply_levels(last_code, low_weights, high_weights);
    const __m256i high_bit_sums =
        _mm256_add_epi16(multiply_high_bits(block.high_bits[0], fine_weights[0]),
                         multiply_high_bits(block.high_bits[1], fine_weights[1]));
    const __m128 scales =
        decode_scales(_mm_loadu_si128(reinterpret_cast<const __m128i*>(block.tags)));
    const __m128 estimates =
        threshold.centroid_score +
        scales * (unit * _mm_cvtepi32_ps(reduce_sums(sums, high_bit_sums)) + offset);
    unsigned lanes = _mm_movemask_ps(
        _mm_cmpge_ps(estimates + scales * threshold.margin, _mm_set1_ps(threshold.min_score)));
    for (; lanes != 0; lanes &= lanes - 1) {
      const unsigned lane = __builtin_ctz(lanes);

      matches[match_count++] = {4 * index + lane, block.tags[lane], estimates[lane]};
    }
  }
  return match_count;
}

}  // namespace kestrel::simd
