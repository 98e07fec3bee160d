#include "cluster/summary/recall_summary.h"

#include "cluster/summary/cluster_summary.h"

namespace kestrel::summary {
namespace {

// Returns the mean and its standard error, or NaN for each that `count` is too low for.
std::pair<double, double> estimate_mean(double count, double sum, double squared_sum) {
  if (count <= 1) return {count == 1 ? sum : NAN, NAN};
  const double variance = std::max(squared_sum - sum * sum / count, 0.0) / (count - 1);
  return {sum / count, std::sqrt(variance / count)};
}

}  // namespace

RecallSummary summarize_recall(const std::vector<pb::TierRecall>& reports) {
  RecallSummary summary;
  double sum = 0;
  double squared_sum = 0;
  double miss_count = 0;
  const auto add_sums = [&](const pb::RecallSums& sums) {
    summary.sample_count += sums.count();
    miss_count += sums.best_match_miss_count();
    sum += sums.sum();
    squared_sum += sums.squared_sum();
  };
  for (const pb::TierRecall& report : reports) {
    add_sums(report.queries());
    summary.dropped_count += report.dropped_count();
    if (!report.last_error().empty()) summary.last_error = report.last_error();
  }
  summary.query_sample_count = summary.sample_count;
  if (summary.query_sample_count < kMinQuerySampleCount) {
    for (const pb::TierRecall& report : reports) add_sums(report.stored_images());
  }
  const double count = summary.sample_count;
  std::tie(summary.recall, summary.standard_error) = estimate_mean(count, sum, squared_sum);
  std::tie(summary.best_match_miss_rate, summary.best_match_miss_rate_error) =
      estimate_mean(count, miss_count, miss_count);
  return summary;
}

RecallSummary summarize_background_recall(const pb::ClusterStatus& cluster, Tier tier) {
  std::vector<pb::TierRecall> reports;
  for (const pb::NodeStatus& node : cluster.nodes()) {
    if (!is_node_silent(node) && tier < node.recall().background_size())
      reports.push_back(node.recall().background(tier));
  }
  return summarize_recall(reports);
}

}  // namespace kestrel::summary
