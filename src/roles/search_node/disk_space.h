// Measurements for sharing a disk between the tiers. A cold node needs its index files. A hot node
// keeps its snapshots only to restart faster, and does without them when the disk is short.
#pragma once

#include "base/file.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::search_node {

// The space that the files in `directory` occupy. 0 if it does not exist.
std::uint64_t measure_directory_bytes(const Path& directory);

// The maximum value if `directory` does not exist.
std::uint64_t measure_free_bytes(const Path& directory);

// The free space that hot nodes leave, so that each tier on the disk can download its largest file.
std::uint64_t compute_disk_reserve_bytes(const pb::Manifest& manifest, bool has_cold_files);

}  // namespace kestrel::search_node
