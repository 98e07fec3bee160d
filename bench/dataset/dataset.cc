#include "dataset/dataset.h"

#include "base/bytes.h"
#include "base/parallel.h"
#include "dataset/clustered.h"
#include "dataset/fashion_mnist.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::dataset {
namespace {

Dataset make_reference_dataset(const DatasetOptions& options) {
  Dataset dataset{.rows = std::vector<ImageRow>(options.row_count)};
  run_in_parallel(options.thread_count, options.row_count, 4096, [&](auto begin, auto end, auto) {
    for (ImageId id = begin; id < end; ++id)
      dataset.rows[id] = synthetic::make_image_row(id, id + 1, id);
  });
  for (std::size_t index = 0; index < options.query_count; ++index) {
    const std::uint64_t query_id = (options.query_seed << 32) + index;
    const ImageId absent_offset = index % 10 == 9 ? ImageId{1} << 40 : 0;
    dataset.queries.push_back(
        synthetic::embed_query(absent_offset + mix_bits(query_id) % options.row_count, query_id));
  }
  return dataset;
}

}  // namespace

Result<Dataset> make_dataset(const DatasetOptions& options) {
  if (options.row_count == 0) return make_error(StatusCode::kInvalidArgument, "row_count is 0");
  if (options.name == "reference") return make_reference_dataset(options);
  if (options.name == "clustered") return make_clustered_dataset(options);
  if (options.name == "fashion-mnist") return load_fashion_mnist(options);
  return make_error(StatusCode::kInvalidArgument,
                    "unknown data set '{}': expected reference, clustered or fashion-mnist",
                    options.name);
}

}  // namespace kestrel::dataset
