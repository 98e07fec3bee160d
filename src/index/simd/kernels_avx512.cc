#include <immintrin.h>

#include "index/simd/cosine_kernel.h"
#include "index/simd/kernels.h"
#include "index/simd/member_kernel.h"
#include "index/simd/nearest_columns_kernel.h"

namespace kestrel::simd {
namespace {

struct Avx512 {
  using Integers [[gnu::vector_size(64)]] = std::int32_t;
  using Floats [[gnu::vector_size(64)]] = float;
  using BatchIntegers [[gnu::vector_size(32)]] = std::int32_t;
  using BatchFloats [[gnu::vector_size(32)]] = float;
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

  // Returns 8 partial sums of the dot product, then 8 of the squared norm.
  static __m512i multiply_row(const std::int16_t* query, const std::int8_t* row) {
    const auto* halves = reinterpret_cast<const __m256i*>(row);
    const __m512i low = _mm512_cvtepi8_epi16(_mm256_loadu_si256(halves));
    const __m512i high = _mm512_cvtepi8_epi16(_mm256_loadu_si256(halves + 1));
    const __m512i products = _mm512_dpwssd_epi32(_mm512_madd_epi16(low, _mm512_load_si512(query)),
                                                 high, _mm512_load_si512(query + 32));
    const __m512i squares = _mm512_dpwssd_epi32(_mm512_madd_epi16(low, low), high, high);
    return _mm512_add_epi32(_mm512_mask_blend_epi64(0xF0, products, squares),
                            _mm512_shuffle_i64x2(products, squares, 0x4E));
  }

  static __m512i interleave_sums(__m512i left, __m512i right) {
    return _mm512_add_epi32(_mm512_unpacklo_epi32(left, right), _mm512_unpackhi_epi32(left, right));
  }

  // Each 128-bit lane of the result has one partial sum for each of 4 rows.
  [[gnu::always_inline]] static __m512i multiply_rows(const std::int16_t* query,
                                                      const std::int8_t* const* rows) {
    const __m512i left =
        interleave_sums(multiply_row(query, rows[0]), multiply_row(query, rows[1]));
    const __m512i right =
        interleave_sums(multiply_row(query, rows[2]), multiply_row(query, rows[3]));
    return _mm512_add_epi32(_mm512_unpacklo_epi64(left, right), _mm512_unpackhi_epi64(left, right));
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
};

}  // namespace

const Kernels kAvx512Kernels = {
    CosineKernel<Avx512>::compute_cosines, CosineKernel<Avx512>::gather_cosines,
    NearestColumnsKernel<Avx512>::find_nearest_columns, estimate_members_with<Avx512>};

}  // namespace kestrel::simd
