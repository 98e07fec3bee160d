// estimate_members, written once for the compiler to vectorize with every instruction set. `Isa`
// has internal linkage, which keeps the instantiations apart.
#pragma once

#include "index/simd/member_codes.h"

namespace kestrel::simd {

template <typename Isa>
void estimate_members_with(const Int16Query& query, const Int8Vector& base,
                           const MemberScale* scales, std::size_t member_count,
                           const MemberHead* heads, MemberEstimate* estimates) {
  constexpr std::size_t kHalfDimension = kDimension / 2;
  const auto* weights = reinterpret_cast<const std::int16_t*>(&query.components);
  const auto* base_components = reinterpret_cast<const std::int8_t*>(&base);
  for (std::size_t member = 0; member < member_count; ++member) {
    const auto* head = reinterpret_cast<const std::uint8_t*>(heads + member);
    const std::int16_t gain = scales[member].gain;
    const auto step = static_cast<std::int16_t>(1 << scales[member].shift);
    // Selects the middle of the tail's range, and rounds the division by 4 below.
    const auto offset = static_cast<std::int16_t>(step / 2 - 8 * step - 6);
    const auto decode_component = [&](std::size_t axis, std::int16_t level) {
      const auto prediction = static_cast<std::int16_t>(base_components[axis] * gain);
      return static_cast<std::int16_t>(
          static_cast<std::int16_t>((prediction >> 3) + level * step + offset) >> 2);
    };
    // g++ 12 vectorizes the loop only if each sum has a single term.
    std::int32_t low_product = 0;
    std::int32_t high_product = 0;
    std::int32_t low_squares = 1;
    std::int32_t high_squares = 0;
    for (std::size_t axis = 0; axis < kHalfDimension; ++axis) {
      const std::int16_t low = decode_component(axis, head[axis] & 15);
      const std::int16_t high = decode_component(axis + kHalfDimension, head[axis] >> 4);
      low_product += weights[axis] * low;
      high_product += weights[axis + kHalfDimension] * high;
      low_squares += low * low;
      high_squares += high * high;
    }
    const std::int32_t dot_product = low_product + high_product;  // At most 64 * 640 * 32,767.
    const std::int32_t squared_norm = low_squares + high_squares;
    const float inverse_norm = 1 / __builtin_sqrtf(static_cast<float>(squared_norm));
    // A uniform rounding error has a standard deviation of 0.29 steps.
    estimates[member] = {static_cast<float>(dot_product) * query.inverse_norm * inverse_norm,
                         0.29F * (step / 4.0F + 1) * inverse_norm};
  }
}

}  // namespace kestrel::simd
