#include "index/cold/search/segment_filter.h"

#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

// Finding, filtering and scoring a row at a random address.
constexpr index::WorkUnits kListedRowCost = 40;
constexpr index::WorkUnits kListedNodeCost = 60;

}  // namespace

index::WorkUnits ListPlan::estimate_cost() const {
  return row_count * (lists_nodes ? kListedNodeCost : kListedRowCost) +
         page_count * index::kPageReadCost + attribute_work;
}

SegmentFilter::SegmentFilter(const ColdSegment& segment, const index::SearchQuery& query,
                             const columns::AttributeStore* attributes)
    : file_(segment.get_file()),
      resident_(file_.resident),
      masks_(segment.get_masks()),
      query_(query),
      row_filter_(query, attributes),
      node_filter_(index::NodeFilter::create(query, attributes, file_.get_row_count())),
      owner_count_(resident_.get_owner_count()),
      min_time_bucket_(resident_.find_time_bucket(query.min_uploaded_at_ms)),
      max_time_bucket_(resident_.find_time_bucket(query.max_uploaded_at_ms)),
      cuts_oldest_rows_(query.min_uploaded_at_ms > file_.header.min_time_ms),
      cuts_newest_rows_(query.max_uploaded_at_ms < file_.header.max_time_ms),
      cuts_positions_(query.view.after_position >= file_.header.min_position ||
                      query.view.read_position < file_.header.max_position) {
  if (query.category_ids.empty()) return;
  const auto& stored_ids = resident_.category_ids;
  category_mask_.resize(stored_ids.size());
  for (const CategoryId id : query.category_ids) {
    const std::size_t index = std::ranges::lower_bound(stored_ids, id) - stored_ids.begin();
    if (index == stored_ids.size() || stored_ids[index] != id || category_mask_[index]) continue;
    category_mask_[index] = true;
    category_indexes_.push_back(index);
  }
}

void SegmentFilter::add_merchant(std::uint32_t merchant_index, ListPlan& plan) const {
  if (!is_visible(merchant_index)) return;
  plan.row_count += resident_.merchant_row_counts[merchant_index];
  if (resident_.merchant_lists.has_list(merchant_index)) {
    plan.merchant_indexes.push_back(merchant_index);
  } else {
    const MerchantId id = resident_.merchant_ids[merchant_index];
    plan.ranges.push_back({id, id});
  }
}

ListPlan SegmentFilter::count_pages(ListPlan plan) const {
  plan.page_count = file_.get_lookup_table(plan.kind.value()).select_pages(plan.ranges).size();
  return plan;
}

ListPlan SegmentFilter::plan_time_list() const {
  const SegmentHeader& header = file_.header;
  const TimeMs min_time_ms = std::max(query_.min_uploaded_at_ms, header.min_time_ms);
  const TimeMs max_time_ms = std::min(query_.max_uploaded_at_ms, header.max_time_ms);
  if (min_time_ms > max_time_ms || header.image_count == 0) return {.kind = kByTime};
  const auto origin = static_cast<std::uint64_t>(header.min_time_ms);
  ListPlan plan =
      count_pages({.kind = kByTime, .ranges = {{min_time_ms - origin, max_time_ms - origin}}});
  plan.row_count =
      plan.page_count * header.image_count / resident_.lookups[kByTime].first_keys.size();
  return plan;
}

std::optional<ListPlan> SegmentFilter::plan_query_list() const {
  std::vector<ListPlan> plans;
  if (cuts_oldest_rows_ || cuts_newest_rows_) plans.push_back(plan_time_list());
  if (!query_.merchant_ids.empty()) {
    ListPlan plan{.kind = kByMerchant};
    for (const MerchantId id : query_.merchant_ids) {
      if (const auto index = resident_.find_merchant_index(id)) add_merchant(*index, plan);
    }
    plans.push_back(count_pages(std::move(plan)));
  }
  if (category_indexes_.size() < category_mask_.size()) {
    ListPlan plan{.kind = kByCategory};
    for (const std::uint32_t index : category_indexes_) {
      plan.ranges.push_back({resident_.category_ids[index], resident_.category_ids[index]});
      plan.row_count += resident_.category_row_counts[index];
    }
    plans.push_back(count_pages(std::move(plan)));
  }
  if (row_filter_.has_attribute_conditions()) {
    const std::uint32_t row_count = file_.get_row_count();
    const float share = row_filter_.estimate_attribute_share(0, row_count);
    plans.push_back({.row_count = static_cast<std::size_t>(share * static_cast<float>(row_count)),
                     .attribute_work = row_filter_.estimate_listing_work(0, row_count, share)});
    if (node_filter_) {
      const std::uint32_t node_count = resident_.get_node_count();
      const std::uint32_t first_copy = resident_.graph_row_count;
      const double listed_count = node_filter_->estimate_listed_count(node_count, share) +
                                  node_filter_->estimate_mixed_run_count(share) +
                                  share * static_cast<float>(row_count - first_copy);
      plans.push_back(
          {.row_count = static_cast<std::size_t>(listed_count),
           .attribute_work = node_filter_->estimate_listing_work(node_count) +
                             row_filter_.estimate_listing_work(first_copy, row_count, share),
           .lists_nodes = true});
    }
  }
  if (plans.empty()) return std::nullopt;
  return std::move(*std::ranges::min_element(plans, {}, &ListPlan::estimate_cost));
}

std::optional<ListPlan> SegmentFilter::plan_visibility_list() const {
  ListPlan plan{.kind = kByMerchant};
  for (std::uint32_t index = 0; index < resident_.merchant_ids.size(); ++index) {
    add_merchant(index, plan);
    if (plan.row_count > 4 * get_max_listed_row_count(file_.get_row_count())) return std::nullopt;
  }
  return count_pages(std::move(plan));
}

void SegmentFilter::list_resident_merchants(std::span<const std::uint32_t> merchant_indexes,
                                            std::vector<std::uint32_t>& rows) const {
  constexpr std::size_t kPrefetchDistance = 16;
  // Local copies stay in registers while `rows` grows.
  const TagFormat tag_format = resident_.tag_format;
  const std::uint8_t* const tags = resident_.tags.data();
  const std::size_t merchant_count = resident_.merchant_ids.size();
  const std::uint32_t rows_per_chunk = resident_.merchant_lists.get_rows_per_chunk();
  std::vector<std::uint32_t> chunks;  // The first row of each.
  std::vector<std::uint32_t> chunk_merchants;
  for (const std::uint32_t merchant : merchant_indexes) {
    resident_.merchant_lists.visit_chunks(
        merchant, [&](std::uint32_t chunk) { chunks.push_back(chunk * rows_per_chunk); });
    chunk_merchants.resize(chunks.size(), merchant);
  }
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    const std::size_t later_row = chunks[std::min(index + kPrefetchDistance, chunks.size() - 1)];
    prefetch_bytes(tags + tag_format.get_byte_offset(later_row),
                   tag_format.get_byte_offset(rows_per_chunk) + sizeof(std::uint64_t));
    const std::uint32_t merchant = chunk_merchants[index];
    const std::uint32_t first_row = chunks[index];
    const std::uint32_t end_row = std::min(first_row + rows_per_chunk, file_.get_row_count());
    for (std::uint32_t row = first_row; row < end_row; ++row) {
      const std::uint32_t owner = tag_format.read_tag(tags, row).owner_index;
      if (owner == merchant ||
          (owner >= merchant_count && resident_.get_merchant_index(owner) == merchant)) {
        rows.push_back(row);
      }
    }
  }
}

Result<std::vector<std::uint32_t>> SegmentFilter::list_rows(const ListPlan& plan) const {
  if (!plan.kind) {
    const std::uint32_t first_row = plan.lists_nodes ? resident_.graph_row_count : 0;
    std::vector<std::uint32_t> rows =
        row_filter_.list_attribute_rows(first_row, file_.get_row_count());
    if (plan.lists_nodes)
      std::ranges::copy(node_filter_->list_mixed_rows({0, first_row}), std::back_inserter(rows));
    std::erase_if(rows, [&](auto row) { return resident_.is_padding(resident_.get_tag(row)); });
    return rows;
  }
  ASSIGN_OR_RETURN(const auto entries,
                   file_.get_lookup_table(*plan.kind).find_entries(plan.ranges));
  std::vector<std::uint32_t> rows(entries.size());
  std::ranges::transform(entries, rows.begin(), &LookupEntry::row_index);
  list_resident_merchants(plan.merchant_indexes, rows);
  return rows;
}

}  // namespace kestrel::cold
