// Makes the probes of a calibration. A probe is a query with a photo that its search must find.
// Every function is deterministic.
#pragma once

#include <stop_token>

#include "index/cells/calibration_target.h"

namespace kestrel::cells {

struct CalibrationOptions {
  // Stored photos. Each is a planted match for several queries, which move away from it until it
  // leads its nearest other product by only 5% of the distance. A quarter as many search for their
  // ten hits. An index of a few thousand nodes uses only a quarter of them.
  std::size_t stored_count = 1024;
  // For each of four kinds of direction, stored photos that move far along it: the direction in
  // which the photos of a node differ most, that of a row far from all others, a random one, and
  // that of an unrelated photo. These find the errors that many photos share, which no stored photo
  // shows as a query. Their searches are exact, so a large index runs only a third as many.
  std::size_t far_count = 48;
  // These multiply the shares of probes that may be lost: 0.9% of the matches, 1.3% of the hits.
  double match_miss_scale = 1;
  double hit_miss_scale = 1;
  std::size_t thread_count = 1;
  std::stop_token stop_token;
};

struct Probe {
  Vector query;
  StoredPhoto photo;  // To find.
  float score;        // Of the hit that it must beat.
  // The product that the query was made from, unless `photo` is a planted match.
  std::optional<ProductId> excluded_product_id;
};

// Each list holds one kind of probe. The first one is that of unmoved stored photos.
using ProbeLists = std::vector<std::vector<Probe>>;

struct HitProbes {
  ProbeLists first_hits;  // A hit is the first one if those before it are hidden.
  ProbeLists last_hits;
};

// Returns uniformly drawn photos for the next two functions, which require at least one.
std::vector<StoredPhoto> draw_sample(const CalibrationTarget& target,
                                     const CalibrationOptions& options);
HitProbes make_hit_probes(const CalibrationTarget& target, std::span<const StoredPhoto> sample,
                          const CalibrationOptions& options);
// Another photo may be nearer to a probe's query than its own: these queries are not searched.
std::vector<Probe> make_planted_probes(const CalibrationTarget& target,
                                       std::span<const StoredPhoto> sample, const HitRule& hit_rule,
                                       const CalibrationOptions& options);

}  // namespace kestrel::cells
