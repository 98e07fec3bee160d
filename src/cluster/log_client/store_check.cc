#include "cluster/log_client/store_check.h"

namespace kestrel::log_client {

Status check_store_not_outdated(LogClient& client, Deadline deadline) {
  constexpr std::chrono::seconds kLeaderDescriptionTimeout{2};
  ASSIGN_OR_RETURN(const pb::ClusterStatus status, client.get_cluster_status(deadline));
  for (const pb::LogMember& member : status.members()) {
    if (member.name() != status.leader_name()) continue;
    // A leader that has just failed reports nothing, as does its successor at first.
    const auto leader =
        client.describe_replica(member.address(), make_deadline(kLeaderDescriptionTimeout));
    if (!leader.ok() || !leader->is_store_outdated()) break;
    return absl::FailedPreconditionError(
        "the log's object store is an outdated copy; put the current store back, or accept this "
        "one with `kestrel recover-log`");
  }
  return {};
}

}  // namespace kestrel::log_client
