#include <immintrin.h>

#include "index/cells/tile_kernel_template.h"

namespace kestrel::cells {
namespace {

struct Avx512Tiles {
  static std::uint32_t collect_signs(const float* values) {
    return _mm512_movepi32_mask(_mm512_load_si512(values));
  }

  [[gnu::always_inline]] static __m512i multiply_code(const std::int16_t* query,
                                                      const std::int8_t* code) {
    const auto multiply_half = [&](std::size_t axis) {
      return _mm512_madd_epi16(_mm512_cvtepi8_epi16(_mm256_loadu_epi8(code + axis)),
                               _mm512_load_si512(query + axis));
    };
    return _mm512_add_epi32(multiply_half(0), multiply_half(32));
  }

  [[gnu::always_inline]] static void multiply_codes(const std::int16_t* query,
                                                    const std::int8_t* const* codes,
                                                    float* products) {
    const auto multiply_pair = [&](std::size_t rank) {
      const __m512i left = multiply_code(query, codes[rank]);
      const __m512i right = multiply_code(query, codes[rank + 1]);
      return _mm512_add_epi32(_mm512_unpacklo_epi32(left, right),
                              _mm512_unpackhi_epi32(left, right));
    };
    const __m512i low = multiply_pair(0);
    const __m512i high = multiply_pair(2);
    const __m512i lanes =
        _mm512_add_epi32(_mm512_unpacklo_epi64(low, high), _mm512_unpackhi_epi64(low, high));
    const __m256i halves =
        _mm256_add_epi32(_mm512_castsi512_si256(lanes), _mm512_extracti64x4_epi64(lanes, 1));
    _mm_store_ps(products, _mm_cvtepi32_ps(_mm_add_epi32(_mm256_castsi256_si128(halves),
                                                         _mm256_extracti128_si256(halves, 1))));
  }

  // A register holds four byte rows of a tile, one in each 128-bit lane.
  class SignMatcher {
   public:
    [[gnu::always_inline]] explicit SignMatcher(const SignTest& test) {
#pragma GCC unroll 2
      for (int half = 0; half < 2; ++half) {
        const __m512i rows = _mm512_add_epi64(_mm512_setr_epi64(0, 0, 1, 1, 2, 2, 3, 3),
                                              _mm512_set1_epi64(4 * half));
        const __m512i weights = _mm512_permutexvar_epi64(rows, _mm512_load_si512(test.weights));
        tables_[half][0] = tables_[half][1] = _mm512_setzero_si512();
#pragma GCC unroll 8
        for (int bit = 0; bit < 8; ++bit) {
          __m512i& table = tables_[half][bit / 4];
          table = _mm512_add_epi8(
              table, _mm512_shuffle_epi8(weights, _mm512_load_si512(kNibbleShuffles.rows[bit])));
        }
        // Permuting the tables by the query's signs saves an exclusive or for each tile.
        const __m512i signs = _mm512_shuffle_epi8(
            _mm512_set1_epi64(test.signs), _mm512_shuffle_epi8(rows, _mm512_setzero_si512()));
        const __m512i indexes = _mm512_set4_epi32(0x0F0E0D0C, 0x0B0A0908, 0x07060504, 0x03020100);
#pragma GCC unroll 2
        for (int nibble = 0; nibble < 2; ++nibble) {
          const __m512i flips = _mm512_srli_epi16(signs, 4 * nibble) & _mm512_set1_epi8(15);
          tables_[half][nibble] = _mm512_shuffle_epi8(tables_[half][nibble], indexes ^ flips);
        }
      }
    }

    std::uint32_t match_tile(const SignTile& tile, std::int32_t max_sum) const {
      const __m512i bytes = _mm512_adds_epu8(sum_rows(tile, 0), sum_rows(tile, 1));
      // The two shuffles put the four bytes of each slot into one 32-bit lane.
      const __m512i quarters = _mm512_permutexvar_epi32(
          _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15), bytes);
      const __m512i slots = _mm512_shuffle_epi8(
          quarters, _mm512_set4_epi32(0x0F0B0703, 0x0E0A0602, 0x0D090501, 0x0C080400));
      const __m512i sums = _mm512_dpbusd_epi32(_mm512_setzero_si512(), slots, _mm512_set1_epi8(1));
      return _mm512_cmple_epi32_mask(sums, _mm512_set1_epi32(max_sum));
    }

   private:
    __m512i sum_rows(const SignTile& tile, int half) const {
      const __m512i nibble_mask = _mm512_set1_epi8(15);
      const __m512i bits = _mm512_load_si512(tile.bytes[4 * half]);
      return _mm512_adds_epu8(
          _mm512_shuffle_epi8(tables_[half][0], bits & nibble_mask),
          _mm512_shuffle_epi8(tables_[half][1], _mm512_srli_epi16(bits, 4) & nibble_mask));
    }

    __m512i tables_[2][2];
  };
};

}  // namespace

constinit const TileKernels kAvx512TileKernels = TileKernelTemplate<Avx512Tiles>::make_kernels();

}  // namespace kestrel::cells
