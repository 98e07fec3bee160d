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

      const Int16Query query = quantize_query(add_noise({}, 1, generator));
      std::vector<MemberEstimates> estimates;
      for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
        set_instruction_set(instruction_set);
        ASSERT_EQ(decode_member(base, code.scale, code.head, code.tail.data()), member);
        estimates.push_back(estimate_members(query, base, {&code.scale, 1}, &code.head));
        ASSERT_EQ(estimates.back().cosines[0], estimates.front().cosines[0]);
      }
      ASSERT_NEAR(estimates[0].cosines[0], compute_fine_cosine(query, member),
                  5 * estimates[0].axis_errors[0]);
    }
  }
}

TEST(MemberCodesTest, AdjustedBaseShortensTheCodesAndStaysNearTheCentroid) {
  std::mt19937 generator;
  constexpr int kGroupCount = 500;
  int saved_bit_count = 0;
  for (int group = 0; group < kGroupCount; ++group) {
    const Vector center = add_noise({}, 1, generator);
    const double noise_norm = 0.1 + 0.1 * group / kGroupCount;
    std::array<FineVector, 4> members;
    for (FineVector& member : members) {
      member = quantize_finely(encode_half_vector(add_noise(center, noise_norm, generator)));
    }
    const Int8Vector base = quantize_vector(center);
    const Int8Vector adjusted = adjust_base(base, members);
    EXPECT_LT(std::sqrt(2 - 2 * std::min(compute_cosine(widen_to_query(base), adjusted), 1.0F)),
              noise_norm / 2);
    for (const FineVector& member : members) {
      saved_bit_count +=
          encode_member(base, member).scale.shift - encode_member(adjusted, member).scale.shift;
    }
  }
  EXPECT_GT(saved_bit_count, 0.2 * 4 * kGroupCount);
}

TEST(MemberCodesTest, EstimatesEachMemberOfABatchAsIfItWereAlone) {
  std::mt19937 generator;
  const Vector center = add_noise({}, 1, generator);
  const Int8Vector base = quantize_vector(center);
  const Int16Query query = quantize_query(add_noise(center, 0.5, generator));
  std::vector<MemberScale> scales;
  std::vector<MemberHead> heads;
  for (const double noise_norm : {0.01, 0.3, 0.05, 1.0}) {
    const MemberCode code = encode_member(
        base, quantize_finely(encode_half_vector(add_noise(center, noise_norm, generator))));
    scales.push_back(code.scale);
    heads.push_back(code.head);
  }
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    set_instruction_set(instruction_set);
    for (std::size_t count = 1; count <= kMembersPerEstimate; ++count) {
      const MemberEstimates batch =
          estimate_members(query, base, {scales.data(), count}, heads.data());
      for (std::size_t lane = 0; lane < kMembersPerEstimate; ++lane) {
        const std::size_t member = lane < count ? lane : 0;
        const MemberEstimates single =
            estimate_members(query, base, {&scales[member], 1}, &heads[member]);
        EXPECT_EQ(batch.cosines[lane], single.cosines[0]);
        EXPECT_EQ(batch.axis_errors[lane], single.axis_errors[0]);
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::simd
