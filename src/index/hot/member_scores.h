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
  const auto [cosines, axis_errors] = simd::estimate_members(
      matcher.get_components(), matcher.get_data().get_bottom_layer().vectors[node_index],
      group.get_scales().subspan(first_member), group.get_heads() + first_member);
  // The error is nearly orthogonal to the vector, so it shrinks the cosine by this on average.
  const simd::MemberFloats biases = kDimension / 2.0F * axis_errors * axis_errors;
  const float deviations = matcher.get_estimate_deviations();
  const float bias_factor = std::max(1.5F, deviations * deviations / kDimension);
  const float error_factor = deviations * std::min(matcher.get_distance_bound(), 1.0F);
  return {cosines + biases, cosines + bias_factor * biases + error_factor * axis_errors + 1e-5F};
}

}  // namespace kestrel::hot
