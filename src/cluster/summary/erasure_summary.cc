#include "cluster/summary/erasure_summary.h"

#include "base/tier.h"
#include "cluster/config/cluster_config.h"
#include "cluster/manifest/erasure.h"
#include "cluster/manifest/expiry.h"
#include "cluster/manifest/job_phase.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::summary {
namespace {

bool stores_files(const pb::NodeStatus& node) {
  return node.role() != config::get_role_name(config::Role::kGateway) &&
         node.role() != config::get_role_name(config::Role::kController);
}

void append_texts(std::vector<std::string> texts, std::vector<std::string>& output) {
  std::ranges::move(texts, std::back_inserter(output));
}

void append_pins(const pb::Manifest& manifest, std::vector<std::string>& parts) {
  for (const pb::Pin& pin : manifest.pins())
    parts.push_back(fmt::format("command {}: it is reading the cluster", pin.name()));
}

}  // namespace

std::vector<std::string> list_unrebuilt_parts(const pb::Manifest& manifest, LogPosition position) {
  std::vector<std::string> parts;
  for (const Tier tier : kTiers) {
    const auto& partitions = manifest::get_layout(manifest, tier).partitions();
    const auto count = std::ranges::count_if(partitions, [&](const pb::Partition& partition) {
      return manifest::find_replay_position(partition) < position;
    });
    if (count == 0) continue;
    parts.push_back(fmt::format("{} tier: {} of {} partitions await a rebuild", get_tier_name(tier),
                                count, partitions.size()));
  }
  if (manifest.has_import_preparation() || manifest.has_pending_import())
    parts.emplace_back("import: its files may hold the data until it commits or is aborted");
  for (const pb::Job& job : manifest.jobs()) {
    if (manifest::reflects_position(job, position)) continue;
    // The lines above stand for the rebuilds themselves.
    if (const std::string error = find_task_error(job); !error.empty()) {
      parts.push_back(fmt::format("build {}: {}", job.id(), error));
    } else if (parts.empty()) {
      parts.push_back(fmt::format("build {}: this {} began before the rebuilds ended", job.id(),
                                  manifest::get_job_kind_name(job.kind())));
    }
  }
  // A backup or export may read the log at a position that precedes the erasure.
  append_pins(manifest, parts);
  return parts;
}

std::vector<std::string> list_unpurged_nodes(const ErasureView& view, LogPosition position) {
  std::vector<std::string> parts;
  for (const pb::NodeStatus& node : view.nodes) {
    const pb::ErasureReport& report = node.file_erasure();
    if (!stores_files(node) || report.position() >= position) continue;
    const char* reason =
        is_node_silent(node) ? "it does not answer; start or remove it" : "it has older files";
    parts.push_back(fmt::format(
        "node {}: {}", node.name(),
        is_node_silent(node) || report.remaining().empty() ? reason : report.remaining()));
  }
  return parts;
}

std::vector<std::string> list_unpurged_objects(const ErasureView& view, LogPosition position) {
  std::vector<std::string> parts;
  const auto check_report = [&](std::string_view prefix, const std::string& node_name) {
    const auto node = std::ranges::find(view.nodes, node_name, &pb::NodeStatus::name);
    const pb::ErasureReport report =
        node == view.nodes.end() ? pb::ErasureReport() : node->store_erasure();
    if (report.position() >= position) return;
    parts.push_back(fmt::format("object store, {}: {}", prefix,
                                report.remaining().empty()
                                    ? "a last check follows those of the nodes"
                                    : report.remaining()));
  };
  check_report("log/", view.cluster.leader_name());
  check_report(manifest::kBuildKeyPrefix, view.manifest.controller());
  append_pins(view.manifest, parts);
  return parts;
}

std::vector<std::string> list_remaining_copies(const ErasureView& view, LogPosition position) {
  const pb::ErasureProgress& progress = view.manifest.erasure();
  std::vector<std::string> parts;
  if (position <= progress.done_position()) return parts;
  if (position > progress.rebuilt_position()) {
    parts = list_unrebuilt_parts(view.manifest, position);
    parts.emplace_back("log: its records are redacted after the rebuilds");
    std::vector<pb::NodeStatus> silent_nodes;
    std::ranges::copy_if(view.nodes, std::back_inserter(silent_nodes), is_node_silent);
    append_texts(list_unpurged_nodes({view.manifest, view.cluster, silent_nodes}, position), parts);
    return parts;
  }
  parts = list_unpurged_nodes(view, position);
  append_texts(list_unpurged_objects(view, position), parts);
  if (parts.empty()) parts.emplace_back("controller: it has yet to confirm the erasure");
  return parts;
}

}  // namespace kestrel::summary
