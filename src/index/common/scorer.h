// The score that searches report. It is a pure function of the query and of a row's canonical
// HalfVector, so copies of one photo tie exactly in every segment and tier.
#pragma once

#include "index/simd/fine_vector.h"

namespace kestrel::index {

// A score differs from the float32 cosine of the HalfVector by at most this. The standard
// deviation of the difference is 5e-5 times the sine of the angle.
inline constexpr float kMaxScoreError = 2e-3F;

// Thread-safe, and bit-identical on every machine.
class Scorer {
 public:
  explicit Scorer(const Vector& query) : query_(simd::quantize_query(query)) {}

  // Returns a value in [-1, 1], which is exactly 1 for the query's own photo.
  float compute_score(const simd::FineVector& vector) const {
    return simd::compute_fine_cosine(query_, vector);
  }
  float compute_score(const HalfVector& vector) const {
    return compute_score(simd::quantize_finely(vector));
  }
  // For a row of a version 1 file.
  float compute_score(const simd::Int8Vector& code, const simd::Refinement& refinement) const {
    return compute_score(simd::combine_codes(code, refinement));
  }

  const simd::Int16Query& get_query() const { return query_; }

 private:
  simd::Int16Query query_;
};

}  // namespace kestrel::index
