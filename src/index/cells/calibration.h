// Selects the factors of the stop rule from the stored rows alone, in the same way for both tiers.
//
// A probe is a query with a photo that its search must find. Each stage has a lowest factor at
// which it admits that photo, and its calibrated factor is a high quantile of these values. Every
// function is deterministic. Vectors are in the basis of requests, unless stated otherwise.
#pragma once

#include <stop_token>

#include "index/cells/cell_index.h"
#include "index/common/hit_collector.h"

namespace kestrel::cells {

struct StoredPhoto {
  Vector vector;       // Unit length.
  Vector node_vector;  // May be approximate.
  ProductId product_id;
  std::uint32_t node;
  std::uint32_t row_index;  // For the tier's own use.
};

// What calibration needs of a tier's index. Threads call the methods at once. The searches have no
// filter except for one product, and no work limit.
class CalibrationTarget {
 public:
  virtual ~CalibrationTarget() = default;

  // Returns the row that a uniform random number selects, or nothing if it is deleted or
  // unreadable.
  virtual std::optional<StoredPhoto> draw_photo(std::uint64_t random_bits) const = 0;
  virtual std::optional<StoredPhoto> read_photo(const index::Hit& hit) const = 0;
  // The search for the ordinary hits, without the scan for the best match.
  virtual void search_graph(const Vector& query, std::optional<ProductId> excluded_product_id,
                            index::HitCollector& hits) const = 0;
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

struct CalibrationOptions {
  // Stored photos. Each searches for the other products, and is then a planted match: it moves
  // until it leads the nearest of them by only 5% of the distance.
  std::size_t stored_count = 2048;
  // For each of three kinds of direction, stored photos that move far along it: the direction in
  // which the photos of a node differ most, that of a row far from all others, and a random one.
  // These find the errors that many photos share, which no stored photo shows as a query.
  std::size_t far_count = 48;
  // Multiplies the share of probes that each stage may lose. At 1, the shares add up to 1% of the
  // matches and 2% of the ten hits.
  double miss_scale = 1;
  std::size_t thread_count = 1;
  std::stop_token stop_token;  // A stopped calibration returns kExactRule.
};

// Returns rules for both hits. It may overlap the writer of `index`.
StopRule calibrate_rule(const CellIndex& index, const CalibrationTarget& target,
                        const CalibrationOptions& options);

struct Probe {
  Vector query;
  StoredPhoto photo;  // To find.
  float score;        // Of the hit that it must beat.
};

// Each list of probes must meet the miss rate by itself.
struct Probes {
  std::vector<std::vector<Probe>> first_hits;
  std::vector<std::vector<Probe>> last_hits;
};

// Sets the lowest factors of the first three stages for a probe.
using ScanFactorFinder = std::function<void(const Probe&, const Ball&, StageFactors&)>;

// The steps of calibrate_rule, for the designs that compete with CellIndex.
Probes make_probes(const CalibrationTarget& target, const CalibrationOptions& options);
ScanFactorFinder make_factor_finder(const CellIndex& index, const CalibrationTarget& target,
                                    const Probes& probes);
StopRule select_rule(const Probes& probes, const ScanFactorFinder& find_factors,
                     const CalibrationTarget& target, const CalibrationOptions& options);

}  // namespace kestrel::cells
