// Formatting for terminal output.
#pragma once

#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/config/cluster_config.h"

namespace kestrel::admin {

// Rows of equal length, the first of which is the header.
using Table = std::vector<std::vector<std::string>>;

// Returns one line per row, with left-aligned columns.
std::string format_table(const Table& table);
// RFC 3339 in UTC, to the second.
std::string format_time(TimeMs time_ms);

// Lists the files that the machine of `node_name` needs. A placeholder name stands for every node.
std::string format_node_files(const config::ClusterConfig& cluster, const Path& config_path,
                              std::string_view node_name);

}  // namespace kestrel::admin
