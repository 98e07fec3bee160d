// The output of `kestrel status`. It comes from the log, so it needs no gateway or controller.
#pragma once

#include <string>

#include "cluster/log_client/log_client.h"

namespace kestrel::admin {

// `replica_count` is the configured number of replicas per partition.
std::string format_status_text(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                               std::uint64_t replica_count);
// Returns {"cluster": ..., "manifest": ...} without routing trees and key hashes.
std::string format_status_json(const pb::ClusterStatus& cluster, const pb::Manifest& manifest);

// Asks each configured log replica for its own state, which works without a leader.
std::string format_log_replicas(log_client::LogClient& client,
                                const config::ClusterConfig& cluster);

}  // namespace kestrel::admin
