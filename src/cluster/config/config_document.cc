#include "cluster/config/config_document.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cluster/config/host_sharing.h"
#include "io/rpc/address.h"
#include "io/store/object_store.h"

namespace kestrel::config {
namespace {

constexpr std::size_t kMaxZoneSize = 128;

using NodeView = toml::node_view<const toml::node>;

constexpr std::string_view kPositiveSettingKeys[] = {
    "controller.node_timeout_s", "gateway.max_connections", "log.chunk_kb",
    "partition.replicas",        "search.effort",           "search.queue_limit"};

// Settings of the previous release, which shares its file with this one during an upgrade.
constexpr std::string_view kIgnoredSettingKeys[] = {"gateway.max_batch_interval_ms",
                                                    "search.parallel_tiers"};

Status make_field_error(std::string_view field, std::string_view problem) {
  return make_error(StatusCode::kInvalidArgument, "'{}' {}", field, problem);
}

template <typename T>
Status read_value(NodeView node, std::string_view field, T& output) {
  std::optional<T> value;
  std::string_view expected;
  if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, std::string>) {
    value = node.value_exact<T>();
    expected = std::is_same_v<T, bool> ? "must be true or false" : "must be a string";
  } else {
    // Larger values overflow when they are converted to bytes or nanoseconds.
    const double number = node.value_or(-1.0);
    if (node.is_number() && number >= 0 && number <= (std::is_integral_v<T> ? 1e12 : 1e9)) {
      value = node.value<T>();
    }
    expected = std::is_integral_v<T> ? "must be an integer in [0, 10^12]"
                                     : "must be a number in [0, 10^9]";
  }
  if (!value) return make_field_error(field, node ? expected : "is required");
  output = *value;
  return {};
}

Status check_keys(NodeView node, std::string_view field, const std::set<std::string_view>& keys) {
  if (!node) return {};
  if (!node.is_table()) return make_field_error(field, "must be a table");
  for (const auto& [key, value] : *node.as_table()) {
    if (keys.contains(key.str())) continue;
    return make_error(StatusCode::kInvalidArgument, "unknown key '{}' in {}; valid keys: {}",
                      key.str(), field, fmt::join(keys, ", "));
  }
  return {};
}

// Applies the value or the nested tables at the dotted `key`.
Status read_settings(NodeView node, const std::string& key, Settings& settings) {
  if (!node) return {};
  if (node.is_table()) {
    for (const auto& [name, value] : *node.as_table()) {
      const std::string child_key = fmt::format("{}{}{}", key, key.empty() ? "" : ".", name.str());
      RETURN_IF_ERROR(read_settings(NodeView(value), child_key, settings));
    }
    return {};
  }
  if (std::ranges::count(kIgnoredSettingKeys, key) > 0) return {};
  std::optional<Status> status;
  std::vector<std::string_view> valid_keys;
  settings.visit_fields([&](std::string_view field_key, auto& field) {
    valid_keys.push_back(field_key);
    if (field_key == key) status = read_value(node, key, field);
  });
  if (status) return *status;
  return make_error(StatusCode::kInvalidArgument, "unknown setting '{}'; valid settings: {}", key,
                    fmt::join(valid_keys, ", "));
}

// Replaces machine-dependent defaults, resolves paths and checks ranges.
Status resolve_settings(const Path& directory, Settings& settings) {
  if (settings.node_threads == 0) settings.node_threads = get_core_count();
  if (settings.node_memory_mb == 0) settings.node_memory_mb = get_usable_memory_mb();
  if (const Status status = store::check_store_url(make_store_options(settings)); !status.ok()) {
    return make_field_error("store.url", "is invalid: " + get_message(status));
  }
  if (!store::is_s3_url(settings.store_url)) settings.store_url = directory / settings.store_url;
  settings.visit_fields([&]<typename T>(std::string_view key, T& field) {
    if constexpr (std::is_same_v<T, std::string>) {
      if (key.ends_with("_file") && !field.empty()) field = directory / field;
    }
  });
  if (settings.partition_max_rows < 2) return make_field_error("partition.max_rows", "must be > 1");
  if (!(settings.gateway_idle_timeout_s > 0 && settings.gateway_idle_timeout_s <= 1e6))
    return make_field_error("gateway.idle_timeout_s", "must be > 0 and <= 1000000");
  if (!(settings.gateway_drain_s >= 0 && settings.gateway_drain_s <= 3600))
    return make_field_error("gateway.drain_s", "must be >= 0 and <= 3600");
  Status status;
  settings.visit_fields([&]<typename T>(std::string_view key, const T& field) {
    if (field == T() && std::ranges::count(kPositiveSettingKeys, key) > 0) {
      status.Update(make_field_error(key, "must be > 0"));
    }
  });
  return status;
}

// Node names appear in file names, certificates and metric labels.
Status check_node_name(std::string_view name) {
  const bool has_valid_characters = std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_';
  });
  if (has_valid_characters && !name.empty() && name.size() < 64 && name != "ca" &&
      name != "admin") {
    return {};
  }
  return make_field_error(
      name, "is not a node name: use 1 to 63 letters, digits, '-' or '_', except 'ca' and 'admin'");
}

Status check_optional_address(std::string_view field, const std::string& address) {
  const Status status = address.empty() ? Status() : rpc::parse_address(address).status();
  return status.ok() ? status : make_field_error(field, "is invalid: " + get_message(status));
}

Result<NodeConfig> read_node(const toml::table& document, std::string_view name,
                             const Path& directory) {
  const NodeView table = document["nodes"][name];
  const std::string prefix = fmt::format("nodes.{}", name);
  RETURN_IF_ERROR(check_node_name(name));
  RETURN_IF_ERROR(
      check_keys(table, prefix, {"role", "address", "machine", "data_dir", "settings"}));

  NodeConfig node{.name = std::string(name)};
  std::string role;
  RETURN_IF_ERROR(read_value(table["role"], prefix + ".role", role));
  ASSIGN_OR_RETURN(node.role, parse_role(role));
  RETURN_IF_ERROR(read_value(table["address"], prefix + ".address", node.address));
  ASSIGN_OR_RETURN(const rpc::Address address, rpc::parse_address(node.address));
  node.machine = address.host;
  if (table["machine"]) {
    RETURN_IF_ERROR(read_value(table["machine"], prefix + ".machine", node.machine));
  }
  std::string data_directory;
  RETURN_IF_ERROR(read_value(table["data_dir"], prefix + ".data_dir", data_directory));
  node.data_directory = directory / data_directory;

  for (const NodeView settings :
       {document["settings"], document["role_settings"][role], table["settings"]}) {
    RETURN_IF_ERROR(read_settings(settings, "", node.settings));
  }
  node.shares_memory = node.settings.node_memory_mb == 0;
  RETURN_IF_ERROR(resolve_settings(directory, node.settings));
  RETURN_IF_ERROR(check_optional_address("node.listen_address", node.get_listen_address()));
  RETURN_IF_ERROR(check_optional_address("node.probe_address", node.settings.node_probe_address));
  const std::string& zone = node.settings.node_zone;
  if (zone.size() > kMaxZoneSize || !std::ranges::all_of(zone, absl::ascii_isgraph)) {
    return make_field_error("node.zone",
                            fmt::format("of node {} must be at most {} printable ASCII characters "
                                        "without spaces",
                                        name, kMaxZoneSize));
  }
  return node;
}

// Controllers expire records, and log replicas delete them.
Status check_retention(const ClusterConfig& cluster) {
  const auto has_retention = [](const NodeConfig& node) {
    return node.settings.log_retention_days > 0;
  };
  if (std::ranges::none_of(cluster.nodes, has_retention)) return {};
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kLog && !node.settings.log_trim) {
      return make_field_error("log.retention_days",
                              fmt::format("needs log.trim = true, which node {} lacks", node.name));
    }
    if (node.role == Role::kController && !has_retention(node)) {
      return make_field_error(
          "log.retention_days",
          fmt::format("must be set for every controller, but node {} lacks it", node.name));
    }
  }
  return {};
}

// A controller's values of these decide, so commands and gateways must use the same ones.
void adopt_controller_settings(ClusterConfig& cluster) {
  const auto node = std::ranges::find(cluster.nodes, Role::kController, &NodeConfig::role);
  if (node == cluster.nodes.end()) return;
  cluster.settings.handoff_age_days = node->settings.handoff_age_days;
  cluster.settings.partition_replicas = node->settings.partition_replicas;
  cluster.settings.partition_hash_routing = node->settings.partition_hash_routing;
}

Status read_cluster(const toml::table& document, ClusterConfig& cluster) {
  if (document["version"] != kConfigVersion) {
    return make_field_error("version",
                            fmt::format("is required, and must be the integer {}", kConfigVersion));
  }
  RETURN_IF_ERROR(check_keys(NodeView(document), "the file",
                             {"version", "cluster_id", "admin_key_sha256", "initial_log_members",
                              "settings", "role_settings", "nodes"}));
  RETURN_IF_ERROR(check_keys(document["role_settings"], "role_settings",
                             {kRoleNames.begin(), kRoleNames.end()}));
  RETURN_IF_ERROR(read_value(document["cluster_id"], "cluster_id", cluster.cluster_id));
  RETURN_IF_ERROR(
      read_value(document["admin_key_sha256"], "admin_key_sha256", cluster.admin_key_sha256));
  // The store's owner marker holds the ID as one word.
  if (cluster.cluster_id.empty() || !std::ranges::all_of(cluster.cluster_id, absl::ascii_isgraph)) {
    return make_field_error("cluster_id", "must be printable ASCII without spaces");
  }
  if (cluster.admin_key_sha256.size() != 64 ||
      !std::ranges::all_of(cluster.admin_key_sha256, absl::ascii_isxdigit)) {
    return make_field_error("admin_key_sha256", "must be 64 hexadecimal digits");
  }
  RETURN_IF_ERROR(read_settings(document["settings"], "", cluster.settings));
  RETURN_IF_ERROR(resolve_settings(cluster.directory, cluster.settings));

  const toml::array* members = document["initial_log_members"].as_array();
  if (members == nullptr || !members->is_homogeneous<std::string>()) {
    return make_field_error("initial_log_members", "must name at least one log node");
  }
  for (const toml::node& member : *members) {
    const auto& name = member.ref<std::string>();
    if (std::ranges::count(cluster.initial_log_members, name) > 0) {
      return make_field_error("initial_log_members", fmt::format("names {} twice", name));
    }
    cluster.initial_log_members.push_back(name);
  }

  if (!document["nodes"].is_table()) return make_field_error("nodes", "must be a table");
  std::set<std::string> addresses;
  for (const auto& [name, table] : *document["nodes"].as_table()) {
    ASSIGN_OR_RETURN(NodeConfig node, read_node(document, name.str(), cluster.directory));
    if (!addresses.insert(node.address).second) {
      return make_field_error(node.address, "is the address of more than one node");
    }
    cluster.nodes.push_back(std::move(node));
  }
  RETURN_IF_ERROR(check_retention(cluster));
  adopt_controller_settings(cluster);
  limit_default_memory(cluster);
  return {};
}

}  // namespace

Result<toml::table> read_config_document(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument, "{}:{}: {}", path.string(),
                      error.source().begin.line, error.description());
  }
}

Result<ClusterConfig> parse_config_document(const toml::table& document, const Path& path) {
  ClusterConfig cluster{.directory = std::filesystem::absolute(path).parent_path()};
  const Status status = read_cluster(document, cluster);
  if (status.ok()) return cluster;
  return make_error(status.code(), "{}: {}", path.string(), get_message(status));
}

}  // namespace kestrel::config
