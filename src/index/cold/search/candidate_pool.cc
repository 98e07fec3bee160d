#include "index/cold/search/candidate_pool.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace kestrel::cold {
namespace {

// The expected share of the true hits whose estimates are too low for a read.
constexpr float kTargetMissRate = 0.01F;
constexpr float kMinDeviationCount = 0.5F;
// The best of many estimates are too high by about this many deviations.
constexpr float kSelectionBias = 0.7F;
// The margin against the bound of a merchant that has reached its cap.
constexpr float kMerchantDeviationCount = 2.3F;
constexpr std::size_t kMinPruneSize = 256;
constexpr std::size_t kMaxUnreadCandidatesPerHit = 128;

std::uint64_t get_page_key(const Candidate& candidate) {
  return std::uint64_t{candidate.target_index} << 32 | candidate.page_index;
}

float get_upper_bound(const Candidate& candidate, float deviation_count) {
  return std::max(candidate.estimate + deviation_count * candidate.deviation, candidate.max_score);
}

// Returns the probability that a standard normal variable exceeds `value`.
float compute_tail_probability(float value) { return std::erfc(value * 0.7071F) / 2; }

}  // namespace

CandidatePool::CandidatePool(const index::SearchQuery& query, index::HitCollector& hits)
    : query_(query),
      hits_(hits),
      limit_(seeks_only_first_hit(query.goal) ? 1 : query.limit),
      provisional_limit_(limit_ + limit_ / 4 + 2 +
                         std::min<std::size_t>(query.excluded_product_ids.size(), limit_)),
      provisional_hits_(provisional_limit_, true) {
  update_bounds();
}

float CandidatePool::get_exact_bound() const {
  const float bound = std::max(hits_.get_score_bound(), query_.min_score);
  if (query_.goal == index::SearchGoal::kBestMatch) return std::max(bound, hits_.get_match_score());
  return seeks_only_first_hit(query_.goal) ? std::max(bound, hits_.get_best_score()) : bound;
}

float CandidatePool::predict_score_bound() const {
  const std::vector<index::Hit>& hits = provisional_hits_.get_hits();
  return std::max(get_exact_bound(), hits.size() < limit_ ? kLowestScore : hits[limit_ - 1].score);
}

bool CandidatePool::is_superseded(const Candidate& candidate) const {
  // A row that older copies follow stands for them too.
  if (candidate.next_copy_count > 0) return false;
  if (has_merchant_cap() && hits_.reject_row(candidate.merchant_id,
                                             get_upper_bound(candidate, kMerchantDeviationCount))) {
    return true;
  }
  if (taken_pages_.empty()) return false;
  if (taken_pages_.contains(get_page_key(candidate))) return true;
  const auto product = scores_by_product_key_.find(candidate.product_key);
  return product != scores_by_product_key_.end() &&
         get_upper_bound(candidate, kImprovementDeviationCount) < product->second;
}

void CandidatePool::add_provisional_hit(const Candidate& candidate) {
  const float score = std::min(candidate.estimate - kSelectionBias * candidate.deviation, 1.0F);
  if (score <= std::max(provisional_hits_.get_score_bound(), query_.min_score) ||
      candidate.may_fail_filter ||
      is_ignored_copy(get_upper_bound(candidate, kMaxDeviationCount)) ||
      taken_pages_.contains(get_page_key(candidate)) ||
      scores_by_product_key_.contains(candidate.product_key)) {
    return;
  }
  provisional_hits_.add_hit(
      {.product_id = candidate.product_key, .merchant_id = candidate.merchant_id, .score = score});
  const float bound = provisional_hits_.get_score_bound();
  if (bound <= admission_bound_) return;
  admission_bound_ = bound;
  // A row with a precise estimate is rejected just below the bound, however noisy this candidate
  // is.
  required_bound_ = std::max(required_bound_, bound);
}

void CandidatePool::add_candidate(const Candidate& candidate) {
  if (get_upper_bound(candidate, kMaxDeviationCount) < admission_bound_ ||
      is_superseded(candidate)) {
    return;
  }
  // Until a read gives its merchant a bound, every row of that merchant becomes a candidate.
  if (has_merchant_cap() && candidate.estimate >= admission_bound_ &&
      candidate.estimate < provisional_hits_.get_score_bound(candidate.merchant_id)) {
    hits_.count_rejection(candidate.merchant_id);
  }
  candidates_.push_back(candidate);
  add_provisional_hit(candidate);
  if (candidates_.size() < next_prune_size_) return;
  prune_candidates();
  needs_early_read_ = candidates_.size() >= kMaxUnreadCandidatesPerHit * provisional_limit_ ||
                      admission_bound_ == kLowestScore;
}

void CandidatePool::prune_candidates() {
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    return get_upper_bound(candidate, kMaxDeviationCount) < admission_bound_;
  });
  next_prune_size_ =
      std::max({kMinPruneSize, std::size_t{8} * provisional_limit_, 2 * candidates_.size()});
}

void CandidatePool::record_score(std::uint64_t product_key, float score) {
  float& best_score = scores_by_product_key_.try_emplace(product_key, score).first->second;
  best_score = std::max(best_score, score);
}

void CandidatePool::update_bounds() {
  provisional_hits_ = index::HitCollector(provisional_limit_, true, hits_.get_max_per_merchant());
  provisional_hits_.raise_best_score(seeks_only_first_hit(query_.goal) ? get_exact_bound()
                                                                       : hits_.get_best_score());
  for (index::Hit hit : hits_.get_hits()) {
    if (!query_.group_by_product) hit.product_id = hit.position;
    if (!is_ignored_copy(hit.score)) provisional_hits_.add_hit(hit);
  }
  admission_bound_ = get_exact_bound();
  std::erase_if(candidates_, [&](const Candidate& candidate) { return is_superseded(candidate); });
  for (const Candidate& candidate : candidates_) add_provisional_hit(candidate);
  prune_candidates();
  needs_early_read_ = false;
}

// Estimates are unbiased, so a true hit is missed if its error exceeds its lead over the bound plus
// the margin. The leads of the present hits show how far the true ones lie above the bound: near
// ties need a wide margin, and well separated hits a narrow one.
float CandidatePool::choose_deviation_count(float predicted_bound, float deviation) const {
  const std::vector<index::Hit>& hits = provisional_hits_.get_hits();
  const std::size_t sample_count = std::min<std::size_t>(limit_, 16);
  float low = kMinDeviationCount;
  float high = kMaxDeviationCount;
  for (int step = 0; step < 5; ++step) {
    const float middle = (low + high) / 2;
    float miss_count = 0;
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      const std::size_t rank = (2 * sample + 1) * limit_ / (2 * sample_count);
      const float lead =
          rank < hits.size() ? std::max(hits[rank].score - predicted_bound, 0.0F) : 0;
      if (lead < 3 * deviation) miss_count += compute_tail_probability(middle + lead / deviation);
    }
    (miss_count > kTargetMissRate * static_cast<float>(sample_count) ? low : high) = middle;
  }
  return high;
}

std::vector<Candidate> CandidatePool::take_candidates(std::size_t max_page_count) {
  prune_candidates();
  if (candidates_.empty()) return {};
  // Of two rows with the same vector, the newer one has the lower index.
  std::ranges::sort(candidates_, [](const Candidate& left, const Candidate& right) {
    return left.estimate != right.estimate ? left.estimate > right.estimate
                                           : left.row_index < right.row_index;
  });
  const float bound = predict_score_bound();
  const auto marginal = std::ranges::partition_point(
      candidates_.begin(), candidates_.end() - 1,
      [&](const Candidate& candidate) { return candidate.estimate > bound; });
  const float deviation_count = bound == query_.min_score
                                    ? kMaxDeviationCount
                                    : choose_deviation_count(bound, marginal->deviation);
  // That count is for the mean hit, and a best hit that barely leads the others needs the full one.
  const float best_score = std::max(provisional_hits_.get_best_score(), bound);
  // The first round confirms the bound, which spares later rounds most doubtful candidates.
  if (round_count_ == 0 || needs_early_read_) {
    max_page_count = std::min<std::size_t>(max_page_count, query_.limit + query_.limit / 3);
  }
  // The best row of a product usually eliminates its others, so those wait for later rounds. The
  // same holds for the rows of a merchant beyond its cap.
  const std::size_t max_pages_per_product =
      std::size_t{1} << (needs_early_read_ ? 0 : std::min(2 * round_count_, 8U));
  absl::flat_hash_map<std::uint64_t, std::size_t> page_counts_by_product;
  absl::flat_hash_map<MerchantId, std::size_t> page_counts_by_merchant;
  absl::flat_hash_set<std::uint64_t> pages;
  std::vector<Candidate> taken;
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    if (get_upper_bound(candidate, deviation_count) < bound &&
        get_upper_bound(candidate, kMaxDeviationCount) < best_score) {
      return false;
    }
    if (!pages.contains(get_page_key(candidate))) {
      if (pages.size() == max_page_count ||
          ++page_counts_by_product[candidate.product_key] > max_pages_per_product ||
          (has_merchant_cap() && ++page_counts_by_merchant[candidate.merchant_id] >
                                     max_pages_per_product * hits_.get_max_per_merchant())) {
        return false;
      }
      pages.insert(get_page_key(candidate));
    }
    taken.push_back(candidate);
    return true;
  });
  taken_pages_.insert(pages.begin(), pages.end());
  if (!needs_early_read_) ++round_count_;
  return taken;
}

bool CandidatePool::restart_if_bound_was_missed() {
  if (get_exact_bound() >= required_bound_) return false;
  provisional_limit_ *= 4;
  required_bound_ = kLowestScore;
  candidates_.clear();
  update_bounds();
  return true;
}

}  // namespace kestrel::cold
