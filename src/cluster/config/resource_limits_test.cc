#include "cluster/config/resource_limits.h"

#include <gtest/gtest.h>

#include <map>

#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::config {
namespace {

constexpr const char* kV2Mount = "1 0 0:1 / /sys/fs/cgroup rw shared:9 - cgroup2 cgroup2 rw\n";

CgroupLimits read_limits_from(const std::map<std::string, std::string>& files) {
  const TemporaryDirectory root;
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    EXPECT_OK(write_file_atomically(root.get_path() / name, text));
  }
  return read_cgroup_limits(root.get_path());
}

TEST(CgroupLimitsTest, ContainerWithItsOwnV2Namespace) {
  const CgroupLimits limits = read_limits_from({{"proc/self/cgroup", "0::/\n"},
                                                {"proc/self/mountinfo", kV2Mount},
                                                {"sys/fs/cgroup/memory.max", "1073741824\n"},
                                                {"sys/fs/cgroup/cpu.max", "150000 100000\n"}});
  EXPECT_EQ(limits.memory_bytes, 1U << 30);
  EXPECT_EQ(limits.core_count, 1.5);
}

TEST(CgroupLimitsTest, LowestV2AncestorLimitApplies) {
  const CgroupLimits limits = read_limits_from({{"proc/self/cgroup", "0::/a/b\n"},
                                                {"proc/self/mountinfo", kV2Mount},
                                                {"sys/fs/cgroup/a/memory.max", "4096\n"},
                                                {"sys/fs/cgroup/a/b/memory.max", "max\n"},
                                                {"sys/fs/cgroup/c/memory.max", "1\n"},
                                                {"sys/fs/cgroup/a/b/cpu.max", "max 100000\n"}});
  EXPECT_EQ(limits.memory_bytes, 4096U);
  EXPECT_EQ(limits.core_count, INFINITY);
}

TEST(CgroupLimitsTest, V1HierarchiesAreMatchedByController) {
  const CgroupLimits limits = read_limits_from(
      {{"proc/self/cgroup", "4:memory:/docker/x\n2:cpu,cpuacct:/job\n1:pids:/other\n"},
       {"proc/self/mountinfo",
        "1 0 0:1 /docker/x /cg/memory ro - cgroup cgroup rw,memory\n"
        "2 0 0:2 / /cg/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n"},
       {"cg/memory/memory.limit_in_bytes", "8192\n"},
       {"cg/cpu,cpuacct/cpu.cfs_quota_us", "-1\n"},
       {"cg/cpu,cpuacct/cpu.cfs_period_us", "100000\n"},
       {"cg/cpu,cpuacct/job/cpu.cfs_quota_us", "300000\n"},
       {"cg/cpu,cpuacct/job/cpu.cfs_period_us", "100000\n"},
       {"cg/cpu,cpuacct/other/cpu.cfs_quota_us", "1000\n"},
       {"cg/cpu,cpuacct/other/cpu.cfs_period_us", "100000\n"}});
  EXPECT_EQ(limits.memory_bytes, 8192U);
  EXPECT_EQ(limits.core_count, 3);
}

TEST(CgroupLimitsTest, SystemWithoutCgroupsHasNoLimit) {
  EXPECT_EQ(read_limits_from({}).memory_bytes, UINT64_MAX);
}

}  // namespace
}  // namespace kestrel::config
