#include "cluster/config/resource_limits.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

namespace kestrel::config {
namespace {

// read_file() trusts the size of a file, which the kernel's files do not report.
std::vector<std::string> read_lines(const Path& path) {
  std::ifstream file(path);
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

// Returns 0 if the file is missing or the field is no limit: "max" in v2, -1 in v1.
std::uint64_t read_limit(const Path& path, std::size_t field_index = 0) {
  std::ifstream file(path);
  std::string field;
  for (std::size_t index = 0; index <= field_index; ++index) file >> field;
  std::uint64_t limit = 0;
  return absl::SimpleAtoi(field, &limit) ? limit : 0;
}

void apply_directory_limits(const Path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (const std::uint64_t byte_count = read_limit(directory / name); byte_count > 0) {
      limits.memory_bytes = std::min(limits.memory_bytes, byte_count);
    }
  }
  const auto apply_quota = [&](std::uint64_t quota_us, std::uint64_t period_us) {
    if (quota_us == 0 || period_us == 0) return;
    limits.core_count = std::min(limits.core_count, static_cast<double>(quota_us) / period_us);
  };
  apply_quota(read_limit(directory / "cpu.max"), read_limit(directory / "cpu.max", 1));
  apply_quota(read_limit(directory / "cpu.cfs_quota_us"),
              read_limit(directory / "cpu.cfs_period_us"));
}

// `mount` is a line of /proc/self/mountinfo; see proc(5). `controllers` is empty for v2.
bool is_hierarchy_mount(const std::vector<std::string>& mount, const std::string& controllers) {
  if (mount.size() < 10) return false;
  const std::string& type = mount[mount.size() - 3];
  if (controllers.empty()) return type == "cgroup2";
  return type == "cgroup" &&
         (mount.back() + ',').find(',' + controllers + ',') != std::string::npos;
}

const CgroupLimits& get_process_limits() {
  static const CgroupLimits limits = read_cgroup_limits();
  return limits;
}

}  // namespace

CgroupLimits read_cgroup_limits(const Path& root) {
  CgroupLimits limits;
  const std::vector<std::string> mount_lines = read_lines(root / "proc/self/mountinfo");
  for (const std::string& line : read_lines(root / "proc/self/cgroup")) {
    const std::vector<std::string> cgroup = absl::StrSplit(line, absl::MaxSplits(':', 2));
    for (const std::string& mount_line : mount_lines) {
      const std::vector<std::string> mount = absl::StrSplit(mount_line, ' ');
      if (cgroup.size() != 3 || !is_hierarchy_mount(mount, cgroup[1])) continue;
      // A container may have only its own cgroup, mount[3], mounted.
      Path directory = root / Path(mount[4]).relative_path();
      apply_directory_limits(directory, limits);
      for (const Path& name : Path(cgroup[2]).lexically_relative(mount[3])) {
        if (name == "..") break;
        apply_directory_limits(directory /= name, limits);
      }
    }
  }
  return limits;
}

std::uint64_t get_core_count() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp<double>(CPU_COUNT(&cores), 1, std::ceil(get_process_limits().core_count));
}

std::uint64_t get_usable_memory_mb() {
  const std::uint64_t physical_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  return std::min(physical_bytes, get_process_limits().memory_bytes) >> 20;
}

}  // namespace kestrel::config
