// A catalog in which only some products' photos differ in the direction of the queries.
#pragma once

#include "dataset/dataset.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {

// The photos of one in `interval` products differ along the last axis, and those of the others in
// all directions. The queries lie far out on that axis, and show no stored product. Garments of one
// cluster vary mostly along the first axes.
inline dataset::Dataset make_mixed_dataset(std::size_t interval, double spread = 0.2,
                                           double query_offset = 1) {
  constexpr std::size_t kProductCount = 12'000;
  constexpr std::size_t kQueryCount = 400;
  constexpr std::size_t kClusterCount = 25;
  const auto make_garment = [](std::size_t index, double offset) {
    const Vector center = perturb_vector({}, 1, ~(index % kClusterCount));
    const Vector noise = perturb_vector({}, 1, index);
    std::array<double, kDimension> components{};
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      components[axis] = noise[axis] * std::pow(0.9, axis);
    const Vector direction = normalize_vector(components).value();
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      components[axis] = 0.75 * center[axis] + 0.65 * direction[axis];
    components.back() = offset;
    return normalize_vector(components).value();
  };
  std::mt19937_64 generator(1);
  std::normal_distribution<double> offsets(0, spread);
  dataset::Dataset data{.rows = make_rows(4 * kProductCount)};
  for (ImageRow& row : data.rows) {
    row.product_id = row.image_id / 4;
    row.merchant_id = 1;
    const bool is_aligned = row.product_id / kClusterCount % interval == 0;
    row.vector = encode_half_vector(
        perturb_vector(make_garment(row.product_id, is_aligned ? offsets(generator) : 0),
                       is_aligned ? 0.03 : 0.3, kProductCount + kQueryCount + row.image_id));
  }
  for (std::size_t index = 0; index < kQueryCount; ++index)
    data.queries.push_back(make_garment(kProductCount + index, query_offset));
  return data;
}

}  // namespace kestrel::cold
