// The items of a write that pb::Write.versions refer to. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "cluster/proto/record.pb.h"

namespace kestrel::record {

// Returns the product or merchant of each version, or none if the versions do not match the write.
std::vector<std::uint64_t> list_versioned_ids(const pb::Write& write);

pb::VersionKind get_version_kind(const pb::Write& write);

bool is_valid_version_list(const pb::VersionList& list);

// Removes some, but not all, items of a versioned write. `indexes` are ascending.
void remove_stale_items(std::span<const std::uint32_t> indexes, pb::Write& write);

}  // namespace kestrel::record
