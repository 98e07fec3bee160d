// Manages the API keys in the manifest. Gateways apply a change as soon as they read its record.
#pragma once

#include "cluster/log_client/log_client.h"

namespace kestrel::admin {

// Returns the new secret. The cluster stores only its SHA-256.
Result<std::string> create_api_key(log_client::LogClient& client, const std::string& name,
                                   const std::vector<std::string>& scopes);
Status revoke_api_key(log_client::LogClient& client, const std::string& name);
// Returns a further secret of the key. The earlier ones stay valid until they are retired.
Result<std::string> rotate_api_key(log_client::LogClient& client, const std::string& name);
Status retire_other_secrets(log_client::LogClient& client, const std::string& name,
                            const std::string& kept_secret_id);
// Enables the keys of a restored cluster with these names, or all if `names` is empty.
Status enable_api_keys(log_client::LogClient& client, const std::vector<std::string>& names);
// Returns a table with one row for each key.
Result<std::string> format_api_keys(log_client::LogClient& client);

}  // namespace kestrel::admin
