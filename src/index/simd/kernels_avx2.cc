#include <immintrin.h>

#include "index/simd/cosine_kernel.h"
#include "index/simd/kernels.h"
#include "index/simd/member_kernel.h"
#include "index/simd/nearest_columns_kernel.h"

namespace kestrel::simd {
namespace {

struct Avx2 {
  using Integers [[gnu::vector_size(32)]] = std::int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  using BatchIntegers = Integers;
  using BatchFloats = Floats;
  using Component = std::int16_t;
  static constexpr int kRowOffset = 0;

  static Integers accumulate_products(Integers sums, Integers row_words, std::int32_t column_word) {
    return sums + Integers(_mm256_madd_epi16(__m256i(row_words), _mm256_set1_epi32(column_word)));
  }

  static Floats compute_square_roots(Floats values) { return _mm256_sqrt_ps(values); }

  // Returns 4 partial sums of the dot product, then 4 of the squared norm.
  static __m256i multiply_row(const std::int16_t* query, const std::int8_t* row) {
    __m256i products = _mm256_setzero_si256();
    __m256i squares = _mm256_setzero_si256();
    for (std::size_t axis = 0; axis < kDimension; axis += 16) {
      const __m256i components =
          _mm256_cvtepi8_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(row + axis)));
      const __m256i weights = _mm256_load_si256(reinterpret_cast<const __m256i*>(query + axis));
      products = _mm256_add_epi32(products, _mm256_madd_epi16(components, weights));
      squares = _mm256_add_epi32(squares, _mm256_madd_epi16(components, components));
    }
    return _mm256_add_epi32(_mm256_blend_epi32(products, squares, 0xF0),
                            _mm256_permute2x128_si256(products, squares, 0x21));
  }

  // Returns the dot products of 4 rows, then their squared norms.
  [[gnu::always_inline]] static __m256i multiply_rows(const std::int16_t* query,
                                                      const std::int8_t* const* rows) {
    return _mm256_hadd_epi32(
        _mm256_hadd_epi32(multiply_row(query, rows[0]), multiply_row(query, rows[1])),
        _mm256_hadd_epi32(multiply_row(query, rows[2]), multiply_row(query, rows[3])));
  }

  [[gnu::always_inline]] static void sum_products(const std::int16_t* query,
                                                  const std::int8_t* const* rows,
                                                  Integers& dot_products, Integers& squared_norms) {
    const __m256i low = multiply_rows(query, rows);
    const __m256i high = multiply_rows(query, rows + 4);
    dot_products = Integers(_mm256_permute2x128_si256(low, high, 0x20));
    squared_norms = Integers(_mm256_permute2x128_si256(low, high, 0x31));
  }
};

}  // namespace

const Kernels kAvx2Kernels = {
    CosineKernel<Avx2>::compute_cosines, CosineKernel<Avx2>::gather_cosines,
    NearestColumnsKernel<Avx2>::find_nearest_columns, estimate_members_with<Avx2>};

}  // namespace kestrel::simd
