// A catalog in which each merchant sells one kind of garment, so a filter selects a region.
#pragma once

#include <random>

#include "dataset/dataset.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::dataset {

inline constexpr std::size_t kGarmentKindCount = 10;

// Row i and query i have the kind i % kGarmentKindCount, which is also the row's category. Merchant
// m sells the kind m % kGarmentKindCount. Each product has one photo.
inline Dataset make_garment_kind_dataset(std::uint64_t seed, std::size_t row_count = 100'000) {
  constexpr std::size_t kQueryCount = 900;
  constexpr std::size_t kMerchantCount = 20;
  std::mt19937_64 generator(seed);
  std::normal_distribution<double> distribution;
  std::array<double, kDimension> components{};
  const auto draw_direction = [&] {
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      components[axis] = distribution(generator) * std::pow(axis + 4.0, -0.7);
    return normalize_vector(components).value();
  };
  std::array<Vector, kGarmentKindCount> centers;
  std::ranges::generate(centers, draw_direction);
  const auto draw_photo = [&](std::size_t index) {
    std::ranges::transform(centers[index % kGarmentKindCount], draw_direction(), components.begin(),
                           std::plus());
    return normalize_vector(components).value();
  };
  Dataset data;
  for (ImageId id = 0; id < row_count; ++id) {
    ImageRow& row = data.rows.emplace_back(synthetic::make_image_row(id, id + 1, 0));
    row.product_id = id;
    row.merchant_id = id % kMerchantCount;
    row.category_id = id % kGarmentKindCount;
    row.vector = encode_half_vector(draw_photo(id));
  }
  for (std::size_t index = 0; index < kQueryCount; ++index)
    data.queries.push_back(draw_photo(index));
  return data;
}

// Consecutive queries cover every pair of different kinds.
inline MerchantId select_merchant_of_other_kind(std::size_t query_index) {
  const std::size_t offset = 1 + query_index / kGarmentKindCount % (kGarmentKindCount - 1);
  return (query_index + offset) % kGarmentKindCount;
}

}  // namespace kestrel::dataset
