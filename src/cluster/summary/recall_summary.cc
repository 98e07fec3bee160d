#include "cluster/summary/recall_summary.h"

#include "cluster/summary/cluster_summary.h"

namespace kestrel::summary {

RecallSummary summarize_recall(const std::vector<pb::TierRecall>& reports) {
  RecallSummary summary;
  double sum = 0;
  double squared_sum = 0;
  const auto add_sums = [&](const pb::RecallSums& sums) {
    summary.sample_count += sums.count();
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
  if (count > 0) summary.recall = sum / count;
  if (count > 1) {
    const double variance = std::max(squared_sum - sum * sum / count, 0.0) / (count - 1);
    summary.standard_error = std::sqrt(variance / count);
  }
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
