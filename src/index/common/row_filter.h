// The filters of a SearchQuery. A hit must pass them all, and be searchable in its RowStates.
#pragma once

#include <algorithm>

#include "index/columns/attribute_matcher.h"
#include "index/common/segment_index.h"

namespace kestrel::index {

inline bool contains_position(ReadView view, LogPosition position) {
  return position > view.after_position && position <= view.read_position;
}

inline bool passes_merchant_filters(const SearchQuery& query, MerchantId merchant_id) {
  return (query.merchant_ids.empty() ||
          std::ranges::binary_search(query.merchant_ids, merchant_id)) &&
         query.visibility->is_visible(merchant_id);
}

// A query's filters, compiled for one index. An index tests each field where it has it, and reports
// the near rows that fail to HitCollector::add_hidden_score, from which routing learns of the
// filter. Borrows its arguments.
class RowFilter {
 public:
  explicit RowFilter(const SearchQuery& query, const columns::AttributeStore* attributes = nullptr)
      : query_(query),
        attributes_(attributes),
        matcher_(attributes, query.conditions, query.view.read_position) {}
  RowFilter(const SearchQuery& query, const SearchTarget& target)
      : RowFilter(query, target.attributes) {}

  bool passes_merchant(MerchantOrdinal ordinal) const {
    return query_.visibility->contains(ordinal);
  }
  bool passes_time(TimeMs uploaded_at_ms) const {
    return uploaded_at_ms >= query_.min_uploaded_at_ms &&
           uploaded_at_ms <= query_.max_uploaded_at_ms;
  }
  bool passes_category(CategoryId category_id) const {
    return query_.category_ids.empty() ||
           std::ranges::binary_search(query_.category_ids, category_id);
  }
  bool passes_product(ProductId product_id) const {
    return !std::ranges::binary_search(query_.excluded_product_ids, product_id);
  }
  // Evaluates every filter but those of the merchant and the attributes.
  bool passes_hit(const Hit& hit) const {
    return hit.score >= query_.min_score && contains_position(query_.view, hit.position) &&
           passes_time(hit.uploaded_at_ms) && passes_category(hit.category_id) &&
           passes_product(hit.product_id);
  }
  // Returns the hit with its row's location. An index must collect hits in this form.
  Hit locate_hit(Hit hit, std::uint32_t row_index) const {
    hit.row_index = row_index;
    hit.attributes = attributes_;
    return hit;
  }

  bool has_attribute_conditions() const { return !query_.conditions.empty(); }
  // Exact at the read position.
  bool passes_attributes(std::uint32_t row_index) const { return matcher_.matches_row(row_index); }
  WorkUnits get_attribute_test_work() const {
    return has_attribute_conditions() ? kAttributeTestCost : 0;
  }
  // That test has two dependent stages of cache misses. Call these in turn, some time apart.
  void prefetch_attribute_run(std::uint32_t row_index) const {
    matcher_.prefetch_run_index(row_index);
  }
  void prefetch_attributes(std::uint32_t row_index) const { matcher_.prefetch_values(row_index); }

  // Returns the share of the rows in [begin, end) that pass the conditions, which is in (0, 1].
  // Takes from 1 to 20 microseconds with conditions, the longer the fewer rows pass.
  float estimate_attribute_share(std::uint32_t begin, std::uint32_t end) const {
    return matcher_.estimate_share({begin, end});
  }
  // Predicts the work of list_attribute_rows, if `share` of the rows pass.
  WorkUnits estimate_listing_work(std::uint32_t begin, std::uint32_t end, float share) const {
    return matcher_.estimate_scan_ns({begin, end}) +
           static_cast<WorkUnits>(share * static_cast<float>(end - begin)) * kListedRowCost;
  }
  // Returns the rows in [begin, end) that pass the conditions, in ascending order. Charges its work
  // to the query's budget. Once that stops it, the result is incomplete.
  std::vector<std::uint32_t> list_attribute_rows(std::uint32_t begin, std::uint32_t end) const {
    constexpr std::uint32_t kRowsPerStep = 1 << 17;
    std::vector<std::uint32_t> row_indexes;
    for (WorkUnits work = 0; charge_work(query_.budget, work) && begin < end;) {
      const columns::RowRange rows{begin, begin + std::min(kRowsPerStep, end - begin)};
      const std::size_t previous_count = row_indexes.size();
      matcher_.append_rows(rows, row_indexes);
      work =
          matcher_.estimate_scan_ns(rows) + (row_indexes.size() - previous_count) * kListedRowCost;
      begin = rows.end;
    }
    return row_indexes;
  }

  static constexpr WorkUnits kAttributeTestCost = 40;

 private:
  static constexpr WorkUnits kListedRowCost = 10;

  const SearchQuery& query_;
  const columns::AttributeStore* attributes_;
  columns::AttributeMatcher matcher_;
};

// Evaluates every filter but those of the merchant and the attributes.
inline bool passes_row_filters(const SearchQuery& query, const Hit& hit) {
  return RowFilter(query).passes_hit(hit);
}

}  // namespace kestrel::index
