#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/image_row.h"
#include "base/row_change.h"
#include "base/status.h"
#include "index/common/hit_collector.h"
#include "index/common/search_query.h"

namespace kestrel::index {

struct IndexUsage {
  std::uint64_t row_count = 0;  // Masked rows included.
  std::uint64_t masked_row_count = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;
  std::uint64_t evicted_row_count = 0;  // Since the index was loaded. Not part of row_count.
  std::uint64_t reusable_bytes = 0;     // The part of memory_bytes that later rows will overwrite.

  std::uint64_t get_used_bytes() const { return memory_bytes - reusable_bytes; }
};

// `change` applies to ids[i] at position first_position + i.
struct RowChangeRun {
  RowChange change;
  std::span<const std::uint64_t> ids;
  LogPosition first_position;
  // Only with one ID, and ascending: the products that a kMaskMerchant spares, or the images that a
  // kMaskProduct does.
  std::span<const std::uint64_t> kept_ids = {};
};

// A loaded hot graph or cold segment with its masks.
//
// One writer at a time calls the non-const methods, in log order. Any number of threads call the
// const methods meanwhile, with a read_position that the writer has applied and not expired.
// kDataLoss from any method means that the local file is corrupt and must be fetched again.
class SegmentIndex {
 public:
  virtual ~SegmentIndex() = default;

  // Applies `change` for ids[i] at position first_position + i. Unknown IDs are ignored.
  virtual Status apply_changes(RowChange change, std::span<const std::uint64_t> ids,
                               LogPosition first_position) = 0;
  // Frees the history that only reads before `position` need. Such a read that is still running
  // may see later changes, so its caller must discard the result.
  virtual void expire_history(LogPosition position) = 0;

  // The next four methods skip masked rows and include delisted ones.
  virtual Result<std::optional<ImageRow>> find_image(ImageId image_id, ReadView view) const = 0;
  // The next three charge their work to `budget`, if any. Once it stops them, the result is
  // invalid.
  virtual std::uint64_t count_images(ReadView view, WorkBudget* budget = nullptr) const = 0;
  // Both return the `limit` lowest image IDs >= min_image_id in ascending order, without vectors.
  virtual Result<std::vector<ImageRow>> list_merchant_images(
      MerchantId merchant_id, ImageId min_image_id, std::size_t limit, ReadView view,
      WorkBudget* budget = nullptr) const = 0;
  virtual Result<std::vector<ImageRow>> list_product_images(ProductId product_id,
                                                            ImageId min_image_id, std::size_t limit,
                                                            ReadView view,
                                                            WorkBudget* budget = nullptr) const = 0;
  virtual IndexUsage get_usage() const = 0;
};

struct SearchTarget {
  const SegmentIndex* index;
  float routing_gap = 0;  // See routing::RankedPartition.
  float max_score = 1;    // Routing would skip this index if the last hit scored higher.
  Status status;          // Output: OK only if the search of this index finished.
  // Output of a finished SearchGoal::kHits: if the best hit of all indexes has at least this score,
  // this index needs no SearchGoal::kBestMatch. It is -infinity after an exact scan.
  float sufficient_best_score = std::numeric_limits<float>::infinity();
  // Output of a finished search with any goal: this index has no row that passes the filters and
  // scores above HitCollector::get_best_score(). With SearchGoal::kExactHits, it has none that the
  // result lacks. An exact goal without this flag counts as unfinished.
  bool is_proved = false;
  BaseDistances base_distances = kNoBaseDistances;  // Output, if the search ranked its centroids.
  const columns::AttributeStore* attributes = nullptr;  // Of the index's rows. Null means none.
};

// Searches indexes of one tier, given in ascending routing_gap, and blocks until it is done. The
// result is full whenever enough rows pass the filters. Each tier provides one such function.
using SearchFunction = SearchStatistics (*)(const SearchQuery& query,
                                            std::span<SearchTarget> targets, HitCollector& hits);

}  // namespace kestrel::index
