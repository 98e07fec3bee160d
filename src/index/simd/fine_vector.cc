#include "index/simd/fine_vector.h"

#include <algorithm>
#include <cmath>

namespace kestrel::simd {
namespace {

constexpr std::size_t kHalfDimension = kDimension / 2;

}  // namespace

FineVector quantize_finely(const HalfVector& vector) {
  const Vector scaled = scale_to_code_range(decode_half_vector(vector));
  const Int8Vector code = round_to_code(scaled);
  FineVector fine;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const int sixteenth = static_cast<int>((scaled[axis] - code[axis]) * 16 + 8);
    fine[axis] = static_cast<std::int16_t>(16 * code[axis] + std::min(sixteenth, 15));
  }
  return fine;
}

HalfVector dequantize_fine_vector(const FineVector& vector) {
  // Both limits keep the rounding error of binary16 from changing a component of the Int8Vector.
  constexpr float kMaxRemainder = 0.42F;
  constexpr float kMaxComponent = 127;
  Vector rotated;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const float remainder =
        std::clamp(((vector[axis] & 15) - 7.5F) / 16, -kMaxRemainder, kMaxRemainder);
    rotated[axis] = std::clamp((vector[axis] >> 4) + remainder, -kMaxComponent, kMaxComponent);
  }
  const float inverse_norm = 1 / std::sqrt(compute_dot_product(rotated, rotated));
  for (float& component : rotated) component *= inverse_norm;
  return encode_half_vector(undo_rotation(rotated));
}

Int8Vector get_coarse_code(const FineVector& vector) {
  Int8Vector code;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    code[axis] = static_cast<std::int8_t>(vector[axis] >> 4);
  }
  return code;
}

FineRefinement get_fine_refinement(const FineVector& vector) {
  FineRefinement refinement;
  for (std::size_t axis = 0; axis < kHalfDimension; ++axis) {
    refinement[axis] = (vector[axis] & 15) | (vector[axis + kHalfDimension] & 15) << 4;
  }
  return refinement;
}

FineVector combine_codes(const Int8Vector& code, const FineRefinement& refinement) {
  FineVector fine;
  for (std::size_t axis = 0; axis < kHalfDimension; ++axis) {
    fine[axis] = static_cast<std::int16_t>(16 * code[axis] + (refinement[axis] & 15));
    fine[axis + kHalfDimension] =
        static_cast<std::int16_t>(16 * code[axis + kHalfDimension] + (refinement[axis] >> 4));
  }
  return fine;
}

FineVector combine_codes(const Int8Vector& code, const Refinement& refinement) {
  FineVector fine;
  for (std::size_t part = 0; part < 4; ++part) {
    for (std::size_t index = 0; index < refinement.size(); ++index) {
      const std::size_t axis = part * refinement.size() + index;
      // The middle of a quarter lies between two sixteenths. This takes the one nearer to 0.
      const int quarter = refinement[index] >> 2 * part & 3;
      fine[axis] = static_cast<std::int16_t>(16 * code[axis] + 4 * quarter + 2 - quarter / 2);
    }
  }
  return fine;
}

float compute_fine_cosine(const Int16Query& query, const FineVector& vector) {
  // In 32nds of a step. A sum over 16 axes is at most 16 * 4,079 * 32,767 < 2^31.
  constexpr std::size_t kAxesPerSum = 16;
  std::int64_t dot_product = 0;
  std::int32_t squared_norm = 0;  // Positive, because every component is odd.
  for (std::size_t begin = 0; begin < kDimension; begin += kAxesPerSum) {
    std::int32_t partial_product = 0;
#pragma GCC unroll 1
    for (std::size_t axis = begin; axis < begin + kAxesPerSum; ++axis) {
      const auto component = static_cast<std::int16_t>(2 * vector[axis] - 15);
      partial_product += query.components[axis] * component;
      squared_norm += component * component;
    }
    dot_product += partial_product;
  }
  const double cosine =
      static_cast<double>(dot_product) * query.inverse_norm / std::sqrt(squared_norm);
  // The 10-bit code of a version 1 file has an error of at most 5 units on each axis, which is a
  // difference of 5e-6 for a typical vector. The second term covers binary16 and float32 rounding.
  constexpr double kMaxSquaredError = 25 * kDimension;
  if (1 - cosine <= kMaxSquaredError / 2 / squared_norm + 5e-7) return 1;
  return static_cast<float>(std::max(cosine, -1.0));
}

}  // namespace kestrel::simd
