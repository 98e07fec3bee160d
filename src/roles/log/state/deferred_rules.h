#pragma once

#include <memory>

#include "cluster/visibility/rule_set.h"

namespace kestrel::log {

// Visibility rules whose latest changes are queued, because applying a large one would stall
// consensus. The outcome of a command depends only on which merchants have a mode, and that is
// always current. Copying is O(1), and const methods are thread-safe.
class DeferredRules {
 public:
  using RulesPointer = std::shared_ptr<const visibility::RuleSet>;

  DeferredRules() = default;
  // `rules` hold at `position`.
  DeferredRules(RulesPointer rules, LogPosition position);

  // Queues the changes of the record that ends at `position`.
  void add_changes(std::shared_ptr<const pb::VisibilityChanges> changes, LogPosition position);
  bool has_mode(MerchantId merchant_id) const { return merchants_with_mode_.contains(merchant_id); }

  // Returns the rules after every queued change, at the cost of applying them.
  RulesPointer compute_rules() const;
  // Replaces the changes up to `position` with `rules`, unless that has already happened.
  void set_applied_rules(RulesPointer rules, LogPosition position);
  // The rules without the queued changes.
  const visibility::RuleSet& get_applied_rules() const { return *applied_rules_; }
  LogPosition get_applied_position() const { return applied_position_; }

 private:
  struct QueuedChanges {
    LogPosition position = 0;
    std::shared_ptr<const pb::VisibilityChanges> changes;

    bool operator<(const QueuedChanges& other) const { return position < other.position; }
  };

  RulesPointer applied_rules_ = std::make_shared<visibility::RuleSet>();
  LogPosition applied_position_ = 0;
  PersistentSet<QueuedChanges> queue_;
  PersistentSet<MerchantId> merchants_with_mode_;
};

}  // namespace kestrel::log
