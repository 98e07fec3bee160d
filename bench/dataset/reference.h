// The synthetic corpus, whole or as one partition of a larger corpus.
#pragma once

#include "dataset/dataset.h"

namespace kestrel::dataset {

Dataset make_reference_dataset(const DatasetOptions& options);

// Divides `corpus_row_count` images into k-means partitions of about options.row_count rows, and
// returns the partition of median size, with the queries that it is the nearest partition of.
// Takes about 200 core-seconds per billion images.
Result<Dataset> make_dense_partition(std::uint64_t corpus_row_count, const DatasetOptions& options);

}  // namespace kestrel::dataset
