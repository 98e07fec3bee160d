#include <absl/strings/ascii.h>
#include <prometheus/text_serializer.h>

#include "cluster/manifest/erasure.h"
#include "cluster/manifest/requests.h"
#include "cluster/summary/cluster_summary.h"
#include "cluster/summary/health.h"
#include "cluster/summary/recall_summary.h"
#include "roles/gateway/endpoints.h"

namespace kestrel::gateway {
namespace {

using prometheus::MetricFamily;
using Labels = std::vector<prometheus::ClientMetric::Label>;

struct Exposition {
  // A name that ends in "_total" is a counter, and any other a gauge.
  void add_sample(const std::string& name, double value, const std::string& help,
                  const Labels& labels = {}) {
    const std::string full_name = "kestrel_" + name;
    auto family = std::ranges::find(families, full_name, &MetricFamily::name);
    if (family == families.end()) {
      using enum prometheus::MetricType;
      family =
          families.insert(family, {full_name, help, name.ends_with("_total") ? Counter : Gauge});
    }
    family->metric.push_back({.label = labels, .counter = {value}, .gauge = {value}});
  }

  std::vector<MetricFamily> families;
};

void add_gateway_samples(const ClusterState& state, Exposition& output) {
  const std::int64_t staleness_ms = state.get_staleness_ms();
  output.add_sample("gateway_ready", state.is_ready(),
                    "1 if this gateway can confirm its visibility state.");
  output.add_sample("gateway_staleness_seconds",
                    staleness_ms == INT64_MAX ? INFINITY : staleness_ms / 1000.0,
                    "Age of the newest log confirmation that this gateway has applied.");
}

void add_id_filter_samples(const query::IdDirectory::Usage& usage, Exposition& output) {
  output.add_sample("gateway_id_filter_bytes", usage.memory_bytes,
                    "Memory of the filters that locate image and product IDs.");
  output.add_sample("gateway_missing_id_filters", usage.missing_filter_count,
                    "Hot partitions and cold segments that every lookup must ask.");
}

void add_manifest_samples(const pb::Manifest& manifest, std::uint64_t uploaded_image_count,
                          Exposition& output) {
  const TimeMs now_ms = get_wall_time_ms();
  TimeMs oldest_start_ms = now_ms;
  for (const pb::Job& job : manifest.jobs())
    oldest_start_ms = std::min(oldest_start_ms, job.started_at_ms());
  const std::uint64_t limit = manifest.upload_limit();
  output.add_sample("watermark_position", manifest.watermark(), "Last position of the cold tier.");
  output.add_sample("pending_builds", manifest::count_pending_builds(manifest),
                    "Running and queued builds.");
  output.add_sample("oldest_build_age_seconds", (now_ms - oldest_start_ms) / 1000.0,
                    "Age of the oldest running build.");
  const TimeMs backup_time_ms = manifest.last_backup_time_ms();
  output.add_sample(
      "last_backup_age_seconds",
      backup_time_ms == 0 ? -1 : std::max<TimeMs>(now_ms - backup_time_ms, 0) / 1000.0,
      "Age of the newest backup, or -1 before the first.");
  output.add_sample("hot_capacity_images", manifest.hot_capacity_rows(),
                    "Images that the hot tier can hold.");
  output.add_sample("hot_headroom_images", limit - std::min(limit, uploaded_image_count),
                    "Images that can be uploaded before uploads get 429.");
}

void add_erasure_samples(const pb::Manifest& manifest, const log_client::ErasureRequests& requests,
                         Exposition& output) {
  const auto oldest = log_client::find_next_erasure(requests, manifest.erasure().done_position());
  const TimeMs age_ms = oldest == requests.end() ? 0 : get_wall_time_ms() - oldest->time_ms();
  output.add_sample("oldest_erasure_age_seconds", std::max<TimeMs>(age_ms, 0) / 1000.0,
                    "Age of the oldest erasure that is not done, or 0.");
  output.add_sample("erasure_batch_interval_seconds",
                    manifest::compute_batch_interval_ms(manifest) / 1000.0,
                    "Least time between two batches of erasures.");
}

void add_node_samples(const pb::NodeStatus& node, Exposition& output) {
  const Labels labels = {{"node", node.name()}, {"role", node.role()}};
  const auto add_sample = [&](const std::string& name, double value, const std::string& help) {
    output.add_sample("node_" + name, value, help, labels);
  };
  add_sample("ready", summary::is_node_ready(node), "1 if a recent heartbeat reported readiness.");
  add_sample("heartbeat_age_seconds", node.age_ms() / 1000.0, "Age of the last heartbeat.");
  if (node.incarnation() == 0) return;  // No heartbeat.
  output.add_sample("node_info", 1, "The node's release.",
                    {{"node", node.name()}, {"role", node.role()}, {"version", node.version()}});
  add_sample("store_error", !node.store_error().empty(), "1 if it cannot use the object store.");
  add_sample("applied_position", node.applied_position(), "Last log position applied.");
  add_sample("cpu_seconds_total", node.cpu_seconds(), "CPU time of the process.");
  add_sample("resident_bytes", node.resident_bytes(), "Resident memory.");
  add_sample("memory_capacity_bytes", node.memory_capacity_bytes(), "Memory budget.");
  add_sample("disk_free_bytes", node.disk_free_bytes(), "Free space in the data directory.");
  add_sample("rows", summary::sum_segments(node).row_count(), "Rows held, masked rows included.");
  for (const auto& [key, value] : node.metrics()) {
    std::string name = node.role() + "_" + key;
    std::ranges::replace_if(name, std::not_fn(absl::ascii_isalnum), '_');
    add_sample(name, value, "Reported in the node's heartbeat.");
  }
}

void add_health_samples(const summary::ClusterHealth& health, Exposition& output) {
  for (const std::string_view code : summary::kProblemCodes) {
    output.add_sample("problems",
                      std::ranges::count(health.problems, code, &summary::Problem::get_code),
                      "Problems that /v1/status lists.", {{"code", std::string(code)}});
  }
  for (const std::string_view role : config::kRoleNames) {
    const Labels labels = {{"role", std::string(role)}};
    output.add_sample("role_nodes", std::ranges::count(health.nodes, role, &pb::NodeStatus::role),
                      "Members.", labels);
    output.add_sample("role_ready_nodes", health.count_ready_nodes(role), "Ready members.", labels);
  }
}

void add_log_survey_samples(const summary::LogSurvey& survey, Exposition& output) {
  for (const summary::SurveyedReplica& replica : survey.replicas) {
    output.add_sample("log_replica_state", 1, "A replica's state while the log has no leader.",
                      {{"node", replica.name}, {"state", std::string(replica.get_state())}});
  }
  for (const std::string& name : survey.list_awaited_members()) {
    output.add_sample("log_awaited_member", 1, "A silent replica that recovery waits for.",
                      {{"node", name}});
  }
}

void add_recall_samples(const summary::RecallSummary& summary, const Labels& labels,
                        Exposition& output) {
  output.add_sample("search_recall_samples", summary.sample_count,
                    "Samples behind kestrel_search_recall.", labels);
  output.add_sample("search_recall_dropped_samples_total", summary.dropped_count,
                    "Samples of recall that failed.", labels);
  if (summary.sample_count == 0) return;
  output.add_sample("search_recall", summary.recall,
                    "Recall@10 of sampled searches, against an exact search.", labels);
  output.add_sample("search_recall_standard_error", summary.standard_error,
                    "Standard error of kestrel_search_recall.", labels);
  output.add_sample("search_best_match_miss_ratio", summary.best_match_miss_rate,
                    "Share of sampled searches whose answer lacks the nearest product.", labels);
  output.add_sample("search_best_match_miss_ratio_standard_error",
                    summary.best_match_miss_rate_error,
                    "Standard error of kestrel_search_best_match_miss_ratio.", labels);
  output.add_sample("search_best_match_miss_ratio_high", summary.is_best_match_miss_rate_high(),
                    "1 if that share exceeds its limit by a standard error.", labels);
}

// Returns true if the cluster is healthy.
bool add_cluster_samples(const pb::ClusterStatus& cluster, const query::Topology& topology,
                         const Services& services, Exposition& output) {
  const config::ClusterConfig& config = services.context.cluster;
  const query::PositionHistory history = services.cluster.copy_history();
  const Clock::time_point now = Clock::now();
  const std::uint64_t replica_count = config.settings.partition_replicas;
  const summary::ClusterHealth health = summary::assess_health(cluster, topology.manifest, config);
  add_health_samples(health, output);
  output.add_sample("commit_position", cluster.commit_position(), "Last committed log position.");
  for (const Tier tier : kTiers) {
    const summary::TierSummary summary =
        summary::summarize_tier(topology.get_manifest_layout(tier), cluster, replica_count);
    const Labels labels = {{"tier", std::string(get_tier_name(tier))}};
    output.add_sample("tier_rows", summary.row_count, "Unmasked rows.", labels);
    output.add_sample("partitions", topology.layouts[tier].partitions.size(), "Partitions.",
                      labels);
    output.add_sample("missing_replicas", summary.missing_replica_count,
                      "Configured replicas that are not ready.", labels);
    output.add_sample("unavailable_partitions", summary.unavailable_partition_count,
                      "Partitions without a ready replica.", labels);
    add_recall_samples(summary::summarize_background_recall(cluster, tier), labels, output);
  }
  for (const pb::NodeStatus& node : health.nodes) {
    add_node_samples(node, output);
    if (node.applied_position() == 0 || node.role() == "builder" || node.role() == "controller")
      continue;
    const auto reported_at = now - std::chrono::milliseconds(node.age_ms());
    const std::chrono::duration<double> lag = history.get_lag(node.applied_position(), reported_at);
    output.add_sample("node_lag_seconds", std::max(lag.count(), 0.0),
                      "Time by which the node trailed this gateway; a lower bound above 4.",
                      {{"node", node.name()}, {"role", node.role()}});
  }
  return health.problems.empty();
}

}  // namespace

void handle_get_metrics(const Call& call) { call.worker->reports.metrics.add_call(call); }

http::Response render_metrics(const Services& services, Deadline deadline) {
  const Result<pb::ClusterStatus> cluster = services.log.get_cluster_status(deadline);
  Exposition output{RequestMetrics::collect_families(services.loop_metrics)};
  add_gateway_samples(services.cluster, output);
  add_id_filter_samples(services.cluster.id_directory.get_usage(), output);
  output.add_sample("log_reachable", cluster.ok(),
                    "1 if a log leader answered during this scrape.");
  if (!cluster.ok()) add_log_survey_samples(services.log_monitor.get_survey(), output);
  bool is_healthy = false;
  if (const auto topology = services.cluster.get_topology()) {
    add_manifest_samples(topology->manifest, services.cluster.get_uploaded_image_count(), output);
    add_erasure_samples(topology->manifest, *services.cluster.get_erasures(), output);
    is_healthy = cluster.ok() && add_cluster_samples(*cluster, *topology, services, output);
  }
  output.add_sample("healthy", is_healthy, "1 if /v1/status lists no problem.");
  return {.body = prometheus::TextSerializer().Serialize(output.families),
          .content_type = "text/plain; version=0.0.4; charset=utf-8"};
}

}  // namespace kestrel::gateway
