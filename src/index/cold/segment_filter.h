// Evaluates a query's filters on one segment without reading rows, and recognizes filters so
// selective that a lookup table finds their rows faster than a scan of the cells.
#pragma once

#include <optional>
#include <vector>

#include "index/cold/cold_segment.h"

namespace kestrel::cold {

// The lookup that lists a superset of the passing rows.
struct LookupPlan {
  LookupKind kind;
  std::vector<KeyRange> ranges;
  std::size_t page_count;
};

// Borrows `segment` and `query`. Not thread-safe.
class SegmentFilter {
 public:
  SegmentFilter(const ColdSegment& segment, const index::SearchQuery& query);

  // Never false for a row that passes. Tags are coarse, so the stored row decides.
  bool may_pass(std::uint32_t row_index, RowTag tag) {
    return tag.scale != 0 && tag.time_bucket >= min_time_bucket_ &&
           tag.time_bucket <= max_time_bucket_ && may_pass_merchant(tag.merchant_class) &&
           masks_.is_searchable(row_index, tag.merchant_class, query_.view.read_position);
  }

  [[gnu::always_inline]] void prefetch_row(std::uint32_t row_index, RowTag tag) const {
    if (get_verdict(tag.merchant_class) == Verdict::kFails) return;
    __builtin_prefetch(&file_.resident.merchant_ids[tag.merchant_class]);
    masks_.prefetch_row(row_index);
  }

  // Returns the cheapest plan for the query's merchant list or time range, if either is selective.
  std::optional<LookupPlan> plan_query_lookup() const;
  // Evaluates every merchant of the segment, and returns a plan if the visible ones own few rows.
  std::optional<LookupPlan> plan_visibility_lookup() const;

 private:
  enum class Verdict : std::uint8_t { kUnknown, kFails, kPasses };

  Verdict get_verdict(std::uint32_t merchant_class) const {
    if (merchant_class == last_merchant_class_) return last_verdict_;
    return verdicts_.empty() ? Verdict::kUnknown : verdicts_[merchant_class];
  }
  bool may_pass_merchant(std::uint32_t merchant_class) {
    const Verdict verdict = get_verdict(merchant_class);
    return verdict == Verdict::kUnknown ? evaluate_merchant_class(merchant_class)
                                        : verdict == Verdict::kPasses;
  }
  bool evaluate_merchant_class(std::uint32_t merchant_class);
  std::optional<LookupPlan> plan_merchant_lookup(std::span<const MerchantId> merchant_ids) const;
  std::optional<LookupPlan> plan_time_lookup() const;

  const SegmentFile& file_;
  const SegmentMasks& masks_;
  const index::SearchQuery& query_;
  std::uint32_t min_time_bucket_;
  std::uint32_t max_time_bucket_;
  // By merchant class. Allocated only once a search has evaluated enough merchants to gain from it.
  std::vector<Verdict> verdicts_;
  std::size_t evaluation_count_ = 0;
  std::uint32_t last_merchant_class_ = 0;
  Verdict last_verdict_ = Verdict::kUnknown;
};

}  // namespace kestrel::cold
