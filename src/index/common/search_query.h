// The inputs and outputs of a search, common to both tiers.
#pragma once

#include <array>
#include <limits>
#include <span>

#include "base/merchant_filter.h"
#include "base/types.h"
#include "base/vector.h"
#include "index/columns/condition.h"
#include "index/common/work_budget.h"

namespace kestrel::columns {
class AttributeStore;
}

namespace kestrel::index {

// The stop rules of the indexes and of routing are calibrated for the bound of this many hits. A
// caller that needs fewer searches for this many, and truncates the result.
inline constexpr std::uint32_t kCalibratedLimit = 10;

// Selects rows with positions in (after_position, read_position], with the masks and listing
// state that they had at exactly read_position.
struct ReadView {
  LogPosition after_position = 0;
  LogPosition read_position = std::numeric_limits<LogPosition>::max();
};

// The ordinary hits are neighbors of each other. The best match may lie apart from them, and the
// search for it grows with the distance of the best hit so far. A caller with several indexes
// therefore gets the hits of all of them first.
enum class SearchGoal : std::uint8_t {
  kHitsAndBestMatch,
  kHits,
  // Seeks a row above HitCollector::get_best_score(). It also adds the rows nearly as good that it
  // meets, which the caller may already have, but does not search for those.
  kBestMatch,
  // Like kBestMatch, but stops only where a true bound excludes a row above the best score.
  kExactFirstHit,
  // Finds every row that can enter the result. Like kExactFirstHit, it is fastest if the collector
  // has the hits of a kHits search, but it needs none.
  kExactHits,
};

// The squared distances from a query to the near centroids of its own partition, one for groups of
// cells and one for cells. Other partitions measure the gaps of their centroids from these.
using BaseDistances = std::array<float, 2>;
inline constexpr BaseDistances kNoBaseDistances = {std::numeric_limits<float>::infinity(),
                                                   std::numeric_limits<float>::infinity()};

// Borrows its spans, `visibility` and `budget` for the duration of the search.
struct SearchQuery {
  Vector vector;  // Unit length.
  ReadView view;
  SearchGoal goal = SearchGoal::kHitsAndBestMatch;
  BaseDistances max_base_distances = kNoBaseDistances;  // See SearchTarget::base_distances.
  std::uint32_t limit = 10;
  bool group_by_product = true;
  const MerchantFilter* visibility = nullptr;  // Required.
  // Sorted. Empty means every merchant. A search node has already restricted `visibility` to them.
  std::span<const MerchantId> merchant_ids;
  std::span<const ProductId> excluded_product_ids;  // Sorted.
  std::span<const CategoryId> category_ids;         // Sorted. Empty means every category.
  std::span<const columns::Condition> conditions;   // On product attributes. All must hold.
  TimeMs min_uploaded_at_ms = std::numeric_limits<TimeMs>::min();  // Inclusive.
  TimeMs max_uploaded_at_ms = std::numeric_limits<TimeMs>::max();  // Inclusive.
  float min_score = -std::numeric_limits<float>::infinity();
  // Scales the stopping margin. At 1, one index reaches a recall@10 of about 0.975, which leaves
  // room for routing loss.
  float effort = 1;
  // Scores every row that passes the filters, and ignores `effort`: the reference for recall.
  bool is_exhaustive = false;
  bool includes_delisted = false;  // Only for the calibration of a hot index.
  WorkUnits interrupted_work = 0;  // Of the earlier passes of search_under_cap.
  WorkBudget* budget = nullptr;    // Null means no deadline and no work limit.
};

// See WorkBudget::charge_work. Returns the status for unfinished targets if the search must stop.
inline Status charge_work(const SearchQuery& query, WorkUnits work) {
  if (charge_work(query.budget, work)) return {};
  return query.budget->get_status();
}

inline void declare_work(const SearchQuery& query, WorkUnits partition_work) {
  if (query.budget != nullptr) query.budget->declare_work(partition_work);
}

struct Hit {
  ImageId image_id;
  ProductId product_id;
  MerchantId merchant_id;
  LogPosition position;
  TimeMs uploaded_at_ms;
  float score;  // Cosine similarity.
  CategoryId category_id;
  // Where the row is stored, for reading its attributes.
  std::uint32_t row_index = 0;
  const columns::AttributeStore* attributes = nullptr;
};

struct SearchStatistics {
  std::uint64_t distance_count = 0;
  std::uint64_t page_read_count = 0;
  std::uint64_t round_count = 0;  // Graph hops in the hot tier, I/O rounds in the cold tier.
};

}  // namespace kestrel::index
