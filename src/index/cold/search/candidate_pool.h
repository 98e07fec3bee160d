// The unread rows of one search that may still enter its result, and the choice of pages to read.
//
// Before any read, the candidates' estimates stand in for hits and give a provisional score bound.
// It can be too high, for example if several candidates turn out to be one product. The pool
// notices that at the end, and the search is then repeated with more provisional hits.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <limits>
#include <vector>

#include "index/common/hit_collector.h"

namespace kestrel::cold {

inline constexpr float kLowestScore = -std::numeric_limits<float>::infinity();

struct Candidate {
  float estimate;
  float deviation;  // The standard deviation of `estimate`, times the search's effort.
  float
      max_score;  // A true bound if the search of the row's segment is a proof, else kLowestScore.
  // Rows with equal keys have the same product and merchant.
  std::uint64_t product_key;
  MerchantId merchant_id;  // Set only under a merchant cap.
  std::uint32_t target_index;
  std::uint32_t row_index;
  std::uint32_t page_index;
  // If not 0, older copies follow this row, and this many are the next candidates.
  std::uint32_t next_copy_count;
  bool may_fail_filter;
};

inline bool seeks_only_first_hit(index::SearchGoal goal) {
  return goal == index::SearchGoal::kBestMatch || goal == index::SearchGoal::kExactFirstHit;
}

// Borrows `query` and `hits`. Not thread-safe.
class CandidatePool {
 public:
  // A candidate is kept while its estimate is within this many deviations of the bound.
  static constexpr float kMaxDeviationCount = 3;
  // The same for a row that can only improve the score of its product.
  static constexpr float kImprovementDeviationCount = 1.5F;

  CandidatePool(const index::SearchQuery& query, index::HitCollector& hits);

  // The score that a row must reach. It is provisional, and slightly below predict_score_bound().
  float get_admission_bound() const { return admission_bound_; }
  // Returns the score that the worst hit will probably have once the candidates are read.
  float predict_score_bound() const;
  bool is_bounded_by_min_score() const { return admission_bound_ <= query_.min_score; }
  // The score that a row must reach, by the rows that have been read.
  float get_exact_bound() const;

  index::HitCollector& get_collector() const { return hits_; }
  bool has_merchant_cap() const { return hits_.get_max_per_merchant() > 0; }
  std::size_t get_buffer_bytes() const {
    return candidates_.capacity() * sizeof(Candidate) + taken_pages_.capacity() * 9 +
           scores_by_product_key_.capacity() * 17;  // A slot and its control byte.
  }

  void add_candidate(const Candidate& candidate);
  // True if the candidates yield no useful bound, so that the scan should pause for a read.
  bool needs_early_read() const { return needs_early_read_; }

  // Removes and returns the candidates of the next I/O round, which lie on at most `max_page_count`
  // pages. Empty if no candidate is likely enough to be a hit. Call update_bounds after the reads.
  std::vector<Candidate> take_candidates(std::size_t max_page_count);
  // Reports the exact score of a passing row.
  void record_score(std::uint64_t product_key, float score);
  void update_bounds();

  // Returns true, and starts over with a lower admission bound, if rows were rejected by a bound
  // that the hits did not reach.
  bool restart_if_bound_was_missed();

 private:
  // True if the candidate needs no read, whatever the bound is.
  bool is_superseded(const Candidate& candidate) const;
  // See HitCollector::get_match_score.
  bool is_ignored_copy(float score) const {
    return query_.goal == index::SearchGoal::kBestMatch && score >= index::kMinCopyScore;
  }
  void add_provisional_hit(const Candidate& candidate);
  void prune_candidates();
  // Returns how many deviations below the predicted bound a candidate is still worth a read.
  float choose_deviation_count(float predicted_bound, float deviation) const;

  const index::SearchQuery& query_;
  index::HitCollector& hits_;
  const std::uint32_t limit_;  // The number of hits that the search seeks.
  std::uint32_t provisional_limit_;
  index::HitCollector provisional_hits_;  // The hits, and the best candidates.
  float admission_bound_ = kLowestScore;
  // The hits must reach this, or a row that was not admitted may belong to the result.
  float required_bound_ = kLowestScore;
  std::vector<Candidate> candidates_;
  std::size_t next_prune_size_ = 0;
  bool needs_early_read_ = false;
  std::uint32_t round_count_ = 0;  // Early reads do not count.
  absl::flat_hash_set<std::uint64_t> taken_pages_;
  absl::flat_hash_map<std::uint64_t, float> scores_by_product_key_;
};

}  // namespace kestrel::cold
