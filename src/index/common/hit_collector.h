#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "index/common/search_query.h"

namespace kestrel::index {

// Keeps the best `limit` hits: highest score first, then highest position. One collector is
// shared by all segments of a search, so each segment prunes with the others' bound.
class HitCollector {
 public:
  HitCollector(std::uint32_t limit, bool group_by_product)
      : limit_(limit), group_by_product_(group_by_product) {
    hits_.reserve(limit + 1);
  }

  // `hit` must have passed every filter. Adding the same row again has no effect; two copies of
  // an image at different positions are not deduplicated.
  void add_hit(const Hit& hit) {
    if (is_full() && !ranks_before(hit, hits_.back())) return;
    const auto existing = std::find_if(hits_.begin(), hits_.end(), [&](const Hit& other) {
      return group_by_product_ ? other.product_id == hit.product_id
                               : other.position == hit.position;
    });
    if (existing != hits_.end()) {
      if (!ranks_before(hit, *existing)) return;
      hits_.erase(existing);
    }
    hits_.insert(std::upper_bound(hits_.begin(), hits_.end(), hit, ranks_before), hit);
    if (hits_.size() > limit_) hits_.pop_back();
  }

  bool is_full() const { return hits_.size() == limit_; }
  // A row with a lower score cannot enter the result.
  float get_score_bound() const {
    return is_full() ? hits_.back().score : -std::numeric_limits<float>::infinity();
  }
  const std::vector<Hit>& get_hits() const { return hits_; }

  static bool ranks_before(const Hit& left, const Hit& right) {
    if (left.score != right.score) return left.score > right.score;
    return left.uploaded_at_ms != right.uploaded_at_ms ? left.uploaded_at_ms > right.uploaded_at_ms
                                                       : left.position > right.position;
  }

 private:
  std::uint32_t limit_;
  bool group_by_product_;
  std::vector<Hit> hits_;
};

}  // namespace kestrel::index
