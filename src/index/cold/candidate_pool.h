// The unread rows of one search that may still enter its result.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <vector>

namespace kestrel::cold {

inline constexpr float kLowestScore = -std::numeric_limits<float>::infinity();

struct Candidate {
  float upper_bound;  // The estimate plus a multiple of its standard deviation.
  float estimate;
  std::uint32_t row_index;
  std::uint32_t target_index;
};

// Keeps at least the `capacity` candidates with the highest upper bounds. Not thread-safe.
class CandidatePool {
 public:
  explicit CandidatePool(std::size_t capacity) : initial_capacity_(capacity), capacity_(capacity) {}

  // A candidate with a lower upper bound is not kept.
  float get_threshold() const { return std::max(score_bound_, overflow_bound_); }
  // True if a candidate that would probably enter the result was dropped for lack of capacity.
  bool has_overflowed() const { return max_dropped_estimate_ > score_bound_; }
  // Multiplies the margin of new candidates. Among near ties every hit lies at the score bound,
  // where
  // the usual margin misses the most.
  float get_margin_factor() const {
    return capacity_ > initial_capacity_ ? kNearTieMarginFactor : 1;
  }
  const std::vector<Candidate>& get_candidates() const { return candidates_; }

  void add_candidate(const Candidate& candidate) {
    if (candidate.upper_bound < get_threshold()) return;
    candidates_.push_back(candidate);
    if (candidates_.size() >= capacity_ + capacity_ / 2) prune_or_grow();
  }

  // Drops the candidates that cannot reach `score_bound`.
  void raise_score_bound(float score_bound) {
    score_bound_ = score_bound;
    std::erase_if(candidates_,
                  [&](const Candidate& other) { return other.upper_bound < score_bound; });
  }

  // Offers the candidates to accept(candidate), best first, and removes them until it returns
  // false.
  template <typename Predicate>
  void take_candidates(const Predicate& accept) {
    std::ranges::sort(candidates_, RanksBefore());
    candidates_.erase(candidates_.begin(), std::ranges::find_if_not(candidates_, accept));
  }

 private:
  struct RanksBefore {
    // Of two rows with the same vector, the newer one has the lower index.
    bool operator()(const Candidate& left, const Candidate& right) const {
      return left.upper_bound != right.upper_bound ? left.upper_bound > right.upper_bound
                                                   : left.row_index < right.row_index;
    }
  };

  void prune_or_grow() {
    std::ranges::nth_element(candidates_, candidates_.begin() + capacity_, RanksBefore());
    const float cutoff = candidates_[capacity_].upper_bound;
    // Among near ties, few candidates are clearly better than those that would be dropped.
    const std::size_t better_count = std::ranges::count_if(
        candidates_, [&](const Candidate& other) { return other.estimate >= cutoff; });
    if (better_count < initial_capacity_ / 4 && capacity_ < kMaxGrowthFactor * initial_capacity_) {
      const float previous_factor = get_margin_factor();
      capacity_ *= 2;
      for (Candidate& other : candidates_) {
        other.upper_bound =
            std::lerp(other.estimate, other.upper_bound, get_margin_factor() / previous_factor);
      }
      return;
    }
    overflow_bound_ = std::max(overflow_bound_, cutoff);
    for (; candidates_.size() > capacity_; candidates_.pop_back()) {
      max_dropped_estimate_ = std::max(max_dropped_estimate_, candidates_.back().estimate);
    }
  }

  static constexpr std::size_t kMaxGrowthFactor = 8;
  static constexpr float kNearTieMarginFactor = 1.6F;

  const std::size_t initial_capacity_;
  std::size_t capacity_;
  std::vector<Candidate> candidates_;
  float score_bound_ = kLowestScore;
  float overflow_bound_ = kLowestScore;
  float max_dropped_estimate_ = kLowestScore;
};

}  // namespace kestrel::cold
