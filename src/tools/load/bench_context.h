#pragma once

#include "tools/load/answer_checker.h"
#include "tools/load/bench_options.h"
#include "tools/load/cluster_api.h"
#include "tools/load/state_file.h"
#include "tools/load/workload.h"

namespace kestrel::load {

// What a process needs to send and check searches.
struct SearchContext {
  SearchContext(GatewayAccess gateway_access, ImportedCorpus corpus)
      : access(std::move(gateway_access)), model(corpus) {}

  GatewayAccess access;
  CatalogModel model;
  AnswerChecker checker{model};
  RemovalTargetPool removal_targets;
};

// The state that every trial of one run shares.
struct BenchContext : SearchContext {
  BenchContext(const GatewayAccess& gateway_access, StateFile opened_state_file,
               ImportedCorpus corpus);

  ClusterApi api;
  StateFile state_file;
  WriteGenerator write_generator{model};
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

// Returns the schedule of a trial that starts now.
TrialSchedule make_schedule(const BenchOptions& options);

}  // namespace kestrel::load
