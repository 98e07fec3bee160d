#pragma once

#include "dataset/dataset.h"

namespace kestrel::dataset {

// Generates well-separated clusters with skewed sizes. Each has its own subspace, and its own ratio
// of photo spread to product spread. One photo in ten is unrelated to the rest of its product.
Dataset make_clustered_dataset(const DatasetOptions& options);

}  // namespace kestrel::dataset
