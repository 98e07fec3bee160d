// Calibrates how far a search of one index goes for a best match that lies apart from the other
// hits, as a garment on another background does. Both tiers use this rule.
//
// A stored row is the planted match. Its queries move it along the difference between the mean of
// its own region and that of another one, until it has little lead over the other rows. If the rows
// form separate clusters, further queries move it straight toward another cluster.
//
// The match effort scales that search. At 1 it follows the full geometric rule of its tier, which
// also serves matches unlike the planted ones, but whose cost grows steeply with the density of the
// index. So the effort is the highest one up to 1 that is cheap, or more if the planted matches
// need more. See journal/best-match-radius.md.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/vector.h"
#include "index/common/segment_index.h"

namespace kestrel::index {

inline constexpr std::size_t kPlantedRowCount = 192;
// Level 0 is the lowest match effort, and each further level a higher one.
inline constexpr std::size_t kMatchLevelCount = 32;
// A search for the best match is cheap up to this work.
inline constexpr WorkUnits kCheapMatchWork = 400'000;

// Returns the score of the first hit of a search at `level`, or infinity if it was stopped.
using MatchSearch = std::function<float(const Vector& query, std::size_t level)>;

// `rows` is a uniform sample of unit vectors of the index. Returns the lowest level that finds
// rows[row_index] for each of its queries, except for those that no level serves. The last search
// is for the farthest query. A unit `direction` replaces the one between two regions.
std::size_t measure_match_level(std::span<const Vector> rows, std::size_t row_index,
                                const MatchSearch& find_best_score,
                                std::optional<Vector> direction = std::nullopt);

// Returns the level that suffices for all but 1% of kPlantedRowCount rows.
std::size_t select_match_level(std::vector<std::size_t> levels);

// Searches the index with a match effort, and sets the outputs of `target`. `query` has no filter,
// and the function may set its view.
using TrialSearch = std::function<void(SearchQuery query, float match_effort, SearchTarget& target,
                                       HitCollector& hits)>;

// Returns the stored vector of a hit, or nothing if it cannot be read.
using VectorReader = std::function<std::optional<Vector>(const Hit& hit)>;

struct PlantedRow {
  std::size_t sufficient_level = 0;
  std::size_t max_cheap_level = 0;
};

// Searches for rows[row_index] as a cluster does: first for the hits, and then for the best match.
// Stops each query at `max_work`.
PlantedRow plant_row(std::span<const Vector> rows, std::size_t row_index, WorkUnits max_work,
                     const TrialSearch& search_index, const VectorReader& read_vector);

// Returns 1 if `planted_rows` is empty.
float select_match_effort(std::span<const PlantedRow> planted_rows);

}  // namespace kestrel::index
