// The view of a tier's index that calibration needs. Vectors are in the basis of requests.
#pragma once

#include "index/cells/stop_rule.h"
#include "index/common/hit_collector.h"
#include "index/simd/quantization.h"

namespace kestrel::cells {

struct StoredPhoto {
  Vector vector;       // Unit length.
  Vector node_vector;  // May be approximate.
  ProductId product_id;
  std::uint32_t node;
  std::uint32_t row_index;  // For the tier's own use.
};

// Threads call the methods at once. The searches have no
// filter except for one product, and no work limit.
class CalibrationTarget {
 public:
  virtual ~CalibrationTarget() = default;

  // Returns the row that a uniform random number selects, or nothing if it is deleted or
  // unreadable.
  virtual std::optional<StoredPhoto> draw_photo(std::uint64_t random_bits) const = 0;
  virtual std::optional<StoredPhoto> read_photo(const index::Hit& hit) const = 0;
  // The search for the ordinary hits, without the scan for the best match. If it scans cells, it
  // follows `hit_rule`.
  virtual void search_graph(const Vector& query, std::optional<ProductId> excluded_product_id,
                            const HitRule& hit_rule, index::HitCollector& hits) const = 0;
  // A scan with the tier's NodeScorer. The scores in `hits` bound it.
  virtual void search_cells(const Vector& query, std::optional<ProductId> excluded_product_id,
                            const StopRule& rule, index::HitCollector& hits) const = 0;
  // Sets the lowest factors of kNodeStage and kPhotoStage at which that scorer admits `photo`. See
  // find_code_factor. A tier that has its own rule for a stage leaves its factor at 0.
  virtual void find_code_factors(const Vector& query, const Ball& ball, const StoredPhoto& photo,
                                 StageFactors& factors) const = 0;
  // Converts to the basis of the CellIndex.
  virtual Vector rotate_vector(const Vector& vector) const { return simd::rotate_vector(vector); }
};

}  // namespace kestrel::cells
