#include "cluster/config/provisioning.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/secrets.h"
#include "cluster/config/access_policy.h"
#include "cluster/config/config_document.h"
#include "cluster/config/machine_checks.h"
#include "io/rpc/address.h"

namespace kestrel::config {
namespace {

std::pair<std::string, std::string> split_once(const std::string& text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

toml::table& get_subtable(toml::table& table, std::string_view key) {
  return *table.emplace<toml::table>(key).first->second.as_table();
}

// Stores `text` with the type of setting `key`. Text that does not parse as that type is stored
// as a string, which validation then reports.
void store_setting(toml::table& settings, const std::string& key, const std::string& text) {
  const auto components = split_once(key, '.');
  const bool has_group = !components.second.empty() && !settings[components.first].is_value();
  toml::table& group = has_group ? get_subtable(settings, components.first) : settings;
  const std::string& name = has_group ? components.second : key;
  settings.erase(key);
  group.insert_or_assign(name, text);
  Settings().visit_fields([&]<typename T>(std::string_view field_key, T& field) {
    if (field_key != key) return;
    if constexpr (std::is_same_v<T, bool>) {
      if (absl::SimpleAtob(text, &field)) group.insert_or_assign(name, field);
    } else if constexpr (std::is_same_v<T, double>) {
      if (absl::SimpleAtod(text, &field)) group.insert_or_assign(name, field);
    } else if constexpr (std::is_same_v<T, std::uint64_t>) {
      if (std::int64_t value = 0; absl::SimpleAtoi(text, &value)) {
        group.insert_or_assign(name, value);
      }
    }
  });
}

Status apply_assignment(toml::table& document, const std::string& assignment) {
  if (assignment.find('=') == std::string::npos) {
    return make_error(StatusCode::kInvalidArgument, "'{}' is not [NODE_OR_ROLE:]KEY=VALUE",
                      assignment);
  }
  const auto [target, text] = split_once(assignment, '=');
  const auto [scope, key] = split_once(target, ':');
  if (key.empty()) {
    store_setting(get_subtable(document, "settings"), target, text);
  } else if (toml::table* node = document["nodes"][scope].as_table()) {
    store_setting(get_subtable(*node, "settings"), key, text);
  } else if (parse_role(scope).ok()) {
    store_setting(get_subtable(get_subtable(document, "role_settings"), scope), key, text);
  } else if (document["nodes"][scope + "-hot"] && document["nodes"][scope + "-cold"]) {
    for (const char* suffix : {"-hot", "-cold"}) {
      toml::table& part = *document["nodes"][scope + suffix].as_table();
      store_setting(get_subtable(part, "settings"), key, text);
    }
  } else {
    return make_error(StatusCode::kInvalidArgument, "'{}' is neither a node nor a role", scope);
  }
  return {};
}

bool has_shared_store(const toml::table& document) {
  const auto settings = document["settings"];
  const std::string url = settings["store"]["url"].value_or(settings["store.url"].value_or(""));
  return store::is_s3_url(url) || Path(url).is_absolute();
}

Result<ClusterConfig> apply_change(toml::table& document, const ConfigChange& change,
                                   const Path& config_path) {
  toml::table& nodes = get_subtable(document, "nodes");
  for (const std::string& name : change.removed_node_names) nodes.erase(name);
  for (const NodeDefinition& definition : change.nodes) {
    toml::table& node = get_subtable(nodes, definition.name);
    node.insert_or_assign("address", definition.address);
    node.insert("role", get_role_name(definition.role));
    node.insert("data_dir", definition.data_directory.empty() ? "nodes/" + definition.name
                                                              : definition.data_directory.string());
    if (!definition.machine.empty()) node.insert("machine", definition.machine);
    if (!definition.zone.empty())
      store_setting(get_subtable(node, "settings"), "node.zone", definition.zone);
  }
  for (const std::string& assignment : change.setting_assignments) {
    RETURN_IF_ERROR(apply_assignment(document, assignment));
  }
  ASSIGN_OR_RETURN(ClusterConfig cluster, parse_config_document(document, config_path));
  if (!change.nodes.empty()) {
    RETURN_IF_ERROR(check_multi_machine_layout(cluster, has_shared_store(document)));
  }
  return cluster;
}

// Returns PARENT/NAME if an existing node, preferably of the same role, has such a directory.
Result<Path> choose_data_directory(const toml::table& document, std::vector<NodeConfig> nodes,
                                   const NodeDefinition& definition) {
  std::stable_partition(nodes.begin(), nodes.end(),
                        [&](auto& node) { return node.role == definition.role; });
  for (const NodeConfig& node : nodes) {
    Path path = document["nodes"][node.name]["data_dir"].value_or("");
    if (!path.has_filename()) path = path.parent_path();
    if (path.filename() == node.name) return path.replace_filename(definition.name);
  }
  return make_error(StatusCode::kInvalidArgument,
                    "node {} needs --data-dir, because no existing data_dir has the form "
                    "PARENT/NODE_NAME",
                    definition.name);
}

// Keeps the file's mode and owner, because nodes may run as another user than commands. A new file
// gets the owner of its directory.
Status replace_file(const Path& path, std::string_view bytes) {
  return create_file_atomically(path, [&](const File& file) {
    struct stat original {};
    const bool exists = ::stat(path.c_str(), &original) == 0;
    if (exists || ::stat(path.parent_path().c_str(), &original) == 0) {
      // Only root may change the owner, but any member of the group may keep that.
      std::ignore = ::fchown(file.get_descriptor(), -1, original.st_gid);
      std::ignore = ::fchown(file.get_descriptor(), original.st_uid, -1);
    }
    if (exists && ::fchmod(file.get_descriptor(), original.st_mode & ACCESSPERMS) != 0) {
      return make_file_error(errno, "chmod", path);
    }
    return file.write_at(0, bytes);
  });
}

Status write_identity(const ClusterConfig& cluster, const std::string& name,
                      const Result<rpc::Identity>& identity) {
  RETURN_IF_ERROR(identity.status());
  // read_identity prefers a certificate in the key file, so the pair matches after every step.
  const Path key_path = cluster.get_private_key_path(name);
  RETURN_IF_ERROR(replace_file(key_path, identity->private_key_pem + identity->certificate_pem));
  RETURN_IF_ERROR(replace_file(cluster.get_certificate_path(name), identity->certificate_pem));
  return replace_file(key_path, identity->private_key_pem);
}

// Only the leftover files of a removed node, or of an interrupted addition, may be replaced.
Status check_identity_replaceable(const ClusterConfig& cluster, const std::string& name) {
  Path existing_path;
  for (const Path& path :
       {cluster.get_certificate_path(name), cluster.get_private_key_path(name)}) {
    if (!std::filesystem::exists(path)) continue;
    ASSIGN_OR_RETURN(const std::string pem, read_file(path));
    const Result<rpc::Principal> principal = rpc::parse_principal(pem);
    if (principal.ok() && principal->name == name) return {};
    existing_path = path;
  }
  if (existing_path.empty()) return {};
  return make_error(StatusCode::kAlreadyExists,
                    "{} exists without a certificate of node {}; move it, or choose another name",
                    existing_path.string(), name);
}

// Issues certificates to the nodes that `previous` lacks, then writes the configuration file.
Status write_config(const ClusterConfig& cluster, const ClusterConfig& previous,
                    const toml::table& document, const Path& config_path) {
  for (const NodeConfig& node : cluster.nodes) {
    if (previous.find_node(node.name).ok()) continue;
    ASSIGN_OR_RETURN(const rpc::Identity authority, cluster.read_identity("ca"));
    ASSIGN_OR_RETURN(const rpc::Address address, rpc::parse_address(node.address));
    RETURN_IF_ERROR(write_identity(
        cluster, node.name,
        rpc::issue_certificate(authority, node.name, {address.host}, get_role_name(node.role))));
  }
  std::ostringstream text;
  text << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return replace_file(config_path, text.str());
}

}  // namespace

Result<std::vector<NodeDefinition>> define_nodes(NodeDefinition node, std::string_view role_name) {
  if (role_name != "search") {
    ASSIGN_OR_RETURN(node.role, parse_role(role_name));
    return std::vector{node};
  }
  ASSIGN_OR_RETURN(const rpc::Address address, rpc::parse_address(node.address));
  if (!node.data_directory.has_filename()) node.data_directory = node.data_directory.parent_path();
  std::vector<NodeDefinition> nodes;
  for (const Role role : {Role::kHot, Role::kCold}) {
    const std::string suffix = fmt::format("-{}", get_role_name(role));
    NodeDefinition& part = nodes.emplace_back(node);
    part.role = role;
    part.name += suffix;
    part.address = fmt::format("{}:{}", node.address.substr(0, node.address.rfind(':')),
                               address.port + (role == Role::kCold ? 1 : 0));
    if (!part.data_directory.empty()) part.data_directory += suffix;
  }
  return nodes;
}

Result<std::vector<NodeDefinition>> parse_node_definitions(const std::string& text) {
  const auto [name, description] = split_once(text, '=');
  const auto [role_name, location] = split_once(description, '@');
  const auto [address, data_directory] = split_once(location, ',');
  if (address.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "node '{}' is not NAME=ROLE@HOST:PORT[,DATA_DIRECTORY]", text);
  }
  return define_nodes({.name = name, .address = address, .data_directory = data_directory},
                      role_name);
}

Result<ClusterConfig> create_cluster(const Path& directory, const ConfigChange& change) {
  const Path config_path = directory / kConfigFileName;
  std::vector<Path> new_paths = {config_path, directory / kAdminKeyFileName};
  std::vector<std::string> names = {"ca", std::string(kOperatorName)};
  for (const NodeDefinition& node : change.nodes) names.push_back(node.name);
  for (const ClusterConfig layout{directory}; const std::string& name : names) {
    new_paths.insert(new_paths.end(),
                     {layout.get_private_key_path(name), layout.get_certificate_path(name)});
  }
  for (const Path& path : new_paths) {
    if (std::filesystem::exists(path)) {
      return make_error(StatusCode::kAlreadyExists, "{} already exists", path.string());
    }
  }
  toml::array log_members;
  for (const NodeDefinition& node : change.nodes) {
    if (std::ranges::count(change.nodes, node.name, &NodeDefinition::name) > 1) {
      return make_error(StatusCode::kInvalidArgument, "node '{}' is defined twice", node.name);
    }
    if (node.role == Role::kLog) log_members.push_back(node.name);
  }
  const std::string admin_key = generate_random_token(32);
  toml::table document{{"version", kConfigVersion},
                       {"cluster_id", generate_random_token(16)},
                       {"admin_key_sha256", absl::BytesToHexString(compute_sha256(admin_key))},
                       {"initial_log_members", log_members}};
  ASSIGN_OR_RETURN(ClusterConfig cluster, apply_change(document, change, config_path));

  RETURN_IF_ERROR(create_directories_durably(cluster.get_certificate_path("ca").parent_path()));
  const auto authority = rpc::create_certificate_authority("kestrel-" + cluster.cluster_id);
  RETURN_IF_ERROR(write_identity(cluster, "ca", authority));
  RETURN_IF_ERROR(issue_operator_certificate(cluster));
  RETURN_IF_ERROR(write_file_atomically(directory / kAdminKeyFileName, admin_key));
  RETURN_IF_ERROR(write_config(cluster, {}, document, config_path));
  return cluster;
}

Status issue_operator_certificate(const ClusterConfig& cluster) {
  ASSIGN_OR_RETURN(const rpc::Identity authority, cluster.read_identity("ca"));
  const std::string name(kOperatorName);
  return write_identity(cluster, name, rpc::issue_certificate(authority, name, {}, kOperatorName));
}

// The file cannot hold the lock, because each change replaces that.
Result<File> lock_config(const Path& config_path) {
  const Path lock_path = config_path.parent_path() / "tls";
  ASSIGN_OR_RETURN(File file, File::open(lock_path, O_RDONLY | O_DIRECTORY));
  if (::flock(file.get_descriptor(), LOCK_EX) == 0) return file;
  return make_file_error(errno, "flock", lock_path);
}

Result<ClusterConfig> change_cluster_config(const Path& config_path, const ConfigChange& change) {
  ASSIGN_OR_RETURN(const File lock, lock_config(config_path));
  ASSIGN_OR_RETURN(toml::table document, read_config_document(config_path));
  ASSIGN_OR_RETURN(const ClusterConfig previous, parse_config_document(document, config_path));
  ConfigChange completed = change;
  for (NodeDefinition& node : completed.nodes) {
    if (!node.data_directory.empty() || previous.find_node(node.name).ok()) continue;
    ASSIGN_OR_RETURN(node.data_directory, choose_data_directory(document, previous.nodes, node));
  }
  ASSIGN_OR_RETURN(ClusterConfig cluster, apply_change(document, completed, config_path));
  for (const NodeDefinition& node : change.nodes) {
    if (!change.reuses_names && !previous.find_node(node.name).ok())
      RETURN_IF_ERROR(check_identity_replaceable(cluster, node.name));
  }
  RETURN_IF_ERROR(change.before_write());
  RETURN_IF_ERROR(write_config(cluster, previous, document, config_path));
  return cluster;
}

}  // namespace kestrel::config
