#include "index/cold/format/residual_quantizer.h"

#include "index/cold/format/arrays.h"
#include "index/simd/centroid_tiles.h"
#include "index/simd/instruction_set.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kVectorCount = 1001;

// Runs each test with every supported instruction set.
class ColdKernelTest : public testing::TestWithParam<simd::InstructionSet> {
 protected:
  ColdKernelTest() {
    simd::set_instruction_set(GetParam());
    encode_cell(0.5, 2, 2);
  }
  ~ColdKernelTest() override {
    simd::set_instruction_set(simd::get_supported_instruction_sets().back());
  }

  void encode_cell(double radius, std::uint32_t plane_count, std::uint32_t fine_bytes) {
    vectors_.clear();
    Vector centroid{};
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      add_scaled_vector(vectors_.emplace_back(perturb_vector(center_, radius, index)),
                        1.0F / kVectorCount, centroid);
    }
    std::vector<Vector> directions = vectors_;
    std::vector<float> norms;
    for (Vector& direction : directions) {
      add_scaled_vector(centroid, -1, direction);
      norms.push_back(normalize_in_place(direction));
    }
    basis_ = ResidualBasis::train(directions, fine_bytes);
    for (Vector& direction : directions) direction = basis_.rotate_vector(direction);
    quantizer_ = ResidualQuantizer::train(directions, plane_count, fine_bytes);
    centroid_ = convert_to_fixed_point(basis_.rotate_vector(centroid));
    norm_scale_ = simd::NormScale::create(std::ranges::min(norms), std::ranges::max(norms));
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      norms_[index] = norm_scale_.encode_norm(norms[index]);
      quantizer_.encode_direction(directions[index], &signs_[index],
                                  &magnitudes_[index * quantizer_.format.get_magnitude_bytes()]);
    }
  }

  simd::CodeLocation locate_code(std::size_t row) const {
    return {&centroid_, &signs_[row], &magnitudes_[row * quantizer_.format.get_magnitude_bytes()]};
  }

  std::vector<simd::FixedPointVector> decode_points() const {
    std::vector<simd::FixedPointVector> points(kVectorCount);
    for (std::size_t row = 0; row < kVectorCount; ++row) {
      simd::decode_point(quantizer_.format, locate_code(row), norm_scale_.decode_norm(norms_[row]),
                         points[row]);
    }
    return points;
  }

  std::vector<simd::CodeProducts> multiply_codes(const Vector& query) const {
    std::vector<simd::CodeLocation> locations(kVectorCount);
    for (std::uint32_t row = 0; row < kVectorCount; ++row) locations[row] = locate_code(row);
    std::vector<simd::CodeProducts> products(kVectorCount);
    simd::multiply_codes(convert_to_fixed_point(basis_.rotate_vector(query)), quantizer_.format,
                         locations, products.data());
    return products;
  }

  std::vector<DistanceEstimate> estimate_distances(const Vector& query) const {
    const auto rotated_query = convert_to_fixed_point(basis_.rotate_vector(query));
    std::vector<DistanceEstimate> estimates(kVectorCount);
    for (std::size_t first = 0; first < kVectorCount; first += simd::kMaxCodeBatchSize) {
      std::vector<simd::CodeLocation> locations;
      std::vector<float> norms;
      for (auto row = first; row < std::min(first + simd::kMaxCodeBatchSize, kVectorCount); ++row) {
        locations.push_back(locate_code(row));
        norms.push_back(norm_scale_.decode_norm(norms_[row]));
      }
      quantizer_.estimate_distances(rotated_query, locations, norms.data(), &estimates[first]);
    }
    return estimates;
  }

  float compute_distance(const Vector& query, std::size_t index) const {
    Vector difference = vectors_[index];
    add_scaled_vector(query, -1, difference);
    return compute_dot_product(difference, difference);
  }

  static constexpr std::size_t kPaddedCount = kVectorCount + simd::kCodePaddingCount;
  const Vector center_ = synthetic::embed_image(0);
  std::vector<Vector> vectors_;
  ResidualBasis basis_;
  ResidualQuantizer quantizer_;
  simd::FixedPointVector centroid_;
  simd::NormScale norm_scale_;
  std::vector<simd::SignCode> signs_ = std::vector<simd::SignCode>(kPaddedCount);
  std::vector<std::uint8_t> norms_ = std::vector<std::uint8_t>(kPaddedCount);
  std::vector<std::uint8_t> magnitudes_ =
      std::vector<std::uint8_t>(kPaddedCount * (2 * sizeof(simd::SignCode) + simd::kMaxFineBytes));
};

TEST_P(ColdKernelTest, EstimatesAreUnbiasedWithThePredictedDeviationAtAnyScale) {
  constexpr std::size_t kQueryCount = 20;
  for (const auto& [radius, plane_count, fine_bytes] :
       {std::tuple(0.8, 2, 0), {0.3, 2, 1}, {0.1, 2, 4}, {0.02, 2, 2}, {0.2, 1, 0}, {0.05, 1, 3}}) {
    encode_cell(radius, plane_count, fine_bytes);
    double sum = 0;
    double squared_sum = 0;
    for (std::size_t seed = 0; seed < kQueryCount; ++seed) {
      const Vector query = perturb_vector(center_, radius, ~seed);
      const auto estimates = estimate_distances(query);
      for (std::size_t row = 0; row < kVectorCount; ++row) {
        const auto [distance, deviation, may_be_identical, point_distance] = estimates[row];
        const double error = (distance - compute_distance(query, row)) / deviation;
        sum += error;
        squared_sum += error * error;
      }
    }
    EXPECT_NEAR(sum / kVectorCount / kQueryCount, 0, 0.15) << radius;
    EXPECT_NEAR(std::sqrt(squared_sum / kVectorCount / kQueryCount), 1, 0.15) << radius;
  }
}

TEST_P(ColdKernelTest, DecodedPointsLieNearTheirVectors) {
  const std::vector<simd::FixedPointVector> points = decode_points();
  const std::vector<DistanceEstimate> estimates = estimate_distances(center_);
  for (std::size_t row = 0; row < kVectorCount; ++row) {
    const float norm = norm_scale_.decode_norm(norms_[row]);
    const auto compute_point_distance = [&](const Vector& vector) {
      Vector offset = convert_from_fixed_point(points[row]);
      add_scaled_vector(basis_.rotate_vector(vector), -1, offset);
      return compute_dot_product(offset, offset);
    };
    EXPECT_LT(compute_point_distance(vectors_[row]), 0.08 * norm * norm);
    EXPECT_NEAR(estimates[row].point_distance, compute_point_distance(center_), 1e-3);
  }
}

TEST_P(ColdKernelTest, HalfProductsEqualTheScalarOnes) {
  std::vector<HalfVector> halves(kVectorCount);
  std::ranges::transform(vectors_, halves.begin(), encode_half_vector);
  std::vector<float> products(kVectorCount);
  simd::multiply_half_vectors(center_, reinterpret_cast<const std::uint8_t*>(halves.data()),
                              kVectorCount, products.data());
  for (std::size_t row = 0; row < kVectorCount; ++row) {
    EXPECT_EQ(products[row], compute_dot_product(center_, decode_half_vector(halves[row])));
  }
}

TEST_P(ColdKernelTest, EveryStageEqualsThePortableKernels) {
  for (std::uint32_t format = 0; format < 2 * (simd::kMaxFineBytes + 1); ++format) {
    encode_cell(0.5, 1 + format % 2, format / 2);
    simd::set_instruction_set(GetParam());
    const auto actual_products = multiply_codes(vectors_[0]);
    const auto actual_estimates = estimate_distances(vectors_[0]);
    const auto actual_points = decode_points();
    simd::set_instruction_set(simd::InstructionSet::kPortable);
    EXPECT_TRUE(view_array_bytes(actual_products) == view_array_bytes(multiply_codes(vectors_[0])));
    EXPECT_TRUE(view_array_bytes(actual_estimates) ==
                view_array_bytes(estimate_distances(vectors_[0])));
    EXPECT_TRUE(view_array_bytes(actual_points) == view_array_bytes(decode_points()));
  }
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
