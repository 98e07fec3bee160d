// A model of a builder. It reads exactly the inputs that a task names, so a wrong plan loses or
// duplicates rows. It finishes and reports attempts that were reassigned meanwhile.
#pragma once

#include "simulation/simulated_node.h"

namespace kestrel::simulation {

class SimulatedBuilder final : public SimulatedNode {
 public:
  using SimulatedNode::SimulatedNode;

 private:
  void reset_state() override { results_.clear(); }
  void handle_tick() override;
  void report_results();
  Result<pb::TaskResult> run_task(const pb::Task& task, const log_client::LogState& state);
  Status check_records_retained(const pb::Task& task, const log_client::LogState& state) const;
  Result<Rows> read_rows(const pb::Task& task, const pb::Segment& range) const;
  void write_outputs(const pb::Task& task, const pb::Segment& range, const Rows& rows,
                     const pb::RoutingTree& tree, pb::TaskResult& result);

  // By attempt ID. kUnknown while the attempt runs.
  std::map<std::uint64_t, Result<pb::TaskResult>> results_;
};

}  // namespace kestrel::simulation
