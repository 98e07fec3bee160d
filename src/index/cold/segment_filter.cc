#include "index/cold/segment_filter.h"

#include "index/common/row_filter.h"

namespace kestrel::cold {
namespace {

// Above these sizes, a scan of the cells meets enough passing rows sooner than a lookup lists them.
constexpr std::size_t kMaxListedRowCount = 16'384;
constexpr std::size_t kMaxListedMerchantCount = 256;
constexpr std::size_t kUncachedEvaluationCount = 1024;

}  // namespace

SegmentFilter::SegmentFilter(const ColdSegment& segment, const index::SearchQuery& query)
    : file_(segment.get_file()),
      masks_(segment.get_masks()),
      query_(query),
      min_time_bucket_(file_.resident.find_time_bucket(query.min_uploaded_at_ms)),
      max_time_bucket_(file_.resident.find_time_bucket(query.max_uploaded_at_ms)) {}

bool SegmentFilter::evaluate_merchant_class(std::uint32_t merchant_class) {
  const auto& merchant_ids = file_.resident.merchant_ids;
  bool passes = false;
  for (auto index = merchant_class; !passes && index < merchant_ids.size();
       index += kMerchantClassCount) {
    passes = passes_merchant_filters(query_, merchant_ids[index]);
  }
  last_merchant_class_ = merchant_class;
  last_verdict_ = passes ? Verdict::kPasses : Verdict::kFails;
  if (++evaluation_count_ == kUncachedEvaluationCount) {
    verdicts_ = std::vector(std::min<std::size_t>(merchant_ids.size(), kMerchantClassCount),
                            Verdict::kUnknown);
  }
  if (!verdicts_.empty()) verdicts_[merchant_class] = last_verdict_;
  return passes;
}

std::optional<LookupPlan> SegmentFilter::plan_merchant_lookup(
    std::span<const MerchantId> merchant_ids) const {
  const auto& stored_ids = file_.resident.merchant_ids;
  LookupPlan plan{.kind = kByMerchant};
  std::size_t row_count = 0;
  for (const MerchantId merchant_id : merchant_ids) {
    if (!query_.visibility->is_visible(merchant_id)) continue;
    const MerchantId* const stored_id = std::ranges::lower_bound(stored_ids, merchant_id);
    if (stored_id == stored_ids.end() || *stored_id != merchant_id) continue;
    row_count += file_.resident.merchant_row_counts[stored_id - stored_ids.begin()];
    plan.ranges.push_back({merchant_id, merchant_id});
    if (row_count > kMaxListedRowCount || plan.ranges.size() > kMaxListedMerchantCount) return {};
  }
  plan.page_count = file_.get_lookup_table(plan.kind).select_pages(plan.ranges).size();
  return plan;
}

std::optional<LookupPlan> SegmentFilter::plan_time_lookup() const {
  const SegmentHeader& header = file_.header;
  const TimeMs min_time_ms = std::max(query_.min_uploaded_at_ms, header.min_time_ms);
  const TimeMs max_time_ms = std::min(query_.max_uploaded_at_ms, header.max_time_ms);
  if (min_time_ms == header.min_time_ms && max_time_ms == header.max_time_ms) return {};
  LookupPlan plan{.kind = kByTime};
  if (min_time_ms > max_time_ms) return plan;
  plan.ranges.push_back({static_cast<std::uint64_t>(min_time_ms - header.min_time_ms),
                         static_cast<std::uint64_t>(max_time_ms - header.min_time_ms)});
  plan.page_count = file_.get_lookup_table(plan.kind).select_pages(plan.ranges).size();
  // For a range under half a time bucket, most pages that a scan selects would fail the filter.
  const auto max_row_count =
      std::max<std::size_t>(kMaxListedRowCount, header.image_count / kTimeBucketCount / 2);
  const std::size_t table_page_count = file_.resident.lookups[kByTime].first_keys.size();
  if (plan.page_count * header.image_count > max_row_count * table_page_count) return {};
  return plan;
}

std::optional<LookupPlan> SegmentFilter::plan_query_lookup() const {
  std::optional<LookupPlan> time_plan = plan_time_lookup();
  if (query_.merchant_ids.empty()) return time_plan;
  std::optional<LookupPlan> merchant_plan = plan_merchant_lookup(query_.merchant_ids);
  if (!merchant_plan || (time_plan && time_plan->page_count <= merchant_plan->page_count)) {
    return time_plan;
  }
  return merchant_plan;
}

std::optional<LookupPlan> SegmentFilter::plan_visibility_lookup() const {
  if (!query_.merchant_ids.empty()) return {};  // plan_query_lookup has considered visibility.
  return plan_merchant_lookup(file_.resident.merchant_ids);
}

}  // namespace kestrel::cold
