#include "tools/load/benchmark.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <cmath>
#include <thread>

#include "tools/load/recall.h"
#include "tools/load/report.h"
#include "tools/load/trial.h"

namespace kestrel::load {
namespace {

constexpr double kRateResolution = 1.05;
constexpr double kMinSearchRate = 500;

// One pass over the corpus serves every class.
void add_recall(const CatalogModel& model, TrialResult& trial) {
  std::vector<AnsweredSearch> samples;
  for (const ClassResults& results : trial.searches.classes)
    samples.insert(samples.end(), results.recall_samples.begin(), results.recall_samples.end());
  if (samples.empty()) return;
  const spdlog::stopwatch stopwatch;
  const std::vector<SampleQuality> qualities =
      measure_sample_qualities(model, samples, std::thread::hardware_concurrency());
  spdlog::info("exact search: sample_count={} elapsed_s={:.1f}", samples.size(),
               stopwatch.elapsed().count());
  std::span remaining = qualities;
  for (std::size_t index = 0; index < kSearchClasses.size(); ++index) {
    const std::size_t sample_count = trial.searches.classes[index].recall_samples.size();
    if (sample_count == 0) continue;
    const RecallEstimate recall = summarize_qualities(remaining.first(sample_count));
    remaining = remaining.subspan(sample_count);
    pb::SearchClassReport& searches =
        trial.report.mutable_searches()->at(kSearchClasses[index].name);
    searches.set_recall(recall.mean);
    searches.set_recall_standard_error(recall.standard_error);
    searches.set_recall_samples(sample_count);
    searches.set_missing_best_matches(recall.missing_best_match_count);
  }
}

pb::RateTrial summarize_trial(const pb::LoadReport& report) {
  pb::RateTrial summary;
  summary.set_search_rate(report.search_rate());
  summary.set_passed(report.passed());
  for (const std::string& name : list_failed_checks(report)) summary.add_failed_checks(name);
  *summary.mutable_searches() = report.searches();
  return summary;
}

// Returns the trial with the highest passing rate, or the last trial if none passed. Its
// violations are those of all trials, because overload is no excuse for a wrong answer.
Result<TrialResult> find_max_rate(BenchContext& context, WorkerPool& workers, BenchOptions options,
                                  const std::atomic<bool>& is_interrupted) {
  TrialResult best;
  std::vector<pb::RateTrial> summaries;
  double passing_rate = 0;
  double failing_rate = 0;
  while (true) {
    ASSIGN_OR_RETURN(TrialResult trial, run_trial(context, workers, options, is_interrupted));
    check_limits(options.handoff_image_count > 0, trial.report);
    summaries.push_back(summarize_trial(trial.report));
    spdlog::info("failed_checks=[{}]", fmt::join(summaries.back().failed_checks(), ","));
    const bool has_passed = trial.report.passed() && !is_interrupted;
    (has_passed ? passing_rate : failing_rate) = options.search_rate;
    if (has_passed || passing_rate == 0) best = trial;
    *best.report.mutable_violations() = trial.report.violations();
    *best.report.mutable_violation_examples() = trial.report.violation_examples();

    const std::optional<double> next_rate = select_next_rate(passing_rate, failing_rate);
    if (!next_rate || is_interrupted || trial.report.violations().at("total") > 0) break;
    options.search_rate = *next_rate;
  }
  best.report.mutable_trials()->Assign(summaries.begin(), summaries.end());
  best.report.set_max_passing_rate(passing_rate);
  return best;
}

}  // namespace

Result<pb::LoadReport> run_benchmark(const BenchOptions& options,
                                     const std::atomic<bool>& is_interrupted) {
  ASSIGN_OR_RETURN(const auto context, open_bench_context(options));
  std::vector<WorkerLink> links;
  if (options.worker_count > 0) {
    spdlog::info("waiting for worker_count={} on {}", options.worker_count,
                 options.coordinator_address);
    ASSIGN_OR_RETURN(links,
                     WorkerLink::accept_workers(options.coordinator_address, options.worker_count));
  }
  WorkerPool workers(context->model, std::move(links));
  ASSIGN_OR_RETURN(TrialResult trial,
                   options.finds_max_rate
                       ? find_max_rate(*context, workers, options, is_interrupted)
                       : run_trial(*context, workers, options, is_interrupted));
  add_recall(context->model, trial);
  check_limits(options.handoff_image_count > 0, trial.report);
  if (options.finds_max_rate && !trial.report.passed()) trial.report.set_max_passing_rate(0);
  return std::move(trial.report);
}

std::optional<double> select_next_rate(double highest_passing_rate, double lowest_failing_rate) {
  if (lowest_failing_rate == 0) return 2 * highest_passing_rate;
  if (highest_passing_rate == 0) {
    if (lowest_failing_rate / 2 < kMinSearchRate) return std::nullopt;
    return lowest_failing_rate / 2;
  }
  if (lowest_failing_rate <= kRateResolution * highest_passing_rate) return std::nullopt;
  return std::sqrt(highest_passing_rate * lowest_failing_rate);
}

}  // namespace kestrel::load
