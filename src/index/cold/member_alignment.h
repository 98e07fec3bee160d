// Measures, during one search, how closely the offsets of members from their nodes follow the
// direction of the query. A cell's stored cosine variance is a mean over all directions, so it is
// too low for a query that lies in the direction in which a product's photos differ.
#pragma once

#include <algorithm>
#include <cfloat>
#include <cstddef>

namespace kestrel::cold {

// Not thread-safe.
class MemberAlignment {
 public:
  // `offset` is the distance between node and member. The others are their squared distances from
  // the query.
  void add_member(float offset, float node_distance, float member_distance) {
    const float dot_product = (node_distance + offset * offset - member_distance) / 2;
    const float max_squared_product = std::max(offset * offset * node_distance, FLT_MIN);
    squared_product_sum_ += dot_product * dot_product;
    max_squared_product_sum_ += max_squared_product;
    // A query that is nearly a copy of the member says nothing about other products.
    if (member_distance > offset * offset) {
      max_squared_cosine_ =
          std::max(max_squared_cosine_, dot_product * dot_product / max_squared_product);
    }
    max_offset_ = std::max(max_offset_, offset);
    ++member_count_;
  }

  bool is_measured() const { return member_count_ >= kMinMemberCount; }
  // Returns the mean squared cosine, or 1 until is_measured(). A member's weight grows with its
  // node's distance, so the photos of the query's own product hardly count.
  float compute_cosine_variance() const {
    return is_measured() ? std::min(squared_product_sum_ / max_squared_product_sum_, 1.0F) : 1;
  }
  // Of the smallest angle, which shows an aligned minority of the products that the mean hides.
  float compute_max_squared_cotangent() const {
    const float squared_cosine = std::min(max_squared_cosine_, 0.99F);
    return squared_cosine / (1 - squared_cosine);
  }
  float get_max_offset() const { return max_offset_; }

 private:
  static constexpr std::size_t kMinMemberCount = 32;

  float squared_product_sum_ = 0;
  float max_squared_product_sum_ = FLT_MIN;  // If every cosine were 1.
  float max_squared_cosine_ = 0;
  float max_offset_ = 0;
  std::size_t member_count_ = 0;
};

}  // namespace kestrel::cold
