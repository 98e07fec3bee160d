#include "roles/gateway/query/replica_selection.h"

#include <algorithm>

namespace kestrel::query {
namespace {

// Random variation of costs, so that event loops with equal knowledge select different nodes.
constexpr double kCostJitter = 0.5;
// A node in the gateway's zone wins against an equal one elsewhere, whatever the jitter is. Each
// further outstanding attempt counts for more than that.
constexpr double kGatewayZoneCost = 1 / (1 + kCostJitter);

struct Candidate {
  NodeHealth* node;
  NodeRank rank;
  double cost;
  absl::InlinedVector<ReplicaChoice*, 8> choices;  // Those for which it has the lowest rank.

  double compute_weight() const {
    double weight = 0;
    for (const ReplicaChoice* choice : choices) {
      if (choice->node == nullptr && (!choice->is_optional || weight > 0)) weight += choice->weight;
    }
    return weight;
  }
  double compute_benefit() const { return compute_weight() / cost; }
};

class Selection {
 public:
  Selection(const SelectionOptions& options, std::minstd_rand& random, Clock::time_point now)
      : options_(options), random_(random), now_(now) {}

  void add_choice(ReplicaChoice& choice, std::span<NodeHealth* const> nodes) {
    NodeRank best_rank = options_.max_rank;
    absl::InlinedVector<std::size_t, 4> best_indexes;
    for (const std::size_t node_index : choice.partition->node_indexes) {
      NodeHealth* node = nodes[node_index];
      if (node == choice.excluded_node) continue;
      const std::size_t index = find_or_add_candidate(node);
      NodeRank rank = candidates_[index].rank;
      if (rank == NodeRank::kFull) {
        choice.failure = node->is_unresponsive(now_) ? Failure::kTimeout : Failure::kOverloaded;
      } else if (node->is_too_far_behind() && !options_.waits_for_position) {
        choice.failure = Failure::kLagging;
        continue;
      } else if (node->has_unready_segment(choice.partition->segment_ids)) {
        rank = NodeRank::kEjected;
      }
      // The first attempt may be late because its whole zone is cut off.
      if (choice.excluded_node != nullptr && node->is_in_zone_of(*choice.excluded_node))
        rank = std::max(rank, NodeRank::kSuspect);
      if (rank > best_rank) continue;
      if (rank < best_rank) best_indexes.clear();
      best_rank = rank;
      best_indexes.push_back(index);
    }
    for (const std::size_t index : best_indexes) candidates_[index].choices.push_back(&choice);
  }

  void add_optional_choice(ReplicaChoice& choice, std::span<NodeHealth* const> nodes) {
    for (const std::size_t node_index : choice.partition->node_indexes) {
      Candidate* candidate = std::ranges::find(candidates_, nodes[node_index], &Candidate::node);
      if (candidate != candidates_.end() &&
          !candidate->node->has_unready_segment(choice.partition->segment_ids)) {
        candidate->choices.push_back(&choice);
      }
    }
  }

  // A local node is preferred unless another one serves more, which may save a request.
  void estimate_costs() {
    double max_weight = 0;
    for (const Candidate& candidate : candidates_)
      max_weight = std::max(max_weight, candidate.compute_weight());
    for (Candidate& candidate : candidates_) {
      const bool is_preferred =
          candidate.node->get_endpoint().is_local && candidate.compute_weight() >= max_weight;
      candidate.cost *= candidate.node->estimate_cost(is_preferred, options_.suspect_delay, now_);
    }
  }

  void assign_nodes() {
    while (!candidates_.empty()) {
      const Candidate& best =
          *std::ranges::max_element(candidates_, {}, &Candidate::compute_benefit);
      if (best.compute_benefit() == 0) return;
      for (ReplicaChoice* choice : best.choices) {
        if (choice->node == nullptr) choice->node = best.node;
      }
    }
  }

 private:
  std::size_t find_or_add_candidate(NodeHealth* node) {
    const std::size_t index =
        std::ranges::find(candidates_, node, &Candidate::node) - candidates_.begin();
    if (index == candidates_.size()) {
      Candidate& candidate = candidates_.emplace_back();
      candidate.node = node;
      candidate.rank = node->get_rank(options_.suspect_delay, draw_fraction(), now_);
      candidate.cost = 1 + kCostJitter * draw_fraction();
      if (node->is_in_gateway_zone()) candidate.cost *= kGatewayZoneCost;
    }
    return index;
  }

  double draw_fraction() { return static_cast<double>(random_()) / std::minstd_rand::modulus; }

  const SelectionOptions& options_;
  std::minstd_rand& random_;
  Clock::time_point now_;
  absl::InlinedVector<Candidate, 16> candidates_;
};

}  // namespace

void select_replicas(std::span<ReplicaChoice> choices, std::span<NodeHealth* const> nodes,
                     const SelectionOptions& options, std::minstd_rand& random,
                     Clock::time_point now) {
  Selection selection(options, random, now);
  for (ReplicaChoice& choice : choices) {
    choice.is_optional ? selection.add_optional_choice(choice, nodes)
                       : selection.add_choice(choice, nodes);
  }
  selection.estimate_costs();
  selection.assign_nodes();
}

}  // namespace kestrel::query
