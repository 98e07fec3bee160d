#include "tools/admin/api_keys.h"

#include <absl/strings/str_join.h>

#include "base/secrets.h"
#include "cluster/manifest/requests.h"
#include "tools/admin/text_format.h"

namespace kestrel::admin {
namespace {

constexpr std::chrono::seconds kTimeout(15);

}  // namespace

Result<std::string> create_api_key(log_client::LogClient& client, const std::string& name,
                                   const std::vector<std::string>& scopes) {
  std::string secret = generate_random_token(32);
  pb::ApiKey key;
  key.set_name(name);
  key.set_sha256(compute_sha256(secret));
  key.mutable_scopes()->Assign(scopes.begin(), scopes.end());
  key.set_created_at_ms(get_wall_time_ms());
  const auto add_key = [&](pb::ManifestUpdate& update) {
    return manifest::add_api_key(*update.mutable_manifest(), key);
  };
  RETURN_IF_ERROR(client.update_manifest(add_key, make_deadline(kTimeout)).status());
  return secret;
}

Status revoke_api_key(log_client::LogClient& client, const std::string& name) {
  const auto remove_key = [&](pb::ManifestUpdate& update) {
    return manifest::revoke_api_key(*update.mutable_manifest(), name);
  };
  return client.update_manifest(remove_key, make_deadline(kTimeout)).status();
}

Result<std::string> rotate_api_key(log_client::LogClient& client, const std::string& name) {
  std::string secret = generate_random_token(32);
  const auto add_secret = [&](pb::ManifestUpdate& update) {
    return manifest::rotate_api_key(*update.mutable_manifest(), name, compute_sha256(secret),
                                    get_wall_time_ms());
  };
  RETURN_IF_ERROR(client.update_manifest(add_secret, make_deadline(kTimeout)).status());
  return secret;
}

Status retire_other_secrets(log_client::LogClient& client, const std::string& name,
                            const std::string& kept_secret_id) {
  const auto remove_secrets = [&](pb::ManifestUpdate& update) {
    return manifest::retire_other_secrets(*update.mutable_manifest(), name, kept_secret_id);
  };
  return client.update_manifest(remove_secrets, make_deadline(kTimeout)).status();
}

Status enable_api_keys(log_client::LogClient& client, const std::vector<std::string>& names) {
  const auto enable_keys = [&](pb::ManifestUpdate& update) -> Status {
    pb::Manifest& next = *update.mutable_manifest();
    if (names.empty()) {
      for (pb::ApiKey& key : *next.mutable_api_keys()) key.clear_is_disabled();
    }
    for (const std::string& name : names) RETURN_IF_ERROR(manifest::enable_api_key(next, name));
    return {};
  };
  return client.update_manifest(enable_keys, make_deadline(kTimeout)).status();
}

Result<std::string> format_api_keys(log_client::LogClient& client) {
  ASSIGN_OR_RETURN(const pb::ManifestResponse state, client.get_manifest(make_deadline(kTimeout)));
  Table table = {{"NAME", "SCOPES", "CREATED", "STATE", "SECRETS"}};
  for (const auto& [key, secret_ids] : manifest::list_api_keys(state.manifest())) {
    table.push_back({key->name(), absl::StrJoin(key->scopes(), ","),
                     format_time(key->created_at_ms()), key->is_disabled() ? "disabled" : "enabled",
                     absl::StrJoin(secret_ids, ",")});
  }
  return format_table(table);
}

}  // namespace kestrel::admin
