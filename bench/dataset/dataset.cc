#include "dataset/dataset.h"

#include <cmath>

#include "dataset/clustered.h"
#include "dataset/directory.h"
#include "dataset/fashion_mnist.h"
#include "dataset/reference.h"

namespace kestrel::dataset {

Vector decode_unit_vector(const HalfVector& encoded) {
  Vector vector = decode_half_vector(encoded);
  const float norm = std::sqrt(compute_dot_product(vector, vector));
  for (float& component : vector) component /= norm;
  return vector;
}

Result<Dataset> make_dataset(const DatasetOptions& options) {
  if (options.row_count == 0) return make_error(StatusCode::kInvalidArgument, "row_count is 0");
  if (options.name == "reference") return make_reference_dataset(options);
  if (options.name == "dense-225m") return make_dense_partition(225'000'000, options);
  if (options.name == "dense-750m") return make_dense_partition(750'000'000, options);
  if (options.name == "dense-2250m") return make_dense_partition(2'250'000'000, options);
  if (options.name.find('/') != std::string::npos) return load_dataset(options);
  if (options.name == "clustered") return make_clustered_dataset(options);
  if (options.name == "fashion-mnist") return load_fashion_mnist(options);
  return make_error(
      StatusCode::kInvalidArgument,
      "unknown data set '{}': expected reference, dense-225m, dense-750m, dense-2250m, "
      "clustered, fashion-mnist or the path of a directory",
      options.name);
}

}  // namespace kestrel::dataset
