// The cores and memory that this process may use: the defaults of node.threads and node.memory_mb.
#pragma once

#include <cmath>
#include <cstdint>

#include "base/file.h"

namespace kestrel::config {

struct CgroupLimits {
  double core_count = INFINITY;  // The CPU quota.
  std::uint64_t memory_bytes = UINT64_MAX;
};

// Returns the lowest limits of the process's cgroups, v1 or v2, and of their ancestors. `root`
// holds proc/ and the cgroup mounts.
CgroupLimits read_cgroup_limits(const Path& root = "/");

// The lower of the CPU affinity and the cgroup's quota, rounded up.
std::uint64_t get_core_count();
// The lower of the physical memory and the cgroup's limit.
std::uint64_t get_usable_memory_mb();

}  // namespace kestrel::config
