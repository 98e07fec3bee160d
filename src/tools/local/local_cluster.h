#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace kestrel::local {

struct LocalClusterOptions {
  std::string directory;
  int first_port = 8700;
  std::vector<std::string> settings;     // [NODE_OR_ROLE:]KEY=VALUE
  std::vector<std::string> node_counts;  // ROLE=COUNT
  bool should_restart = true;
  bool should_start = true;
};

// Creates or reopens a loopback cluster and supervises it until SIGTERM, SIGINT or SIGHUP.
Status run_local_cluster(const LocalClusterOptions& options);

}  // namespace kestrel::local
