// The items of a write that pb::Write.versions refer to. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "cluster/attributes/values.h"

namespace kestrel::record {

// For one write at feature level 3: the most pb::ProductOwners, and the most indexed products that
// it keeps. Bounds its time in the log, and the size of its record.
inline constexpr std::size_t kMaxProductOwnerCount = 100'000;

bool changes_only_mode(const pb::VisibilityChange& change);
// Whether `write` only deletes, delists or suspends.
bool is_removal(const pb::Write& write);

// Returns the ID that each version belongs to, or none if the versions do not match the write.
std::vector<std::uint64_t> list_versioned_ids(const pb::Write& write);

pb::VersionKind get_version_kind(const pb::Write& write);
constexpr bool is_rule_version(pb::VersionKind kind) {
  return kind == pb::VERSION_KIND_RULES || kind == pb::VERSION_KIND_MODE;
}

bool is_valid_version_list(const pb::VersionList& list);

// Returns the changes of either target's attributes, or null for another kind of write.
const pb::AttributeChanges* find_attribute_changes(const pb::Write& write);

// Removes some, but not all, items of a versioned write. `indexes` are ascending.
void remove_stale_items(std::span<const std::uint32_t> indexes, pb::Write& write);

// Marks the changes of attributes with these indexes as stale, and removes their values and the new
// tags that no other change has. The write's schema must lack all of its new tags.
void remove_stale_values(const google::protobuf::RepeatedField<std::uint32_t>& indexes,
                         pb::Write& write);

// Removes from a replacement what writes with higher versions have deleted or set: the images with
// these ascending indexes, or for rules the mode, which has index 0. A replacement that loses all
// of its images becomes a delete of the product.
void remove_superseded_parts(std::span<const std::uint32_t> indexes, pb::Write& write);

// Applies what changes with higher versions have set and unset to each image of a replacement.
void keep_newer_attributes(const attributes::ValueList& changes, pb::Write& write);

}  // namespace kestrel::record
