#include "dataset/reference.h"

#include <cstring>
#include <numeric>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/routing/training.h"

namespace kestrel::dataset {
namespace {

using routing::FixedPointVector;
using synthetic::Corpus;

constexpr ImageId kAbsentImageOffset = ImageId{1} << 40;
// In squared fixed-point units. A photo of a product whose first photo has a larger gap is omitted,
// which affects 0.03% of the trained corpus.
constexpr std::int32_t kMaxPhotoGap = 0.3 * routing::kFixedPointScale * routing::kFixedPointScale;

template <typename Predicate>
std::vector<Vector> make_queries(Corpus corpus, std::uint64_t corpus_row_count,
                                 const DatasetOptions& options, Predicate is_accepted) {
  std::vector<Vector> queries;
  for (std::uint64_t id = options.query_seed << 32; queries.size() < options.query_count; ++id) {
    const ImageId offset = has_match(queries.size()) ? 0 : kAbsentImageOffset;
    const Vector query =
        synthetic::embed_query(offset + mix_bits(id) % corpus_row_count, id, corpus);
    if (is_accepted(query)) queries.push_back(query);
  }
  return queries;
}

std::vector<ImageRow> make_rows(Corpus corpus, std::span<const ImageId> image_ids,
                                std::size_t thread_count) {
  std::vector<ImageRow> rows(image_ids.size());
  run_in_parallel(thread_count, rows.size(), 4096, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index) {
      rows[index] = synthetic::make_image_row(image_ids[index], index + 1, index, corpus);
    }
  });
  return rows;
}

// Returns the centroid of the median partition, then the others by ascending distance to it.
Result<std::vector<FixedPointVector>> train_centroids(Corpus corpus, std::uint64_t corpus_row_count,
                                                      const DatasetOptions& options) {
  std::vector<HalfVector> sample;
  for (std::size_t index = 0; index < routing::kTrainingSampleSize; ++index) {
    sample.push_back(
        encode_half_vector(synthetic::embed_image(mix_bits(index) % corpus_row_count, corpus)));
  }
  std::vector<PartitionId> ids(std::max<std::size_t>(2, corpus_row_count / options.row_count));
  std::iota(ids.begin(), ids.end(), 0);
  ASSIGN_OR_RETURN(const pb::RoutingNode node,
                   routing::train_routing_node(ids.size(), ids, sample, options.thread_count));
  std::vector<FixedPointVector> centroids(ids.size());
  std::memcpy(centroids.data(), node.centroids().data(), node.centroids().size());
  std::vector<std::size_t> sizes(ids.size());
  for (const HalfVector& vector : sample) {
    ++sizes[routing::find_nearest_centroid(routing::convert_to_fixed_point(vector), centroids)];
  }
  std::ranges::stable_sort(ids, {}, [&](PartitionId id) { return sizes[id]; });
  const FixedPointVector selected = centroids[ids[ids.size() / 2]];
  std::ranges::sort(centroids, {}, [&](const FixedPointVector& centroid) {
    return routing::compute_squared_distance(selected, centroid);
  });
  return centroids;
}

}  // namespace

Dataset make_synthetic_dataset(Corpus corpus, const DatasetOptions& options) {
  std::vector<ImageId> image_ids(options.row_count);
  std::iota(image_ids.begin(), image_ids.end(), 0);
  return {make_rows(corpus, image_ids, options.thread_count),
          make_queries(corpus, options.row_count, options, [](const Vector&) { return true; })};
}

Result<DensePartition> DensePartition::create(std::uint64_t corpus_row_count,
                                              const DatasetOptions& options, Corpus corpus) {
  DensePartition partition;
  partition.corpus_ = corpus;
  ASSIGN_OR_RETURN(partition.centroids_, train_centroids(corpus, corpus_row_count, options));
  return partition;
}

bool DensePartition::contains_vector(const Vector& vector, std::int32_t max_gap) const {
  const FixedPointVector point = routing::convert_to_fixed_point(encode_half_vector(vector));
  const std::int32_t bound = routing::compute_squared_distance(point, centroids_[0]) - max_gap;
  return std::ranges::all_of(centroids_, [&](const FixedPointVector& centroid) {
    return routing::compute_squared_distance(point, centroid) >= bound;
  });
}

Result<Dataset> make_dense_partition(Corpus corpus, std::uint64_t corpus_row_count,
                                     const DatasetOptions& options) {
  ASSIGN_OR_RETURN(const auto partition, DensePartition::create(corpus_row_count, options, corpus));
  std::vector<std::vector<ImageId>> ids_by_thread(options.thread_count);
  run_in_parallel(
      options.thread_count, corpus_row_count, 1 << 20,
      [&](ImageId begin, ImageId end, auto thread) {
        for (ImageId first = begin; first < end; first += synthetic::kImagesPerProduct) {
          if (!partition.contains_vector(synthetic::embed_image(first, corpus), kMaxPhotoGap))
            continue;
          for (ImageId id = first; id < first + synthetic::kImagesPerProduct; ++id) {
            if (partition.contains_vector(synthetic::embed_image(id, corpus)))
              ids_by_thread[thread].push_back(id);
          }
        }
      });
  std::vector<ImageId> image_ids;
  for (const auto& ids : ids_by_thread) image_ids.insert(image_ids.end(), ids.begin(), ids.end());
  std::ranges::sort(image_ids);
  return Dataset{make_rows(corpus, image_ids, options.thread_count),
                 make_queries(corpus, corpus_row_count, options, [&](const Vector& query) {
                   return partition.contains_vector(query);
                 })};
}

}  // namespace kestrel::dataset
