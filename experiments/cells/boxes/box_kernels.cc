#include "cells/boxes/box_kernels.h"

#include <immintrin.h>

#include <algorithm>

#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

void measure_boxes_portable(const BoxTile& boxes, const BoxPoint& point, std::uint16_t* distances) {
  for (std::size_t lane = 0; lane < kBlockSize; ++lane) {
    int sum = 0;
    for (std::size_t axis = 0; axis < kBoxAxisCount; ++axis) {
      const int gap = std::max(boxes.min_values[axis][lane] - point[axis], 0) |
                      std::max(point[axis] - boxes.max_values[axis][lane], 0);
      sum += gap * gap;
    }
    distances[lane] = std::min<int>(sum, UINT16_MAX);
  }
}

std::uint32_t test_codes_portable(const CodeBlock& codes, const CodeTables& tables,
                                  CodeSums& sums) {
  std::uint32_t mask = 0;
  for (std::size_t lane = 0; lane < kBlockSize; ++lane) {
    const auto get_entry = [&](std::size_t nibble) {
      return tables.entries[nibble][codes.nibbles[nibble / 2][lane] >> 4 * (nibble % 2) & 15];
    };
    for (std::size_t axis = 0; axis < kAxesPerCode; ++axis) sums[lane] += get_entry(axis);
    const int limit = get_entry(kAxesPerCode);
    mask |= static_cast<std::uint32_t>(sums[lane] <= 2 * limit || limit == UINT8_MAX) << lane;
  }
  return mask;
}

[[gnu::target("avx2")]] void measure_boxes_avx2(const BoxTile& boxes, const BoxPoint& point,
                                                std::uint16_t* distances) {
  __m256i sums[2] = {};
  for (std::size_t axis = 0; axis < kBoxAxisCount; ++axis) {
    const __m256i value = _mm256_set1_epi8(point[axis]);
    const __m256i gaps =
        _mm256_subs_epu8(*reinterpret_cast<const __m256i*>(boxes.min_values[axis]), value) |
        _mm256_subs_epu8(value, *reinterpret_cast<const __m256i*>(boxes.max_values[axis]));
    const __m256i words[2] = {_mm256_cvtepu8_epi16(_mm256_castsi256_si128(gaps)),
                              _mm256_cvtepu8_epi16(_mm256_extracti128_si256(gaps, 1))};
    for (const int half : {0, 1})
      sums[half] = _mm256_adds_epu16(sums[half], _mm256_mullo_epi16(words[half], words[half]));
  }
  for (const int half : {0, 1})
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(distances) + half, sums[half]);
}

// `sums` holds the even lanes, then the odd ones.
[[gnu::target("avx2")]] std::uint32_t test_codes_avx2(const CodeBlock& codes,
                                                      const CodeTables& tables, CodeSums& sums) {
  __m256i word_sums = _mm256_setzero_si256();
  __m256i odd_sums = word_sums;
  __m256i entries = word_sums;
#pragma GCC unroll 16
  for (std::size_t nibble = 0; nibble <= kAxesPerCode; ++nibble) {
    word_sums = _mm256_add_epi16(word_sums, entries);
    odd_sums = _mm256_add_epi16(odd_sums, _mm256_srli_epi16(entries, 8));
    const __m256i row = *reinterpret_cast<const __m256i*>(codes.nibbles[nibble / 2]);
    entries = _mm256_shuffle_epi8(
        _mm256_broadcastsi128_si256(*reinterpret_cast<const __m128i*>(tables.entries[nibble])),
        _mm256_srli_epi16(row, 4 * (nibble % 2)) & _mm256_set1_epi8(15));
  }
  const __m256i parts[2] = {_mm256_sub_epi16(word_sums, _mm256_slli_epi16(odd_sums, 8)), odd_sums};
  const __m256i limits[2] = {entries & _mm256_set1_epi16(255), _mm256_srli_epi16(entries, 8)};
  std::uint32_t rejected_mask = 0;
  for (const int parity : {0, 1}) {
    auto* address = reinterpret_cast<__m256i*>(sums.data()) + parity;
    const __m256i total = _mm256_add_epi16(_mm256_loadu_si256(address), parts[parity]);
    _mm256_storeu_si256(address, total);
    const __m256i limit = _mm256_add_epi16(limits[parity], limits[parity]);
    rejected_mask |= _mm256_movemask_epi8(_mm256_cmpgt_epi16(total, limit)) & 0x55555555U << parity;
  }
  return ~rejected_mask | _mm256_movemask_epi8(_mm256_cmpeq_epi8(entries, _mm256_set1_epi8(-1)));
}

}  // namespace

BoxKernels get_box_kernels() {
  constexpr BoxKernels kAvx2Kernels = {measure_boxes_avx2, test_codes_avx2};
  return simd::select_kernel({measure_boxes_portable, test_codes_portable}, kAvx2Kernels,
                             kAvx2Kernels);
}

}  // namespace kestrel::cells
