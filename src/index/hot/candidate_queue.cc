#include "index/hot/candidate_queue.h"

#include <algorithm>
#include <limits>

#include "index/hot/member_scores.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kMaxStartedCount = 12;  // Per step.

constexpr float kNoScore = -std::numeric_limits<float>::infinity();

float find_max_lane(simd::MemberFloats values) {
  return std::max(std::max(values[0], values[1]), std::max(values[2], values[3]));
}

}  // namespace

CandidateQueue::CandidateQueue(RowMatcher& matcher, simd::PrefetchBatch& prefetches)
    : matcher_(matcher), data_(matcher.get_data()), prefetches_(prefetches) {
  clear_buffers();
}

inline float CandidateQueue::get_max_refined_cosine(float cosine) const {
  return cosine + matcher_.get_max_code_error(cosine);
}

void CandidateQueue::clear_buffers() {
  stage_begins_ = {};
  buffers_->queue.clear();
  buffers_->queued.clear();
  buffers_->started.clear();
}

void CandidateQueue::prefetch_node(std::uint32_t node_index) const {
  const graph::Node& node = data_.get_bottom_layer().nodes[node_index];
  if (node.radius != 0) data_.groups.prefetch_group(node.payload, prefetches_);
}

float CandidateQueue::add_node(std::uint32_t node_index, float distance) {
  if (data_.get_bottom_layer().nodes[node_index].is_free()) return distance;
  if (data_.is_group(node_index)) return add_members(node_index);
  if (distance <= matcher_.get_distance_bound()) {
    const float max_score = get_max_refined_cosine(graph::convert_to_cosine(distance));
    const VectorId id = data_.get_single_vector(node_index);
    const VectorRows rows = data_.get_vector_rows(id);
    if (has_row_in_range(rows)) {
      add_candidate({simd::MemberFloats{max_score, kNoScore, kNoScore, kNoScore}, id, 0,
                     rows.newest_row, max_score});
    } else {
      matcher_.get_collector().add_hidden_score(max_score);
    }
  }
  return distance;
}

float CandidateQueue::add_members(std::uint32_t node_index) {
  const GroupView group = data_.get_group(node_index);
  const std::span<const simd::MemberScale> scales = group.get_scales();
  member_count_ += scales.size();
  // The rows of an irregular vector may differ from it by twice the error of their code.
  const float min_irregular_score =
      matcher_.get_score_bound() - 3 * matcher_.get_max_code_error(matcher_.get_score_bound());
  float best_cosine = -1;
  for (std::uint32_t first = 0; first < scales.size(); first += simd::kMembersPerEstimate) {
    auto [expected_scores, max_scores] = estimate_member_scores(matcher_, node_index, group, first);
    best_cosine = std::max(best_cosine, find_max_lane(expected_scores));
    if (find_max_lane(max_scores) < min_irregular_score) continue;
    Candidate candidate{.first_id = {node_index, first}, .max_score = kNoScore};
#pragma GCC unroll 4
    for (std::uint32_t lane = 0; lane < simd::kMembersPerEstimate; ++lane) {
      const auto rows = first + lane < scales.size()
                            ? std::bit_cast<VectorRows>(group.get_owner_word(first + lane).load())
                            : VectorRows();
      float max_score = max_scores[lane];
      if (rows.is_irregular != 0) [[unlikely]]
        max_score = get_max_refined_cosine(get_max_refined_cosine(max_score));
      if (!has_row_in_range(rows)) max_score = kNoScore;
      max_scores[lane] = max_score;
      const bool is_best = max_score > candidate.max_score;
      candidate.best_lane += (lane - candidate.best_lane) * is_best;
      candidate.best_row += (rows.newest_row - candidate.best_row) * is_best;
      candidate.max_score = std::max(candidate.max_score, max_score);
    }
    candidate.max_scores = max_scores;
    if (candidate.max_score == kNoScore) {
      matcher_.get_collector().add_hidden_score(find_max_lane(expected_scores));
    } else if (candidate.max_score >= matcher_.get_score_bound()) {
      add_candidate(candidate);
    }
  }
  return graph::convert_to_length(best_cosine);
}

inline bool CandidateQueue::has_row_in_range(VectorRows rows) const {
  const RowRange range = matcher_.get_row_range();
  return rows.newest_row != kNoRow && rows.newest_row >= range.begin &&
         (rows.newest_row < range.end || rows.has_copies != 0);
}

inline void CandidateQueue::add_candidate(const Candidate& candidate) {
  buffers_->queued.push_back(candidate);
  buffers_->queue.push_slots({&candidate.max_score, 1});
}

bool CandidateQueue::run_step(float min_score) {
  CountedVector<Candidate>& started = buffers_->started;
  const std::uint32_t end = started.size();
  start_candidates(min_score);
  if (stage_begins_[0] == started.size()) return false;
  for (std::uint32_t rank = stage_begins_[2]; rank < end; ++rank) {
    data_.rows.prefetch_row(started[rank].best_row, prefetches_);
  }
  for (std::uint32_t rank = stage_begins_[1]; rank < stage_begins_[2]; ++rank) {
    prefetch_fields(started[rank]);
  }
  for (std::uint32_t rank = stage_begins_[0]; rank < stage_begins_[1]; ++rank) {
    offer_candidate(started[rank]);
  }
  matcher_.charge_work((started.size() - end) * kCandidateCost);
  stage_begins_ = {stage_begins_[1], stage_begins_[2], end};
  return true;
}

void CandidateQueue::offer_all_rows() {
  if (buffers_->queued.empty()) return;
  while (run_step(-1)) prefetches_.issue_prefetches();
  clear_buffers();
}

void CandidateQueue::start_candidates(float min_score) {
  const float score_bound = matcher_.get_score_bound();
  const std::uint32_t max_bucket = graph::BucketQueue::get_bucket(std::max(min_score, score_bound));
  for (std::size_t count = 0; count < kMaxStartedCount;) {
    const std::uint32_t slot = buffers_->queue.pop_slot(max_bucket);
    if (slot == graph::BucketQueue::kNoSlot) break;
    const Candidate& candidate = buffers_->queued[slot];
    if (candidate.max_score < score_bound) continue;
    data_.rows.prefetch_block(candidate.best_row, prefetches_);
    data_.states.prefetch_row(candidate.best_row, prefetches_);
    matcher_.get_filter().prefetch_attribute_run(candidate.best_row);
    buffers_->started.push_back(candidate);
    ++count;
  }
}

void CandidateQueue::prefetch_fields(const Candidate& candidate) const {
  if (candidate.max_score < matcher_.get_score_bound()) return;
  const std::uint32_t row_index = candidate.best_row;
  const std::uint32_t merchant_index = data_.rows.read_field(row_index, kMerchantIndex);
  prefetches_.add_address(&data_.merchant_ordinals[merchant_index]);
  data_.merchants.prefetch_key(merchant_index, prefetches_);
  matcher_.get_filter().prefetch_attributes(row_index);
  const VectorId id = candidate.first_id;
  if (!data_.is_group(id.node_index)) {
    prefetches_.add_address(&data_.refinements[data_.rows.read_field(row_index, kRefinementIndex)]);
    return;
  }
  data_.get_group(id.node_index).prefetch_tails(id.member_index, prefetches_);
}

void CandidateQueue::offer_candidate(const Candidate& candidate) {
  if (candidate.max_score < matcher_.get_score_bound()) return;
  const auto get_id = [&](std::uint32_t lane) {
    return VectorId{candidate.first_id.node_index, candidate.first_id.member_index + lane};
  };
  if (!offer_vector(get_id(candidate.best_lane), candidate.max_score))
    matcher_.get_collector().add_hidden_score(candidate.max_score);
  for (std::uint32_t lane = 0; lane < simd::kMembersPerEstimate; ++lane) {
    const float max_score = candidate.max_scores[lane];
    if (lane != candidate.best_lane && max_score > kNoScore &&
        max_score >= matcher_.get_score_bound()) {
      offer_vector(get_id(lane), max_score);
    }
  }
}

bool CandidateQueue::offer_vector(VectorId vector_id, float max_score) {
  const VectorRows rows = data_.get_vector_rows(vector_id);
  const std::uint32_t row_index = rows.newest_row;
  if (rows.has_copies != 0) {
    matcher_.offer_copies(vector_id, rows);
  } else if (!matcher_.has_better_hit(row_index, max_score)) {
    if (!matcher_.is_row_searchable(row_index) || !matcher_.passes_field_filters(row_index))
      return false;
    matcher_.offer_row(row_index, vector_id);
  }
  return true;
}

}  // namespace kestrel::hot
