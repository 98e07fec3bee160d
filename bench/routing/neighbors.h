// The nearest products in a range of the synthetic corpus, which is generated and never stored.
#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "base/vector.h"

namespace kestrel::bench {

inline constexpr std::size_t kNeighborCount = 256;
inline constexpr std::size_t kQueriesPerTile = 16;

// Returns kNeighborCount products of [begin, end) for each query, ranked by their first photo.
// Requires a multiple of kQueriesPerTile queries.
std::vector<ProductId> find_neighbors(std::span<const Vector> queries, ProductId begin,
                                      ProductId end, std::size_t thread_count);

}  // namespace kestrel::bench
