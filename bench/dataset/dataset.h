// The data sets of index benchmarks and recall tests.
#pragma once

#include <string>
#include <vector>

#include "base/image_row.h"
#include "base/status.h"

namespace kestrel::dataset {

// rows[i] has position i + 1 and uploaded_at_ms i. No query is one of the rows.
struct Dataset {
  std::vector<ImageRow> rows;
  std::vector<Vector> queries;
};

struct DatasetOptions {
  // "reference": the synthetic corpus with image IDs [0, row_count). 10% of queries have no match.
  // "clustered": tight clusters of uneven size and spread, sparse IDs, 1 to 12 photos per product.
  // "fashion-mnist": up to 60,000 real images reduced by PCA, one per product. It needs the Debian
  // package dataset-fashion-mnist.
  std::string name = "reference";
  std::size_t row_count = 1'000'000;
  std::size_t query_count = 2000;
  // Selects a disjoint query set. Parameters are tuned with 0 and figures are reported with 1.
  std::uint64_t query_seed = 0;
  std::size_t thread_count = 1;
};

// Deterministic. Returns kInvalidArgument for an unknown name or a row_count of 0.
Result<Dataset> make_dataset(const DatasetOptions& options);

}  // namespace kestrel::dataset
