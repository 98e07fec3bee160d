// What the log's replicas say of themselves, for when no leader answers.
#pragma once

#include <optional>
#include <set>

#include "cluster/log_client/log_client.h"

namespace kestrel::summary {

struct SurveyedReplica {
  std::string name;
  std::string address;
  std::optional<pb::ReplicaDescription> description;  // Empty if the replica did not answer.

  // "unreachable", "recovering" or "running".
  std::string_view get_state() const;
};

struct LogSurvey {
  std::vector<SurveyedReplica> replicas;  // By name.

  // The silent members that a recovering replica waits for.
  std::set<std::string> list_awaited_members() const;
  // One line with each replica's state, and whom the log waits for.
  std::string format_summary() const;
};

// Asks the configured replicas, and the members that they name. Blocks for up to 2 s.
LogSurvey survey_log(log_client::LogClient& client, const config::ClusterConfig& config);

}  // namespace kestrel::summary
