// The TOML form of the configuration. Internal to this library.
#pragma once

#include <toml++/toml.h>

#include "cluster/config/cluster_config.h"

namespace kestrel::config {

inline constexpr std::int64_t kConfigVersion = 1;

Result<toml::table> read_config_document(const Path& path);
// Validates `document`, which is or will be stored at `path`.
Result<ClusterConfig> parse_config_document(const toml::table& document, const Path& path);

}  // namespace kestrel::config
