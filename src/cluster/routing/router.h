#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <mutex>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "base/vector.h"
#include "cluster/proto/routing.pb.h"

namespace kestrel::routing {

class CellGeometry;

// The Euclidean distance between unit vectors with this cosine.
inline float convert_to_distance(float score) { return std::sqrt(std::max(0.0F, 2 - 2 * score)); }
inline float convert_to_score(float distance) { return 1 - distance * distance / 2; }

// Rounding can put a row this much farther from the query than its score says. The error is largest
// at a score of 1, and for a query that is the stored form of an image.
inline constexpr float kMaxDistanceError = 0.012F;

struct RankedPartition {
  PartitionId partition_id;
  // Squared distance to the partition's nearest centroid, less that to the nearest centroid of
  // all. It is 0 for the query's own partition; useful partitions are typically below 0.2.
  float gap;
  // A search needs the partition if its last hit is at least this far from the query.
  float min_hit_distance = 0;
  // No vector of the partition is nearer to the query than this.
  float boundary_distance = 0;
  // A search for the best match needs the partition if its best hit is at least this far. At most
  // min_hit_distance.
  float min_match_distance = 0;

  // The lowest distance that the score of one of its rows can stand for.
  float get_min_row_distance() const;
};

struct Route {
  // Every partition of the tier by ascending min_hit_distance. The first is the query's own
  // partition.
  std::vector<RankedPartition> partitions;
  // A search probably needs this many.
  std::size_t initial_count = 0;
  float expected_hit_distance = 0;  // The guess behind initial_count.

  // The calibration holds for hits on the scale of the rows around the query. If filters hide the
  // rows within `hidden_distance`, farther hits need nearly the exact bound. Keeps the order.
  void widen_for_hidden_rows(float hidden_distance);
  // Returns how many partitions (at least 1) a search needs if its last hit is this far.
  std::size_t count_needed_partitions(float hit_distance) const;
  // Returns how many partitions (at least 1) a search needs, given the lowest score of its
  // full result. A search whose result is not full needs all of them, unless it has a minimum
  // score.
  std::size_t get_widened_count(float lowest_score) const;
  // Makes a search for the best match need every partition that can hold a row with its best score.
  void widen_to_exact_match_bound();
};

// Evaluates a RoutingTree. Immutable and thread-safe.
class Router {
 public:
  // Returns kInvalidArgument if `tree` is malformed.
  static Result<std::shared_ptr<const Router>> create(const pb::RoutingTree& tree);
  ~Router();

  // An exact integer function of `vector`, with ties to the lowest centroid index.
  PartitionId assign_partition(const HalfVector& vector) const;
  // The calibration describes the nearest of all rows. `widening` multiplies its ratios, up to the
  // exact bound, under which a search needs every partition that can hold a better hit.
  Route route_query(const HalfVector& vector, float widening = 1) const;
  const std::vector<PartitionId>& get_partition_ids() const { return partition_ids_; }

 private:
  struct Node;
  Router();

  std::vector<Node> nodes_;  // Breadth-first order.
  std::vector<PartitionId> partition_ids_;
  // Parallel to nodes_. The first route_query() builds them, because most routers only assign.
  mutable std::once_flag geometries_flag_;
  mutable std::vector<CellGeometry> geometries_;
};

}  // namespace kestrel::routing
