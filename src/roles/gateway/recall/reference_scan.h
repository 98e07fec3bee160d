#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "roles/gateway/query/read.h"
#include "roles/gateway/recall/answer_quality.h"

namespace kestrel::recall {

using NodeNames = absl::flat_hash_set<std::string>;

// Checks one tier's answer to a search against an exact search at the same read position. Each
// request scans one partition on idle capacity, and each node has one request at a time. The hits
// known so far bound the scores that a request collects, and exclude the partitions whose boundary
// is farther. Free of I/O. Not thread-safe.
class ReferenceScan {
 public:
  // A hit is correct if it is at most this far below the last of the nearest.
  static constexpr float kTieTolerance = 1e-5F;

  struct Attempt {
    std::size_t node_index;   // In Topology::nodes.
    pb::ReadRequest request;  // Without a timeout.
  };

  // `result` is the complete answer to `spec`, which has a measured_tier, under `topology`. A node
  // in `failed_nodes` is used only for want of another replica, and nodes that fail are added.
  // `seed` spreads scans over the replicas. Borrows `topology` and `failed_nodes`.
  ReferenceScan(const query::Topology& topology, const query::ReadSpec& spec,
                const query::ReadResult& result, NodeNames& failed_nodes, std::uint64_t seed);

  // Returns nothing if no request can start before the next response.
  std::optional<Attempt> take_attempt();
  void handle_response(std::size_t node_index, const Result<pb::ReadResponse>& response);
  bool has_pending_attempt() const { return !pending_targets_.empty(); }

  // Requires that no attempt is pending or can be taken. Returns an error unless every partition
  // that matters was scanned, and nothing if no row passes the filters.
  Measurement compute_recall() const;
  // A lookup of the nearest image that the scan has found, if any.
  const std::optional<Attempt>& get_best_match_lookup() const { return best_match_lookup_; }

 private:
  struct Target {
    PartitionId partition_id;
    float max_score;
    std::vector<std::size_t> untried_nodes;
    bool is_open = true;  // Neither scanned nor pending.
    Status error = absl::UnavailableError("it has no replica");
  };

  // Removes and returns the replica that should scan `target` now, if any.
  std::optional<std::size_t> take_replica(Target& target);
  Attempt make_attempt(std::size_t node_index, const Target& target) const;
  void add_hit(ProductId product_id, LogPosition position, float score);
  // Returns the best scores in descending order, at most `limit_`.
  std::vector<float> list_top_scores() const;

  const query::Topology& topology_;
  const Tier tier_;
  const std::size_t limit_;
  NodeNames& failed_nodes_;
  pb::ReadRequest request_;
  std::vector<Target> targets_;
  absl::flat_hash_map<std::size_t, Target*> pending_targets_;  // By node index.
  // Keys are product IDs, or positions if the search does not group by product.
  std::vector<std::uint64_t> answered_keys_;
  absl::flat_hash_map<std::uint64_t, float> best_scores_;
  std::optional<Attempt> best_match_lookup_;
  float best_match_score_ = -2;
  Status error_;
};

// Returns OK if `response` completes each of `target_count` targets.
Status check_outcomes(const Result<pb::ReadResponse>& response, std::size_t target_count);

}  // namespace kestrel::recall
