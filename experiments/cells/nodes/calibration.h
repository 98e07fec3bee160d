// Selects the factors of the stop rule from the stored rows alone, in the same way for any design.
//
// A probe is a query with a photo that its search must find. Bisection gives the lowest factor at
// which each stage admits that photo, so a probe costs no search beyond those that create it. A
// stage's factor is a high quantile of these values. Every function is deterministic.
#pragma once

#include <random>

#include "cells/nodes/cell_index.h"

namespace kestrel::cells {

struct Probe {
  Vector query;
  std::uint32_t row_index;  // Of the photo to find.
  float score;              // Of the hit that it must beat.
};

// Each list of probes must meet the miss rate by itself.
struct Probes {
  std::vector<std::vector<Probe>> first_hits;
  std::vector<std::vector<Probe>> last_hits;
};

struct ProbeCounts {
  // Stored photos. Each searches for the other products, and is then a planted match: it moves
  // until it leads the nearest of them by only 5% of the distance.
  std::size_t stored_count = 2048;
  // For each of three kinds of direction, stored photos that move far along it: the direction in
  // which the photos of a node differ most, that of a row far from all others, and a random one.
  // These find the errors that many photos share, which no stored photo shows as a query.
  std::size_t far_count = 48;
};

// Unit vectors from one region of the stored rows to another.
class RegionDirections {
 public:
  explicit RegionDirections(std::span<const ImageRow> rows);
  Vector draw_direction(std::mt19937_64& generator) const;

 private:
  std::vector<Vector> means_;
};

// Moves `start` along `direction` as far as its cosine with `match` stays at least `min_score`.
Vector move_query(const Vector& start, const Vector& direction, const Vector& match,
                  float min_score);
// Returns the score of a match that leads a hit with `score` by 5% of the distance.
float get_leading_score(float score);

// `index` finds the neighbors. It must hold every node of its set.
Probes make_probes(const CellIndex& index, const ProbeCounts& counts, std::size_t thread_count);

// Returns factors for both hits. `miss_scale` multiplies the share of probes that each stage may
// lose. At 1, the shares add up to 1% of the matches and 2% of the ten hits.
StopRule calibrate_rule(const CellIndex& index, const Probes& probes, double miss_scale,
                        std::size_t thread_count);

}  // namespace kestrel::cells
