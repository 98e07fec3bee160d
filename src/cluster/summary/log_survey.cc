#include "cluster/summary/log_survey.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/parallel.h"

namespace kestrel::summary {
namespace {

constexpr std::chrono::seconds kDescribeTimeout{1};

void add_replicas(log_client::LogClient& client,
                  const std::map<std::string, std::string>& addresses_by_name, LogSurvey& survey) {
  std::vector<SurveyedReplica> replicas;
  for (const auto& [name, address] : addresses_by_name) {
    if (std::ranges::count(survey.replicas, name, &SurveyedReplica::name) == 0) {
      replicas.push_back({name, address});
    }
  }
  run_in_parallel(replicas.size(), replicas.size(), 1, [&](std::size_t index, auto, auto) {
    const auto description =
        client.describe_replica(replicas[index].address, make_deadline(kDescribeTimeout));
    if (description.ok()) replicas[index].description = *description;
  });
  survey.replicas.insert(survey.replicas.end(), replicas.begin(), replicas.end());
}

}  // namespace

std::string_view SurveyedReplica::get_state() const {
  if (!description) return "unreachable";
  return description->is_recovering() ? "recovering" : "running";
}

std::set<std::string> LogSurvey::list_awaited_members() const {
  std::set<std::string> names;
  for (const SurveyedReplica& replica : replicas) {
    if (!replica.description) continue;
    names.insert(replica.description->awaited_members().begin(),
                 replica.description->awaited_members().end());
  }
  return names;
}

std::string LogSurvey::format_summary() const {
  std::vector<std::string> clauses;
  clauses.reserve(replicas.size());
  for (const SurveyedReplica& replica : replicas) {
    clauses.push_back(fmt::format("{} is {}", replica.name, replica.get_state()));
  }
  std::string text = fmt::format("{}", fmt::join(clauses, ", "));
  if (const auto names = list_awaited_members(); !names.empty()) {
    text += fmt::format("; recovery waits for {}", fmt::join(names, ", "));
  }
  std::set<std::string> problems;
  for (const SurveyedReplica& replica : replicas) {
    if (replica.description) problems.insert(replica.description->recovery_problem());
  }
  problems.erase("");
  for (const std::string& problem : problems) text += "; " + problem;
  return text;
}

LogSurvey survey_log(log_client::LogClient& client, const config::ClusterConfig& config) {
  std::map<std::string, std::string> addresses_by_name;
  for (const config::NodeConfig& node : config.nodes) {
    if (node.role == config::Role::kLog) addresses_by_name[node.name] = node.address;
  }
  LogSurvey survey;
  add_replicas(client, addresses_by_name, survey);
  for (const SurveyedReplica& replica : survey.replicas) {
    if (!replica.description) continue;
    for (const pb::LogMember& member : replica.description->members()) {
      if (!member.address().empty()) addresses_by_name.emplace(member.name(), member.address());
    }
  }
  add_replicas(client, addresses_by_name, survey);
  std::ranges::sort(survey.replicas, {}, &SurveyedReplica::name);
  return survey;
}

}  // namespace kestrel::summary
