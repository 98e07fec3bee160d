#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "cluster/visibility/rule_set.h"

namespace kestrel::visibility {

// Recent versions of the rules, by log position. Thread-safe.
class RuleHistory {
 public:
  // Records that `rules` hold from `position` on. Positions must not decrease. Does nothing if
  // `rules` is already the newest version, so it can be called for every record.
  void add_version(LogPosition position, std::shared_ptr<const RuleSet> rules);

  // Returns the rules at exactly `read_position`, or nullptr if that precedes the history. The
  // caller must know that every record up to `read_position` has been added.
  std::shared_ptr<const RuleSet> find_rules(LogPosition read_position) const;

  // Drops the versions that only positions before `oldest_position` need.
  void expire_versions(LogPosition oldest_position);

 private:
  struct Version {
    LogPosition position;
    std::shared_ptr<const RuleSet> rules;
  };

  mutable std::mutex mutex_;
  std::deque<Version> versions_;
};

}  // namespace kestrel::visibility
