#include "index/common/scorer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace kestrel::index {
namespace {

class ScorerTest : public testing::Test {
 protected:
  // Axis i has the standard deviation decay^i.
  Vector draw_vector(double decay = 1) {
    std::array<double, kDimension> components{};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      components[axis] = normal_(generator_) * std::pow(decay, axis);
    }
    return *normalize_vector(components);
  }

  std::mt19937 generator_;
  std::normal_distribution<> normal_;
};

TEST_F(ScorerTest, OwnVectorScoresExactlyOne) {
  for (int trial = 0; trial < 20'000; ++trial) {
    const Vector vector = draw_vector(trial % 2 == 0 ? 1 : 0.5);
    const HalfVector canonical = encode_half_vector(vector);
    const Scorer scorer(vector);
    ASSERT_EQ(scorer.compute_score(canonical), 1) << "trial=" << trial;
    ASSERT_EQ(
        scorer.compute_score(simd::quantize_vector(canonical), simd::compute_refinement(canonical)),
        1)
        << "trial=" << trial;
  }
}

TEST_F(ScorerTest, DequantizedVectorScoresOneAndKeepsItsCode) {
  for (int trial = 0; trial < 20'000; ++trial) {
    const HalfVector canonical = encode_half_vector(draw_vector());
    const simd::FineVector fine = simd::quantize_finely(canonical);
    ASSERT_EQ(
        simd::combine_codes(simd::quantize_vector(canonical), simd::get_fine_refinement(fine)),
        fine);
    const HalfVector decoded = simd::dequantize_fine_vector(fine);
    ASSERT_EQ(Scorer(decode_half_vector(decoded)).compute_score(fine), 1) << "trial=" << trial;
    ASSERT_EQ(simd::quantize_vector(decoded), simd::get_coarse_code(fine)) << "trial=" << trial;
  }
}

TEST_F(ScorerTest, ErrorIsNearThatOfTheCanonicalVector) {
  constexpr int kTrialCount = 5000;
  double squared_error = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const Vector query = draw_vector();
    const Vector row = draw_vector();
    const double error =
        Scorer(query).compute_score(encode_half_vector(row)) - compute_dot_product(query, row);
    squared_error += error * error;
  }
  EXPECT_LT(std::sqrt(squared_error / kTrialCount), 6e-5);
}

}  // namespace
}  // namespace kestrel::index
