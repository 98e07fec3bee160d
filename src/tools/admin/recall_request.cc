#include "tools/admin/recall_request.h"

#include <fmt/ranges.h>

#include <map>
#include <thread>

#include "cluster/summary/cluster_summary.h"
#include "tools/admin/text_format.h"

namespace kestrel::admin {
namespace {

using namespace std::chrono_literals;

constexpr auto kLogTimeout = 10s;
constexpr auto kRecallPollInterval = 200ms;
constexpr auto kRecallProgressInterval = 3s;
// For the last heartbeats to arrive.
constexpr auto kReportDelay = 1s;

// By gateway name. The samples of a gateway that fails during the measurement stay valid.
using Reports = PerTier<std::map<std::string, pb::TierRecall>>;

// Returns the request's ID.
Result<std::uint64_t> submit_request(log_client::LogClient& log, const RecallOptions& options) {
  const Deadline deadline = make_deadline(kLogTimeout);
  ASSIGN_OR_RETURN(const pb::ClusterStatus cluster, log.get_cluster_status(deadline));
  const auto add_request = [&](pb::ManifestUpdate& update) -> Status {
    pb::Manifest& manifest = *update.mutable_manifest();
    if (!manifest.hot().has_routing())
      return absl::UnavailableError("no controller has initialized the cluster yet");
    pb::RecallRequest& request = *manifest.mutable_recall_request();
    request.set_id(request.id() + 1);
    request.set_expires_at_ms(cluster.log_time_ms() + TimeMs{1000} * options.timeout_s);
    request.set_cpu_percent(options.cpu_percent);
    return {};
  };
  ASSIGN_OR_RETURN(const pb::Manifest manifest, log.update_manifest(add_request, deadline));
  return manifest.recall_request().id();
}

// Returns true if every ready gateway has finished. A later request replaces this one, and its
// samples serve both.
bool collect_reports(const pb::ClusterStatus& cluster, std::uint64_t request_id, Reports& reports) {
  bool is_finished = true;
  for (const pb::NodeStatus& node : cluster.nodes()) {
    for (const Tier tier : kTiers) {
      if (tier >= node.recall().requested_size()) continue;
      const pb::TierRecall& report = node.recall().requested(tier);
      const bool is_started = report.request_id() >= request_id;
      if (is_started) reports[tier][node.name()] = report;
      is_finished &= !summary::is_node_ready(node) || (is_started && report.is_finished());
    }
  }
  return is_finished && !reports[kHot].empty() && !reports[kCold].empty();
}

summary::RecallSummary summarize_reports(const Reports& reports, Tier tier) {
  std::vector<pb::TierRecall> tier_reports;
  for (const auto& [name, report] : reports[tier]) tier_reports.push_back(report);
  return summary::summarize_recall(tier_reports);
}

void print_sample_counts(const Reports& reports, Deadline deadline) {
  fmt::print(stderr, "Sampling: {} hot and {} cold samples, at most {} s left\n",
             summarize_reports(reports, kHot).sample_count,
             summarize_reports(reports, kCold).sample_count,
             std::chrono::ceil<std::chrono::seconds>(deadline - Clock::now()).count());
}

std::string format_figure(double value, std::string_view missing_text) {
  return std::isnan(value) ? std::string(missing_text) : fmt::format("{:.4f}", value);
}

}  // namespace

Result<PerTier<summary::RecallSummary>> measure_recall(log_client::LogClient& log,
                                                       const RecallOptions& options) {
  ASSIGN_OR_RETURN(const std::uint64_t request_id, submit_request(log, options));
  const Deadline deadline = make_deadline(options.timeout_s * 1s + kReportDelay);
  Reports reports;
  Deadline next_progress_at = make_deadline(kRecallProgressInterval);
  for (bool is_finished = false; !is_finished && Clock::now() < deadline;) {
    if (Clock::now() >= next_progress_at) {
      print_sample_counts(reports, deadline);
      next_progress_at = make_deadline(kRecallProgressInterval);
    }
    std::this_thread::sleep_for(kRecallPollInterval);
    const Result<pb::ClusterStatus> cluster = log.get_cluster_status(deadline);
    is_finished = cluster.ok() && collect_reports(*cluster, request_id, reports);
  }
  PerTier<summary::RecallSummary> tiers;
  for (const Tier tier : kTiers) {
    if (reports[tier].empty()) {
      return make_error(StatusCode::kUnavailable, "no gateway measured recall within timeout_s={}",
                        options.timeout_s);
    }
    tiers[tier] = summarize_reports(reports, tier);
    if (tiers[tier].sample_count == 0 && !tiers[tier].last_error.empty()) {
      return make_error(StatusCode::kUnavailable, "all {} samples of the {} tier failed: {}",
                        tiers[tier].dropped_count, get_tier_name(tier), tiers[tier].last_error);
    }
  }
  return tiers;
}

std::string format_recall_text(const PerTier<summary::RecallSummary>& tiers) {
  Table table = {{"TIER", "RECALL@10", "STANDARD_ERROR", "BEST_MATCH_MISSED", "STANDARD_ERROR",
                  "QUERIES", "STORED_IMAGES", "DROPPED"}};
  std::string warnings;
  for (const Tier tier : kTiers) {
    const summary::RecallSummary& summary = tiers[tier];
    if (summary.is_best_match_miss_rate_high()) {
      warnings += fmt::format(
          "Warning: the {} tier misses the best match too often: expected at most {}.\n",
          get_tier_name(tier), summary.get_max_best_match_miss_rate());
    }
    table.push_back({get_tier_name(tier), format_figure(summary.recall, "-"),
                     format_figure(summary.standard_error, "-"),
                     format_figure(summary.best_match_miss_rate, "-"),
                     format_figure(summary.best_match_miss_rate_error, "-"),
                     std::to_string(summary.query_sample_count),
                     std::to_string(summary.sample_count - summary.query_sample_count),
                     std::to_string(summary.dropped_count)});
  }
  return format_table(table) + warnings;
}

std::string format_recall_json(const PerTier<summary::RecallSummary>& tiers) {
  std::vector<std::string> members;
  for (const Tier tier : kTiers) {
    const summary::RecallSummary& summary = tiers[tier];
    members.push_back(
        fmt::format(R"("{}":{{"recall":{},"standard_error":{},"best_match_miss_rate":{},)"
                    R"("best_match_miss_rate_standard_error":{},"is_best_match_miss_rate_high":{},)"
                    R"("sample_count":{},)"
                    R"("query_sample_count":{},"dropped_count":{}}})",
                    get_tier_name(tier), format_figure(summary.recall, "null"),
                    format_figure(summary.standard_error, "null"),
                    format_figure(summary.best_match_miss_rate, "null"),
                    format_figure(summary.best_match_miss_rate_error, "null"),
                    summary.is_best_match_miss_rate_high(), summary.sample_count,
                    summary.query_sample_count, summary.dropped_count));
  }
  return fmt::format("{{{}}}\n", fmt::join(members, ","));
}

}  // namespace kestrel::admin
