// The 32-byte code that the cold tier keeps in memory for each vector, and the scan over it. Every
// function is thread-safe and gives bit-identical results for every instruction set.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/vector.h"

namespace kestrel::simd {

inline constexpr std::size_t kCodeBytes = kDimension / 2;

// Byte i holds the level of axis i in bits 0-3, the level of axis 32 + i in bits 4-6, and bit i of
// a 32-bit tag in bit 7. The low 7 bits of the tag encode the scale; the others are the caller's.
struct alignas(kCodeBytes) ResidualCode {
  std::uint8_t bytes[kCodeBytes];
};

// A scale is a float with 4 exponent bits and 3 mantissa bits, in [2^-11, 2^5).
inline constexpr std::uint32_t kScaleMask = 0x7F;
inline constexpr int kScaleShift = 20;
inline constexpr std::uint32_t kMinScaleBits = (127U - 11U) << 23;

inline float decode_scale(std::uint32_t tag) {
  return std::bit_cast<float>(((tag & kScaleMask) << kScaleShift) + kMinScaleBits);
}

inline std::uint32_t extract_tag(const ResidualCode& code) {
  std::uint32_t tag = 0;
  for (std::size_t offset = 0; offset < kCodeBytes; offset += 8) {
    std::uint64_t word = 0;
    std::memcpy(&word, code.bytes + offset, sizeof(word));
    // The multiplication gathers the top bit of each byte in the top byte.
    tag |= (((word & 0x8080808080808080ULL) * 0x0002040810204081ULL) >> 56) << offset;
  }
  return tag;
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

// Writes the matches in ascending index and returns their count. The size of `codes` must be a
// multiple of 4, and `matches` must have room for all of them.
std::size_t scan_codes(const CodeQuery& query, std::span<const ResidualCode> codes,
                       CodeThreshold threshold, CodeMatch* matches);

}  // namespace kestrel::simd
