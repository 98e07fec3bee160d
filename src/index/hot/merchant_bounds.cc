#include "index/hot/merchant_bounds.h"

#include <algorithm>
#include <utility>

#include "index/hot/member_scores.h"

namespace kestrel::hot {

MerchantBounds::MerchantBounds(RowMatcher& matcher)
    : matcher_(matcher),
      data_(matcher.get_data()),
      score_bounds_(data_.merchant_ordinals.size(), -INFINITY) {}

std::span<NearNode> MerchantBounds::select_nodes(std::span<NearNode> nodes) {
  for (const NearNode node : nodes) {
    if (data_.is_group(node.index))
      data_.groups.prefetch_group(data_.get_bottom_layer().nodes[node.index].payload);
  }
  for (const NearNode node : nodes) {
    if (data_.is_alias(node.index)) continue;
    const std::uint32_t row_index = data_.get_vector_rows({node.index, 0}).newest_row;
    if (matcher_.get_row_range().contains(row_index)) data_.rows.prefetch_row(row_index);
  }
  const auto end = std::remove_if(nodes.begin(), nodes.end(),
                                  [&](NearNode node) { return !may_hold_hit(node); });
  matcher_.charge_work(nodes.size() * kNodeCost + std::exchange(member_count_, 0) * kMemberCost);
  return {nodes.begin(), end};
}

bool MerchantBounds::may_hold_hit(NearNode node) {
  const float radius = graph::decode_length(data_.get_bottom_layer().nodes[node.index].radius);
  const float cosine = graph::convert_to_cosine(std::max(node.distance - radius, 0.0F));
  const float max_score = cosine + matcher_.get_max_code_error(cosine);
  if (radius == 0)
    return may_enter_result(data_.get_vector_rows(data_.get_single_vector(node.index)), max_score);
  const GroupView group = data_.get_group(node.index);
  std::optional<MemberScores> scores;
  for (std::uint32_t member = 0; member < group.get_scales().size(); ++member) {
    const std::uint32_t lane = member % simd::kMembersPerEstimate;
    if (lane == 0) scores.reset();
    const VectorRows rows = data_.get_vector_rows({node.index, member});
    if (rows.has_copies != 0 || rows.is_irregular != 0) return true;
    if (!may_enter_result(rows, max_score)) continue;
    if (!scores) {
      scores = estimate_member_scores(matcher_, node.index, group, member - lane);
      member_count_ += simd::kMembersPerEstimate;
    }
    if (may_enter_result(rows, scores->maximum[lane])) return true;
  }
  return false;
}

// Copies may have other merchants than the newest row.
inline bool MerchantBounds::may_enter_result(VectorRows rows, float max_score) {
  if (rows.has_copies != 0) return true;
  if (!matcher_.get_row_range().contains(rows.newest_row)) return false;
  const std::uint32_t merchant_index = data_.rows.read_field(rows.newest_row, kMerchantIndex);
  float& bound = score_bounds_[merchant_index];
  if (max_score < bound) return false;
  bound = matcher_.get_query().visibility->contains(data_.merchant_ordinals[merchant_index])
              ? matcher_.get_collector().get_score_bound(data_.merchants.get_key(merchant_index))
              : INFINITY;
  return max_score >= bound;
}

}  // namespace kestrel::hot
