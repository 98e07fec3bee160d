#include "tools/admin/status_report.h"

#include <absl/strings/str_join.h>
#include <google/protobuf/util/json_util.h>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/summary/cluster_summary.h"
#include "tools/admin/text_format.h"

namespace kestrel::admin {
namespace {

using std::to_string;

std::string format_tiers(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                         std::uint64_t replica_count) {
  Table table = {{"TIER", "PARTITIONS", "ROWS", "MISSING_REPLICAS", "UNAVAILABLE_PARTITIONS"}};
  for (const Tier tier : kTiers) {
    const pb::TierLayout& layout = manifest::get_layout(manifest, tier);
    const summary::TierSummary summary = summary::summarize_tier(layout, cluster, replica_count);
    table.push_back({get_tier_name(tier), to_string(layout.partitions_size()),
                     to_string(summary.row_count), to_string(summary.missing_replica_count),
                     to_string(summary.unavailable_partition_count)});
  }
  return format_table(table);
}

std::string format_node_state(const pb::NodeStatus& node, const pb::Manifest& manifest) {
  constexpr std::uint64_t kSilentAgeMs = 2000;
  std::string state = summary::is_node_ready(node) ? "ready" : "starting";
  if (node.incarnation() == 0) {
    state = "silent";
  } else if (node.age_ms() >= kSilentAgeMs) {
    state = fmt::format("silent {} s", node.age_ms() / 1000);
  }
  if (manifest::contains_name(manifest.draining_nodes(), node.name())) state += ", draining";
  return state;
}

std::string format_nodes(const pb::ClusterStatus& cluster, const pb::Manifest& manifest) {
  Table table = {{"NODE", "ROLE", "ADDRESS", "STATE", "APPLIED", "SEGMENTS", "ROWS", "MEMORY_MB"}};
  for (const pb::NodeStatus& node : summary::list_nodes(cluster, manifest)) {
    const auto ready_count = std::ranges::count_if(node.segments(), &pb::SegmentStatus::is_ready);
    const bool has_segments = !node.segments().empty();
    table.push_back(
        {node.name(), node.role(), node.address(), format_node_state(node, manifest),
         to_string(node.applied_position()),
         has_segments ? fmt::format("{}/{}", ready_count, node.segments_size()) : "-",
         has_segments ? to_string(summary::sum_segments(node).row_count()) : "-",
         fmt::format("{}/{}", node.resident_bytes() >> 20, node.memory_capacity_bytes() >> 20)});
  }
  return format_table(table);
}

std::string format_job_state(const pb::Job& job) {
  if (job.tasks().empty()) return "waiting for `kestrel import` to write row files";
  if (manifest::count_completed_tasks(job) == static_cast<std::size_t>(job.tasks_size()))
    return "loading";
  std::set<std::string> builders;
  std::string error;
  for (const pb::Task& task : job.tasks()) {
    if (task.attempt_id() != 0) builders.insert(task.builder());
    if (!task.last_error().empty()) error = "; last error: " + task.last_error();
  }
  return (builders.empty() ? "waiting for a builder" : "on " + absl::StrJoin(builders, ",")) +
         error;
}

std::string format_jobs(const pb::ClusterStatus& cluster, const pb::Manifest& manifest) {
  Table table = {{"JOB", "KIND", "AGE_S", "TASKS", "STATE"}};
  for (const pb::Job& job : manifest.jobs()) {
    table.push_back({to_string(job.id()), manifest::get_job_kind_name(job.kind()),
                     to_string((cluster.log_time_ms() - job.started_at_ms()) / 1000),
                     fmt::format("{}/{}", manifest::count_completed_tasks(job), job.tasks_size()),
                     format_job_state(job)});
  }
  return format_table(table);
}

std::string convert_to_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  KESTREL_CHECK(status.ok(), "{}", status.ToString());
  return json;
}

}  // namespace

std::string format_status_text(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                               std::uint64_t replica_count) {
  const Table summary = {
      {"Log leader:", cluster.leader_name()},
      {"Commit position:", to_string(cluster.commit_position())},
      {"Controller:", manifest.version() == 0 ? "none has started" : manifest.controller()},
      {"Watermark:",
       fmt::format("{} ({})", manifest.watermark(), format_time(manifest.watermark_time_ms()))},
      {"Hot capacity:", fmt::format("{} rows", manifest.hot_capacity_rows())},
      {"Partition limit:", fmt::format("{} rows", manifest.partition_max_rows())},
      {"Pending builds:", to_string(manifest::count_pending_builds(manifest))}};
  std::string text =
      fmt::format("{}\n{}\n{}", format_table(summary),
                  format_tiers(cluster, manifest, replica_count), format_nodes(cluster, manifest));
  if (!manifest.jobs().empty()) text += '\n' + format_jobs(cluster, manifest);
  return text;
}

std::string format_status_json(const pb::ClusterStatus& cluster, const pb::Manifest& manifest) {
  pb::Manifest reduced = manifest;
  for (const Tier tier : kTiers) {
    manifest::get_mutable_layout(reduced, tier).clear_routing();
    for (pb::Job& job : *reduced.mutable_jobs()) {
      manifest::get_mutable_staged_layout(job, tier).clear_routing();
    }
  }
  for (pb::ApiKey& key : *reduced.mutable_api_keys()) key.clear_sha256();
  return fmt::format("{{\"cluster\":{},\"manifest\":{}}}\n", convert_to_json(cluster),
                     convert_to_json(reduced));
}

std::string format_log_replicas(log_client::LogClient& client,
                                const config::ClusterConfig& cluster) {
  Table table = {{"LOG_REPLICA", "ADDRESS", "STATE"}};
  for (const config::NodeConfig& node : cluster.nodes) {
    if (node.role != config::Role::kLog) continue;
    const auto replica =
        client.describe_replica(node.address, make_deadline(std::chrono::seconds(1)));
    std::string state = "unreachable";
    if (replica.ok()) {
      state = fmt::format("{} term={} applied_position={}",
                          replica->is_recovering() ? "recovering" : "running", replica->term(),
                          replica->applied_position());
    }
    table.push_back({node.name, node.address, state});
  }
  return format_table(table);
}

}  // namespace kestrel::admin
