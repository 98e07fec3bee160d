// The beginning of a log: empty, or restored from a backup.
#pragma once

#include "cluster/config/node_context.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// Returns a function that is true only if the store holds a valid permit, and no log has used it.
// It logs errors, and is false while a slow store has not answered, instead of blocking.
std::function<bool()> make_cluster_creation_check(const config::ClusterContext& context);

// Proposes a command and waits for the result of Replica::propose.
using CommandCommitter = std::function<Result<std::string>(std::string command)>;

// Replays the backup that `kestrel restore` left in the store, if any, and opens the log. Runs on
// the leader and blocks. After a failure, any leader resumes where the last one stopped.
// `prepare_chunk` runs before each chunk of the backup is replayed, and its error ends the call.
Status initialize_log(const config::ClusterContext& context, const LogStateMachine& state_machine,
                      const CommandCommitter& commit,
                      const std::function<Status()>& prepare_chunk = absl::OkStatus);

}  // namespace kestrel::log
