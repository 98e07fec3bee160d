#include <immintrin.h>

#include "index/simd/cosine_kernel.h"
#include "index/simd/kernels.h"
#include "index/simd/key_kernel.h"
#include "index/simd/member_kernel.h"
#include "index/simd/nearest_columns_kernel.h"
#include "index/simd/walk_kernel.h"

namespace kestrel::simd {
namespace {

// The positions of the set bits of each byte, then zeros.
struct SelectedLanes {
  constexpr SelectedLanes() {
    for (unsigned bits = 0; bits < 256; ++bits) {
      for (unsigned lane = 0, count = 0; lane < 8; ++lane) {
        if ((bits >> lane & 1) != 0) by_bits[bits][count++] = lane;
      }
    }
  }

  std::uint8_t by_bits[256][8] = {};
};
constexpr SelectedLanes kSelectedLanes;

struct Avx2 {
  using Integers [[gnu::vector_size(32)]] = std::int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  using BatchIntegers = Integers;
  using BatchFloats = Floats;
  using BatchUnsigned [[gnu::vector_size(32)]] = std::uint32_t;
  using Words [[gnu::vector_size(32)]] = std::int16_t;
  using PartialSums = __m256i;
  using Component = std::int16_t;
  static constexpr int kRowOffset = 0;

  static Integers accumulate_products(Integers sums, Integers row_words, std::int32_t column_word) {
    return sums + Integers(_mm256_madd_epi16(__m256i(row_words), _mm256_set1_epi32(column_word)));
  }

  static Floats compute_square_roots(Floats values) { return _mm256_sqrt_ps(values); }

  static unsigned get_lane_bits(Integers comparison) {
    return _mm256_movemask_ps(__m256(comparison));
  }
  static Integers compress_lanes(Integers values, unsigned lane_bits) {
    const __m256i lanes = _mm256_cvtepu8_epi32(_mm_loadu_si64(kSelectedLanes.by_bits[lane_bits]));
    return Integers(_mm256_permutevar8x32_epi32(__m256i(values), lanes));
  }

  static Words widen_bytes(const std::int8_t* bytes) {
    return Words(_mm256_cvtepi8_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes))));
  }
  static Words widen_bytes(const std::uint8_t* bytes) {
    return Words(_mm256_cvtepu8_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes))));
  }

  // Returns 4 partial sums of the dot product, then 4 of the squared norm.
  static __m256i multiply_words(const std::int16_t* query, const Words* parts) {
    __m256i products = _mm256_setzero_si256();
    __m256i squares = _mm256_setzero_si256();
    for (std::size_t part = 0; part < 4; ++part) {
      const auto components = __m256i(parts[part]);
      const __m256i weights = _mm256_load_si256(reinterpret_cast<const __m256i*>(query) + part);
      products = _mm256_add_epi32(products, _mm256_madd_epi16(components, weights));
      squares = _mm256_add_epi32(squares, _mm256_madd_epi16(components, components));
    }
    return _mm256_add_epi32(_mm256_blend_epi32(products, squares, 0xF0),
                            _mm256_permute2x128_si256(products, squares, 0x21));
  }

  static __m256i multiply_row(const std::int16_t* query, const std::int8_t* row) {
    const Words parts[] = {widen_bytes(row), widen_bytes(row + 16), widen_bytes(row + 32),
                           widen_bytes(row + 48)};
    return multiply_words(query, parts);
  }

  // Returns the dot products of 4 rows, then their squared norms.
  static __m256i merge_sums(const __m256i* sums) {
    return _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]),
                             _mm256_hadd_epi32(sums[2], sums[3]));
  }

  [[gnu::always_inline]] static __m256i multiply_rows(const std::int16_t* query,
                                                      const std::int8_t* const* rows) {
    const __m256i sums[] = {multiply_row(query, rows[0]), multiply_row(query, rows[1]),
                            multiply_row(query, rows[2]), multiply_row(query, rows[3])};
    return merge_sums(sums);
  }

  static void sum_four(const __m256i* sums, MemberIntegers& dot_products,
                       MemberIntegers& squared_norms) {
    const __m256i totals = merge_sums(sums);
    dot_products = MemberIntegers(_mm256_castsi256_si128(totals));
    squared_norms = MemberIntegers(_mm256_extracti128_si256(totals, 1));
  }

  [[gnu::always_inline]] static void sum_products(const std::int16_t* query,
                                                  const std::int8_t* const* rows,
                                                  Integers& dot_products, Integers& squared_norms) {
    const __m256i low = multiply_rows(query, rows);
    const __m256i high = multiply_rows(query, rows + 4);
    dot_products = Integers(_mm256_permute2x128_si256(low, high, 0x20));
    squared_norms = Integers(_mm256_permute2x128_si256(low, high, 0x31));
  }

  static std::uint64_t compare_keys(const std::uint16_t* keys, KeyRange range) {
    const __m256i min = _mm256_set1_epi16(static_cast<std::int16_t>(range.min));
    const __m256i max_offset = _mm256_set1_epi16(static_cast<std::int16_t>(range.max - range.min));
    __m256i flags[4];
    for (std::size_t part = 0; part < 4; ++part) {
      const __m256i offsets =
          _mm256_sub_epi16(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(keys) + part), min);
      flags[part] = _mm256_cmpeq_epi16(_mm256_min_epu16(offsets, max_offset), offsets);
    }
    const auto collect_bits = [](__m256i low, __m256i high) -> std::uint64_t {
      return static_cast<std::uint32_t>(
          _mm256_movemask_epi8(_mm256_permute4x64_epi64(_mm256_packs_epi16(low, high), 0xD8)));
    };
    return collect_bits(flags[0], flags[1]) | collect_bits(flags[2], flags[3]) << 32;
  }
};

}  // namespace

const Kernels kAvx2Kernels = {CosineKernel<Avx2>::compute_cosines,
                              CosineKernel<Avx2>::gather_cosines,
                              NearestColumnsKernel<Avx2>::find_nearest_columns,
                              estimate_members_with<Avx2>,
                              decode_member_with<Avx2>,
                              filter_keys_with<Avx2>,
                              WalkKernel<Avx2>::get_functions()};

}  // namespace kestrel::simd
