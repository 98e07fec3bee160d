#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "roles/gateway/query/node_health.h"
#include "roles/gateway/query/read.h"

namespace kestrel::query {

// A partition that a read needs, or may come to need. A match round has targets of its own.
struct Target {
  bool is_settled() const { return is_complete || is_truncated; }

  const Topology::Partition* partition;
  std::uint32_t route_index;  // Into Route::partitions.
  bool is_complete = false;
  bool is_pruned = false;     // Complete without a search, by its max_score.
  bool is_truncated = false;  // A replica answered WORK_LIMIT, so it gets no further attempt.
  bool has_fallback_attempt = false;  // See Attempt::is_fallback.
  bool is_counted = false;            // Its partition is in TierCoverage::get_searched_count.
  bool is_proved = false;             // In each of its segments: see index::SearchTarget.
  Failure failure = Failure::kTimeout;
  // Of the attempts that name it, whether it was needed then or not, except for a fallback.
  std::uint8_t attempt_count = 0;
  std::uint8_t pending_count = 0;
  // The highest that its segments reported: see index::SearchTarget.
  float sufficient_best_score = HUGE_VALF;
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

  bool is_needed(std::size_t index) const { return index >= needed_begin && index < needed_end; }
  std::span<const Target> get_needed_targets() const {
    return {targets.data() + needed_begin, needed_end - needed_begin};
  }
  // Whether a needed target is incomplete, and an attempt may still complete it.
  bool has_open_target() const;
  TierOutcome get_outcome() const;
  // Partitions that were searched completely.
  std::uint32_t get_searched_count() const { return searched_count_; }
  std::uint64_t get_image_count() const { return image_count_; }

  // A prefix of the route, followed by the targets of each match round.
  absl::InlinedVector<Target, 16> targets;
  // The outcome depends on targets[needed_begin, needed_end). Only a match round, which follows
  // covered hit rounds, raises needed_begin.
  std::size_t needed_begin = 0;
  std::size_t needed_end = 0;

 private:
  bool has_result_ = false;
  std::uint32_t searched_count_ = 0;
  std::uint64_t image_count_ = 0;
};

}  // namespace kestrel::query
