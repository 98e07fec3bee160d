#include "tools/admin/status_report.h"

#include <absl/strings/str_join.h>
#include <google/protobuf/struct.pb.h>
#include <google/protobuf/util/json_util.h>

#include "cluster/manifest/job_phase.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/summary/cluster_summary.h"
#include "cluster/summary/erasure_summary.h"
#include "cluster/summary/health.h"
#include "cluster/summary/zone_balance.h"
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

std::string format_node_state(const pb::NodeStatus& node, const pb::ClusterStatus& cluster,
                              const pb::Manifest& manifest) {
  std::string state = summary::is_node_ready(node) ? "ready" : "starting";
  if (node.incarnation() == 0) {
    state = "silent";
  } else if (summary::is_node_silent(node)) {
    state = fmt::format("silent {} s", node.age_ms() / 1000);
  } else if (node.is_refused()) {
    state = "refused";
  }
  const auto member = std::ranges::find(cluster.members(), node.name(), &pb::LogMember::name);
  if (member != cluster.members().end() && !member->is_voter()) state += ", not voting";
  if (manifest::contains_name(manifest.draining_nodes(), node.name())) state += ", draining";
  return state;
}

std::string format_nodes(const summary::ClusterHealth& health, const pb::ClusterStatus& cluster,
                         const pb::Manifest& manifest) {
  Table table = {
      {"NODE", "ROLE", "ADDRESS", "STATE", "VERSION", "APPLIED", "SEGMENTS", "ROWS", "MEMORY_MB"}};
  const bool has_zones = summary::has_zones(health.nodes);
  if (has_zones) table[0].emplace_back("ZONE");
  for (const pb::NodeStatus& node : health.nodes) {
    const auto ready_count = std::ranges::count_if(node.segments(), &pb::SegmentStatus::is_ready);
    const bool has_segments = !node.segments().empty();
    table.push_back(
        {node.name(), node.role(), node.address(), format_node_state(node, cluster, manifest),
         node.version().empty() ? "-" : node.version(), to_string(node.applied_position()),
         has_segments ? fmt::format("{}/{}", ready_count, node.segments_size()) : "-",
         has_segments ? to_string(summary::sum_segments(node).row_count()) : "-",
         fmt::format("{}/{}", node.resident_bytes() >> 20, node.memory_capacity_bytes() >> 20)});
    if (has_zones) table.back().push_back(node.zone().empty() ? "-" : node.zone());
  }
  return format_table(table);
}

std::string format_job_state(const pb::Job& job) {
  const manifest::JobPhase phase = manifest::get_job_phase(job);
  if (phase == manifest::JobPhase::kWritingFiles)
    return "waiting for `kestrel import` to write row files";
  if (phase == manifest::JobPhase::kLoading) return "loading";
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

std::string format_erasure(const summary::ErasureView& view) {
  const LogPosition position = view.manifest.erasure().batch_position();
  Table table = {{"ERASURE", "REMAINING"}};
  for (const std::string& part : summary::list_remaining_copies(view, position))
    table.push_back({to_string(position), part});
  return format_table(table);
}

std::string format_problems(const summary::ClusterHealth& health) {
  Table table = {{"PROBLEM", "DETAILS"}};
  for (const summary::Problem& problem : health.problems) {
    table.push_back({std::string(problem.get_code()), problem.message});
  }
  return format_table(table);
}

google::protobuf::ListValue convert_problems(const summary::ClusterHealth& health) {
  google::protobuf::ListValue list;
  for (const summary::Problem& problem : health.problems) {
    auto& fields = *list.add_values()->mutable_struct_value()->mutable_fields();
    fields["code"].set_string_value(std::string(problem.get_code()));
    fields["message"].set_string_value(problem.message);
  }
  return list;
}

std::string convert_to_json(const google::protobuf::Message& message, bool prints_defaults = true) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = prints_defaults;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  KESTREL_CHECK(status.ok(), "{}", status.ToString());
  return json;
}

}  // namespace

std::string format_status_text(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                               const config::ClusterConfig& config) {
  const summary::ClusterHealth health = summary::assess_health(cluster, manifest, config);
  const Table summary = {
      {"Health:", health.problems.empty() ? "healthy" : "degraded"},
      {"Log leader:", cluster.leader_name()},
      {"Commit position:", to_string(cluster.commit_position())},
      {"Controller:", manifest.version() == 0 ? "none has started" : manifest.controller()},
      {"Watermark:",
       fmt::format("{} ({})", manifest.watermark(), format_time(manifest.watermark_time_ms()))},
      {"Hot capacity:", fmt::format("{} rows", manifest.hot_capacity_rows())},
      {"Partition limit:", fmt::format("{} rows hot, {} cold", manifest.partition_max_rows(),
                                       manifest::get_partition_max_rows(manifest, Tier::kCold))},
      {"Pending builds:", to_string(manifest::count_pending_builds(manifest))}};
  std::string text =
      fmt::format("{}\n{}\n{}", format_table(summary),
                  format_tiers(cluster, manifest, config.settings.partition_replicas),
                  format_nodes(health, cluster, manifest));
  if (!manifest.jobs().empty()) text += '\n' + format_jobs(cluster, manifest);
  if (manifest.erasure().batch_position() > manifest.erasure().done_position())
    text += '\n' + format_erasure({manifest, cluster, health.nodes});
  if (!health.problems.empty()) text += '\n' + format_problems(health);
  return text;
}

std::string format_status_json(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                               const config::ClusterConfig& config) {
  const summary::ClusterHealth health = summary::assess_health(cluster, manifest, config);
  pb::ClusterStatus members = cluster;
  members.mutable_nodes()->Assign(health.nodes.begin(), health.nodes.end());
  pb::Manifest reduced = manifest;
  for (const Tier tier : kTiers) {
    manifest::get_mutable_layout(reduced, tier).clear_routing();
    for (pb::Job& job : *reduced.mutable_jobs()) {
      manifest::get_mutable_staged_layout(job, tier).clear_routing();
    }
  }
  for (pb::ApiKey& key : *reduced.mutable_api_keys()) key.clear_sha256();
  return fmt::format("{{\"healthy\":{},\"problems\":{},\"cluster\":{},\"manifest\":{}}}\n",
                     health.problems.empty(),
                     convert_to_json(convert_problems(health), /*prints_defaults=*/false),
                     convert_to_json(members), convert_to_json(reduced));
}

std::string format_log_survey(const summary::LogSurvey& survey) {
  Table table = {{"LOG_REPLICA", "ADDRESS", "STATE", "TERM", "APPLIED"}};
  for (const summary::SurveyedReplica& replica : survey.replicas) {
    const auto& description = replica.description;
    table.push_back({replica.name, replica.address, std::string(replica.get_state()),
                     description ? to_string(description->term()) : "-",
                     description ? to_string(description->applied_position()) : "-"});
  }
  return format_table(table);
}

}  // namespace kestrel::admin
