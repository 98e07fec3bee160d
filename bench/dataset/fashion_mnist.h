#pragma once

#include "dataset/dataset.h"

namespace kestrel::dataset {

// Projects Zalando's Fashion-MNIST onto its first 64 principal components. Training images become
// rows and test images become queries.
Result<Dataset> load_fashion_mnist(const DatasetOptions& options);

}  // namespace kestrel::dataset
