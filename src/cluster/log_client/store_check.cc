#include "cluster/log_client/store_check.h"

#include <algorithm>
#include <thread>

namespace kestrel::log_client {

Status check_store_not_outdated(LogClient& client, Deadline deadline) {
  using namespace std::chrono_literals;
  ASSIGN_OR_RETURN(const pb::ClusterStatus status, client.get_cluster_status(deadline));
  const auto leader =
      std::ranges::find(status.members(), status.leader_name(), &pb::LogMember::name);
  if (leader == status.members().end()) return {};
  // The current store may be back since the leader's last read of the commit marker.
  for (const Deadline end = make_deadline(5s); Clock::now() < end;
       std::this_thread::sleep_for(200ms)) {
    // A leader that has just failed reports nothing, as does its successor at first.
    const auto description = client.describe_replica(leader->address(), make_deadline(2s));
    if (!description.ok() || !description->is_store_outdated()) return {};
  }
  return absl::FailedPreconditionError(
      "the log's object store is an outdated copy; put the current store back, or accept this one "
      "with `kestrel recover-log`");
}

}  // namespace kestrel::log_client
