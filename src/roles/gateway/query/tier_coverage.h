#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "roles/gateway/query/node_health.h"
#include "roles/gateway/query/read.h"

namespace kestrel::query {

// A partition that a read needs, or may come to need.
struct Target {
  bool is_settled() const { return is_complete || is_truncated; }

  const Topology::Partition* partition;
  bool is_complete = false;
  bool is_pruned = false;     // Complete without a search, by its max_score.
  bool is_truncated = false;  // A replica answered WORK_LIMIT, so it gets no further attempt.
  bool has_fallback_attempt = false;  // See Attempt::is_fallback.
  bool has_fallback_result = false;
  Failure failure = Failure::kTimeout;
  // Of the attempts that name it, whether it was needed then or not, except for a fallback.
  std::uint8_t attempt_count = 0;
  std::uint8_t pending_count = 0;
  const NodeHealth* first_node = nullptr;
  std::uint64_t first_allowance = 0;
};
using TargetIndexes = absl::InlinedVector<std::uint32_t, 8>;  // Ascending.

// What the responses of one tier have confirmed to one read. Free of I/O.
//
// Invariant: the tier is `missing` only if accept_response() has never returned true.
class TierCoverage {
 public:
  // Returns true if the images of `response` belong in the answer. `response` is null after a
  // transport error. With `is_fallback`, it completes no target.
  bool accept_response(const TargetIndexes& indexes, NodeHealth& node, bool is_count,
                       bool is_fallback, const pb::ReadResponse* response);

  std::span<const Target> get_needed_targets() const { return {targets.data(), needed_count}; }
  // Whether a needed target is incomplete, and an attempt may still complete it.
  bool has_open_target() const;
  TierOutcome get_outcome() const;
  // Complete targets that were not pruned.
  std::uint32_t get_searched_count() const { return searched_count_; }
  std::uint64_t get_image_count() const { return image_count_; }

  absl::InlinedVector<Target, 16> targets;  // In the order of the route.
  std::size_t needed_count = 0;             // A prefix of `targets`.

 private:
  bool has_result_ = false;
  std::uint32_t searched_count_ = 0;
  std::uint64_t image_count_ = 0;
};

}  // namespace kestrel::query
