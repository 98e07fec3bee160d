#include <map>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/time_bounds.h"
#include "cluster/summary/cluster_summary.h"
#include "cluster/summary/health.h"
#include "cluster/summary/recall_summary.h"
#include "roles/gateway/api_values.h"
#include "roles/gateway/drain.h"
#include "roles/gateway/endpoints.h"

namespace kestrel::gateway {
namespace {

void write_node(const pb::NodeStatus& node, http::JsonWriter& writer) {
  const pb::SegmentStatus total = summary::sum_segments(node);
  writer.begin_object();
  writer.add_key("name").add_string(node.name());
  writer.add_key("role").add_string(node.role());
  writer.add_key("address").add_string(node.address());
  writer.add_key("machine").add_string(node.machine());
  if (!node.zone().empty()) writer.add_key("zone").add_string(node.zone());
  writer.add_key("ready").add_bool(summary::is_node_ready(node));
  if (!node.version().empty()) writer.add_key("version").add_string(node.version());
  if (!node.store_error().empty()) writer.add_key("store_error").add_string(node.store_error());
  writer.add_key("heartbeat_age_ms").add_number(node.age_ms());
  writer.add_key("applied_position").add_id(node.applied_position());
  writer.add_key("cpu_seconds").add_number(node.cpu_seconds());
  writer.add_key("resident_bytes").add_number(node.resident_bytes());
  writer.add_key("index_memory_bytes").add_number(total.memory_bytes());
  writer.add_key("memory_capacity_bytes").add_number(node.memory_capacity_bytes());
  writer.add_key("disk_bytes").add_number(total.disk_bytes());
  writer.add_key("disk_free_bytes").add_number(node.disk_free_bytes());
  writer.add_key("rows").add_number(total.row_count());
  writer.add_key("segments").add_number(node.segments_size());
  writer.add_key("metrics").begin_object();
  for (const auto& [name, value] :
       std::map<std::string, double>(node.metrics().begin(), node.metrics().end())) {
    writer.add_escaped_key(name).add_number(value);
  }
  writer.end_object().end_object();
}

void write_build(const pb::Job& job, http::JsonWriter& writer) {
  writer.begin_object();
  writer.add_key("id").add_id(job.id());
  writer.add_key("kind").add_string(manifest::get_job_kind_name(job.kind()));
  writer.add_key("started_at").add_time(job.started_at_ms());
  writer.add_key("tasks").add_number(job.tasks_size());
  writer.add_key("finished_tasks").add_number(manifest::count_completed_tasks(job));
  if (const std::string error = summary::find_task_error(job); !error.empty()) {
    writer.add_key("last_error").add_string(error);
  }
  writer.end_object();
}

void write_problems(const summary::ClusterHealth& health, http::JsonWriter& writer) {
  writer.add_key("healthy").add_bool(health.problems.empty());
  writer.add_key("problems").begin_array();
  for (const summary::Problem& problem : health.problems) {
    writer.begin_object().add_key("code").add_string(problem.get_code());
    writer.add_key("message").add_string(problem.message).end_object();
  }
  writer.end_array();
}

http::Response make_log_error(const LogMonitor& log_monitor, const Status& error) {
  const summary::LogSurvey survey = log_monitor.get_survey();
  return http::make_error_response(503, "log_unavailable",
                                   survey.replicas.empty()
                                       ? get_message(error)
                                       : "the log has no leader: " + survey.format_summary());
}

void write_recall(const summary::RecallSummary& summary, http::JsonWriter& writer) {
  if (summary.sample_count == 0) return;
  writer.add_key("recall").add_number(summary.recall);
  writer.add_key("best_match_miss_rate").add_number(summary.best_match_miss_rate);
  writer.add_key("is_best_match_miss_rate_high").add_bool(summary.is_best_match_miss_rate_high());
  writer.add_key("recall_sample_count").add_number(summary.sample_count);
  writer.add_key("recall_query_sample_count").add_number(summary.query_sample_count);
}

void write_tiers(const query::Topology& topology, const pb::ClusterStatus& cluster,
                 std::uint64_t replica_count, http::JsonWriter& writer) {
  const pb::Manifest& manifest = topology.manifest;
  const query::CoverageRange ranges[] = {
      {Tier::kHot, manifest.watermark() + 1, cluster.commit_position(),
       manifest::get_min_hot_time_ms(manifest), cluster.log_time_ms()},
      {Tier::kCold, 1, manifest.watermark(), manifest.first_time_ms(),
       manifest::get_max_cold_time_ms(manifest)}};
  writer.add_key("tiers").begin_object();
  for (const query::CoverageRange& range : ranges) {
    const summary::TierSummary summary =
        summary::summarize_tier(topology.get_manifest_layout(range.tier), cluster, replica_count);
    write_range_bounds(range, writer.add_key(get_tier_name(range.tier)).begin_object());
    writer.add_key("rows").add_number(summary.row_count);
    if (range.tier == Tier::kHot)
      writer.add_key("capacity_rows").add_number(manifest.hot_capacity_rows());
    write_recall(summary::summarize_background_recall(cluster, range.tier), writer);
    writer.add_key("missing_replicas").add_number(summary.missing_replica_count).end_object();
  }
  writer.end_object().add_key("partitions").begin_object();
  for (const Tier tier : kTiers) {
    writer.add_key(get_tier_name(tier)).add_number(topology.layouts[tier].partitions.size());
  }
  writer.end_object();
}

std::string format_status(const Services& services, const query::Topology& topology,
                          const pb::ClusterStatus& cluster) {
  const pb::Manifest& manifest = topology.manifest;
  const summary::ClusterHealth health =
      summary::assess_health(cluster, manifest, services.context.cluster);
  http::JsonWriter writer;
  write_problems(health, writer.begin_object());
  writer.add_key("commit_position").add_id(cluster.commit_position());
  writer.add_key("watermark").add_id(manifest.watermark());
  writer.add_key("first_position").add_id(manifest.unused_position_count() + 1);
  writer.add_key("evicted_position").add_id(manifest::get_evicted_position(manifest));
  writer.add_key("log_leader").add_string(cluster.leader_name());
  writer.add_key("controller").add_string(manifest.controller());
  writer.add_key("pending_builds").add_number(manifest::count_pending_builds(manifest));
  writer.add_key("manifest_version").add_id(manifest.version());
  write_tiers(topology, cluster, services.context.cluster.settings.partition_replicas, writer);
  write_erasure_progress(services, {manifest, cluster, health.nodes}, writer.add_key("erasures"));
  writer.add_key("builds").begin_array();
  for (const pb::Job& job : manifest.jobs()) write_build(job, writer);
  writer.end_array().add_key("nodes").begin_array();
  for (const pb::NodeStatus& node : health.nodes) write_node(node, writer);
  writer.end_array().add_key("gateway").begin_object();
  writer.add_key("name").add_string(services.context.node.name);
  writer.add_key("ready").add_bool(services.cluster.is_ready());
  writer.add_key("applied_position").add_id(services.cluster.get_applied_position());
  return writer.end_object().end_object().take_text();
}

}  // namespace

void handle_get_status(const Call& call) { call.worker->reports.status.add_call(call); }

// Waits for the leader's commit position, so that pending_builds counts a request that another
// gateway has acknowledged.
http::Response render_status(const Services& services, Deadline deadline) {
  const Result<pb::ClusterStatus> cluster = services.log.get_cluster_status(deadline);
  if (!cluster.ok()) return make_log_error(services.log_monitor, cluster.status());
  if (!services.cluster.wait_for_position(cluster->commit_position(), deadline)) {
    return http::make_error_response(
        503, "position_not_reached",
        fmt::format("the gateway has not applied commit_position={}", cluster->commit_position()));
  }
  return {.body = format_status(services, *services.cluster.get_topology(), *cluster)};
}

void handle_get_liveness(const Call& call) { call.send_response({.body = R"({"live":true})"}); }

void handle_get_readiness(const Call& call) {
  const query::ReadCoordinator& coordinator = call.worker->reads.get_coordinator();
  const Services& services = call.worker->services;
  if (is_draining(coordinator.get_topology(), services.context.node.name))
    return call.send_error(503, "draining", "the gateway is draining");
  if (!coordinator.is_ready(read_clocks())) {
    return call.send_error(503, "visibility_unconfirmed",
                           "the gateway cannot confirm its visibility state");
  }
  if (services.reach_monitor.is_isolated())
    return call.send_error(503, "incomplete_coverage",
                           "another gateway reaches more nodes in time");
  if (coordinator.is_connecting(Clock::now())) {
    return call.send_error(503, "incomplete_coverage", "the gateway is connecting to search nodes");
  }
  call.send_response({.body = R"({"ready":true})"});
}

}  // namespace kestrel::gateway
