// Measures how far a search of one index must go to find a best match that lies apart from the
// other hits, as a garment on another background does.
//
// A stored row is the planted match. Its queries move it in steps, along the difference between
// the mean of its own region and that of another one, until another row is nearer.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/vector.h"

namespace kestrel::index {

inline constexpr std::size_t kPlantedRowCount = 192;
// Level 0 is the usual search, and each further level a wider one.
inline constexpr std::size_t kMatchLevelCount = 5;

// Returns the score of the first hit of a search at `level`, or infinity if it was stopped.
using MatchSearch = std::function<float(const Vector& query, std::size_t level)>;

// `rows` is a uniform sample of unit vectors of the index. Returns the lowest level that finds
// rows[row_index] for each of its queries, except for those that no level serves.
std::size_t measure_match_level(std::span<const Vector> rows, std::size_t row_index,
                                const MatchSearch& find_best_score);

// Returns the level that suffices for all but 1% of kPlantedRowCount rows.
std::size_t select_match_level(std::vector<std::size_t> levels);

}  // namespace kestrel::index
