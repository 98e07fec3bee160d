// find_nearest_columns, written once for every instruction set.
//
// Each SIMD lane holds a different row and the columns are broadcast, so selection and sorting are
// element-wise minima and maxima, without shuffles or branches.
//
// `Isa` has internal linkage and provides the vector types Integers and Floats, the Component type
// that it packs into 32-bit words, the kRowOffset that it needs added to row components, and
// accumulate_products(sums, row_words, column_word).
#pragma once

#include <cstring>

#include "index/simd/nearest_columns.h"

namespace kestrel::simd {

template <typename Isa>
class NearestColumnsKernel {
 public:
  static void find_nearest_columns(const Int8Vector* rows, std::size_t row_count,
                                   const Int8Vector* columns, std::size_t column_count,
                                   NearestColumns* results) {
    Operand operands[kMaxColumnCount];
    for (std::size_t index = 0; index < column_count || index % kColumnsPerStep != 0; ++index) {
      operands[index] = pack_operand(columns[index < column_count ? index : 0], 0);
    }
    for (std::size_t begin = 0; begin < row_count; begin += kLaneCount) {
      const std::size_t lane_count =
          row_count - begin < kLaneCount ? row_count - begin : kLaneCount;
      Integers keys[kNearestColumnCount];
      select_keys(transpose_rows(rows + begin, lane_count), operands, column_count, keys);
      sort_keys(keys);
      for (std::size_t lane = 0; lane < lane_count; ++lane) {
        for (std::size_t rank = 0; rank < kNearestColumnCount; ++rank) {
          results[begin + lane].keys[rank] = keys[rank][lane];
        }
      }
    }
  }

 private:
  using Integers = typename Isa::Integers;
  using Floats = typename Isa::Floats;
  using Component = typename Isa::Component;
  static constexpr std::size_t kLaneCount = sizeof(Integers) / sizeof(std::int32_t);
  static constexpr std::size_t kWordCount = kDimension * sizeof(Component) / sizeof(std::int32_t);
  static constexpr std::size_t kColumnsPerStep = 8;
  static constexpr std::size_t kKeysPerClass = 4;

  struct Operand {
    std::int32_t words[kWordCount];
    std::int32_t offset_correction;  // Cancels the effect of kRowOffset on a dot product.
    float inverse_norm;
  };

  struct RowBlock {
    Integers words[kWordCount];
    Floats inverse_norms;
  };

  static Operand pack_operand(const Int8Vector& vector, int offset) {
    const auto* source = reinterpret_cast<const std::int8_t*>(&vector);
    Component components[kDimension];
    std::int32_t sum = 0;
    std::int32_t squared_norm = 0;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      components[axis] = static_cast<Component>(source[axis] + offset);
      sum += source[axis];
      squared_norm += source[axis] * source[axis];
    }
    Operand operand;
    std::memcpy(operand.words, components, sizeof(components));
    operand.offset_correction = -Isa::kRowOffset * sum;
    operand.inverse_norm = 1 / __builtin_sqrtf(squared_norm < 1 ? 1 : squared_norm);
    return operand;
  }

  static RowBlock transpose_rows(const Int8Vector* rows, std::size_t row_count) {
    RowBlock block{};
    for (std::size_t lane = 0; lane < row_count; ++lane) {
      const Operand operand = pack_operand(rows[lane], Isa::kRowOffset);
      for (std::size_t word = 0; word < kWordCount; ++word) {
        block.words[word][lane] = operand.words[word];
      }
      block.inverse_norms[lane] = operand.inverse_norm;
    }
    return block;
  }

  static void order_pair(Integers& low, Integers& high) {
    const Integers left = low;
    const Integers right = high;
    low = left < right ? left : right;
    high = left > right ? left : right;
  }

  static void select_keys(const RowBlock& block, const Operand* columns, std::size_t column_count,
                          Integers* keys) {
    for (std::size_t rank = 0; rank < kNearestColumnCount; ++rank)
      keys[rank] = Integers{} + INT32_MAX;
    for (std::size_t begin = 0; begin < column_count; begin += kColumnsPerStep) {
      Integers sums[kColumnsPerStep];
#pragma GCC unroll 8
      for (std::size_t step = 0; step < kColumnsPerStep; ++step) {
        sums[step] = Integers{} + columns[begin + step].offset_correction;
      }
#pragma GCC unroll 1
      for (std::size_t word = 0; word < kWordCount; ++word) {
#pragma GCC unroll 8
        for (std::size_t step = 0; step < kColumnsPerStep; ++step) {
          sums[step] = Isa::accumulate_products(sums[step], block.words[word],
                                                columns[begin + step].words[word]);
        }
      }
#pragma GCC unroll 8
      for (std::size_t step = 0; step < kColumnsPerStep; ++step) {
        const std::size_t column = begin + step;
        if (column >= column_count) break;
        const Floats distances = 1.0F - __builtin_convertvector(sums[step], Floats) *
                                            (block.inverse_norms * columns[column].inverse_norm);
        const auto bits = reinterpret_cast<Integers>(distances);
        Integers key = ((bits > 0 ? bits : 0) & -static_cast<std::int32_t>(kMaxColumnCount)) |
                       static_cast<std::int32_t>(column);
        Integers* class_keys = keys + column * kKeysPerClass % kNearestColumnCount;
        for (std::size_t rank = 0; rank < kKeysPerClass; ++rank) order_pair(class_keys[rank], key);
      }
    }
  }

  // A bitonic merge sort that starts from the sorted run of each class.
  static void sort_keys(Integers* keys) {
    for (std::size_t run = kKeysPerClass; run < kNearestColumnCount; run *= 2) {
      for (std::size_t stride = run; stride > 0; stride /= 2) {
        const std::size_t partner_mask = stride == run ? 2 * run - 1 : stride;
        for (std::size_t pair = 0; pair < kNearestColumnCount / 2; ++pair) {
          const std::size_t low = pair + (pair & ~(stride - 1));
          order_pair(keys[low], keys[low ^ partner_mask]);
        }
      }
    }
  }
};

}  // namespace kestrel::simd
