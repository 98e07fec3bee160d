// estimate_members and decode_member, written once for every instruction set. `Isa` has internal
// linkage and provides the vector type Words of 16-bit lanes, widen_bytes for both signs,
// multiply_words(query, parts), which returns partial sums of the dot product and the squared norm,
// and sum_four, which finishes four of those.
#pragma once

#include <cstring>

#include "index/simd/member_codes.h"

namespace kestrel::simd {

template <typename Isa>
MemberEstimates estimate_members_with(const Int16Query& query, const Int8Vector& base,
                                      const MemberScale* scales, std::size_t member_count,
                                      const MemberHead* heads) {
  using Words = typename Isa::Words;
  constexpr std::size_t kLaneCount = sizeof(Words) / sizeof(std::int16_t);
  constexpr std::size_t kPartCount = kDimension / kLaneCount;
  Words base_parts[kPartCount];
#pragma GCC unroll 8
  for (std::size_t part = 0; part < kPartCount; ++part) {
    base_parts[part] =
        Isa::widen_bytes(reinterpret_cast<const std::int8_t*>(&base) + part * kLaneCount);
  }
  typename Isa::PartialSums sums[kMembersPerEstimate];
  MemberIntegers steps;
#pragma GCC unroll 4
  for (std::size_t lane = 0; lane < kMembersPerEstimate; ++lane) {
    const std::size_t member = lane < member_count ? lane : 0;
    const std::int16_t gain = scales[member].gain;
    const auto step = static_cast<std::int16_t>(1 << scales[member].shift);
    // Selects the middle of the tail's range, and rounds the division by 4 below.
    const auto offset = static_cast<std::int16_t>(step / 2 - 8 * step - 6);
    const auto decode_part = [&](std::size_t part, Words levels) {
      return ((base_parts[part] * gain >> 3) + levels * step + offset) >> 2;
    };
    Words parts[kPartCount];
#pragma GCC unroll 4
    for (std::size_t low = 0, high = kPartCount / 2; high < kPartCount; ++low, ++high) {
      const Words bytes = Isa::widen_bytes(reinterpret_cast<const std::uint8_t*>(heads + member) +
                                           low * kLaneCount);
      parts[low] = decode_part(low, bytes & 15);
      parts[high] = decode_part(high, bytes >> 4);
    }
    // A dot product is at most 64 * 640 * 32,767.
    sums[lane] =
        Isa::multiply_words(reinterpret_cast<const std::int16_t*>(&query.components), parts);
    steps[lane] = step;
  }
  MemberIntegers dot_products;
  MemberIntegers squared_norms;
  Isa::sum_four(sums, dot_products, squared_norms);
  const MemberFloats inverse_norms =
      1 / __builtin_ia32_sqrtps(__builtin_convertvector(squared_norms + 1, MemberFloats));
  // A uniform rounding error has a standard deviation of 0.29 steps.
  return {__builtin_convertvector(dot_products, MemberFloats) * query.inverse_norm * inverse_norms,
          0.29F * (__builtin_convertvector(steps, MemberFloats) / 4 + 1) * inverse_norms};
}

template <typename Isa>
void decode_member_with(const Int8Vector& base, MemberScale scale, const MemberHead& head,
                        const void* tail, std::int16_t* components) {
  using Words = typename Isa::Words;
  using Quads [[gnu::vector_size(sizeof(Words))]] = std::uint64_t;
  constexpr std::size_t kLaneCount = sizeof(Words) / sizeof(std::int16_t);
  constexpr std::size_t kPartCount = kDimension / kLaneCount;
  // The bit of each axis within its 16-bit quarter of a tail word.
  static constexpr struct TailBits {
    constexpr TailBits() {
      for (std::size_t axis = 0; axis < kDimension; ++axis) by_axis[axis] = 1U << axis / 4;
    }
    std::uint16_t by_axis[kDimension] = {};
  } kTailBits;
  Words tail_bits[kPartCount];
  std::memcpy(tail_bits, kTailBits.by_axis, sizeof(tail_bits));
  Words parts[kPartCount];
#pragma GCC unroll 4
  for (std::size_t low = 0, high = kPartCount / 2; high < kPartCount; ++low, ++high) {
    const Words bytes =
        Isa::widen_bytes(reinterpret_cast<const std::uint8_t*>(&head) + low * kLaneCount);
    parts[low] = (bytes & 15) - 8;
    parts[high] = (bytes >> 4) - 8;
  }
  for (std::size_t bit = scale.shift; bit-- > 0;) {
    std::uint64_t word = 0;
    std::memcpy(&word, static_cast<const char*>(tail) + bit * sizeof(word), sizeof(word));
    const auto bits = Words(Quads{} + word);
#pragma GCC unroll 8
    for (std::size_t part = 0; part < kPartCount; ++part) {
      parts[part] += parts[part] - ((bits & tail_bits[part]) == tail_bits[part]);
    }
  }
  const std::int16_t gain = scale.gain;
#pragma GCC unroll 8
  for (std::size_t part = 0; part < kPartCount; ++part) {
    const Words base_part =
        Isa::widen_bytes(reinterpret_cast<const std::int8_t*>(&base) + part * kLaneCount);
    const Words values = parts[part] + (base_part * gain >> 3);
    std::memcpy(components + part * kLaneCount, &values, sizeof(values));
  }
}

}  // namespace kestrel::simd
