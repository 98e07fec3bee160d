#include "cluster/visibility/rule_history.h"

#include <algorithm>

namespace kestrel::visibility {

void RuleHistory::add_version(LogPosition position, std::shared_ptr<const RuleSet> rules) {
  const std::lock_guard lock(mutex_);
  if (!versions_.empty()) {
    KESTREL_CHECK(position >= versions_.back().position, "position={} newest_position={}", position,
                  versions_.back().position);
    if (versions_.back().rules == rules) return;
  }
  versions_.push_back({position, std::move(rules)});
}

std::shared_ptr<const RuleSet> RuleHistory::find_rules(LogPosition read_position) const {
  const std::lock_guard lock(mutex_);
  const auto next =
      std::partition_point(versions_.begin(), versions_.end(),
                           [&](const auto& version) { return version.position <= read_position; });
  return next == versions_.begin() ? nullptr : std::prev(next)->rules;
}

void RuleHistory::expire_versions(LogPosition oldest_position) {
  std::vector<Version> expired_versions;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  while (versions_.size() > 1 && versions_[1].position <= oldest_position) {
    expired_versions.push_back(std::move(versions_.front()));
    versions_.pop_front();
  }
}

}  // namespace kestrel::visibility
