#include "index/cold/format/residual_quantizer.h"

#include <Eigen/Core>
#include <algorithm>
#include <cstring>

namespace kestrel::cold {
namespace {

using Array = Eigen::Array<float, kDimension, 1>;
using Eigen::Index;

// The Lloyd-Max levels of a standard normal distribution for 1, 2 and 3 bits of magnitude, in the
// order of simd::CodeFormat::levels.
constexpr std::array<std::array<float, 8>, 3> kNormalLevels = {
    {{0.453F, 0.453F, 0.453F, 0.453F, 1.51F, 1.51F, 1.51F, 1.51F},
     {0.245F, 0.245F, 0.756F, 0.756F, 1.344F, 1.344F, 2.152F, 2.152F},
     {0.128F, 0.388F, 0.657F, 0.942F, 1.256F, 1.618F, 2.069F, 2.733F}}};
// The encoder tries each of these scales of the levels.
constexpr std::array kTrialScales = {0.86F, 0.93F, 1.0F, 1.08F, 1.18F};

Eigen::Map<const Array> view_array(const Vector& vector) {
  return Eigen::Map<const Array>(vector.data());
}

CodeAccuracy measure_accuracy(const Eigen::ArrayXf& cosines) {
  const float mean = cosines.mean();
  return {
      .mean_cosine = mean,
      .min_cosine = cosines.minCoeff(),
      .parallel_deviation = std::sqrt((cosines - mean).square().mean()) / mean,
      .orthogonal_deviation = std::sqrt((1 - cosines.square().mean()) / (kDimension - 1)) / mean};
}

using Quad [[gnu::vector_size(16)]] = float;

// Rounds magnitudes to every kStride-th of 8 ascending values.
template <int kStride>
class LevelRounder {
 public:
  // A magnitude is compared with the values times `scale`.
  LevelRounder(const std::uint8_t* values, float scale) : first_value_(values[0]) {
    for (int level = kStride; level < 8; level += kStride) {
      thresholds_[level] =
          Quad{} + scale * static_cast<float>(values[level - kStride] + values[level]) / 2;
      steps_[level] = Quad{} + static_cast<float>(values[level] - values[level - kStride]);
    }
  }

  Quad find_values(Quad magnitudes) const {
    Quad values = Quad{} + first_value_;
#pragma GCC unroll 8
    for (int level = kStride; level < 8; level += kStride) {
      values += magnitudes > thresholds_[level] ? steps_[level] : Quad{};
    }
    return values;
  }

  Quad find_levels(Quad magnitudes) const {
    Quad levels{};
#pragma GCC unroll 8
    for (int level = kStride; level < 8; level += kStride) {
      levels += magnitudes > thresholds_[level] ? Quad{} + float{kStride} : Quad{};
    }
    return levels;
  }

 private:
  float first_value_;
  std::array<Quad, 8> thresholds_;
  std::array<Quad, 8> steps_;
};

float add_lanes(Quad quad) { return quad[0] + quad[1] + quad[2] + quad[3]; }

// Writes the level of each axis, without the 8 of fine axes. Returns the cosine of the code.
// kStride is the distance between the levels of a fine axis.
template <int kStride>
float choose_levels(const simd::CodeFormat& format, float unit, const Vector& absolute,
                    Vector& levels) {
  const std::size_t fine_count = std::size_t{8} * format.fine_bytes;
  auto quads = std::bit_cast<std::array<Quad, kDimension / 4>>(absolute);
  float best_scale = 1;
  float best_cosine = 0;
  for (const float scale : kTrialScales) {
    const LevelRounder<kStride> fine(&format.levels[8], unit * scale);
    const LevelRounder<2 * kStride> coarse(format.levels.data(), unit * scale);
    Quad products{};
    Quad squares{};
    for (std::size_t index = 0; index < quads.size(); ++index) {
      const Quad values = 4 * index < fine_count ? fine.find_values(quads[index])
                                                 : coarse.find_values(quads[index]);
      products += values * quads[index];
      squares += values * values;
    }
    const float cosine = add_lanes(products) / std::sqrt(add_lanes(squares));
    best_scale = cosine > best_cosine ? scale : best_scale;
    best_cosine = std::max(best_cosine, cosine);
  }
  const LevelRounder<kStride> fine(&format.levels[8], unit * best_scale);
  const LevelRounder<2 * kStride> coarse(format.levels.data(), unit * best_scale);
  for (std::size_t index = 0; index < quads.size(); ++index) {
    quads[index] =
        4 * index < fine_count ? fine.find_levels(quads[index]) : coarse.find_levels(quads[index]);
  }
  levels = std::bit_cast<Vector>(quads);
  return best_cosine;
}

// Returns one bit of each value, in the order of simd::SignCode.
simd::SignCode gather_plane(const std::array<std::uint8_t, kDimension>& values, int bit) {
  const auto words = std::bit_cast<std::array<std::uint64_t, kDimension / 8>>(values);
  simd::SignCode plane = 0;
  for (std::size_t index = 0; index < words.size(); ++index) {
    plane |= (words[index] >> bit & 0x0101'0101'0101'0101) << index;
  }
  return plane;
}

}  // namespace

ResidualQuantizer ResidualQuantizer::train(std::span<const Vector> directions,
                                           std::uint32_t plane_count, std::uint32_t fine_bytes) {
  Array variances = Array::Zero();
  for (const Vector& direction : directions) variances += view_array(direction).square();
  variances /= variances.sum();
  const Index fine_count = Index{8} * fine_bytes;
  const float coarse_variance = variances.tail(variances.size() - fine_count).mean();
  const float fine_variance = fine_count > 0 ? variances.head(fine_count).mean() : 0;
  // The floors keep rows outside the sample's subspace encodable.
  const float fine_deviation = std::sqrt(std::max(fine_variance, coarse_variance / 2));
  const float coarse_deviation = std::sqrt(std::max(coarse_variance, fine_variance / 16));
  const float fine_share = static_cast<float>(fine_count) / kDimension;
  const float norm = std::sqrt(kDimension * std::lerp(coarse_deviation * coarse_deviation,
                                                      fine_deviation * fine_deviation, fine_share));
  ResidualQuantizer quantizer{.coarse_deviation = coarse_deviation / norm,
                              .format = {plane_count, fine_bytes}};
  const auto& coarse_levels = kNormalLevels[plane_count - 1];
  const auto& fine_levels = kNormalLevels[plane_count];
  const float unit =
      std::max(fine_deviation * fine_levels.back(), coarse_deviation * coarse_levels.back()) / 127;
  for (std::size_t level = 0; level < 8; ++level) {
    quantizer.format.levels[level] = std::lround(coarse_levels[level] * coarse_deviation / unit);
    quantizer.format.levels[8 + level] = std::lround(fine_levels[level] * fine_deviation / unit);
  }

  Eigen::ArrayXf code_cosines(directions.size());
  for (Index index = 0; index < std::ssize(directions); ++index) {
    simd::SignCode signs = 0;
    std::array<std::uint8_t, 2 * sizeof(signs) + simd::kMaxFineBytes> magnitudes;
    code_cosines[index] = quantizer.encode_direction(directions[index], &signs, magnitudes.data());
  }
  quantizer.code_accuracy = measure_accuracy(code_cosines);
  return quantizer;
}

float ResidualQuantizer::encode_direction(const Vector& direction, void* signs,
                                          std::uint8_t* magnitudes) const {
  Vector absolute;
  Eigen::Map<Array>(absolute.data()) = view_array(direction).abs();
  const float unit = coarse_deviation * kNormalLevels[format.plane_count - 1].back() /
                     static_cast<float>(format.levels[7]);
  Vector levels;
  const float cosine = format.plane_count == 2 ? choose_levels<1>(format, unit, absolute, levels)
                                               : choose_levels<2>(format, unit, absolute, levels);
  constexpr int kSignBit = 3;
  std::array<std::uint8_t, kDimension> codes;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    codes[axis] = static_cast<int>(levels[axis]) | (direction[axis] > 0 ? 1 << kSignBit : 0);
  }
  int bit = kSignBit;
  const auto write_plane = [&](void* output) {
    const simd::SignCode plane = gather_plane(codes, bit--);
    std::memcpy(output, &plane, sizeof(plane));
  };
  write_plane(signs);
  for (std::size_t index = 0; index < format.plane_count; ++index) {
    write_plane(magnitudes);
    magnitudes += sizeof(simd::SignCode);
  }
  std::fill_n(magnitudes, format.fine_bytes, 0);
  for (std::size_t axis = 0; axis < std::size_t{8} * format.fine_bytes; ++axis) {
    magnitudes[axis / 8] |= (codes[axis] >> bit & 1) << (axis % 8);
  }
  return cosine;
}

}  // namespace kestrel::cold
