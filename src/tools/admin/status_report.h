// The output of `kestrel status`.
#pragma once

#include <string>

#include "cluster/summary/log_survey.h"

namespace kestrel::admin {

std::string format_status_text(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                               const config::ClusterConfig& config);
// Omits the routing trees and the hashes of API keys.
std::string format_status_json(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                               const config::ClusterConfig& config);
std::string format_log_survey(const summary::LogSurvey& survey);

}  // namespace kestrel::admin
