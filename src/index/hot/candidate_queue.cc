#include "index/hot/candidate_queue.h"

#include <algorithm>

namespace kestrel::hot {
namespace {

// The error of a member's estimate is bounded at this many standard deviations.
constexpr float kErrorDeviations = 3.5F;
constexpr std::size_t kMaxStartedCount = 12;  // Per step.

// Returns the highest score of a row whose 8-bit code has this cosine.
float get_max_refined_cosine(float cosine) { return cosine + get_max_code_error(cosine); }

float find_max_lane(simd::MemberFloats values) {
  return std::max(std::max(values[0], values[1]), std::max(values[2], values[3]));
}

}  // namespace

CandidateQueue::CandidateQueue(RowMatcher& matcher)
    : matcher_(matcher), data_(matcher.get_data()), buffers_(get_thread_buffers()) {
  buffers_.queue.clear();
  buffers_.queued.clear();
  buffers_.started.clear();
}

CandidateQueue::Buffers& CandidateQueue::get_thread_buffers() {
  thread_local Buffers buffers;
  return buffers;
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
  member_count_ += scales.size();
  const float bound = std::min(matcher_.get_distance_bound(), 1.0F);
  // The rows of an irregular vector may differ from it by twice the error of their code.
  const float min_irregular_score =
      matcher_.get_score_bound() - 3 * get_max_code_error(matcher_.get_score_bound());
  float best_cosine = -1;
  for (std::uint32_t first = 0; first < scales.size(); first += simd::kMembersPerEstimate) {
    const auto [cosines, axis_errors] = simd::estimate_members(
        matcher_.get_components(), data_.get_bottom_layer().vectors[node_index],
        scales.subspan(first), group.get_heads() + first);
    // The error is nearly orthogonal to the vector, so it shrinks the cosine by this on average.
    const simd::MemberFloats biases = kDimension / 2.0F * axis_errors * axis_errors;
    best_cosine = std::max(best_cosine, find_max_lane(cosines + biases));
    const simd::MemberFloats max_scores =
        cosines + 1.5F * biases + kErrorDeviations * bound * axis_errors + 1e-5F;
    if (find_max_lane(max_scores) < min_irregular_score) continue;
    const std::size_t end = std::min(scales.size(), first + simd::kMembersPerEstimate);
    for (std::uint32_t member = first; member < end; ++member) {
      const auto rows = std::bit_cast<VectorRows>(group.get_owner_word(member).load());
      float max_score = max_scores[member - first];
      if (rows.is_irregular != 0)
        max_score = get_max_refined_cosine(get_max_refined_cosine(max_score));
      if (max_score >= matcher_.get_score_bound())
        add_candidate({{node_index, member}, rows, max_score});
    }
  }
  return graph::convert_to_length(best_cosine);
}

void CandidateQueue::add_candidate(const Candidate& candidate) {
  const std::uint32_t row_index = candidate.rows.newest_row;
  const RowRange range = matcher_.get_row_range();
  if (row_index == kNoRow || row_index < range.begin ||
      (row_index >= range.end && candidate.rows.has_copies == 0)) {
    return;
  }
  buffers_.queued.push_back(candidate);
  buffers_.queue.push_slots({&candidate.max_score, 1});
}

bool CandidateQueue::run_step(float min_score) {
  std::vector<Candidate>& started = buffers_.started;
  const std::uint32_t end = started.size();
  start_candidates(min_score);
  if (stage_begins_[0] == started.size()) return false;
  for (std::uint32_t rank = stage_begins_[2]; rank < end; ++rank) {
    data_.rows.prefetch_row(started[rank].rows.newest_row);
  }
  for (std::uint32_t rank = stage_begins_[1]; rank < stage_begins_[2]; ++rank) {
    prefetch_fields(started[rank]);
  }
  for (std::uint32_t rank = stage_begins_[0]; rank < stage_begins_[1]; ++rank) {
    offer_rows(started[rank]);
  }
  matcher_.charge_work((started.size() - end) * kRowCost);
  stage_begins_ = {stage_begins_[1], stage_begins_[2], end};
  return true;
}

void CandidateQueue::start_candidates(float min_score) {
  const float score_bound = matcher_.get_score_bound();
  const std::uint32_t max_bucket = graph::BucketQueue::get_bucket(std::max(min_score, score_bound));
  for (std::size_t count = 0; count < kMaxStartedCount;) {
    const std::uint32_t slot = buffers_.queue.pop_slot(max_bucket);
    if (slot == graph::BucketQueue::kNoSlot) break;
    const Candidate& candidate = buffers_.queued[slot];
    if (candidate.max_score < score_bound) continue;
    data_.rows.prefetch_block(candidate.rows.newest_row);
    data_.states.prefetch_row(candidate.rows.newest_row);
    buffers_.started.push_back(candidate);
    ++count;
  }
}

void CandidateQueue::prefetch_fields(const Candidate& candidate) const {
  if (candidate.max_score < matcher_.get_score_bound()) return;
  const std::uint32_t row_index = candidate.rows.newest_row;
  const std::uint32_t merchant_index = data_.rows.read_field(row_index, kMerchantIndex);
  __builtin_prefetch(&data_.merchant_ordinals[merchant_index]);
  data_.merchants.prefetch_key(merchant_index);
  const VectorId id = candidate.vector_id;
  if (data_.is_group(id.node_index)) {
    data_.get_group(id.node_index).prefetch_tail(id.member_index);
  } else {
    __builtin_prefetch(&data_.refinements[data_.rows.read_field(row_index, kRefinementIndex)]);
  }
}

void CandidateQueue::offer_rows(const Candidate& candidate) {
  if (candidate.max_score < matcher_.get_score_bound()) return;
  const std::uint32_t row_index = candidate.rows.newest_row;
  if (candidate.rows.has_copies != 0) {
    matcher_.offer_copies(candidate.vector_id, candidate.rows);
  } else if (!matcher_.has_better_hit(row_index, candidate.max_score) &&
             matcher_.is_row_searchable(row_index) && matcher_.passes_field_filters(row_index)) {
    matcher_.offer_row(data_.rows.read_row(row_index));
  }
}

}  // namespace kestrel::hot
