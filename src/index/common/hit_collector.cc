#include "index/common/hit_collector.h"

namespace kestrel::index {

float HitCollector::get_score_bound(MerchantId merchant_id) const {
  const auto entry = candidates_.find(merchant_id);
  return entry == candidates_.end() ? get_score_bound()
                                    : std::max(get_score_bound(), entry->second.score_bound);
}

bool HitCollector::reject_row(MerchantId merchant_id, float max_score) {
  if (max_score < get_score_bound()) return true;
  const auto entry = candidates_.find(merchant_id);
  if (entry == candidates_.end() || max_score >= entry->second.score_bound) return false;
  count_rejection(merchant_id, entry->second);
  return true;
}

void HitCollector::watch_rejections(std::size_t count) {
  for (auto& [merchant_id, candidates] : candidates_) candidates.rejection_count = 0;
  max_rejection_count_ = count;
  dominant_merchant_id_.reset();
}

void HitCollector::count_rejection(MerchantId merchant_id, Candidates& candidates) {
  if (++candidates.rejection_count == max_rejection_count_ && !dominant_merchant_id_)
    dominant_merchant_id_ = merchant_id;
}

std::vector<MerchantId> HitCollector::list_rejected_merchants(std::size_t min_count) const {
  std::vector<MerchantId> merchant_ids;
  for (const auto& [merchant_id, candidates] : candidates_) {
    if (candidates.rejection_count >= min_count) merchant_ids.push_back(merchant_id);
  }
  std::ranges::sort(merchant_ids);
  return merchant_ids;
}

std::vector<Hit> HitCollector::list_candidates() const {
  std::vector<Hit> candidates = hits_;
  std::erase_if(candidates, [](const Hit& hit) { return hit.uploaded_at_ms == kSeedTimeMs; });
  if (max_per_merchant_ == 0 || !group_by_product_) return candidates;
  for (const auto& [merchant_id, merchant] : candidates_) {
    std::ranges::copy_if(merchant.rows, std::back_inserter(candidates), [this](const Hit& row) {
      return !is_full() || ranks_before(row, hits_.back());
    });
  }
  std::ranges::sort(candidates, ranks_before);
  // If this many merchants of a product are all at their caps, the result is full.
  const std::size_t max_merchant_count = limit_ / max_per_merchant_ + 1;
  absl::flat_hash_map<ProductId, std::vector<MerchantId>> merchants_by_product;
  std::vector<Hit> kept;
  for (const Hit& row : candidates) {
    std::vector<MerchantId>& merchant_ids = merchants_by_product[row.product_id];
    if (merchant_ids.size() == max_merchant_count ||
        std::ranges::count(merchant_ids, row.merchant_id) > 0)
      continue;
    merchant_ids.push_back(row.merchant_id);
    kept.push_back(row);
  }
  return kept;
}

bool HitCollector::insert_hit(const Hit& hit, std::size_t max_count, std::vector<Hit>& hits) const {
  if (hits.size() == max_count && !ranks_before(hit, hits.back())) return false;
  const auto existing =
      std::ranges::find_if(hits, [&](const Hit& other) { return is_same_group(hit, other); });
  if (existing != hits.end()) {
    if (!ranks_before(hit, *existing)) return false;
    hits.erase(existing);
  }
  hits.insert(std::ranges::upper_bound(hits, hit, ranks_before), hit);
  if (hits.size() > max_count) hits.pop_back();
  return true;
}

// hits_ always obeys the grouping and the cap, and a hit replaces at most one other, so the bound
// never falls.
void HitCollector::add_capped_hit(const Hit& hit) {
  Candidates& candidates = candidates_[hit.merchant_id];
  std::vector<Hit>& rows = candidates.rows;
  if (hit.score < candidates.score_bound || !insert_hit(hit, candidates_per_merchant_, rows))
    return count_rejection(hit.merchant_id, candidates);
  if (rows.size() == candidates_per_merchant_) candidates.score_bound = rows.back().score;
  auto same_group = hits_.end();
  auto last_of_merchant = hits_.end();
  std::size_t merchant_hit_count = 0;
  for (auto other = hits_.begin(); other != hits_.end(); ++other) {
    if (is_same_group(hit, *other)) {
      same_group = other;
    } else if (other->merchant_id == hit.merchant_id) {
      last_of_merchant = other;
      ++merchant_hit_count;
    }
  }
  if (merchant_hit_count == max_per_merchant_) {
    if (same_group != hits_.end() || !ranks_before(hit, *last_of_merchant)) return;
    hits_.erase(last_of_merchant);
  }
  insert_hit(hit, limit_, hits_);
}

}  // namespace kestrel::index
