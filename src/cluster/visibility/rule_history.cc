#include "cluster/visibility/rule_history.h"

namespace kestrel::visibility {

void RuleHistory::add_version(LogPosition position, std::shared_ptr<const RuleSet> rules) {
  if (rules == rules_) return;
  Difference difference{position,
                        rules_ ? compute_difference(*rules_, *rules) : std::vector<SetWord>()};
  const std::lock_guard lock(mutex_);
  if (!rules_) oldest_position_ = position;
  differences_.push_back(std::move(difference));
  rules_.swap(rules);  // The old version is freed after the lock is released.
}

void RuleHistory::expire_versions(LogPosition oldest_position) {
  const std::lock_guard lock(mutex_);
  while (!differences_.empty() && differences_.front().position <= oldest_position) {
    oldest_position_ = differences_.front().position;
    differences_.pop_front();
  }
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
  const MerchantRule* rule = rules_->find_rule(merchant_id);
  if (rule == nullptr) return false;
  std::array memberships = {
      rule->mode == pb::MERCHANT_MODE_PUBLIC, rule->mode == pb::MERCHANT_MODE_APPROVED_ONLY,
      region.empty() ? rule->excluded_regions.get_size() > 0
                     : rule->excluded_regions.contains(Region(region)),
      rule->approved_buyers.contains(buyer_id), rule->blocked_buyers.contains(buyer_id)};
  const BuyerSets sets = list_buyer_sets(buyer_id, region);
  const MerchantOrdinal ordinal = assign_merchant_ordinal(merchant_id);
  for (auto later = differences_.rbegin();
       later != differences_.rend() && later->position > read_position; ++later) {
    for (std::size_t index = 0; index < sets.size(); ++index) {
      const SetWord member(sets[index], ordinal);
      const auto [word, end] = std::equal_range(later->words.begin(), later->words.end(), member);
      if (word != end && (word->bits & member.bits) != 0) memberships[index] = !memberships[index];
    }
  }
  return std::apply(compute_visibility, memberships) != 0;
}

}  // namespace kestrel::visibility
