// Evaluates a query's filters on one segment without reading rows, and lists the rows of filters
// that are so selective that a scan of the cells would be slower.
#pragma once

#include <optional>
#include <vector>

#include "index/cold/search/cold_segment.h"
#include "index/common/node_filter.h"
#include "index/common/row_filter.h"

namespace kestrel::cold {

// How to list a superset of the passing rows.
struct ListPlan {
  index::WorkUnits estimate_cost() const;

  std::optional<LookupKind> kind;  // Empty for the rows that pass the conditions on attributes.
  std::vector<KeyRange> ranges;    // For the lookup table.
  std::vector<std::uint32_t> merchant_indexes;  // For the resident merchant lists.
  std::size_t row_count = 0;
  std::size_t page_count = 0;
  index::WorkUnits attribute_work = 0;
  bool lists_nodes = false;  // Those that the node filter admits. row_count then counts them.
};

// Borrows `segment` and `query`. Not thread-safe.
class SegmentFilter {
 public:
  SegmentFilter(const ColdSegment& segment, const index::SearchQuery& query,
                const columns::AttributeStore* attributes = nullptr);

  const index::RowFilter& get_row_filter() const { return row_filter_; }
  const std::optional<index::NodeFilter>& get_node_filter() const { return node_filter_; }
  bool is_visible(std::uint32_t owner_index) const {
    return owner_index < owner_count_ &&
           query_.visibility->contains(resident_.ordinals_by_owner[owner_index]);
  }
  // Exact for merchants, categories, masks and attributes. For the other filters, the stored row
  // decides.
  bool may_pass(std::uint32_t row_index, const RowTag& tag) const {
    return may_fields_pass(row_index, tag) && row_filter_.passes_attributes(row_index);
  }
  // Omits the attributes, whose test costs more than the estimate of a node.
  bool may_fields_pass(std::uint32_t row_index, const RowTag& tag) const {
    return is_visible(tag.owner_index) && tag.time_bucket >= min_time_bucket_ &&
           tag.time_bucket <= max_time_bucket_ &&
           (category_mask_.empty() || category_mask_[tag.category_index]) &&
           masks_.is_searchable(row_index, tag.owner_index, query_.view.read_position);
  }
  // True if a row that may pass lies where the query's range of times or of positions ends.
  // `is_time_exact` is true if the row is known to lie in the time range.
  bool may_fail(const RowTag& tag, bool is_time_exact) const {
    return cuts_positions_ ||
           (!is_time_exact && ((cuts_oldest_rows_ && tag.time_bucket == min_time_bucket_) ||
                               (cuts_newest_rows_ && tag.time_bucket == max_time_bucket_)));
  }
  [[gnu::always_inline]] void prefetch_tag(std::uint32_t row_index) const {
    __builtin_prefetch(&resident_.tags[resident_.tag_format.get_byte_offset(row_index)]);
  }
  [[gnu::always_inline]] void prefetch_row(std::uint32_t row_index) const {
    prefetch_tag(row_index);
    masks_.prefetch_row(row_index);
    row_filter_.prefetch_attribute_run(row_index);
  }
  // These two read the row's tag.
  [[gnu::always_inline]] void prefetch_ordinal(std::uint32_t row_index) const {
    __builtin_prefetch(resident_.ordinals_by_owner.data() +
                       resident_.get_tag(row_index).owner_index);
  }
  [[gnu::always_inline]] void prefetch_owner(std::uint32_t row_index) const {
    prefetch_ordinal(row_index);
    row_filter_.prefetch_attributes(row_index);
  }

  // Returns the cheapest plan for the query's merchants, categories, attributes or time range, if
  // it has any.
  std::optional<ListPlan> plan_query_list() const;
  // Evaluates every merchant of the segment. Returns no plan if most rows are visible.
  std::optional<ListPlan> plan_visibility_list() const;
  // Returns the listed rows, which need not pass. Blocks on the plan's reads. If it lists
  // nodes, these are the rows of the mixed ones.
  Result<std::vector<std::uint32_t>> list_rows(const ListPlan& plan) const;

 private:
  // Adds the merchant if it is visible.
  void add_merchant(std::uint32_t merchant_index, ListPlan& plan) const;
  ListPlan count_pages(ListPlan plan) const;
  ListPlan plan_time_list() const;
  void list_resident_merchants(std::span<const std::uint32_t> merchant_indexes,
                               std::vector<std::uint32_t>& rows) const;

  const SegmentFile& file_;
  const ResidentSections& resident_;
  const SegmentMasks& masks_;
  const index::SearchQuery& query_;
  const index::RowFilter row_filter_;
  const std::optional<index::NodeFilter> node_filter_;
  const std::uint32_t owner_count_;
  const std::uint32_t min_time_bucket_;
  const std::uint32_t max_time_bucket_;
  const bool cuts_oldest_rows_;
  const bool cuts_newest_rows_;
  const bool cuts_positions_;
  // Both are empty without a category filter.
  std::vector<bool> category_mask_;
  std::vector<std::uint32_t> category_indexes_;
};

}  // namespace kestrel::cold
