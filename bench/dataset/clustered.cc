#include "dataset/clustered.h"

#include <cmath>

#include "base/bytes.h"
#include "base/parallel.h"

namespace kestrel::dataset {
namespace {

constexpr std::size_t kMeanRowsPerCluster = 2000;
constexpr std::uint64_t kMerchantCount = 5000;

using Point = std::array<double, kDimension>;
enum HashDomain : std::uint64_t {
  kCluster = kDimension,
  kSpread,
  kOutlier,
  kPhotoCount,
  kMerchant,
  kProduct,
  kImage,
  kQuery
};

std::uint64_t derive_key(std::uint64_t key, std::uint64_t domain) {
  return mix_bits(mix_bits(key) + domain);
}

// Returns a number in [0, 1).
double draw_uniform(std::uint64_t key, std::uint64_t domain) {
  return static_cast<double>(derive_key(key, domain) >> 11) * 0x1p-53;
}

// Adds an offset with a norm of about `spread`, whose variance decays in the cluster's axis order.
void add_offset(std::uint64_t cluster_key, std::uint64_t key, double spread, Point& point) {
  for (std::size_t rank = 0; rank < kDimension; ++rank) {
    const std::size_t axis = (rank * (cluster_key | 1) + (cluster_key >> 8)) % kDimension;
    point[axis] += (draw_uniform(key, rank) - 0.5) * spread * 10 / (8.0 + rank);
  }
}

Vector embed_photo(std::size_t cluster_count, ProductId product_id, std::uint64_t photo_key) {
  const std::uint64_t design_key =
      draw_uniform(photo_key, kOutlier) < 0.1 ? ~photo_key : product_id;
  const std::uint64_t cluster_key =
      mix_bits(std::pow(draw_uniform(design_key, kCluster), 3) * cluster_count);
  Point point;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    point[axis] = (draw_uniform(cluster_key, axis) - 0.5) * std::sqrt(12.0 / kDimension);
  }
  add_offset(cluster_key, design_key, 0.15 + 0.3 * draw_uniform(cluster_key, kSpread), point);
  add_offset(cluster_key, photo_key, 0.03 + 0.09 * draw_uniform(design_key, kSpread), point);
  return *normalize_vector(point);
}

}  // namespace

Dataset make_clustered_dataset(const DatasetOptions& options) {
  Dataset dataset;
  std::vector<ImageRow>& rows = dataset.rows;
  rows.reserve(options.row_count);
  while (rows.size() < options.row_count) {
    const ProductId product_id = derive_key(rows.size(), kProduct);
    const std::size_t photo_count = 1 + 12 * std::pow(draw_uniform(product_id, kPhotoCount), 3);
    for (std::size_t photo = 0; photo < photo_count && rows.size() < options.row_count; ++photo) {
      rows.push_back({.image_id = derive_key(rows.size(), kImage),
                      .product_id = product_id,
                      .merchant_id = mix_bits(derive_key(product_id, kMerchant) % kMerchantCount),
                      .position = rows.size() + 1,
                      .uploaded_at_ms = static_cast<TimeMs>(rows.size())});
    }
  }
  const std::size_t cluster_count = 1 + rows.size() / kMeanRowsPerCluster;
  run_in_parallel(options.thread_count, rows.size(), 4096, [&](auto begin, auto end, auto) {
    for (ImageRow& row : std::span(rows).subspan(begin, end - begin)) {
      row.vector = encode_half_vector(embed_photo(cluster_count, row.product_id, row.image_id));
    }
  });
  for (std::size_t index = 0; index < options.query_count; ++index) {
    const std::uint64_t key = derive_key((options.query_seed << 32) + index, kQuery);
    dataset.queries.push_back(embed_photo(cluster_count, rows[key % rows.size()].product_id, key));
  }
  return dataset;
}

}  // namespace kestrel::dataset
