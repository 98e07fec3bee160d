#pragma once

#include "base/buffer_memory.h"
#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// A node with the Euclidean distance of its vector from the query.
struct NearNode {
  std::uint32_t index;
  float distance;
};

// Tests nodes against the bounds of their rows' merchants, which under a merchant cap can be far
// tighter than that of the result. Borrows `matcher`.
class MerchantBounds {
 public:
  static constexpr index::WorkUnits kNodeCost = 12;

  explicit MerchantBounds(RowMatcher& matcher);

  // Moves the nodes that may hold a hit to the front, and returns them.
  std::span<NearNode> select_nodes(std::span<NearNode> nodes);

 private:
  bool may_hold_hit(NearNode node);
  bool may_enter_result(VectorRows rows, float max_score);

  RowMatcher& matcher_;
  const IndexData& data_;
  CountedVector<float> score_bounds_;  // By merchant index. They may be below the collector's.
  std::size_t member_count_ = 0;       // Not charged yet.
};

}  // namespace kestrel::hot
