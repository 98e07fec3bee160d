// A synthetic corpus, whole or as one partition of a larger corpus.
#pragma once

#include "cluster/routing/centroid.h"
#include "dataset/dataset.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::dataset {

Dataset make_synthetic_dataset(synthetic::Corpus corpus, const DatasetOptions& options);

// The partition of make_dense_partition, without its rows.
class DensePartition {
 public:
  static Result<DensePartition> create(std::uint64_t corpus_row_count,
                                       const DatasetOptions& options,
                                       synthetic::Corpus corpus = synthetic::Corpus::kReference);

  // True if this partition's squared centroid distance exceeds no other one by over `max_gap`, in
  // squared fixed-point units.
  bool contains_vector(const Vector& vector, std::int32_t max_gap = 0) const;
  // Of all partitions of the corpus.
  std::span<const routing::FixedPointVector> get_centroids() const { return centroids_; }
  synthetic::Corpus get_corpus() const { return corpus_; }

 private:
  synthetic::Corpus corpus_ = synthetic::Corpus::kReference;
  std::vector<routing::FixedPointVector> centroids_;
};

// Divides `corpus_row_count` images into k-means partitions of about options.row_count rows, and
// returns the partition of median size, with the queries that it is the nearest partition of.
// Takes about 200 core-seconds per billion images.
Result<Dataset> make_dense_partition(synthetic::Corpus corpus, std::uint64_t corpus_row_count,
                                     const DatasetOptions& options);

}  // namespace kestrel::dataset
