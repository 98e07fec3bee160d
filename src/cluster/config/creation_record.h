// Remembers that the cluster's log has existed, beside the configuration file. If the data
// directories and a directory store are unmounted, nothing else distinguishes a start from the
// first one. The record is an empty file that the log nodes of a machine share. Thread-safe.
#pragma once

#include "cluster/config/cluster_config.h"

namespace kestrel::config {

// The ID's prefix shows that no log of the cluster was created without a record.
std::string generate_cluster_id();

Path get_creation_record_path(const ClusterConfig& cluster);

// Durable on return. Idempotent.
Status write_creation_record(const ClusterConfig& cluster);

// Returns an error if the record exists, or if the store at `store_url` is a directory and an
// earlier log may have left no record.
Status check_first_start(const ClusterConfig& cluster, const std::string& store_url);

}  // namespace kestrel::config
