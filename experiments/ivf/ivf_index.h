// A plain inverted file: the design that the cold index was measured against and that lost (see
// journal/cold-index.md). Memory holds only centroids. A search reads the whole posting list of
// each near centroid. It shares the cold index's k-means, page reader and score.
#pragma once

#include <span>
#include <vector>

#include "base/image_row.h"
#include "index/cold/format/centroid_tree.h"
#include "index/cold/format/page_reader.h"
#include "index/common/hit_collector.h"

namespace kestrel::ivf {

// Immutable and thread-safe. Has no masks, ID lookups or time filter, and cannot be reopened.
class IvfIndex {
 public:
  // Writes the posting lists to `path`.
  static Result<IvfIndex> build(std::span<const ImageRow> rows, std::size_t mean_list_size,
                                const Path& path, std::size_t thread_count);

  // Reads the lists whose centroids are within 1 + query.effort search radii, as the cold index
  // scans its cells. The only filter is query.visibility.
  Result<index::SearchStatistics> search_lists(const index::SearchQuery& query,
                                               index::HitCollector& hits) const;

 private:
  cold::PageFile pages_;
  cold::CentroidTree tree_;
  std::vector<std::uint32_t> first_rows_;  // One per list, and a sentinel.
};

}  // namespace kestrel::ivf
