#include <immintrin.h>

#include "index/cells/owner_prefilter.h"
#include "index/cells/tile_kernel_template.h"

namespace kestrel::cells {
namespace {

struct Avx2Tiles {
  static __m256i load_register(const void* address) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(address));
  }

  // Returns one bit for each of 16 words, which are 0 or -1.
  static std::uint32_t collect_words(__m256i words) {
    return _mm_movemask_epi8(
        _mm_packs_epi16(_mm256_castsi256_si128(words), _mm256_extracti128_si256(words, 1)));
  }

  static std::uint32_t collect_signs(const float* values) {
    return _mm256_movemask_ps(_mm256_load_ps(values)) |
           _mm256_movemask_ps(_mm256_load_ps(values + 8)) << 8;
  }

  [[gnu::always_inline]] static __m256i multiply_code(const std::int16_t* query,
                                                      const std::int8_t* code) {
    __m256i sums = _mm256_setzero_si256();
#pragma GCC unroll 4
    for (std::size_t axis = 0; axis < kDimension; axis += 16) {
      const __m256i words =
          _mm256_cvtepi8_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(code + axis)));
      sums = _mm256_add_epi32(sums, _mm256_madd_epi16(words, load_register(query + axis)));
    }
    return sums;
  }

  [[gnu::always_inline]] static void multiply_codes(const std::int16_t* query,
                                                    const std::int8_t* const* codes,
                                                    float* products) {
    const __m256i sums = _mm256_hadd_epi32(
        _mm256_hadd_epi32(multiply_code(query, codes[0]), multiply_code(query, codes[1])),
        _mm256_hadd_epi32(multiply_code(query, codes[2]), multiply_code(query, codes[3])));
    _mm_store_ps(products, _mm_cvtepi32_ps(_mm_add_epi32(_mm256_castsi256_si128(sums),
                                                         _mm256_extracti128_si256(sums, 1))));
  }

  // A register holds two byte rows of a tile, one in each 128-bit lane.
  class SignMatcher {
   public:
    [[gnu::always_inline]] explicit SignMatcher(const SignTest& test) {
#pragma GCC unroll 4
      for (int pair = 0; pair < 4; ++pair) {
        const __m256i weights = _mm256_permute4x64_epi64(
            _mm256_castsi128_si256(
                _mm_load_si128(reinterpret_cast<const __m128i*>(test.weights) + pair)),
            0x50);
        tables_[pair][0] = tables_[pair][1] = _mm256_setzero_si256();
#pragma GCC unroll 8
        for (int bit = 0; bit < 8; ++bit) {
          __m256i& table = tables_[pair][bit / 4];
          table = _mm256_add_epi8(
              table, _mm256_shuffle_epi8(weights, load_register(kNibbleShuffles.rows[bit])));
        }
        signs_[pair] = _mm256_shuffle_epi8(
            _mm256_set1_epi64x(test.signs),
            _mm256_setr_m128i(_mm_set1_epi8(2 * pair), _mm_set1_epi8(2 * pair + 1)));
      }
    }

    std::uint32_t match_tile(const SignTile& tile, std::int32_t max_sum) const {
      const __m256i even = _mm256_adds_epu8(sum_rows(tile, 0), sum_rows(tile, 2));
      const __m256i odd = _mm256_adds_epu8(sum_rows(tile, 1), sum_rows(tile, 3));
      // Each has two partial sums for 8 slots, one in each 128-bit lane.
      const __m256i low =
          _mm256_maddubs_epi16(_mm256_unpacklo_epi8(even, odd), _mm256_set1_epi8(1));
      const __m256i high =
          _mm256_maddubs_epi16(_mm256_unpackhi_epi8(even, odd), _mm256_set1_epi8(1));
      const __m256i sums = _mm256_add_epi16(_mm256_blend_epi32(low, high, 0xF0),
                                            _mm256_permute2x128_si256(low, high, 0x21));
      return collect_words(_mm256_cmpgt_epi16(sums, _mm256_set1_epi16(max_sum))) ^ 0xFFFF;
    }

   private:
    __m256i sum_rows(const SignTile& tile, int pair) const {
      const __m256i nibble_mask = _mm256_set1_epi8(15);
      const __m256i bits = load_register(tile.bytes[2 * pair]) ^ signs_[pair];
      return _mm256_adds_epu8(
          _mm256_shuffle_epi8(tables_[pair][0], bits & nibble_mask),
          _mm256_shuffle_epi8(tables_[pair][1], _mm256_srli_epi16(bits, 4) & nibble_mask));
    }

    __m256i tables_[4][2];
    __m256i signs_[4];
  };
};

}  // namespace

constinit const TileKernels kAvx2TileKernels = TileKernelTemplate<Avx2Tiles>::make_kernels();

void prefilter_owners_avx2(const OwnerPrefilter& prefilter, const std::uint16_t* slot_owners,
                           TileMatches* tiles, std::size_t tile_count) {
  __m256i tables[4];
  for (int nibble = 0; nibble < 4; ++nibble) {
    tables[nibble] = _mm256_broadcastsi128_si256(
        _mm_loadu_si128(reinterpret_cast<const __m128i*>(prefilter.bits_by_nibble[nibble])));
  }
  for (TileMatches* match = tiles; match != tiles + tile_count; ++match) {
    const __m256i owners = Avx2Tiles::load_register(slot_owners + match->tile * kTileSize);
    const __m256i low = owners & _mm256_set1_epi8(15);
    const __m256i high = _mm256_srli_epi16(owners, 4) & _mm256_set1_epi8(15);
    // The first is valid in the low byte of each owner, and the second in the high byte.
    const __m256i first =
        _mm256_shuffle_epi8(tables[0], low) & _mm256_shuffle_epi8(tables[1], high);
    const __m256i second =
        _mm256_shuffle_epi8(tables[2], low) & _mm256_shuffle_epi8(tables[3], high);
    match->slot_mask &= Avx2Tiles::collect_words(
        _mm256_cmpgt_epi16(first & _mm256_srli_epi16(second, 8), _mm256_setzero_si256()));
  }
}

}  // namespace kestrel::cells
