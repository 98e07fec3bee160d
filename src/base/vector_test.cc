#include "base/vector.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace kestrel {
namespace {

float decode_component(std::uint16_t half) { return decode_half_vector({half})[0]; }
std::uint16_t encode_component(float value) { return encode_half_vector({value})[0]; }

TEST(VectorTest, DecodesKnownHalfValues) {
  EXPECT_EQ(decode_component(0x3C00), 1.0F);
  EXPECT_EQ(decode_component(0xB800), -0.5F);
  EXPECT_EQ(decode_component(0x0400), 0x1p-14F);
  EXPECT_EQ(decode_component(0x0001), 0x1p-24F);
}

TEST(VectorTest, EncodingRoundsToNearestWithTiesToEven) {
  for (std::uint16_t half = 0; half < 0x3C00; ++half) {
    const float midpoint = (decode_component(half) + decode_component(half + 1)) / 2;
    ASSERT_EQ(encode_component(decode_component(half)), half);
    ASSERT_EQ(encode_component(std::nextafter(midpoint, 0.0F)), half);
    ASSERT_EQ(encode_component(midpoint), half + half % 2);
    ASSERT_EQ(encode_component(std::nextafter(midpoint, 1.0F)), half + 1);
  }
}

TEST(VectorTest, NormalizesAnyRepresentableScale) {
  for (const double component : {1e-320, 1e-170, 1e-30, 3.0, 1e15, 1e39, 1e308}) {
    EXPECT_EQ(normalize_vector(std::vector(kDimension, component)).value()[0], 0.125F);
  }
}

TEST(VectorTest, RejectsInvalidComponentsAndSizes) {
  for (const double component : {0.0, HUGE_VAL, std::nan("")}) {
    EXPECT_FALSE(normalize_vector(std::vector(kDimension, component)).ok()) << component;
  }
  EXPECT_FALSE(normalize_vector(std::vector(kDimension - 1, 1.0)).ok());
}

}  // namespace
}  // namespace kestrel
