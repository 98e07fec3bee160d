// AVX2 operations on 8 candidates. Only for files that are compiled for x86-64-v3.
#pragma once

#include <immintrin.h>

#include <array>
#include <bit>

#include "cell_scan/candidates.h"

namespace kestrel::cell_scan {

inline constexpr std::size_t kLaneCount = 8;

// For each mask, the indexes of its set bits, one per byte.
inline constexpr auto kSelectedLanes = [] {
  std::array<std::uint64_t, 256> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    for (std::uint64_t lane = 0, rank = 0; lane < kLaneCount; ++lane) {
      if ((mask >> lane & 1) != 0) table[mask] |= lane << 8 * rank++;
    }
  }
  return table;
}();

inline __m256i load_bytes(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

inline __m256i widen_bytes(const void* address) {
  return _mm256_cvtepu8_epi32(_mm_loadl_epi64(static_cast<const __m128i*>(address)));
}

inline unsigned find_lanes_below(__m256 distances, float threshold) {
  return _mm256_movemask_ps(_mm256_cmp_ps(distances, _mm256_set1_ps(threshold), _CMP_LT_OQ));
}

// Appends the lanes in `mask` to reserved arrays. The count is local, because stores may alias it.
struct LaneWriter {
  LaneWriter(Candidates& output, std::size_t first_index)
      : distances(output.distances.data()), indexes(output.indexes.data()), count(first_index) {}

  void append_lanes(__m256 lane_distances, __m256i lane_indexes, unsigned mask) {
    const __m256i order = widen_bytes(&kSelectedLanes[mask]);
    _mm256_storeu_ps(distances + count, _mm256_permutevar8x32_ps(lane_distances, order));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(indexes + count),
                        _mm256_permutevar8x32_epi32(lane_indexes, order));
    count += std::popcount(mask);
  }

  float* distances;
  std::uint32_t* indexes;
  std::size_t count;
};

}  // namespace kestrel::cell_scan
