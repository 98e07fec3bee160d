// Lists the image and product IDs of a segment, from which gateways build their filters.
#pragma once

#include "cluster/proto/search.pb.h"
#include "index/common/segment_index.h"

namespace kestrel::search_node {

// Both return the page after the cursor, of about `rows_per_page` rows. All pages together hold the
// IDs of every row that is in each page's `view`, and may hold others. A cursor is valid on every
// replica, and in the hot tier for later snapshots of the partition. With lists_undeleted_images,
// a page has exactly the image IDs of its unmasked rows.
Result<pb::IdPage> list_hot_ids(const index::SegmentIndex& index, index::ReadView view,
                                const pb::ListIdsOperation& operation, std::uint32_t rows_per_page);
Result<pb::IdPage> list_cold_ids(const index::SegmentIndex& index, index::ReadView view,
                                 const pb::ListIdsOperation& operation,
                                 std::uint32_t rows_per_page);

}  // namespace kestrel::search_node
