// The classes of the mixed peak, and planted matches, as searches of one dense partition.
#pragma once

#include <string_view>

#include "dataset/ground_truth.h"
#include "dataset/reference.h"
#include "index/common/segment_index.h"
#include "search_cost/row_attributes.h"

namespace kestrel::search_cost {

struct MeasuredIndex {
  const index::SegmentIndex* index;
  index::SearchFunction search_indexes;
  const RowAttributes* attributes = nullptr;
};

struct Query {
  Vector vector;
  std::uint32_t limit = 10;
  double visible_share = 1;
  std::vector<MerchantId> merchant_ids;
  std::vector<ProductId> excluded_product_ids;
  std::vector<columns::Condition> conditions;
};

struct Answer {
  // Scores within 0.00001 tie for the recall, and within 0.0001 for the best match.
  double compute_recall(std::span<const index::Hit> expected_hits) const;
  bool lacks_best_match(std::span<const index::Hit> expected_hits) const;

  std::vector<index::Hit> hits;
  index::SearchStatistics statistics;
  index::WorkUnits work = 0;
  double cpu_us = 0;
  bool has_second_step = false;
};

enum class Method : std::uint8_t {
  kHits,
  kOneStep,   // SearchGoal::kHitsAndBestMatch.
  kTwoSteps,  // As in a cluster: the hits, and then the best match unless they suffice.
  kExhaustive,
};

Result<Answer> search_index(MeasuredIndex measured, const Query& query, Method method);

// `class_name` is one of these:
// - "match" and "no-match": a new photo of a stored product, or of an absent one.
// - "planted": a new photo of a stored product, moved along the difference between two partitions'
//   centroids until the product leads the next one by 5% of the distance.
// - "tenth-visible", "merchants" and "limit-100": "match" for a buyer who sees a tenth of the
//   merchants, with 1 to 20 named merchants, or with that limit.
// - "random": a uniformly distributed unit vector.
// - With measured.attributes, the names of RowAttributes::make_conditions: "match" with a filter.
// `measured` holds the rows of `partition`. The result depends only on the arguments.
Result<Query> make_query(std::string_view class_name, std::uint64_t seed,
                         const dataset::DensePartition& partition, std::uint64_t corpus_row_count,
                         MeasuredIndex measured);

}  // namespace kestrel::search_cost
