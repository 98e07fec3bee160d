#include <immintrin.h>

#include "index/simd/cold_loops.h"

namespace kestrel::simd {
namespace {

__m256i load_bytes(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

__m256i broadcast_word(const void* address) {
  return _mm256_broadcastq_epi64(_mm_loadl_epi64(static_cast<const __m128i*>(address)));
}

// Returns -1 in each byte of `bytes` that has the bit of `mask`, and 0 in the others.
__m256i test_bits(__m256i bytes, __m256i mask) { return _mm256_cmpeq_epi8(bytes & mask, mask); }

class CodeDecoder {
 public:
  explicit CodeDecoder(const CodeFormat& format)
      : fine_offset_(sizeof(SignCode) * format.plane_count),
        fine_axes_(_mm256_cmpgt_epi8(_mm256_set1_epi8(static_cast<char>(format.fine_bytes)),
                                     byte_indexes_)),
        second_weights_(_mm256_set1_epi8(format.plane_count == 2 ? 2 : 0)),
        fine_weights_(fine_axes_ & _mm256_set1_epi8(format.plane_count == 2 ? 1 : 2)),
        table_(_mm256_broadcastsi128_si256(
            _mm_loadu_si128(reinterpret_cast<const __m128i*>(&format.levels)))) {}

  // Calls visit(first_axis, values) with the negated 16-bit values of each 16 axes.
  template <typename Visitor>
  [[gnu::always_inline]] void visit_values(const CodeLocation& code, const Visitor& visit) const {
    const __m256i signs = broadcast_word(code.signs);
    const __m256i first_plane = broadcast_word(code.magnitudes);
    const __m256i second_plane = broadcast_word(code.magnitudes + sizeof(SignCode));
    const __m256i fine_bits = test_bits(
        _mm256_shuffle_epi8(broadcast_word(code.magnitudes + fine_offset_), byte_indexes_),
        _mm256_set1_epi64x(static_cast<long long>(0x8040'2010'0804'0201)));
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256i masks = _mm256_slli_epi64(
          _mm256_setr_epi64x(kOnes, 2 * kOnes, 4 * kOnes, 8 * kOnes), static_cast<int>(4 * half));
      __m256i levels = (test_bits(first_plane, masks) & _mm256_set1_epi8(4)) |
                       (test_bits(second_plane, masks) & second_weights_);
      if (half == 0) levels |= (fine_axes_ & _mm256_set1_epi8(8)) | (fine_bits & fine_weights_);
      const __m256i negated = _mm256_sign_epi8(_mm256_shuffle_epi8(table_, levels),
                                               test_bits(signs, masks) | _mm256_set1_epi8(1));
      visit(32 * half, _mm256_cvtepi8_epi16(_mm256_castsi256_si128(negated)));
      visit(32 * half + 16, _mm256_cvtepi8_epi16(_mm256_extracti128_si256(negated, 1)));
    }
  }

 private:
  static constexpr long long kOnes = 0x0101'0101'0101'0101;

  const __m256i byte_indexes_ = _mm256_setr_epi64x(0, kOnes, 2 * kOnes, 3 * kOnes);
  const std::size_t fine_offset_;
  const __m256i fine_axes_;
  const __m256i second_weights_;
  const __m256i fine_weights_;
  const __m256i table_;
};

// Returns the sum of each argument's 32-bit lanes, and 0.
__m128i add_lanes(__m256i first, __m256i second, __m256i third) {
  const __m256i sums = _mm256_hadd_epi32(_mm256_hadd_epi32(first, second),
                                         _mm256_hadd_epi32(third, _mm256_setzero_si256()));
  return _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256(sums, 1));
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

void multiply_codes_avx2(const FixedPointVector& query, const CodeFormat& format,
                         const CodeLocation* locations, std::size_t count, CodeProducts* products) {
  const CodeDecoder decoder(format);
  for (const CodeLocation* location = locations; location != locations + count; ++location) {
    __m256i offset_times_code = _mm256_setzero_si256();
    __m256i squared_code = _mm256_setzero_si256();
    __m256i squared_offset = _mm256_setzero_si256();
    decoder.visit_values(*location, [&](std::size_t axis, __m256i values) {
      const __m256i offsets =  // Negated as well.
          _mm256_sub_epi16(load_bytes(location->origin->components + axis),
                           load_bytes(query.components + axis));
      offset_times_code = _mm256_add_epi32(offset_times_code, _mm256_madd_epi16(offsets, values));
      squared_code = _mm256_add_epi32(squared_code, _mm256_madd_epi16(values, values));
      squared_offset = _mm256_add_epi32(squared_offset, _mm256_madd_epi16(offsets, offsets));
    });
    _mm_storeu_si128(reinterpret_cast<__m128i*>(products++),
                     add_lanes(offset_times_code, squared_code, squared_offset));
  }
}

void convert_products_avx2(const CodeProducts* products, const float* norms, std::size_t count,
                           CodeAccuracy accuracy, DistanceEstimate* estimates) {
  convert_products(products, norms, count, accuracy, estimates);
}

void decode_point_avx2(const CodeFormat& format, const CodeLocation& location, float norm,
                       FixedPointVector& point) {
  __m256i parts[kDimension / 16];
  __m256i squares = _mm256_setzero_si256();
  CodeDecoder(format).visit_values(location, [&](std::size_t axis, __m256i values) {
    parts[axis / 16] = _mm256_slli_epi16(values, 8);
    squares = _mm256_add_epi32(squares, _mm256_madd_epi16(values, values));
  });
  const __m256i factor = _mm256_set1_epi16(
      compute_code_factor(norm, _mm_cvtsi128_si32(add_lanes(squares, squares, squares))));
  constexpr auto kLimit = static_cast<std::int16_t>(kFixedPointScale);
  for (std::size_t axis = 0; axis < kDimension; axis += 16) {
    const __m256i sums = _mm256_subs_epi16(load_bytes(location.origin->components + axis),
                                           _mm256_mulhrs_epi16(parts[axis / 16], factor));
    _mm256_store_si256(reinterpret_cast<__m256i*>(point.components + axis),
                       _mm256_min_epi16(_mm256_max_epi16(sums, _mm256_set1_epi16(-kLimit)),
                                        _mm256_set1_epi16(kLimit)));
  }
}

void multiply_half_vectors_avx2(const float* query, const std::uint8_t* vectors, std::size_t count,
                                float* products) {
  for (std::size_t index = 0; index < count; ++index, vectors += sizeof(HalfVector)) {
    __m256 sums = _mm256_setzero_ps();
    for (std::size_t axis = 0; axis < kDimension; axis += 8) {
      sums +=
          _mm256_loadu_ps(query + axis) *
          _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(vectors + 2 * axis)));
    }
    // In the order of compute_dot_product.
    products[index] = sums[0] + sums[1] + sums[2] + sums[3] + sums[4] + sums[5] + sums[6] + sums[7];
  }
}

}  // namespace kestrel::simd
