#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <shared_mutex>

#include "cluster/visibility/rule_difference.h"

namespace kestrel::visibility {

// Resolves a buyer's rules at any recent log position into a bitmap over merchants. It holds the
// newest sets of merchants, and undoes the differences that follow the read position. One thread at
// a time calls the non-const methods, and any thread the const ones.
class FilterResolver {
 public:
  // Both as in RuleHistory. The staged rules are indexed as they grow, so their commit is cheap.
  void add_version(LogPosition position, std::shared_ptr<const RuleSet> rules,
                   const StagedRules& staged_rules = std::nullopt);
  void expire_versions(LogPosition oldest_position);

  // Costs one copy of a bitmap, plus one step for each 32 ordinals in which a merchant names
  // the buyer or the region. Returns nothing if `read_position` precedes the history. The caller
  // must know that every record up to `read_position` has been added.
  std::optional<MerchantFilter> resolve_filter(LogPosition read_position, BuyerId buyer_id,
                                               std::string_view region) const;
  // Returns the argument of expire_versions after which the history fits in `max_bytes`, or 0 if it
  // fits already or `next_rules` would add nothing to it. Only the writer calls it.
  LogPosition find_expiry_position(const RuleSet* next_rules, std::uint64_t max_bytes) const;

 private:
  struct Difference {
    LogPosition position;
    std::vector<SetWord> words;
    std::uint64_t word_offset = 0;  // The sum of the sizes of earlier differences.
    std::size_t applied_count = 0;  // The sets reflect this prefix of `words`.
  };

  void index_rules(LogPosition position, std::shared_ptr<const RuleSet> rules);
  // Keeps no difference, which would be almost as large as the index.
  void index_first_rules(LogPosition position, const RuleSet& rules);
  // Requires the lock.
  void resize_keyless_sets();
  void commit_staged_rules(LogPosition position);
  void toggle_word(const SetWord& word);
  void update_region_bitmap(SetName region);
  // Overwrites `bitmap`, which has the size of the keyless sets.
  void read_set(SetName name, LogPosition read_position, std::span<std::uint64_t> bitmap) const;

  bool has_changed_since(SetName name, LogPosition read_position) const;
  // Calls visit(index, bits) for parts of the set's bitmap that together hold all its members.
  template <typename Visit>
  void visit_set(SetName name, LogPosition read_position, const Visit& visit) const;

  // These two are used only by the writer.
  std::shared_ptr<const RuleSet> rules_;
  std::unique_ptr<FilterResolver> staged_;

  mutable std::shared_mutex mutex_;  // Guards the fields below.
  LogPosition oldest_position_ = UINT64_MAX;
  // Bitmaps of equal size, which covers every ordinal in keyed_sets_ and differences_.
  std::array<std::vector<std::uint64_t>, kKeylessKindCount> keyless_sets_;
  absl::btree_set<SetWord> keyed_sets_;  // Without empty words.
  // Copies of the regions' sets that are dense, by key. They may be shorter than other bitmaps.
  absl::flat_hash_map<std::uint64_t, std::vector<std::uint64_t>> region_bitmaps_;
  std::deque<Difference> differences_;
  // Answers for the positions before oldest_position_, shortly after a commit of staged rules.
  std::unique_ptr<FilterResolver> previous_;
};

}  // namespace kestrel::visibility
