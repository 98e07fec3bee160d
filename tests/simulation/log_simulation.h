#pragma once

#include "simulation/scheduler.h"

namespace kestrel::simulation {

// Runs 3 or 5 replicas of an empty or restored log under random faults. Then heals them and checks
// that every member recovers and serves every record, and that writes resume. Throws Violation.
Counters simulate_log(std::uint64_t seed);
// The same, while the log grows from three voters to five and shrinks again.
Counters simulate_membership(std::uint64_t seed);
// The same, but two initial voters are the ones that leave, and all three return with old disks.
Counters simulate_replacement(std::uint64_t seed);
// simulate_log with an empty log, whose writes are late deletions of merchants and uploads.
Counters simulate_deletion(std::uint64_t seed);
// The same, with changes of attributes and replacements that keep images.
Counters simulate_catalog(std::uint64_t seed);
// Like simulate_log, with uploads, attributes and rules that erasures remove from the files.
Counters simulate_erasure(std::uint64_t seed);

}  // namespace kestrel::simulation
