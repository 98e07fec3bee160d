// Finds the groups whose centroid does not represent their photos.
//
// A walk ends among the nodes nearest to its query. So a photo can share a node only if few photos
// of other products are nearer to it than that node is. Otherwise the group is crowded, as an
// original is by edited reposts of one of its photos, and each of its photos needs a node of its
// own.
#pragma once

#include "index/hot/index_data.h"
#include "index/hot/photo_grouping.h"

namespace kestrel::hot {

// For a bulk build. Replaces each crowded group with its photos.
PhotoGroups split_crowded_groups(const Photos& photos, const PhotoGroups& groups,
                                 std::size_t thread_count);

// For a live index, whose rows cannot change their node. Adds alias nodes for the photos of each
// group that is crowded now that `linked` is in the graph. Thread-safe.
void add_aliases_for_crowded_groups(const graph::LinkedNode& linked, IndexData& data);

}  // namespace kestrel::hot
