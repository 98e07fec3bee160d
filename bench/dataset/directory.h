// A data set as a directory of matrix files, which bench/recall also reads and writes:
//   base.fbin, queries.fbin                             float32 unit vectors
//   image_ids.u64bin, products.u64bin, merchants.u64bin one ID per base row
#pragma once

#include "base/file.h"
#include "dataset/dataset.h"

namespace kestrel::dataset {

Status save_dataset(const Dataset& dataset, const Path& directory);
// Reads the directory `options.name`. Returns fewer rows or queries if it has fewer.
Result<Dataset> load_dataset(const DatasetOptions& options);

}  // namespace kestrel::dataset
