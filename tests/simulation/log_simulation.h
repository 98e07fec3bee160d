#pragma once

#include <memory>

#include "roles/log/replica/state_machine.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

// Returns a state machine whose result is a hash of every command so far.
std::unique_ptr<replica::StateMachine> make_hash_chain();

// Runs 3 or 5 replicas under random faults, then heals them and checks that every member recovers
// and that writes resume. Throws Violation.
Counters simulate_log(std::uint64_t seed);

}  // namespace kestrel::simulation
