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

// In the reference data and in the shapes of bench/recall, every tenth query shows a product that
// is not in the corpus.
inline bool has_match(std::size_t query_index) { return query_index % 10 != 9; }

struct DatasetOptions {
  // "reference": the synthetic corpus with image IDs [0, row_count).
  // "dense-225m", "dense-750m", "dense-2250m": one partition of about row_count rows of a corpus of
  // that size.
  // "trained", "dense-trained-750m", "dense-trained-2250m": those with synthetic::Corpus::kTrained.
  // "clustered": tight clusters of uneven size and spread, sparse IDs, 1 to 12 photos per product.
  // "fashion-mnist": up to 60,000 real images reduced by PCA, one per product. It needs the Debian
  // package dataset-fashion-mnist.
  // A name with a slash: the first row_count rows of that directory; see directory.h.
  std::string name = "reference";
  std::size_t row_count = 1'000'000;
  std::size_t query_count = 2000;
  // Selects a disjoint query set. Parameters are tuned with 0 and figures are reported with 1.
  std::uint64_t query_seed = 0;
  std::size_t thread_count = 1;
};

// The length of a HalfVector is off by about 3e-5, which would reorder near duplicates.
Vector decode_unit_vector(const HalfVector& encoded);

// Deterministic. Returns kInvalidArgument for an unknown name or a row_count of 0.
Result<Dataset> make_dataset(const DatasetOptions& options);

}  // namespace kestrel::dataset
