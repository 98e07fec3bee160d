// The 30-byte code that the cold tier keeps in memory for each vector, and the scan over it. Every
// function is thread-safe and gives bit-identical results for every instruction set.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include <span>

#include "base/vector.h"

namespace kestrel::simd {

inline constexpr std::size_t kCodesPerBlock = 4;
inline constexpr std::size_t kAxisPairCount = kDimension / 2;
// The levels of the first axes have 4 bits, the others 3.
inline constexpr std::size_t kFineAxisCount = 16;

using CodeLevels = std::array<std::uint8_t, kDimension>;

// Four codes. The low 3 bits of the levels of axes i and 32 + i form a 6-bit pair.
struct CodeBlock {
  CodeLevels get_levels(std::size_t slot) const;
  // Requires that the slot's levels are all 0.
  void set_levels(std::size_t slot, const CodeLevels& levels);

  // The low 7 bits of a tag encode the code's scale. The others are the caller's.
  std::uint32_t tags[kCodesPerBlock];
  // pairs[j][i] holds pair i of code j in bits 0-5, and bits 2j and 2j + 1 of pair i of code 3.
  std::uint8_t pairs[kCodesPerBlock - 1][kAxisPairCount];
  // The fourth bit of axis i of code j is bit 8 * (i % 4) + (i & 4) + j of word i / 8.
  std::uint32_t high_bits[kFineAxisCount / 8];
};
static_assert(sizeof(CodeBlock) == 120);

// A scale is a float with 4 exponent bits and 3 mantissa bits, in [2^-11, 2^5).
inline constexpr std::uint32_t kScaleMask = 0x7F;
inline constexpr int kScaleShift = 20;
inline constexpr std::uint32_t kMinScaleBits = (127U - 11U) << 23;

inline float decode_scale(std::uint32_t tag) {
  return std::bit_cast<float>(((tag & kScaleMask) << kScaleShift) + kMinScaleBits);
}

// estimate = centroid_score + scale * (unit * (weights . levels) + offset).
struct CodeQuery {
  alignas(64) std::int8_t weights[kDimension];
  float unit;
  float offset;
};

// A code matches if estimate + scale * margin >= min_score.
struct CodeThreshold {
  float centroid_score;
  float margin;
  float min_score;
};

struct CodeMatch {
  std::uint32_t index;
  std::uint32_t tag;
  float estimate;
};

// Writes the matches in ascending index and returns their count. `matches` must have room for
// every code.
std::size_t scan_codes(const CodeQuery& query, std::span<const CodeBlock> blocks,
                       CodeThreshold threshold, CodeMatch* matches);

}  // namespace kestrel::simd
