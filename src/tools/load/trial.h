#pragma once

#include <atomic>

#include "tools/load/bench_context.h"
#include "tools/load/worker_pool.h"

namespace kestrel::load {

struct TrialResult {
  pb::LoadReport report;  // Without recall and checks.
  SearchResults searches;
};

// Runs the workload once at the rates of `options`. Ends early if `is_interrupted` becomes true.
Result<TrialResult> run_trial(BenchContext& context, WorkerPool& workers,
                              const BenchOptions& options, const std::atomic<bool>& is_interrupted);

}  // namespace kestrel::load
