// The entry point of `kestrel bench`. docs/benchmarking.md describes the workload and the checks.
#pragma once

#include <atomic>
#include <optional>

#include "base/status.h"
#include "cluster/proto/load_report.pb.h"
#include "tools/load/bench_options.h"

namespace kestrel::load {

// An error means that the run could not be made. A missed limit is stated in the report.
Result<pb::LoadReport> run_benchmark(const BenchOptions& options,
                                     const std::atomic<bool>& is_interrupted);

// Returns the next rate of a search for the highest passing rate, or nothing once that is known to
// within 5%. It doubles or halves, then bisects. An argument is 0 if there is no such rate yet.
std::optional<double> select_next_rate(double highest_passing_rate, double lowest_failing_rate);

}  // namespace kestrel::load
