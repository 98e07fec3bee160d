// Moves a query away from its match, as another background or another crop does.
#pragma once

#include <random>
#include <span>

#include "base/vector.h"

namespace kestrel::cells {

// Unit vectors from one region of the stored rows to another.
class RegionDirections {
 public:
  // `sample` holds uniformly drawn rows, and must not be empty.
  explicit RegionDirections(std::vector<Vector> sample);
  Vector draw_direction(std::mt19937_64& generator) const;

 private:
  std::vector<Vector> means_;
};

// Moves `start` along `direction` as far as its cosine with `match` stays at least `min_score`.
Vector move_query(const Vector& start, const Vector& direction, const Vector& match,
                  float min_score);
// Returns the score of a match that leads a hit with `score` by 5% of the distance.
float get_leading_score(float score);

}  // namespace kestrel::cells
