#pragma once

#include "tools/load/answer_checker.h"
#include "tools/load/bench_options.h"
#include "tools/load/cluster_api.h"
#include "tools/load/state_file.h"
#include "tools/load/workload.h"

namespace kestrel::load {

// The state that every trial of one run shares.
struct BenchContext {
  BenchContext(const GatewayAccess& gateway_access, StateFile opened_state_file,
               ImportedCorpus corpus);

  GatewayAccess access;
  ClusterApi api;
  StateFile state_file;
  CatalogModel model;
  AnswerChecker checker{model};
  WriteGenerator write_generator{model};
  RemovalTargetPool removal_targets;
};

// Verifies that the state file describes the cluster, resolves the writes that an earlier run left
// unknown, and rebuilds the model. Without an import, it also writes the merchant rules.
Result<std::unique_ptr<BenchContext>> open_bench_context(const BenchOptions& options);

// The times of one trial. Searches before measurement_time are checked but not measured.
struct TrialSchedule {
  Clock::time_point start_time;
  Clock::time_point measurement_time;
  Clock::time_point end_time;
};

}  // namespace kestrel::load
