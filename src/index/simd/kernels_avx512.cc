#include <immintrin.h>

#include "index/simd/cosine_kernel.h"
#include "index/simd/kernels.h"
#include "index/simd/key_kernel.h"
#include "index/simd/member_kernel.h"
#include "index/simd/nearest_columns_kernel.h"
#include "index/simd/walk_kernel.h"

namespace kestrel::simd {
namespace {

struct Avx512 {
  using Integers [[gnu::vector_size(64)]] = std::int32_t;
  using Floats [[gnu::vector_size(64)]] = float;
  using BatchIntegers [[gnu::vector_size(32)]] = std::int32_t;
  using BatchFloats [[gnu::vector_size(32)]] = float;
  using BatchUnsigned [[gnu::vector_size(32)]] = std::uint32_t;
  using Words [[gnu::vector_size(64)]] = std::int16_t;
  using PartialSums = __m512i;
  using Component = std::uint8_t;
  // VPDPBUSD multiplies unsigned bytes by signed bytes.
  static constexpr int kRowOffset = 128;

  static Integers accumulate_products(Integers sums, Integers row_words,
                                      const std::int32_t& column_word) {
    // With the intrinsic, g++ 12 copies the accumulator twice and broadcasts separately.
    asm("vpdpbusd %2%{1to16%}, %1, %0" : "+v"(sums) : "v"(row_words), "m"(column_word));
    return sums;
  }

  static BatchFloats compute_square_roots(BatchFloats values) { return _mm256_sqrt_ps(values); }

  static unsigned get_lane_bits(BatchIntegers comparison) {
    return _mm256_movepi32_mask(__m256i(comparison));
  }
  static BatchIntegers compress_lanes(BatchIntegers values, unsigned lane_bits) {
    return BatchIntegers(_mm256_maskz_compress_epi32(lane_bits, __m256i(values)));
  }

  static Words widen_bytes(const std::int8_t* bytes) {
    return Words(_mm512_cvtepi8_epi16(_mm256_loadu_epi8(bytes)));
  }
  static Words widen_bytes(const std::uint8_t* bytes) {
    return Words(_mm512_cvtepu8_epi16(_mm256_loadu_epi8(bytes)));
  }

  // Returns 8 partial sums of the dot product, then 8 of the squared norm.
  static __m512i multiply_words(const std::int16_t* query, const Words* parts) {
    const auto low = __m512i(parts[0]);
    const auto high = __m512i(parts[1]);
    const __m512i products = _mm512_dpwssd_epi32(_mm512_madd_epi16(low, _mm512_load_si512(query)),
                                                 high, _mm512_load_si512(query + 32));
    const __m512i squares = _mm512_dpwssd_epi32(_mm512_madd_epi16(low, low), high, high);
    return _mm512_add_epi32(_mm512_mask_blend_epi64(0xF0, products, squares),
                            _mm512_shuffle_i64x2(products, squares, 0x4E));
  }

  static __m512i multiply_row(const std::int16_t* query, const std::int8_t* row) {
    const Words parts[] = {widen_bytes(row), widen_bytes(row + 32)};
    return multiply_words(query, parts);
  }

  static __m512i interleave_sums(__m512i left, __m512i right) {
    return _mm512_add_epi32(_mm512_unpacklo_epi32(left, right), _mm512_unpackhi_epi32(left, right));
  }

  // Each 128-bit lane of the result has one partial sum for each of 4 rows.
  [[gnu::always_inline]] static __m512i merge_sums(const __m512i* sums) {
    const __m512i left = interleave_sums(sums[0], sums[1]);
    const __m512i right = interleave_sums(sums[2], sums[3]);
    return _mm512_add_epi32(_mm512_unpacklo_epi64(left, right), _mm512_unpackhi_epi64(left, right));
  }

  [[gnu::always_inline]] static __m512i multiply_rows(const std::int16_t* query,
                                                      const std::int8_t* const* rows) {
    const __m512i sums[] = {multiply_row(query, rows[0]), multiply_row(query, rows[1]),
                            multiply_row(query, rows[2]), multiply_row(query, rows[3])};
    return merge_sums(sums);
  }

  static void sum_four(const __m512i* sums, MemberIntegers& dot_products,
                       MemberIntegers& squared_norms) {
    const __m512i merged = merge_sums(sums);
    const __m512i totals = _mm512_add_epi32(merged, _mm512_shuffle_i64x2(merged, merged, 0xB1));
    dot_products = MemberIntegers(_mm512_castsi512_si128(totals));
    squared_norms = MemberIntegers(_mm512_extracti32x4_epi32(totals, 2));
  }

  [[gnu::always_inline]] static void sum_products(const std::int16_t* query,
                                                  const std::int8_t* const* rows,
                                                  BatchIntegers& dot_products,
                                                  BatchIntegers& squared_norms) {
    const __m512i low = multiply_rows(query, rows);
    const __m512i high = multiply_rows(query, rows + 4);
    const __m512i sums = _mm512_add_epi32(_mm512_shuffle_i64x2(low, high, 0x88),
                                          _mm512_shuffle_i64x2(low, high, 0xDD));
    const __m512i ordered = _mm512_shuffle_i64x2(sums, sums, 0xD8);
    dot_products = BatchIntegers(_mm512_castsi512_si256(ordered));
    squared_norms = BatchIntegers(_mm512_extracti64x4_epi64(ordered, 1));
  }

  static std::uint64_t compare_keys(const std::uint16_t* keys, KeyRange range) {
    const __m512i min = _mm512_set1_epi16(static_cast<std::int16_t>(range.min));
    const __m512i max_offset = _mm512_set1_epi16(static_cast<std::int16_t>(range.max - range.min));
    const auto compare_part = [&](const std::uint16_t* part) -> std::uint64_t {
      return _mm512_cmple_epu16_mask(_mm512_sub_epi16(_mm512_loadu_si512(part), min), max_offset);
    };
    return compare_part(keys) | compare_part(keys + 32) << 32;
  }
};

}  // namespace

const Kernels kAvx512Kernels = {CosineKernel<Avx512>::compute_cosines,
                                CosineKernel<Avx512>::gather_cosines,
                                NearestColumnsKernel<Avx512>::find_nearest_columns,
                                estimate_members_with<Avx512>,
                                decode_member_with<Avx512>,
                                filter_keys_with<Avx512>,
                                WalkKernel<Avx512>::get_functions()};

}  // namespace kestrel::simd
