#include "tools/admin/text_format.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>
#include <map>
#include <set>

namespace kestrel::admin {

std::string format_table(const Table& table) {
  std::vector<std::size_t> widths(table.at(0).size());
  for (const auto& row : table) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row.at(column).size());
    }
  }
  std::string text;
  for (const auto& row : table) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

std::string format_time(TimeMs time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
}

std::string format_node_files(const config::ClusterConfig& cluster, const Path& config_path,
                              std::string_view node_name) {
  const bool is_placeholder = !cluster.find_node(node_name).ok();
  std::map<std::string, std::set<std::string_view>> roles_by_file;
  for (const config::NodeConfig& node : cluster.nodes) {
    const Path path = node.settings.store_credentials_file;
    if (path.empty() || node.role == config::Role::kGateway) continue;
    if (is_placeholder || node.name == node_name) {
      roles_by_file[path.lexically_proximate(cluster.directory)].insert(
          config::get_role_name(node.role));
    }
  }
  std::string text = config_path.filename();
  for (const auto& [file, roles] : roles_by_file) {
    text += ", " + file;
    if (!is_placeholder) continue;
    text += roles_by_file.size() == 1
                ? " (not for gateways)"
                : fmt::format(" (only for {} nodes)", fmt::join(roles, " and "));
  }
  return fmt::format("{}, tls/ca.crt and tls/{}.*", text, node_name);
}

}  // namespace kestrel::admin
