#include "index/cold/search/candidate_source.h"

namespace kestrel::cold {
namespace {

constexpr index::WorkUnits kTagLookupCost = 4;
constexpr index::WorkUnits kCandidateCost = 60;

}  // namespace

CandidateSource::CandidateSource(const SegmentFile& file, const index::SearchQuery& query,
                                 std::uint32_t target_index, const SegmentFilter& filter,
                                 CandidatePool& pool)
    : row_format_(file.header.row_format),
      resident_(file.resident),
      query_(query),
      target_index_(target_index),
      filter_(filter),
      pool_(pool) {}

bool CandidateSource::is_outranked_in_product(const RowEstimate& estimate,
                                              const RowTag& tag) const {
  if (estimate.max_score > kLowestScore || resident_.find_large_product(tag.owner_index) == nullptr)
    return false;
  const auto entry = min_scores_by_owner_.find(tag.owner_index);
  return entry != min_scores_by_owner_.end() &&
         estimate.get_upper_bound(CandidatePool::kImprovementDeviationCount) < entry->second;
}

bool CandidateSource::add_row(const RowEstimate& estimate) {
  if (estimate.get_upper_bound(CandidatePool::kMaxDeviationCount) < pool_.get_admission_bound()) {
    return true;
  }
  const RowTag tag = resident_.get_tag(estimate.row_index);
  if (tag.has_older_copy) {
    if (expanded_graph_rows_.insert(estimate.row_index).second) add_copies(estimate, query_.limit);
  } else if (!is_outranked_in_product(estimate, tag)) {
    const bool may_fields_pass = filter_.may_fields_pass(estimate.row_index, tag);
    const index::RowFilter& row_filter = filter_.get_row_filter();
    if (may_fields_pass) work_ += row_filter.get_attribute_test_work();
    if (!may_fields_pass || !row_filter.passes_attributes(estimate.row_index)) {
      if (!tag.continues_product) pool_.get_collector().add_hidden_score(estimate.score);
      return may_fields_pass;
    }
    add_candidate(estimate, tag, 0);
  }
  return true;
}

void CandidateSource::add_copies(RowEstimate estimate, std::uint32_t count) {
  std::uint32_t& row_index = estimate.row_index;
  const LargeProduct* previous_product = nullptr;
  for (std::uint32_t remaining_count = count;; row_index = resident_.find_older_copy(row_index)) {
    const RowTag tag = resident_.get_tag(row_index);
    work_ += kTagLookupCost;
    const LargeProduct* const product = resident_.find_large_product(tag.owner_index);
    if ((product == nullptr || product != previous_product) && filter_.may_pass(row_index, tag)) {
      if (query_.group_by_product && !filter_.may_fail(tag, false)) previous_product = product;
      // Each batch is twice as large, so a long run of copies takes few I/O rounds.
      const bool ends_batch = --remaining_count == 0 && tag.has_older_copy;
      add_candidate(estimate, tag, ends_batch ? 2 * count : 0);
    }
    if (remaining_count == 0 || !tag.has_older_copy) return;
  }
}

std::uint64_t CandidateSource::make_product_key(std::uint32_t row_index, RowTag tag) const {
  if (query_.group_by_product) {
    const std::uint32_t owner = tag.owner_index;
    if (const auto* product = resident_.find_large_product(owner)) {
      return mix_bits(mix_bits(product->product_id) +
                      resident_.merchant_ids[product->merchant_index]);
    }
    for (std::uint32_t count = 0; tag.continues_product && count < kMinLargeProductRowCount;
         ++count) {
      tag = resident_.get_tag(row_index - 1);
      if (tag.owner_index != owner) break;
      --row_index;
    }
  }
  // Hashing twice keeps the key apart from IDs that are hashes of small numbers.
  return mix_bits(mix_bits(~(std::uint64_t{target_index_} << 32 | row_index)));
}

void CandidateSource::add_candidate(const RowEstimate& estimate, const RowTag& tag,
                                    std::uint32_t next_copy_count) {
  work_ += kCandidateCost;
  const LargeProduct* const product = resident_.find_large_product(tag.owner_index);
  const bool is_excluded =
      product != nullptr &&
      std::ranges::binary_search(query_.excluded_product_ids, product->product_id);
  if (is_excluded && next_copy_count == 0) return;
  const bool is_time_exact =
      is_time_exact_ && !tag.has_older_copy && resident_.is_graph_row(estimate.row_index);
  const bool may_fail_filter = is_excluded || filter_.may_fail(tag, is_time_exact);
  if (product != nullptr && query_.group_by_product && !may_fail_filter) {
    float& min_score =
        min_scores_by_owner_.try_emplace(tag.owner_index, kLowestScore).first->second;
    min_score = std::max(
        min_score, estimate.score - CandidatePool::kImprovementDeviationCount * estimate.deviation);
  }
  pool_.add_candidate(
      {.estimate = estimate.score,
       .deviation = estimate.deviation,
       .max_score = estimate.max_score,
       .product_key = make_product_key(estimate.row_index, tag),
       .merchant_id = pool_.has_merchant_cap()
                          ? resident_.merchant_ids[resident_.get_merchant_index(tag.owner_index)]
                          : 0,
       .target_index = target_index_,
       .row_index = estimate.row_index,
       .page_index = row_format_.get_page_index(estimate.row_index),
       .next_copy_count = next_copy_count,
       .may_fail_filter = may_fail_filter});
}

}  // namespace kestrel::cold
