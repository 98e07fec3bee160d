#include "index/simd/member_codes.h"

#include <gtest/gtest.h>

#include <random>

#include "index/simd/instruction_set.h"

namespace kestrel::simd {
namespace {

Vector add_noise(const Vector& center, double noise_norm, std::mt19937& generator) {
  std::normal_distribution<> normal(0, noise_norm / 8);
  std::array<double, kDimension> components{};
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    components[axis] = center[axis] + normal(generator);
  }
  return *normalize_vector(components);
}

TEST(MemberCodesTest, DecodesExactlyAndEstimatesWithinTheStatedError) {
  std::mt19937 generator;
  for (const double noise_norm : {0.0, 0.01, 0.2, 100.0}) {
    for (int trial = 0; trial < 500; ++trial) {
      const Vector center = add_noise({}, 1, generator);
      const Int8Vector base = quantize_vector(center);
      const FineVector member =
          quantize_finely(encode_half_vector(add_noise(center, noise_norm, generator)));
      const MemberCode code = encode_member(base, member);
      ASSERT_EQ(decode_member(base, code.scale, code.head, code.tail.data()), member);

      const Int16Query query = quantize_query(add_noise({}, 1, generator));
      std::vector<MemberEstimate> estimates;
      for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
        set_instruction_set(instruction_set);
        estimate_members(query, base, {&code.scale, 1}, &code.head, &estimates.emplace_back());
        ASSERT_EQ(estimates.back().cosine, estimates.front().cosine);
      }
      ASSERT_NEAR(estimates[0].cosine, compute_fine_cosine(query, member),
                  5 * estimates[0].axis_error);
    }
  }
}

}  // namespace
}  // namespace kestrel::simd
