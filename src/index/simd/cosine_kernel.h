// The cosine kernels, written once for every instruction set. `Isa` has internal linkage and
// provides sum_products(query, rows, dot_products, squared_norms) for one row per lane, the
// vector types BatchIntegers and BatchFloats, and compute_square_roots.
#pragma once

#include <cstring>

#include "index/simd/quantization.h"

namespace kestrel::simd {

template <typename Isa>
class CosineKernel {
 public:
  static void compute_cosines(const Int16Query& query, const Int8Vector* first_row,
                              std::size_t stride_bytes, std::size_t row_count, float* cosines) {
    score_rows(query, row_count, cosines, [=](std::size_t index) {
      return reinterpret_cast<const std::int8_t*>(first_row) + index * stride_bytes;
    });
  }

  static void gather_cosines(const Int16Query& query, const Int8Vector* rows,
                             const std::uint32_t* indexes, std::size_t index_count,
                             float* cosines) {
    score_rows(query, index_count, cosines, [=](std::size_t index) {
      return reinterpret_cast<const std::int8_t*>(rows + indexes[index]);
    });
  }

  using Integers = typename Isa::BatchIntegers;
  using Floats = typename Isa::BatchFloats;
  static constexpr std::size_t kBatchSize = sizeof(Floats) / sizeof(float);

  template <typename GetRow>
  [[gnu::always_inline]] static Floats score_batch(const Int16Query& query, GetRow get_row) {
    const std::int8_t* rows[kBatchSize];
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kBatchSize; ++lane) rows[lane] = get_row(lane);
    Integers dot_products;
    Integers squared_norms;
    Isa::sum_products(reinterpret_cast<const std::int16_t*>(&query.components), rows, dot_products,
                      squared_norms);
    squared_norms = squared_norms < 1 ? 1 : squared_norms;
    const Floats cosines =
        __builtin_convertvector(dot_products, Floats) * query.inverse_norm /
        Isa::compute_square_roots(__builtin_convertvector(squared_norms, Floats));
    const Floats bounded = cosines < 1.0F ? cosines : 1.0F;
    return bounded > -1.0F ? bounded : -1.0F;
  }

 private:
  template <typename GetRow>
  static void score_rows(const Int16Query& query, std::size_t row_count, float* cosines,
                         GetRow get_row) {
    std::size_t begin = 0;
    for (; begin + kBatchSize <= row_count; begin += kBatchSize) {
      const Floats batch =
          score_batch(query, [&](std::size_t lane) { return get_row(begin + lane); });
      std::memcpy(cosines + begin, &batch, sizeof(batch));
    }
    if (begin == row_count) return;
    const Floats batch = score_batch(query, [&](std::size_t lane) {
      return get_row(begin + lane < row_count ? begin + lane : begin);
    });
    for (std::size_t lane = 0; begin + lane < row_count; ++lane)
      cosines[begin + lane] = batch[lane];
  }
};

}  // namespace kestrel::simd
