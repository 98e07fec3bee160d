#include "cells/benchmark/corpus.h"

#include <absl/container/flat_hash_set.h>

#include "base/parallel.h"
#include "cells/benchmark/array_cache.h"
#include "index/cells/vector_math.h"
#include "index/cold/format/arrays.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::cells {
namespace {

synthetic::Corpus get_generator(const dataset::DatasetOptions& options) {
  return options.name.starts_with("dense-trained") ? synthetic::Corpus::kTrained
                                                   : synthetic::Corpus::kReference;
}

// Ranks queries of the whole corpus by their similarity to the partition. It is the own partition
// of the first 1 / partition_count of them, and a neighbor of the next four times as many.
std::vector<Vector> make_neighbor_queries(std::span<const ImageRow> rows,
                                          const dataset::DatasetOptions& options) {
  constexpr std::size_t kOwnCount = 250;
  constexpr std::size_t kSampleSize = 2048;
  constexpr std::size_t kNearCount = 16;
  const std::size_t partition_count = rows.back().image_id / rows.size() + 1;
  Eigen::MatrixXf sample(kSampleSize, kDimension);
  for (std::size_t rank = 0; rank < kSampleSize; ++rank)
    sample.row(rank) = view_column(decode_half_vector(rows[mix_bits(rank) % rows.size()].vector));
  std::vector<std::pair<float, Vector>> ranked(kOwnCount *
                                               std::max<std::size_t>(partition_count, 5));
  run_in_parallel(options.thread_count, ranked.size(), 1, [&](auto id, auto, auto) {
    const Vector query =
        synthetic::embed_query((ImageId{1} << 41) + 4 * id, id, get_generator(options));
    Eigen::VectorXf cosines = sample * view_column(query);
    std::nth_element(cosines.begin(), cosines.begin() + kNearCount, cosines.end(), std::greater());
    ranked[id] = {-cosines.head(kNearCount).sum(), query};
  });
  std::ranges::sort(ranked);
  std::vector<Vector> queries;
  for (const auto& [cosine, query] : std::span(ranked).subspan(kOwnCount, 4 * kOwnCount))
    queries.push_back(query);
  std::ranges::sort(queries);
  return queries;
}

// The corpora of the cold tier's known issues, at any size. The photos of one product in `interval`
// differ only along the last axis, by `spread`, and the queries lie at `query_offset` on that axis.
dataset::Dataset make_aligned_dataset(const dataset::DatasetOptions& options, std::size_t interval,
                                      float spread, float query_offset) {
  constexpr std::size_t kClusterCount = 25;
  std::mt19937_64 generator(1);
  std::vector<Vector> centers(kClusterCount);
  std::ranges::generate(centers, [&] { return draw_unit_vector(generator); });
  const Column scales = Eigen::pow(0.9F, Column::LinSpaced(0, kDimension - 1).array());
  const auto draw_garment = [&]() -> Column {
    const Column style = scales.cwiseProduct(view_column(draw_unit_vector(generator)));
    return 0.75F * view_column(centers[generator() % kClusterCount]) + 0.65F * style.normalized();
  };
  const auto take_photo = [&](Column garment, float offset, float noise) {
    garment[kDimension - 1] = offset;
    return convert_to_vector(
        (garment.normalized() + noise * view_column(draw_unit_vector(generator))).normalized());
  };
  dataset::Dataset data;
  Column garment;
  for (ImageId id = 0; id < options.row_count; ++id) {
    if (id % 4 == 0) garment = draw_garment();
    const Vector photo =
        id / 4 % interval == 0
            ? take_photo(garment, std::normal_distribution<float>(0, spread)(generator), 0.03F)
            : take_photo(garment, 0, 0.3F);
    data.rows.push_back({.image_id = id,
                         .product_id = id / 4,
                         .merchant_id = 1 + mix_bits(id / 4) % 1000,
                         .position = id + 1,
                         .uploaded_at_ms = static_cast<TimeMs>(id),
                         .vector = encode_half_vector(photo)});
  }
  while (data.queries.size() < options.query_count)
    data.queries.push_back(take_photo(draw_garment(), query_offset, 0));
  return data;
}

}  // namespace

Result<Corpus> load_corpus(const dataset::DatasetOptions& options, const Path& directory) {
  if (options.name == "outliers") return Corpus{make_aligned_dataset(options, 10, 1, 6)};
  if (options.name == "rare-outliers") return Corpus{make_aligned_dataset(options, 1000, 1, 6)};
  if (options.name == "aligned") return Corpus{make_aligned_dataset(options, 10, 0.2F, 1)};
  Corpus corpus;
  dataset::Dataset& data = corpus.data;
  const bool is_dense = options.name.starts_with("dense-");
  if (!is_dense || !std::filesystem::exists(directory / "queries")) {
    ASSIGN_OR_RETURN(data, dataset::make_dataset(options));
    if (!is_dense) return corpus;
  }
  const auto image_ids = load_cached_array(directory / "image_ids", [&] {
    std::vector<ImageId> ids(data.rows.size());
    std::ranges::transform(data.rows, ids.begin(), &ImageRow::image_id);
    return ids;
  });
  data.queries = load_cached_array(directory / "queries", [&] { return data.queries; });
  if (data.rows.empty()) {
    data.rows.resize(image_ids.size());
    run_in_parallel(options.thread_count, image_ids.size(), 4096, [&](auto begin, auto end, auto) {
      for (std::size_t index = begin; index < end; ++index)
        data.rows[index] =
            synthetic::make_image_row(image_ids[index], index + 1, index, get_generator(options));
    });
  }
  corpus.neighbor_queries = load_cached_array(
      directory / "neighbor_queries", [&] { return make_neighbor_queries(data.rows, options); });
  return corpus;
}

void assign_attributes(std::span<ImageRow> rows, std::size_t thread_count) {
  constexpr double kRegionShare = 0.02;
  const Vector center = decode_half_vector(rows[rows.size() / 2].vector);
  std::vector<float> cosines(rows.size());
  run_in_parallel(thread_count, rows.size(), 4096, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index)
      cosines[index] = view_column(center).dot(view_column(decode_half_vector(rows[index].vector)));
  });
  std::vector<float> reordered_cosines = cosines;
  const float min_cosine = cold::find_quantile(reordered_cosines, 1 - kRegionShare);
  absl::flat_hash_set<ProductId> region_product_ids;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (cosines[index] >= min_cosine) region_product_ids.insert(rows[index].product_id);
  }
  for (ImageRow& row : rows) {
    row.category_id = region_product_ids.contains(row.product_id)
                          ? kRegionAttribute
                          : mix_bits(~row.product_id) % kRegionAttribute;
  }
}

}  // namespace kestrel::cells
