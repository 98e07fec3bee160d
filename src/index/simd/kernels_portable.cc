#include <cmath>

#include "index/simd/cosine_kernel.h"
#include "index/simd/kernels.h"
#include "index/simd/member_kernel.h"
#include "index/simd/nearest_columns_kernel.h"

namespace kestrel::simd {
namespace {

struct Portable {
  using Integers [[gnu::vector_size(16)]] = std::int32_t;
  using Floats [[gnu::vector_size(16)]] = float;
  using BatchIntegers = Integers;
  using BatchFloats = Floats;
  using Component = std::int32_t;
  static constexpr int kRowOffset = 0;

  static Integers accumulate_products(Integers sums, Integers row_words, std::int32_t column_word) {
    return sums + row_words * column_word;
  }

  static Floats compute_square_roots(Floats values) {
    return Floats{std::sqrt(values[0]), std::sqrt(values[1]), std::sqrt(values[2]),
                  std::sqrt(values[3])};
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
};

}  // namespace

const Kernels kPortableKernels = {
    CosineKernel<Portable>::compute_cosines, CosineKernel<Portable>::gather_cosines,
    NearestColumnsKernel<Portable>::find_nearest_columns, estimate_members_with<Portable>};

}  // namespace kestrel::simd
