// The node and photo stages of one search, which a tier implements on its own storage.
#pragma once

#include <span>

#include "base/status.h"
#include "index/cells/stop_rule.h"

namespace kestrel::cells {

inline constexpr std::uint32_t kNoCell = UINT32_MAX;

// The spans have equal sizes.
struct NodeBatch {
  std::span<const std::uint32_t> nodes;
  std::span<const std::uint32_t> cells;  // kNoCell in a scan of a filter's columns.
};

// Only the searching thread uses it.
class NodeScorer {
 public:
  // Borrows `rule`. The first balls are the whole sphere.
  explicit NodeScorer(const StopRule& rule) : rule_(rule) {
    KESTREL_CHECK(rule.first_hit || rule.last_hit, "the stop rule is empty");
    set_scores(-1, -1);
  }
  virtual ~NodeScorer() = default;

  // Receives the nodes that the first three stages and the filter admit, each once, in batches of
  // roughly ascending distance. It applies the remaining filters, charges its own work, and calls
  // set_scores when a hit improves. It may defer nodes until the scan has returned. An error ends
  // the scan.
  virtual Status score_nodes(const NodeBatch& batch) = 0;
  // Called once for each cell that the cell stage admits. False skips its nodes, which the
  // scorer may have scored in its own way.
  virtual bool accept_cell(std::uint32_t /*cell*/) { return true; }

  const Balls& get_balls() const { return balls_; }
  // Sets the scores that a photo must beat to become the first and the last hit. They may be
  // infinite, and must not fall.
  void set_scores(float first_score, float last_score) {
    balls_.count = 0;
    if (rule_.first_hit) balls_.elements[balls_.count++] = make_ball(first_score, *rule_.first_hit);
    if (rule_.last_hit) balls_.elements[balls_.count++] = make_ball(last_score, *rule_.last_hit);
  }

 private:
  const StopRule& rule_;
  Balls balls_;
};

}  // namespace kestrel::cells
