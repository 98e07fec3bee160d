#include "index/hot/candidate_queue.h"

#include <algorithm>

namespace kestrel::hot {
namespace {

// The error of a member's estimate is bounded at this many standard deviations.
constexpr float kErrorDeviations = 3.5F;

// Returns the highest score of a row whose 8-bit code has this cosine.
float get_max_refined_cosine(float cosine) { return cosine + get_max_code_error(cosine); }

}  // namespace

CandidateQueue::CandidateQueue(RowMatcher& matcher)
    : matcher_(matcher), data_(matcher.get_data()), candidates_(get_thread_buffer()) {
  candidates_.clear();
}

std::vector<CandidateQueue::Candidate>& CandidateQueue::get_thread_buffer() {
  thread_local std::vector<Candidate> buffer;
  return buffer;
}

void CandidateQueue::prefetch_node(std::uint32_t node_index) const {
  const graph::Node& node = data_.get_bottom_layer().nodes[node_index];
  if (node.radius != 0) data_.groups.prefetch_group(node.payload);
}

float CandidateQueue::add_node(std::uint32_t node_index, float distance) {
  if (data_.is_group(node_index)) return add_members(node_index);
  if (distance <= matcher_.get_distance_bound()) {
    add_candidate({{node_index, 0},
                   data_.get_vector_rows({node_index, 0}),
                   get_max_refined_cosine(graph::convert_to_cosine(distance))});
  }
  return distance;
}

float CandidateQueue::add_members(std::uint32_t node_index) {
  const GroupView group = data_.get_group(node_index);
  const std::span<const simd::MemberScale> scales = group.get_scales();
  std::array<simd::MemberEstimate, kMaxMemberCount> estimates;
  simd::estimate_members(matcher_.get_components(), data_.get_bottom_layer().vectors[node_index],
                         scales, group.get_heads(), estimates.data());
  member_count_ += scales.size();
  const float error_factor = kErrorDeviations * std::min(matcher_.get_distance_bound(), 1.0F);
  float best_cosine = -1;
  for (std::uint32_t member = 0; member < scales.size(); ++member) {
    const auto [cosine, axis_error] = estimates[member];
    // The error is nearly orthogonal to the vector, so it shrinks the cosine by this on average.
    const float bias = kDimension / 2.0F * axis_error * axis_error;
    best_cosine = std::max(best_cosine, cosine + bias);
    const auto rows = std::bit_cast<VectorRows>(group.get_owner_word(member).load());
    float max_score = cosine + 1.5F * bias + error_factor * axis_error + 1e-5F;
    if (rows.is_irregular != 0)
      max_score = get_max_refined_cosine(get_max_refined_cosine(max_score));
    if (max_score >= matcher_.get_score_bound() &&
        add_candidate({{node_index, member}, rows, max_score})) {
      const char* tail = group.get_tail(member);
      __builtin_prefetch(tail);
      __builtin_prefetch(tail + scales[member].shift * simd::kTailBytesPerBit - 1);
    }
  }
  return graph::convert_to_length(best_cosine);
}

bool CandidateQueue::add_candidate(const Candidate& candidate) {
  const std::uint32_t row_index = candidate.rows.newest_row;
  const RowRange range = matcher_.get_row_range();
  if (row_index == kNoRow || row_index < range.begin ||
      (row_index >= range.end && candidate.rows.has_copies == 0)) {
    return false;
  }
  data_.rows.prefetch_block(row_index);
  data_.states.prefetch_row(row_index);
  candidates_.push_back(candidate);
  return true;
}

void CandidateQueue::prefetch_rows() const {
  for (const Candidate& candidate : candidates_) data_.rows.prefetch_row(candidate.rows.newest_row);
}

void CandidateQueue::prefetch_fields(const Candidate& candidate) const {
  const std::uint32_t row_index = candidate.rows.newest_row;
  const std::uint32_t merchant_index = data_.rows.read_field(row_index, kMerchantIndex);
  __builtin_prefetch(&data_.merchant_ordinals[merchant_index]);
  data_.merchants.prefetch_key(merchant_index);
  if (!data_.is_group(candidate.vector_id.node_index)) {
    __builtin_prefetch(&data_.refinements[data_.rows.read_field(row_index, kRefinementIndex)]);
  }
}

void CandidateQueue::offer_rows() {
  constexpr std::size_t kPrefetchDistance = 8;
  matcher_.charge_work(candidates_.size() * kRowCost);
  // The best candidates tighten the bound, which spares reading the others.
  std::ranges::sort(candidates_, std::greater(), &Candidate::max_score);
  std::size_t prefetched_count = 0;
  for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
    const Candidate& candidate = candidates_[rank];
    if (candidate.max_score < matcher_.get_score_bound()) break;
    while (prefetched_count < std::min(rank + kPrefetchDistance, candidates_.size())) {
      prefetch_fields(candidates_[prefetched_count++]);
    }
    const std::uint32_t row_index = candidate.rows.newest_row;
    if (candidate.rows.has_copies != 0) {
      matcher_.offer_copies(candidate.vector_id, candidate.rows);
    } else if (!matcher_.has_better_hit(row_index, candidate.max_score) &&
               matcher_.is_row_searchable(row_index) && matcher_.passes_field_filters(row_index)) {
      matcher_.offer_row(data_.rows.read_row(row_index));
    }
  }
  candidates_.clear();
}

}  // namespace kestrel::hot
