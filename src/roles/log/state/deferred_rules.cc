#include "roles/log/state/deferred_rules.h"

#include <set>

namespace kestrel::log {

DeferredRules::DeferredRules(RulesPointer rules, LogPosition position)
    : applied_rules_(std::move(rules)), applied_position_(position) {
  std::vector<PersistentSet<MerchantId>::Edit> insertions;
  for (const auto& [merchant_id, rule] : applied_rules_->get_entries().list_items()) {
    if (rule->mode != pb::MERCHANT_MODE_UNSPECIFIED) insertions.push_back({merchant_id, true});
  }
  merchants_with_mode_.apply_edits(insertions);
}

void DeferredRules::add_changes(std::shared_ptr<const pb::VisibilityChanges> changes,
                                LogPosition position) {
  std::set<MerchantId> merchant_ids;
  for (const pb::VisibilityChange& change : changes->changes()) {
    if (change.mode() != pb::MERCHANT_MODE_UNSPECIFIED) merchant_ids.insert(change.merchant_id());
  }
  std::vector<PersistentSet<MerchantId>::Edit> insertions;
  insertions.reserve(merchant_ids.size());
  for (const MerchantId merchant_id : merchant_ids) insertions.push_back({merchant_id, true});
  merchants_with_mode_.apply_edits(insertions);
  const QueuedChanges queued{position, std::move(changes)};
  queue_.apply_edits({{{queued, true}}});
}

DeferredRules::RulesPointer DeferredRules::compute_rules() const {
  RulesPointer rules = applied_rules_;
  for (const QueuedChanges& queued : queue_.list_items()) {
    rules = rules->apply_changes(*queued.changes);
  }
  return rules;
}

void DeferredRules::set_applied_rules(RulesPointer rules, LogPosition position) {
  if (position <= applied_position_) return;
  std::vector<PersistentSet<QueuedChanges>::Edit> removals;
  for (const QueuedChanges& queued : queue_.list_items()) {
    if (queued.position <= position) removals.push_back({queued, false});
  }
  queue_.apply_edits(removals);
  applied_rules_ = std::move(rules);
  applied_position_ = position;
}

}  // namespace kestrel::log
