#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/visibility/rule_difference.h"

namespace kestrel::visibility {

// Decides one merchant's visibility at any recent log position. It holds the newest rules and the
// differences that led to them, so its memory is proportional to the changes. One thread at a time
// calls the non-const methods, and any thread the const ones.
class RuleHistory {
 public:
  // The oldest positions expire early while the differences before the newest exceed `max_bytes`.
  explicit RuleHistory(std::size_t max_bytes = SIZE_MAX) : max_bytes_(max_bytes) {}

  // Records that `rules` hold from `position` on. Positions must not decrease. Does nothing if
  // `rules` is already the newest version, so it can be called for every record.
  void add_version(LogPosition position, std::shared_ptr<const RuleSet> rules,
                   const StagedRules& staged_rules = std::nullopt);
  // Drops the differences that only positions before `oldest_position` need.
  void expire_versions(LogPosition oldest_position);

  // Null before the first version.
  std::shared_ptr<const RuleSet> get_newest_rules() const;
  // Returns nothing if `read_position` precedes the history. The caller must know that every
  // record up to `read_position` has been added.
  std::optional<bool> find_visibility(LogPosition read_position, MerchantId merchant_id,
                                      BuyerId buyer_id, const std::string& region) const;

 private:
  struct Difference {
    LogPosition position;
    std::vector<SetWord> words;
    // Instead of words, at a commit of staged rules, which can differ in everything.
    std::shared_ptr<const RuleSet> previous_rules;

    std::size_t get_byte_count() const { return words.capacity() * sizeof(SetWord); }
  };

  void drop_oldest_difference();

  const std::size_t max_bytes_;
  StagedRules staged_rules_;  // Used only by the writer.

  mutable std::mutex mutex_;  // Guards the fields below. The writer reads them without it.
  std::shared_ptr<const RuleSet> rules_;
  LogPosition oldest_position_ = UINT64_MAX;
  std::deque<Difference> differences_;
  std::size_t difference_bytes_ = 0;
};

}  // namespace kestrel::visibility
