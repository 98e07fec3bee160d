#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <vector>

#include "index/common/search_query.h"

namespace kestrel::index {

// A hit with at least this score is a copy of the query's own photo, such as a repost.
inline constexpr float kMinCopyScore = 0.998F;

// Keeps the best `limit` hits: highest score first, then the newest. One collector is shared by all
// segments of a search, so each segment prunes with the others' bound, which never falls.
//
// With max_per_merchant, a product that one merchant cannot supply may come from another, and hits
// of other nodes decide that. An index must then offer each merchant's best row of a product, and
// the collector keeps those as candidates. See journal/merchant-cap.md.
class HitCollector {
 public:
  // A max_per_merchant of 0 means no cap. candidates_per_merchant is raised to the cap.
  HitCollector(std::uint32_t limit, bool group_by_product, std::uint32_t max_per_merchant = 0,
               std::uint32_t candidates_per_merchant = 0)
      : limit_(limit),
        group_by_product_(group_by_product),
        max_per_merchant_(max_per_merchant),
        candidates_per_merchant_(std::max(max_per_merchant, candidates_per_merchant)) {
    hits_.reserve(limit + 1);
    hidden_scores_.fill(-1);
  }

  // `hit` must have passed every filter. Adding the same row again has no effect; two copies of
  // an image at different positions are not deduplicated.
  void add_hit(const Hit& hit) {
    if (is_full() && !ranks_before(hit, hits_.back())) return;
    if (max_per_merchant_ == 0) {
      insert_hit(hit, limit_, hits_);
    } else {
      add_capped_hit(hit);
    }
  }

  // Adds a hit that was found elsewhere, which rows must beat. `key` is its product ID, or without
  // grouping its position. A row with the same score displaces it. Requires that there is no cap.
  void add_seed(std::uint64_t key, float score) {
    add_hit({.product_id = key, .position = key, .uploaded_at_ms = kSeedTimeMs, .score = score});
  }

  // Adds the bound of a merchant that has reached its cap elsewhere. Requires an empty collector.
  void add_merchant_bound(MerchantId merchant_id, float score) {
    candidates_[merchant_id].score_bound = score;
  }

  // Reports a product that the filters hide, by its estimated score. The best ones show the router
  // how near the hits would be without filters.
  void add_hidden_score(float score) {
    if (score <= hidden_scores_[0]) return;
    std::ranges::pop_heap(hidden_scores_, std::greater());
    hidden_scores_.back() = score;
    std::ranges::push_heap(hidden_scores_, std::greater());
  }
  // For a search that lists the rows of a selective filter, and may have seen no others.
  void assume_hidden_neighbors() {
    if (!get_hidden_score()) hidden_scores_.fill(1);
  }
  // Returns the score of the tenth best hidden product, if there are as many.
  std::optional<float> get_hidden_score() const {
    return hidden_scores_[0] > -1 ? std::optional(hidden_scores_[0]) : std::nullopt;
  }

  std::uint32_t get_limit() const { return limit_; }
  bool is_full() const { return hits_.size() == limit_; }
  // Reports the score of a hit that precedes this result, so that no search seeks a worse match.
  void raise_best_score(float score) { min_best_score_ = std::max(min_best_score_, score); }
  float get_best_score() const {
    return hits_.empty() ? min_best_score_ : std::max(min_best_score_, hits_.front().score);
  }
  // Like get_best_score, but passes over copies unless there is no other hit. A copy says nothing
  // of the product's other photos, which may lie apart, so a calibrated search for those starts
  // here.
  float get_match_score() const {
    const auto hit =
        std::ranges::find_if(hits_, [](const Hit& other) { return other.score < kMinCopyScore; });
    if (hit != hits_.end()) return std::max(min_best_score_, hit->score);
    return min_best_score_ > -1 ? min_best_score_ : get_best_score();
  }
  // A row with a lower score cannot enter the result.
  float get_score_bound() const {
    return is_full() ? hits_.back().score : -std::numeric_limits<float>::infinity();
  }
  // The same for a row of one merchant. The cap can make it higher.
  float get_score_bound(MerchantId merchant_id) const;
  // Returns true if that bound excludes a row with at most `max_score`. Counts the rejection.
  bool reject_row(MerchantId merchant_id, float max_score);
  // Counts a row that the cap will probably reject.
  void count_rejection(MerchantId merchant_id) {
    count_rejection(merchant_id, candidates_[merchant_id]);
  }
  // Starts counting again. A merchant becomes dominant when the cap has rejected `count` of its
  // rows.
  void watch_rejections(std::size_t count);
  // Returns the merchants with at least `min_count` rejections since then, ascending.
  std::vector<MerchantId> list_rejected_merchants(std::size_t min_count) const;
  std::optional<MerchantId> get_dominant_merchant() const { return dominant_merchant_id_; }
  std::uint32_t get_candidates_per_merchant() const { return candidates_per_merchant_; }
  std::uint32_t get_max_per_merchant() const { return max_per_merchant_; }
  // Best first. Under a cap they are the best only if no product has several merchants.
  const std::vector<Hit>& get_hits() const { return hits_; }
  // Returns the hits and every other row that a merge under the cap may select, best first,
  // without seeds.
  std::vector<Hit> list_candidates() const;

  static bool ranks_before(const Hit& left, const Hit& right) {
    if (left.score != right.score) return left.score > right.score;
    return left.uploaded_at_ms != right.uploaded_at_ms ? left.uploaded_at_ms > right.uploaded_at_ms
                                                       : left.position > right.position;
  }

 private:
  static constexpr TimeMs kSeedTimeMs = std::numeric_limits<TimeMs>::min();

  struct Candidates {
    std::vector<Hit> rows;
    float score_bound = -std::numeric_limits<float>::infinity();
    std::size_t rejection_count = 0;
  };

  bool is_same_group(const Hit& left, const Hit& right) const {
    return group_by_product_ ? left.product_id == right.product_id
                             : left.position == right.position;
  }
  // Keeps the best `max_count` groups in `hits`. Returns false if `hit` is not among them.
  bool insert_hit(const Hit& hit, std::size_t max_count, std::vector<Hit>& hits) const;
  void add_capped_hit(const Hit& hit);
  void count_rejection(MerchantId merchant_id, Candidates& candidates);

  std::uint32_t limit_;
  bool group_by_product_;
  std::uint32_t max_per_merchant_;
  std::uint32_t candidates_per_merchant_;
  std::vector<Hit> hits_;
  float min_best_score_ = -std::numeric_limits<float>::infinity();
  std::array<float, 10> hidden_scores_;  // A heap with the lowest first.
  absl::flat_hash_map<MerchantId, Candidates> candidates_;
  std::size_t max_rejection_count_ = 0;
  std::optional<MerchantId> dominant_merchant_id_;
};

}  // namespace kestrel::index
