// The classes of queries that a benchmark reports, with their exact results. None of them is a
// probe of the calibration.
#pragma once

#include <string>

#include "cells/benchmark/corpus.h"
#include "cells/nodes/design.h"

namespace kestrel::cells {

using Scores = std::array<float, index::kCalibratedLimit>;

// Scores are descending. -1 stands for no hit.
struct QueryCase {
  Vector vector;
  Vector own_vector;   // The query of this partition that has given the seeds, if there are any.
  Scores seed_scores;  // Of the hits in other partitions.
  Scores expected_scores;  // Includes the seeds that remain.
};

struct QueryClass {
  TagFilter get_filter() const;
  // Returns a collector with the seeds of `query`.
  static index::HitCollector make_collector(const QueryCase& query);

  std::string name;
  TagFilter attribute_filter;
  std::vector<std::uint8_t> visible_owners;
  bool names_merchants = false;
  std::vector<QueryCase> cases;
};

std::vector<std::string> list_class_names();

// Computes the exact results with `index`, and aborts unless brute force confirms the first few.
// Caches them in `directory`. A class that the corpus lacks has no cases. `first_trial` selects
// other queries, for figures on those that no parameter was tuned with.
QueryClass make_query_class(const std::string& name, const Corpus& corpus, const Design& index,
                            const Path& directory, std::size_t first_trial,
                            std::size_t thread_count);

// Returns the scores of `hits`, computed anew in float32 unless a hit is a seed.
Scores compute_scores(const dataset::Dataset& data, const Vector& query,
                      const index::HitCollector& hits);

}  // namespace kestrel::cells
