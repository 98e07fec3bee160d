#pragma once

#include <memory>
#include <optional>

#include "roles/gateway/query/tier_read.h"

namespace kestrel::query {

// A topology with one event loop's knowledge of its nodes.
struct ClusterView {
  std::shared_ptr<const Topology> topology;
  std::vector<NodeHealth*> nodes;  // Parallel to Topology::nodes.
};

// Returns the time after which a read stops waiting for `tier`.
Deadline get_cutoff(const ReadSpec& spec, Tier tier);

// One execution of a read, which pins one manifest version and one read position for both tiers.
// Free of I/O. Borrows `spec` and `policies`.
//
// The hit rounds of the two tiers share nothing. A bound changes what an approximate index finds,
// so the answer would depend on which tier replies first. The match rounds share the best score.
class ReadPlan {
 public:
  // The read position is the highest one that the selected nodes are expected to have applied, but
  // at least `min_position`, which `history` must have reached.
  ReadPlan(const ReadSpec& spec, std::shared_ptr<const ClusterView> view,
           PerTier<TierPolicy>& policies, const PositionHistory& history, LogPosition min_position,
           Clock::time_point now);

  const Topology& get_topology() const { return *view_->topology; }
  LogPosition get_read_position() const { return read_record_.position; }
  // Returns null if the tier is not requested, or not yet.
  TierRead* find_tier(Tier tier) { return active_tiers_[tier]; }

  // Call after each response too.
  void advance_clock(Clock::time_point now);
  // Requires that the cold tier has started, and has sent nothing.
  void shed_cold_tier(Clock::time_point now);
  // Stops waiting for both tiers at `cutoff`, if that is earlier.
  void lower_cutoff(Deadline cutoff);
  Deadline get_next_wakeup() const;
  bool is_finished() const;
  // Its images are merged, but await select_images().
  ReadResult take_result();

 private:
  void start_cold_tier(Clock::time_point now);

  const ReadSpec& spec_;
  const std::shared_ptr<const ClusterView> view_;
  AppliedRecord read_record_;
  MergedHits hits_;
  MergedHits cold_search_hits_;  // take_result() merges them into hits_.
  bool has_hot_match_ = false;
  PerTier<std::optional<TierRead>> tiers_;
  PerTier<TierRead*> active_tiers_ = {};
  // Set until the cold tier starts. With kAuto, it waits for a hot match that makes it needless.
  std::optional<Deadline> cold_start_deadline_;
};

}  // namespace kestrel::query
