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
namespace {

// The negated 16-bit values of a code.
struct CodeValues {
  __m512i halves[2];
  __m512i squares;  // 32-bit partial sums.
};

class CodeDecoder {
 public:
  explicit CodeDecoder(const CodeFormat& format)
      : fine_offset_(sizeof(SignCode) * format.plane_count),
        fine_axes_(_mm512_maskz_set1_epi8((1ULL << 8 * format.fine_bytes) - 1, 8)),
        second_weights_(_mm512_set1_epi8(format.plane_count == 2 ? 2 : 0)),
        fine_weights_(_mm512_srli_epi16(fine_axes_, format.plane_count == 2 ? 3 : 2)),
        table_(_mm512_broadcast_i32x4(
            _mm_loadu_si128(reinterpret_cast<const __m128i*>(&format.levels)))) {}

  [[gnu::always_inline]] CodeValues decode_values(const CodeLocation& code) const {
    std::uint64_t fine_bits = 0;
    __builtin_memcpy(&fine_bits, code.magnitudes + fine_offset_, sizeof(fine_bits));
    __m512i levels = _mm512_mask_add_epi8(fine_axes_, fine_bits, fine_axes_, fine_weights_);
    levels = _mm512_mask_add_epi8(levels, load_plane(code.magnitudes), levels, _mm512_set1_epi8(4));
    levels = _mm512_mask_add_epi8(levels, load_plane(code.magnitudes + sizeof(SignCode)), levels,
                                  second_weights_);
    const __m512i magnitudes = _mm512_shuffle_epi8(table_, levels);
    const __m512i negated =
        _mm512_mask_sub_epi8(magnitudes, load_plane(code.signs), __m512i{}, magnitudes);
    return {{_mm512_cvtepi8_epi16(_mm512_castsi512_si256(negated)),
             _mm512_cvtepi8_epi16(_mm512_extracti64x4_epi64(negated, 1))},
            _mm512_dpbusd_epi32(__m512i{}, magnitudes, magnitudes)};
  }

 private:
  // Returns the bits of a plane in the order of the axes.
  static __mmask64 load_plane(const void* plane) {
    constexpr long long kOnes = 0x0101'0101'0101'0101;
    return _mm512_test_epi8_mask(
        _mm512_broadcastq_epi64(_mm_loadu_si64(plane)),
        _mm512_sllv_epi64(_mm512_set1_epi64(kOnes), _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7)));
  }

  const std::size_t fine_offset_;
  const __m512i fine_axes_;
  const __m512i second_weights_;
  const __m512i fine_weights_;
  const __m512i table_;
};

// Returns the sum of each argument's 32-bit lanes, and 0.
__m128i add_lanes(__m512i first, __m512i second, __m512i third) {
  const auto add_pairs = [](__m512i left, __m512i right) {
    return _mm512_add_epi32(_mm512_unpacklo_epi32(left, right), _mm512_unpackhi_epi32(left, right));
  };
  const __m512i low = add_pairs(first, second);
  const __m512i high = add_pairs(third, __m512i{});
  const __m512i quarters =
      _mm512_add_epi32(_mm512_unpacklo_epi64(low, high), _mm512_unpackhi_epi64(low, high));
  const __m256i halves =
      _mm256_add_epi32(_mm512_castsi512_si256(quarters), _mm512_extracti64x4_epi64(quarters, 1));
  return _mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256(halves, 1));
}

}  // namespace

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

void multiply_codes_avx512(const FixedPointVector& query, const CodeFormat& format,
                           const CodeLocation* locations, std::size_t count,
                           CodeProducts* products) {
  const CodeDecoder decoder(format);
  const __m512i low_query = _mm512_load_si512(query.components);
  const __m512i high_query = _mm512_load_si512(query.components + kDimension / 2);
  for (const CodeLocation* location = locations; location != locations + count; ++location) {
    const CodeValues values = decoder.decode_values(*location);
    const std::int16_t* const origin = location->origin->components;
    // The offsets are negated as well.
    const __m512i low = _mm512_sub_epi16(_mm512_load_si512(origin), low_query);
    const __m512i high = _mm512_sub_epi16(_mm512_load_si512(origin + kDimension / 2), high_query);
    _mm_storeu_si128(
        reinterpret_cast<__m128i*>(products++),
        add_lanes(
            _mm512_dpwssd_epi32(_mm512_madd_epi16(low, values.halves[0]), high, values.halves[1]),
            values.squares, _mm512_dpwssd_epi32(_mm512_madd_epi16(low, low), high, high)));
  }
}

void convert_products_avx512(const CodeProducts* products, const float* norms, std::size_t count,
                             CodeAccuracy accuracy, DistanceEstimate* estimates) {
  convert_products(products, norms, count, accuracy, estimates);
}

void decode_point_avx512(const CodeFormat& format, const CodeLocation& location, float norm,
                         FixedPointVector& point) {
  const CodeValues values = CodeDecoder(format).decode_values(location);
  const __m512i factor =
      _mm512_set1_epi16(compute_code_factor(norm, _mm512_reduce_add_epi32(values.squares)));
  constexpr auto kLimit = static_cast<std::int16_t>(kFixedPointScale);
  for (std::size_t half = 0; half < 2; ++half) {
    const std::size_t axis = half * kDimension / 2;
    const __m512i sums =
        _mm512_subs_epi16(_mm512_load_si512(location.origin->components + axis),
                          _mm512_mulhrs_epi16(_mm512_slli_epi16(values.halves[half], 8), factor));
    _mm512_store_si512(point.components + axis,
                       _mm512_min_epi16(_mm512_max_epi16(sums, _mm512_set1_epi16(-kLimit)),
                                        _mm512_set1_epi16(kLimit)));
  }
}

}  // namespace kestrel::simd
