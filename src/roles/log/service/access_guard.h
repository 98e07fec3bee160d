#pragma once

#include <thread>

#include "cluster/config/node_context.h"
#include "io/rpc/server.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// Checks a log replica's requests against their sender's certificate: the writes of its role, and
// heartbeats and Raft messages only under its own name. Also applies the manifest's revocations and
// feature level, on a thread of its own, so that neither consensus nor the object store delays the
// other.
class AccessGuard {
 public:
  // `server` must not listen yet. `state_machine` must outlive the server and the guard.
  AccessGuard(rpc::Server& server, const config::ClusterContext& context,
              const LogStateMachine& state_machine);

 private:
  std::jthread revocation_thread_;
};

}  // namespace kestrel::log
