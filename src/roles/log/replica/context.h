#pragma once

#include "roles/log/replica/fetcher.h"
#include "roles/log/replica/job_runner.h"
#include "roles/log/replica/peer_table.h"
#include "roles/log/replica/storage.h"

namespace kestrel::replica {

// What the parts of one driver share.
struct Context {
  Context(ReplicaOptions replica_options, Environment& environment, JobRunner::Owner& owner)
      : options(std::move(replica_options)),
        jobs(environment, owner),
        storage(options),
        fetcher(options.cluster_id, identity, environment),
        peers(options) {}

  const ReplicaOptions options;
  JobRunner jobs;
  Storage storage;
  LogIdentity identity;
  const Fetcher fetcher;
  PeerTable peers;
};

}  // namespace kestrel::replica
