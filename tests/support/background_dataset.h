// A catalog whose photos have one of a few backgrounds, which divide it into separate clusters.
#pragma once

#include <cmath>
#include <numeric>
#include <random>

#include "dataset/dataset.h"

namespace kestrel::dataset {

// Each row is a product. Query i shows the garment of row i on another background.
inline Dataset make_background_dataset(std::size_t row_count, std::size_t query_count,
                                       double background_weight) {
  constexpr std::size_t kBackgroundCount = 3;
  std::mt19937_64 generator(1);
  std::normal_distribution<double> distribution;
  Dataset dataset;
  for (ImageId id = 0; id < row_count; ++id) {
    std::array<double, kDimension> components{};
    for (std::size_t axis = kBackgroundCount; axis < kDimension; ++axis)
      components[axis] = distribution(generator) * std::pow(axis + 1.0, -0.7);
    const Vector garment = normalize_vector(components).value();
    const auto add_background = [&](std::size_t background) {
      std::ranges::copy(garment, components.begin());
      components[background % kBackgroundCount] = background_weight;
      return normalize_vector(components).value();
    };
    dataset.rows.push_back({.image_id = id,
                            .product_id = id,
                            .merchant_id = 1 + id % 1000,
                            .position = id + 1,
                            .uploaded_at_ms = static_cast<TimeMs>(id)});
    dataset.rows.back().vector = encode_half_vector(add_background(id));
    if (id < query_count) dataset.queries.push_back(add_background(id + 1));
  }
  return dataset;
}

// A product's four photos differ only along one axis, and so does query i from garment i.
inline Dataset make_one_axis_dataset(std::size_t product_count, std::size_t query_count) {
  const auto shift_vector = [](const HalfVector& garment, double offset) {
    std::array<double, kDimension> components{};
    std::ranges::copy(decode_half_vector(garment), components.begin());
    components[0] = offset;
    return normalize_vector(components).value();
  };
  const std::vector<ImageRow> garments = make_background_dataset(product_count, 0, 0).rows;
  std::mt19937_64 generator(1);
  std::normal_distribution<double> offsets(0, 1);
  Dataset dataset;
  for (ImageId id = 0; id < 4 * product_count; ++id) {
    ImageRow& row = dataset.rows.emplace_back(garments[id / 4]);
    row.image_id = id;
    row.position = id + 1;
    row.vector = encode_half_vector(shift_vector(row.vector, offsets(generator)));
  }
  for (std::size_t index = 0; index < query_count; ++index)
    dataset.queries.push_back(shift_vector(garments[index].vector, 6));
  return dataset;
}

// Counts the queries whose first hit scores below their garment. search(vector, match_score)
// returns the hits, best first.
template <typename Search>
std::size_t count_missed_matches(const Dataset& dataset, const Search& search) {
  std::size_t miss_count = 0;
  for (std::size_t index = 0; index < dataset.queries.size(); ++index) {
    const Vector& query = dataset.queries[index];
    const Vector match = decode_unit_vector(dataset.rows[index].vector);
    const float score = std::inner_product(query.begin(), query.end(), match.begin(), -0.001F);
    const auto hits = search(query, score);
    miss_count += hits.empty() || hits.front().score < score;
  }
  return miss_count;
}

}  // namespace kestrel::dataset
