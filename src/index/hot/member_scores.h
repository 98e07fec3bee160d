#pragma once

#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// One lane per member, as in simd::MemberEstimates.
struct MemberScores {
  simd::MemberFloats expected;
  // For a row without a refinement of its own, and only near the matcher's bound.
  simd::MemberFloats maximum;
};

// Estimates the members of group `node_index` from `first_member` on, without reading their tails.
inline MemberScores estimate_member_scores(const RowMatcher& matcher, std::uint32_t node_index,
                                           const GroupView& group, std::uint32_t first_member) {
  // The error of an estimate is bounded at this many standard deviations.
  constexpr float kErrorDeviations = 3.5F;
  const auto [cosines, axis_errors] = simd::estimate_members(
      matcher.get_components(), matcher.get_data().get_bottom_layer().vectors[node_index],
      group.get_scales().subspan(first_member), group.get_heads() + first_member);
  // The error is nearly orthogonal to the vector, so it shrinks the cosine by this on average.
  const simd::MemberFloats biases = kDimension / 2.0F * axis_errors * axis_errors;
  const float error_factor = kErrorDeviations * std::min(matcher.get_distance_bound(), 1.0F);
  return {cosines + biases, cosines + 1.5F * biases + error_factor * axis_errors + 1e-5F};
}

}  // namespace kestrel::hot
