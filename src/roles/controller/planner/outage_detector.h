// Tells an outage or a gradual start of the hot tier from a loss of capacity. Nodes stop and start
// one after another, so the capacity of the few that run says nothing, and a handoff that it caused
// could not be undone. Not thread-safe.
#pragma once

#include <set>
#include <span>
#include <string>

#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

class OutageDetector {
 public:
  // Call it in every planning step. Returns true while a hot node is missing, unless a running one
  // is full, or a replica refuses a segment and either one hot node is silent or fewer than a
  // quarter are. Neither exception applies while a hot node has just started, or no running node
  // has loaded some hot partition.
  // Missing nodes count as lost when no hot node has started or timed out for kMaxLoadTimeoutMs,
  // unless a whole zone is missing.
  bool detect_hot_outage(const ClusterView& view, const pb::Manifest& manifest,
                         std::span<const std::string> configured_names);

 private:
  std::set<std::string> live_names_;
  TimeMs start_time_ms_ = 0;   // When live_names_ last gained a name.
  TimeMs change_time_ms_ = 0;  // When it last changed.
};

}  // namespace kestrel::planner
