// Exact float32 search and recall by product.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "dataset/dataset.h"
#include "index/common/search_query.h"

namespace kestrel::dataset {

// The hits of each query, best first.
using SearchResults = std::vector<std::vector<index::Hit>>;
using RowPredicate = std::function<bool(const ImageRow&)>;

// Returns the best row of the `limit` nearest products, among the rows that pass `predicate`.
SearchResults search_exactly(const Dataset& dataset, std::size_t thread_count,
                             std::uint32_t limit = 10, const RowPredicate& predicate = nullptr);

// Returns the share of expected products that `actual` holds. Ties count: another product is also
// correct if the float32 score of its returned row is within 1e-5 of the last expected score. Reads
// only the `position` of an actual hit.
double compute_recall(const Dataset& dataset, const SearchResults& expected,
                      const SearchResults& actual);

// Shows a pseudo-random share of the merchants. Below 1, construct it after the index.
class SampledMerchantFilter final : public MerchantFilter {
 public:
  explicit SampledMerchantFilter(double visible_share = 1);
};

}  // namespace kestrel::dataset
