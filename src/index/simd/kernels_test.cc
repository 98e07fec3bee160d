#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/bytes.h"
#include "index/simd/instruction_set.h"
#include "index/simd/key_ranges.h"
#include "index/simd/nearest_columns.h"
#include "index/simd/quantization.h"

namespace kestrel::simd {
namespace {

Vector make_unit_vector(std::uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::normal_distribution<double> distribution;
  std::array<double, kDimension> components;
  for (double& component : components) component = distribution(generator);
  return *normalize_vector(components);
}

// The first two codes have the largest possible norm.
std::vector<Int8Vector> make_codes(std::size_t count, std::uint64_t seed) {
  std::vector<Int8Vector> codes(2);
  codes[0].fill(127);
  codes[1].fill(-127);
  while (codes.size() < count) codes.push_back(quantize_vector(make_unit_vector(seed++)));
  codes.resize(count);
  return codes;
}

class KernelTest : public testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override { set_instruction_set(GetParam()); }
  void TearDown() override { set_instruction_set(get_supported_instruction_sets().back()); }
};

TEST_P(KernelTest, CosineMatchesFloatDotProduct) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Vector query = make_unit_vector(seed);
    const Vector row = make_unit_vector(seed + 1000);
    EXPECT_NEAR(compute_cosine(quantize_query(query), quantize_vector(row)),
                compute_dot_product(query, row), 4e-3);
    EXPECT_NEAR(compute_cosine(quantize_query(row), quantize_vector(row)), 1, 1e-4);
  }
}

TEST_P(KernelTest, FilterKeysKeepsTheBitsOfKeysInTheRange) {
  std::mt19937_64 generator(1);
  constexpr std::uint16_t kKeys[] = {0, 1, 0x7FFE, 0x7FFF, 0x8000, 0x8001, 0xFFFE, 0xFFFF};
  std::array<std::uint16_t, 3 * 64> keys;
  for (std::uint16_t& key : keys) key = kKeys[generator() % std::size(kKeys)];
  for (const std::uint16_t min : kKeys) {
    for (const std::uint16_t max : kKeys) {
      if (min > max) continue;
      std::array<std::uint64_t, 3> masks = {UINT64_MAX, generator(), generator()};
      std::array<std::uint64_t, 3> expected = masks;
      for (std::size_t index = 0; index < keys.size(); ++index) {
        if (keys[index] < min || keys[index] > max)
          expected[index / 64] &= ~(std::uint64_t{1} << index % 64);
      }
      filter_keys(keys.data(), {min, max}, masks);
      EXPECT_EQ(masks, expected) << "min=" << min << " max=" << max;
    }
  }
}

TEST_P(KernelTest, CosinesEqualPortableCosinesForEveryRowCount) {
  const Int16Query query = quantize_query(dequantize_vector(make_codes(1, 0)[0]));
  for (std::size_t row_count = 0; row_count < 20; ++row_count) {
    const std::vector<Int8Vector> rows = make_codes(row_count, 5);
    std::vector<float> expected(row_count);
    set_instruction_set(InstructionSet::kPortable);
    compute_cosines(query, rows.data(), sizeof(Int8Vector), row_count, expected.data());

    set_instruction_set(GetParam());
    std::vector<float> actual(row_count);
    compute_cosines(query, rows.data(), sizeof(Int8Vector), row_count, actual.data());
    EXPECT_EQ(actual, expected);
    std::vector<std::uint32_t> reversed_indexes(row_count);
    std::iota(reversed_indexes.rbegin(), reversed_indexes.rend(), 0);
    gather_cosines(query, rows.data(), reversed_indexes, actual.data());
    EXPECT_EQ(actual, std::vector(expected.rbegin(), expected.rend()));
  }
}

TEST_P(KernelTest, FirstFourNearestColumnsAreExact) {
  const std::vector<Int8Vector> rows = make_codes(37, 1);
  const std::vector<Int8Vector> columns = make_codes(301, 1000);
  std::vector<NearestColumns> results(rows.size());
  find_nearest_columns(rows, columns, results.data());
  for (std::size_t row = 0; row < rows.size(); ++row) {
    std::vector<float> cosines(columns.size());
    compute_cosines(widen_to_query(rows[row]), columns.data(), sizeof(Int8Vector), columns.size(),
                    cosines.data());
    std::vector<float> expected = cosines;
    std::ranges::sort(expected, std::greater());
    EXPECT_TRUE(std::ranges::is_sorted(results[row].keys));
    for (std::size_t rank = 0; rank < 4; ++rank) {
      ASSERT_NEAR(cosines[results[row].get_column(rank)], expected[rank], 2e-4);
      ASSERT_NEAR(1 - results[row].get_distance(rank), expected[rank], 2e-4);
    }
  }
}

TEST_P(KernelTest, NearestColumnsEqualPortableResults) {
  const std::vector<Int8Vector> rows = make_codes(19, 1);
  for (const std::size_t column_count : {1U, 7U, 65U, kMaxColumnCount}) {
    const std::vector<Int8Vector> columns = make_codes(column_count, 9);
    std::vector<NearestColumns> expected(rows.size());
    std::vector<NearestColumns> actual(rows.size());
    set_instruction_set(InstructionSet::kPortable);
    find_nearest_columns(rows, columns, expected.data());
    set_instruction_set(GetParam());
    find_nearest_columns(rows, columns, actual.data());
    EXPECT_TRUE(view_array_bytes(actual) == view_array_bytes(expected)) << column_count;
  }
}

INSTANTIATE_TEST_SUITE_P(, KernelTest, testing::ValuesIn(get_supported_instruction_sets()),
                         [](const auto& test) {
                           return std::string(get_instruction_set_name(test.param));
                         });

TEST(QuantizationTest, RefinementCutsTheScoreErrorToAboutAQuarter) {
  double unrefined_error = 0;
  double refined_error = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const Vector query = make_unit_vector(seed);
    const HalfVector row = encode_half_vector(make_unit_vector(seed + 1000));
    const float exact = compute_dot_product(query, decode_half_vector(row));
    const float unrefined = compute_cosine(quantize_query(query), quantize_vector(row));
    const float refined = compute_refined_cosine(quantize_query(query), quantize_vector(row),
                                                 compute_refinement(row));
    EXPECT_GE(unrefined, get_min_unrefined_cosine(refined));
    unrefined_error += std::abs(unrefined - exact);
    refined_error += std::abs(refined - exact);
  }
  EXPECT_LT(refined_error, 0.3 * unrefined_error);
}

TEST(QuantizationTest, DecodedCodeQuantizesToItself) {
  for (const Int8Vector& code : make_codes(500, 1)) {
    EXPECT_EQ(quantize_vector(encode_half_vector(dequantize_vector(code))), code);
  }
}

}  // namespace
}  // namespace kestrel::simd
