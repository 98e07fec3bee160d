// Stores a FineVector without loss as its difference from a similar Int8Vector, the base.
//
// The top 4 bits of each difference form the head, which is enough to estimate a cosine. The other
// `shift` bits form the tail, 8 bytes per bit, which only the few best members need. Every function
// is thread-safe and gives bit-identical results for every instruction set.
#pragma once

#include "index/simd/fine_vector.h"

namespace kestrel::simd {

inline constexpr std::size_t kMaxMemberShift = 10;
inline constexpr std::size_t kTailBytesPerBit = kDimension / 8;

// Component i is (base[i] * gain >> 3) + ((head[i] - 8) << shift) + tail[i].
struct MemberScale {
  std::uint8_t gain;
  std::uint8_t shift : 4;
  std::uint8_t tag : 4;  // For the caller's use.
};

// Byte j holds axis j in its low half, and axis j + 32.
using MemberHead = std::array<std::uint8_t, kDimension / 2>;

struct MemberCode {
  MemberScale scale;
  MemberHead head;
  // One word per bit, lowest first. Axis i is bit 16 * (i % 4) + i / 4.
  std::array<std::uint64_t, kMaxMemberShift> tail;
};

inline constexpr std::size_t kMembersPerEstimate = 4;
using MemberIntegers [[gnu::vector_size(16)]] = std::int32_t;
using MemberFloats [[gnu::vector_size(16)]] = float;

// One lane per member. The lanes beyond the members repeat the first.
struct MemberEstimates {
  MemberFloats cosines;
  MemberFloats axis_errors;  // The standard deviation of a component of the estimated unit vector.
};

// Moves a few components of `base` slightly, where that saves a member one bit on every axis.
Int8Vector adjust_base(const Int8Vector& base, std::span<const FineVector> members);
MemberCode encode_member(const Int8Vector& base, const FineVector& vector);
// `tail` needs no alignment.
FineVector decode_member(const Int8Vector& base, MemberScale scale, const MemberHead& head,
                         const void* tail);
// Estimates the first kMembersPerEstimate members at most. `scales` must not be empty.
MemberEstimates estimate_members(const Int16Query& query, const Int8Vector& base,
                                 std::span<const MemberScale> scales, const MemberHead* heads);

}  // namespace kestrel::simd
