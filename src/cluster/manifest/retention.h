// Which stored objects a manifest needs.
//
// Every object that a build writes has the key builds/BUILD_ID-NAME, where BUILD_ID is a task
// attempt's ID or one that an import allocated. An allocated ID that one manifest version does not
// need is needed by no later version, so even a stale manifest is a safe basis for garbage
// collection.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

inline constexpr const char* kBuildKeyPrefix = "builds/";

// Returns "builds/BUILD_ID-".
std::string make_build_prefix(std::uint64_t build_id);
std::optional<std::uint64_t> parse_build_id(const std::string& key);
std::string make_row_file_key(const std::string& key_prefix, std::uint64_t file_index);

// The keys of the index files and row files of committed segments, task inputs and task results:
// what a backup copies. The files of an import are included once they are all written.
std::set<std::string> list_referenced_keys(const pb::Manifest& manifest);

// The keys that `next` names as the output of an attempt that runs in `current`, or as the row
// files that an import has finished since. No other change introduces an object.
std::set<std::string> list_written_keys(const pb::Manifest& current, const pb::Manifest& next);

// The IDs of referenced builds, running attempts and pinned builds.
std::set<std::uint64_t> list_needed_build_ids(const pb::Manifest& manifest);

// No handoff starts while this pin exists. An import holds it while it trains its routing.
inline constexpr const char* kImportTrainingPin = "import-training";

// Keeps what `manifest` needs until `expires_at_ms` (log time) or remove_pin. If the pin exists,
// only its expiry changes.
void add_pin(pb::Manifest& manifest, const std::string& name, TimeMs expires_at_ms);
void remove_pin(pb::Manifest& manifest, const std::string& name);

// Returns those of the segment's index file and attribute file that it has.
std::vector<const pb::ObjectReference*> list_served_files(const pb::Segment& segment);

}  // namespace kestrel::manifest
