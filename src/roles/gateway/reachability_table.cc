#include "roles/gateway/reachability_table.h"

namespace kestrel::gateway {
namespace {

constexpr auto kMaxSilence = std::chrono::seconds(3);
// A failed probe is repeated sooner, unless the node has answered a read or left the manifest.
constexpr auto kFailureLifetime = std::chrono::seconds(1);

}  // namespace

void ReachabilityTable::start_probe(const std::string& node_name, Clock::time_point now,
                                    Deadline deadline) {
  const MutexLock lock(mutex_);
  silences_.try_emplace(node_name, Silence{now}).first->second.expiry = deadline + kFailureLifetime;
}

void ReachabilityTable::finish_probe(const std::string& node_name, bool has_response,
                                     Clock::time_point now) {
  const MutexLock lock(mutex_);
  if (has_response) {
    silences_.erase(node_name);
  } else if (const auto silence = silences_.find(node_name); silence != silences_.end()) {
    silence->second.expiry = now + kFailureLifetime;
  }
}

std::vector<std::string> ReachabilityTable::list_unreachable_nodes(Clock::time_point now) {
  const MutexLock lock(mutex_);
  std::erase_if(silences_, [&](const auto& entry) { return now > entry.second.expiry; });
  std::vector<std::string> names;
  for (const auto& [name, silence] : silences_) {
    if (now - silence.start_time >= kMaxSilence) names.push_back(name);
  }
  return names;
}

}  // namespace kestrel::gateway
