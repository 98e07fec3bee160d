#include <cmath>

#include "index/simd/cosine_kernel.h"
#include "index/simd/kernels.h"
#include "index/simd/key_kernel.h"
#include "index/simd/member_kernel.h"
#include "index/simd/nearest_columns_kernel.h"
#include "index/simd/walk_kernel.h"

namespace kestrel::simd {
namespace {

struct Portable {
  using Integers [[gnu::vector_size(16)]] = std::int32_t;
  using Floats [[gnu::vector_size(16)]] = float;
  using BatchIntegers = Integers;
  using BatchFloats = Floats;
  using BatchUnsigned [[gnu::vector_size(16)]] = std::uint32_t;
  using Words [[gnu::vector_size(16)]] = std::int16_t;
  struct PartialSums {
    std::int32_t dot_product = 0;
    std::int32_t squared_norm = 0;
  };
  using Component = std::int32_t;
  static constexpr int kRowOffset = 0;

  static Integers accumulate_products(Integers sums, Integers row_words, std::int32_t column_word) {
    return sums + row_words * column_word;
  }

  static Floats compute_square_roots(Floats values) {
    return Floats{std::sqrt(values[0]), std::sqrt(values[1]), std::sqrt(values[2]),
                  std::sqrt(values[3])};
  }

  static unsigned get_lane_bits(Integers comparison) {
    const Integers bits = comparison & Integers{1, 2, 4, 8};
    return bits[0] | bits[1] | bits[2] | bits[3];
  }
  static Integers compress_lanes(Integers values, unsigned lane_bits) {
    Integers compressed{};
    for (unsigned lane = 0, count = 0; lane < 4; count += lane_bits >> lane++ & 1) {
      compressed[count] = values[lane];
    }
    return compressed;
  }

  template <typename Byte>
  static Words widen_bytes(const Byte* bytes) {
    Words words;
    for (std::size_t lane = 0; lane < 8; ++lane) words[lane] = +bytes[lane];
    return words;
  }

  static PartialSums multiply_words(const std::int16_t* query, const Words* parts) {
    std::int16_t components[kDimension];
    std::memcpy(components, parts, sizeof(components));
    PartialSums sums;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      sums.dot_product += query[axis] * components[axis];
      sums.squared_norm += components[axis] * components[axis];
    }
    return sums;
  }

  static void sum_four(const PartialSums* sums, Integers& dot_products, Integers& squared_norms) {
    dot_products = squared_norms = Integers{};
    for (std::size_t lane = 0; lane < 4; ++lane) {
      dot_products[lane] = sums[lane].dot_product;
      squared_norms[lane] = sums[lane].squared_norm;
    }
  }

  static void sum_products(const std::int16_t* query, const std::int8_t* const* rows,
                           Integers& dot_products, Integers& squared_norms) {
    dot_products = squared_norms = Integers{};
    for (std::size_t lane = 0; lane < 4; ++lane) {
      std::int32_t dot_product = 0;
      std::int32_t squared_norm = 0;
      for (std::size_t axis = 0; axis < kDimension; ++axis) {
        dot_product += query[axis] * rows[lane][axis];
        squared_norm += rows[lane][axis] * rows[lane][axis];
      }
      dot_products[lane] = dot_product;
      squared_norms[lane] = squared_norm;
    }
  }

  static std::uint64_t compare_keys(const std::uint16_t* keys, KeyRange range) {
    std::uint64_t bits = 0;
    for (std::size_t slot = 0; slot < 64; ++slot)
      bits |= std::uint64_t{range.contains(keys[slot])} << slot;
    return bits;
  }
};

}  // namespace

const Kernels kPortableKernels = {CosineKernel<Portable>::compute_cosines,
                                  CosineKernel<Portable>::gather_cosines,
                                  NearestColumnsKernel<Portable>::find_nearest_columns,
                                  estimate_members_with<Portable>,
                                  decode_member_with<Portable>,
                                  filter_keys_with<Portable>,
                                  WalkKernel<Portable>::get_functions()};

}  // namespace kestrel::simd
