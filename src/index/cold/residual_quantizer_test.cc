#include "index/cold/residual_quantizer.h"

#include "index/cold/arrays.h"
#include "index/simd/centroid_tiles.h"
#include "index/simd/instruction_set.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kVectorCount = 1000;

// Runs each test with every supported instruction set.
class ColdKernelTest : public testing::TestWithParam<simd::InstructionSet> {
 protected:
  ColdKernelTest() {
    simd::set_instruction_set(GetParam());
    for (std::size_t index = 0; index < kVectorCount; ++index)
      vectors_.push_back(perturb_vector(center_, 0.5, index));
    for (const Vector& vector : vectors_) add_scaled_vector(vector, 1.0F / kVectorCount, centroid_);
    quantizer_ = ResidualQuantizer::train(vectors_, std::vector(kVectorCount, centroid_));
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      quantizer_.encode_vector(quantizer_.rotate_vector(vectors_[index]),
                               quantizer_.rotate_vector(centroid_), mix_bits(index),
                               index % kRowsPerBlock, codes_[index / kRowsPerBlock]);
    }
  }
  ~ColdKernelTest() override {
    simd::set_instruction_set(simd::get_supported_instruction_sets().back());
  }

  std::vector<simd::CodeMatch> scan_codes(const Vector& query, float margin,
                                          float min_score) const {
    std::vector<simd::CodeMatch> matches(kVectorCount);
    matches.resize(simd::scan_codes(quantizer_.quantize_query(query).code_query, codes_,
                                    {compute_dot_product(query, centroid_), margin, min_score},
                                    matches.data()));
    return matches;
  }

  const Vector center_ = synthetic::embed_image(0);
  Vector centroid_{};
  std::vector<Vector> vectors_;
  ResidualQuantizer quantizer_;
  std::vector<simd::CodeBlock> codes_{kVectorCount / kRowsPerBlock};
};

TEST_P(ColdKernelTest, EstimatesHaveThePredictedDeviation) {
  constexpr std::size_t kQueryCount = 30;
  double sum = 0;
  double squared_sum = 0;
  for (std::size_t seed = 0; seed < kQueryCount; ++seed) {
    const Vector query = perturb_vector(center_, 0.5, ~seed);
    const QuantizedQuery quantized = quantizer_.quantize_query(query);
    const auto matches = scan_codes(query, 0, -2);
    ASSERT_EQ(matches.size(), kVectorCount);
    for (const simd::CodeMatch& match : matches) {
      EXPECT_EQ(match.tag | simd::kScaleMask,
                static_cast<std::uint32_t>(mix_bits(match.index)) | simd::kScaleMask);
      const float score = compute_dot_product(query, vectors_[match.index]);
      const float deviation = simd::decode_scale(match.tag) * quantized.compute_deviation(score);
      sum += (match.estimate - score) / deviation;
      squared_sum += std::pow((match.estimate - score) / deviation, 2);
    }
  }
  // Quantization shrinks residuals, which biases the estimates upwards for a query in the same
  // cell.
  const double bias = sum / kVectorCount / kQueryCount;
  EXPECT_THAT(bias, testing::AllOf(testing::Gt(0), testing::Lt(1)));
  EXPECT_NEAR(std::sqrt(squared_sum / kVectorCount / kQueryCount - bias * bias), 1, 0.2);
}

TEST_P(ColdKernelTest, ScanEqualsThePortableKernel) {
  const auto actual = scan_codes(vectors_[0], 0.01F, 0.83F);
  simd::set_instruction_set(simd::InstructionSet::kPortable);
  const auto expected = scan_codes(vectors_[0], 0.01F, 0.83F);
  EXPECT_GT(expected.size(), 10);
  EXPECT_LT(expected.size(), kVectorCount - 10);
  EXPECT_TRUE(view_array_bytes(actual) == view_array_bytes(expected));
}

TEST_P(ColdKernelTest, KeysEnumerateCentroidsByDistance) {
  const auto tiles = simd::pack_centroids(vectors_);
  const simd::CentroidQuery query(simd::quantize_vector(vectors_[5]));
  std::vector<simd::CentroidKey> keys(tiles.size() * simd::kCentroidsPerTile);
  simd::compute_centroid_keys(query, tiles, 0, keys.data());
  std::vector<simd::CentroidKey> actual;
  for (auto key = simd::find_next_key(keys, 0); simd::is_valid_key(key);
       key = simd::find_next_key(keys, key + 1)) {
    EXPECT_NEAR(simd::get_key_distance(key),
                2 - 2 * compute_dot_product(vectors_[5], vectors_.at(simd::get_key_index(key))),
                0.02);
    actual.push_back(key);
  }
  simd::set_instruction_set(simd::InstructionSet::kPortable);
  simd::compute_centroid_keys(query, tiles, 0, keys.data());
  std::ranges::sort(keys);
  keys.resize(kVectorCount);
  EXPECT_EQ(actual, keys);
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, ColdKernelTest,
                         testing::ValuesIn(simd::get_supported_instruction_sets()));

}  // namespace
}  // namespace kestrel::cold
