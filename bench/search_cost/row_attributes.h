// Gives the rows of a dense partition a price, a minimum order, a stock flag and one of 16 tags.
#pragma once

#include <memory>

#include "index/columns/attribute_store.h"
#include "index/columns/condition.h"
#include "index/common/segment_index.h"
#include "tools/synthetic/embedding.h"
#include "tools/synthetic/product_values.h"

namespace kestrel::search_cost {

inline constexpr std::size_t kRegionCount = synthetic::kColorCount;

// A product's tag is its region: the nearest of `region_centers` to its first photo. The other
// values are independent of its photos.
struct RowAttributes {
  static Result<RowAttributes> create(const index::SegmentIndex& index, bool is_cold,
                                      std::vector<Vector> region_centers, synthetic::Corpus corpus,
                                      std::size_t thread_count);

  // `name` is KIND-PERCENT, where that percentage of the products passes, and KIND is one of:
  // - "price": a range of prices.
  // - "combined": the same, among the products in stock with a minimum order of at most 100.
  // - "elsewhere": the same, among the products outside the half of the regions nearest to `query`.
  // Returns no conditions for another name.
  std::vector<columns::Condition> make_conditions(std::string_view name, const Vector& query) const;

  std::unique_ptr<columns::AttributeStore> store;
  std::vector<Vector> region_centers;
  std::size_t product_count = 0;
};

}  // namespace kestrel::search_cost
