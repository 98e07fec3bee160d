#include "dataset/dataset.h"

#include <cmath>

#include "dataset/clustered.h"
#include "dataset/directory.h"
#include "dataset/fashion_mnist.h"
#include "dataset/reference.h"

namespace kestrel::dataset {
namespace {

struct SyntheticDataset {
  std::string_view name;
  synthetic::Corpus corpus;
  std::uint64_t corpus_row_count;  // 0 if the data set is the whole corpus.
};

constexpr SyntheticDataset kSyntheticDatasets[] = {
    {"reference", synthetic::Corpus::kReference, 0},
    {"dense-225m", synthetic::Corpus::kReference, 225'000'000},
    {"dense-750m", synthetic::Corpus::kReference, 750'000'000},
    {"dense-2250m", synthetic::Corpus::kReference, 2'250'000'000},
    {"trained", synthetic::Corpus::kTrained, 0},
    {"dense-trained-750m", synthetic::Corpus::kTrained, 750'000'000},
    {"dense-trained-2250m", synthetic::Corpus::kTrained, 2'250'000'000},
};

}  // namespace

Vector decode_unit_vector(const HalfVector& encoded) {
  Vector vector = decode_half_vector(encoded);
  const float norm = std::sqrt(compute_dot_product(vector, vector));
  for (float& component : vector) component /= norm;
  return vector;
}

Result<Dataset> make_dataset(const DatasetOptions& options) {
  if (options.row_count == 0) return make_error(StatusCode::kInvalidArgument, "row_count is 0");
  for (const auto& [name, corpus, corpus_row_count] : kSyntheticDatasets) {
    if (options.name != name) continue;
    if (corpus_row_count == 0) return make_synthetic_dataset(corpus, options);
    return make_dense_partition(corpus, corpus_row_count, options);
  }
  if (options.name.find('/') != std::string::npos) return load_dataset(options);
  if (options.name == "clustered") return make_clustered_dataset(options);
  if (options.name == "fashion-mnist") return load_fashion_mnist(options);
  return make_error(
      StatusCode::kInvalidArgument,
      "unknown data set '{}': expected reference, dense-225m, dense-750m, dense-2250m, "
      "trained, dense-trained-750m, dense-trained-2250m, clustered, fashion-mnist or the path of a "
      "directory",
      options.name);
}

}  // namespace kestrel::dataset
