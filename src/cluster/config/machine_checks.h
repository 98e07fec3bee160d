// Checks of a configuration against the machines that it names.
#pragma once

#include "cluster/config/cluster_config.h"

namespace kestrel::config {

// Refuses what works only on one machine, if the nodes' hosts are not all this machine.
// `has_shared_store` is false if store.url is relative to each machine's configuration file.
Status check_multi_machine_layout(const ClusterConfig& cluster, bool has_shared_store);

// Refuses a host name that resolves only to loopback addresses, as Debian's /etc/hosts does for the
// machine's own name, if nodes on other machines must call `node`. Blocks for name lookups.
Status check_listen_address(const ClusterConfig& cluster, const NodeConfig& node);

// Nodes delete files in their data directory, so it must hold no object store and no backup.
Status check_data_directory(const NodeConfig& node);

}  // namespace kestrel::config
