// The rows and queries of a benchmark.
#pragma once

#include "base/file.h"
#include "dataset/dataset.h"

namespace kestrel::cells {

// The products of one region have this attribute. The others' are uniform below it.
inline constexpr std::uint16_t kRegionAttribute = UINT16_MAX;

struct Corpus {
  dataset::Dataset data;
  // Queries of other partitions, for which this one is among the next few. Only a dense partition
  // has them.
  std::vector<Vector> neighbor_queries;
};

// Adds three names to those of make_dataset: "outliers" and "rare-outliers", whose best matches are
// photos far from all others, and "aligned", whose hits are photos far from their node. Caches the
// image IDs and queries of a dense partition in `directory`.
Result<Corpus> load_corpus(const dataset::DatasetOptions& options, const Path& directory);

// Sets each row's category_id to the attribute of its product.
void assign_attributes(std::span<ImageRow> rows, std::size_t thread_count);

}  // namespace kestrel::cells
