// Queries and edits of a configuration: its voters, learners and standbys.
#pragma once

#include <string>
#include <vector>

#include "cluster/proto/raft.pb.h"

namespace kestrel::raft {

// Returns nullptr unless `name` is a voter or a learner.
const wire::Member* find_member(const wire::Configuration& configuration, const std::string& name);
// Also finds standbys.
const wire::Member* find_replica(const wire::Configuration& configuration, const std::string& name);
// The members, then the standbys. Each name occurs once.
std::vector<const wire::Member*> list_replicas(const wire::Configuration& configuration);

int count_voters(const wire::Configuration& configuration);
// The voters and the demoted replicas. Only an operator's command changes that set.
int count_configured_replicas(const wire::Configuration& configuration);
// True if a majority of the voters is also a majority of the voters and the demoted replicas.
bool requires_configured_majority(const wire::Configuration& configuration);

// Without a vote, the copy is demoted.
wire::Member copy_with_vote(wire::Member member, bool is_voter);

// Each returns an edited copy, in which `replica` replaces any replica with its name.
wire::Configuration put_member(wire::Configuration configuration, const wire::Member& replica);
wire::Configuration put_standby(wire::Configuration configuration, const wire::Member& replica);
wire::Configuration promote_demoted_replicas(const wire::Configuration& configuration);
wire::Configuration erase_replica(wire::Configuration configuration, const std::string& name);

}  // namespace kestrel::raft
