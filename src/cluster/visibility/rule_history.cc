#include "cluster/visibility/rule_history.h"

namespace kestrel::visibility {

void RuleHistory::add_version(LogPosition position, std::shared_ptr<const RuleSet> rules,
                              const StagedRules& staged_rules) {
  const bool is_commit = std::exchange(staged_rules_, staged_rules) == rules;
  if (rules == rules_) return;
  Difference difference{position, {}, is_commit ? rules_ : nullptr};
  if (rules_ && !is_commit) difference.words = compute_difference(*rules_, *rules);
  const std::lock_guard lock(mutex_);
  if (!rules_) oldest_position_ = position;
  while (difference_bytes_ > max_bytes_) drop_oldest_difference();
  difference_bytes_ += differences_.emplace_back(std::move(difference)).get_byte_count();
  rules_.swap(rules);  // The old version is freed after the lock is released.
}

void RuleHistory::expire_versions(LogPosition oldest_position) {
  const std::lock_guard lock(mutex_);
  while (!differences_.empty() && differences_.front().position <= oldest_position)
    drop_oldest_difference();
}

void RuleHistory::drop_oldest_difference() {
  oldest_position_ = differences_.front().position;
  difference_bytes_ -= differences_.front().get_byte_count();
  differences_.pop_front();
}

std::shared_ptr<const RuleSet> RuleHistory::get_newest_rules() const {
  const std::lock_guard lock(mutex_);
  return rules_;
}

std::optional<bool> RuleHistory::find_visibility(LogPosition read_position, MerchantId merchant_id,
                                                 BuyerId buyer_id,
                                                 const std::string& region) const {
  const std::lock_guard lock(mutex_);
  if (read_position < oldest_position_) return std::nullopt;
  // Starts from the first version at or after read_position that is stored whole.
  const auto begin =
      std::ranges::upper_bound(differences_, read_position, {}, &Difference::position);
  const auto end = std::find_if(begin, differences_.end(), [](const Difference& later) {
    return later.previous_rules != nullptr;
  });
  const MerchantRule* rule =
      (end == differences_.end() ? rules_ : end->previous_rules)->find_rule(merchant_id);
  if (rule == nullptr) return false;
  std::array memberships = {
      rule->mode == pb::MERCHANT_MODE_PUBLIC, rule->mode == pb::MERCHANT_MODE_APPROVED_ONLY,
      region.empty() ? rule->excluded_regions.get_size() > 0
                     : rule->excluded_regions.contains(Region(region)),
      rule->approved_buyers.contains(buyer_id), rule->blocked_buyers.contains(buyer_id)};
  const BuyerSets sets = list_buyer_sets(buyer_id, region);
  const MerchantOrdinal ordinal = assign_merchant_ordinal(merchant_id);
  for (auto later = begin; later != end; ++later) {
    for (std::size_t index = 0; index < sets.size(); ++index) {
      const SetWord member(sets[index], ordinal);
      const auto [word, next] = std::equal_range(later->words.begin(), later->words.end(), member);
      if (word != next && (word->bits & member.bits) != 0) memberships[index] = !memberships[index];
    }
  }
  return std::apply(compute_visibility, memberships) != 0;
}

}  // namespace kestrel::visibility
