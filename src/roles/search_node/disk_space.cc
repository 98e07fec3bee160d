#include "roles/search_node/disk_space.h"

#include <sys/stat.h>

#include "cluster/manifest/layout.h"

namespace kestrel::search_node {

std::uint64_t measure_directory_bytes(const Path& directory) {
  std::uint64_t byte_count = 0;
  for (const Path& path : list_directory(directory).value_or(std::vector<Path>())) {
    // A download writes its parts in any order, so its size is not what it occupies.
    struct stat status = {};
    if (::stat(path.c_str(), &status) == 0) byte_count += status.st_blocks * S_BLKSIZE;
  }
  return byte_count;
}

std::uint64_t measure_free_bytes(const Path& directory) {
  std::error_code error;
  return std::filesystem::space(directory, error).available;
}

std::uint64_t compute_disk_reserve_bytes(const pb::Manifest& manifest, bool has_cold_files) {
  std::uint64_t largest_bytes = 0;
  const auto add_layout = [&](const pb::TierLayout& layout) {
    for (const pb::Partition& partition : layout.partitions()) {
      for (const pb::Segment& segment : partition.segments())
        largest_bytes = std::max(largest_bytes, segment.index_file().size_bytes());
    }
  };
  for (const Tier tier : kTiers) {
    if (tier == Tier::kCold && !has_cold_files) continue;
    add_layout(manifest::get_layout(manifest, tier));
    for (const pb::Job& job : manifest.jobs()) add_layout(manifest::get_staged_layout(job, tier));
  }
  return 2 * largest_bytes;
}

}  // namespace kestrel::search_node
