#include "cluster/visibility/rule_difference.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <random>

#include "base/bytes.h"

namespace kestrel::visibility {
namespace {

std::uint64_t get_set_key(BuyerId buyer_id) { return buyer_id; }

// The seed is unknown to clients, so two regions share a key with a probability of 2^-64.
std::uint64_t get_set_key(const Region& region) {
  static const std::uint64_t kSeed = [] {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>()(device);
  }();
  return compute_checksum(view_object_bytes(region), kSeed);
}

using WordVisitor = absl::FunctionRef<void(const SetWord&)>;

void visit_rule_difference(MerchantOrdinal ordinal, const MerchantRule& old_rule,
                           const MerchantRule& new_rule, WordVisitor visit) {
  const auto compare_flag = [&](SetKind kind, const auto& has_flag) {
    if (has_flag(old_rule) != has_flag(new_rule)) visit({SetName{kind}, ordinal});
  };
  compare_flag(kPublic, [](auto& rule) { return rule.mode == pb::MERCHANT_MODE_PUBLIC; });
  compare_flag(kApprovedOnly,
               [](auto& rule) { return rule.mode == pb::MERCHANT_MODE_APPROVED_ONLY; });
  compare_flag(kExcludingAnyRegion,
               [](auto& rule) { return rule.excluded_regions.get_size() > 0; });

  const auto compare_list = [&]<typename Item>(SetKind kind,
                                               PersistentSet<Item> MerchantRule::*list) {
    PersistentSet<Item>::visit_unshared_items(
        old_rule.*list, new_rule.*list, [&](const Item* old_item, const Item* new_item) {
          if (old_item != nullptr && new_item != nullptr) return;
          visit({SetName{kind, get_set_key(old_item != nullptr ? *old_item : *new_item)}, ordinal});
        });
  };
  compare_list(kApprovingBuyer, &MerchantRule::approved_buyers);
  compare_list(kBlockingBuyer, &MerchantRule::blocked_buyers);
  compare_list(kExcludingRegion, &MerchantRule::excluded_regions);
}

void visit_difference(const RuleSet& old_rules, const RuleSet& new_rules, WordVisitor visit) {
  const MerchantRule no_rule;
  RuleSet::EntrySet::visit_unshared_items(
      old_rules.get_entries(), new_rules.get_entries(),
      [&](const RuleSet::Entry* old_entry, const RuleSet::Entry* new_entry) {
        const MerchantRule& old_rule = old_entry != nullptr ? *old_entry->rule : no_rule;
        const MerchantRule& new_rule = new_entry != nullptr ? *new_entry->rule : no_rule;
        if (&old_rule == &new_rule) return;
        const MerchantId merchant_id = (new_entry != nullptr ? new_entry : old_entry)->merchant_id;
        visit_rule_difference(assign_merchant_ordinal(merchant_id), old_rule, new_rule, visit);
      });
}

}  // namespace

BuyerSets list_buyer_sets(BuyerId buyer_id, std::string_view region) {
  return {SetName{kPublic}, SetName{kApprovedOnly},
          region.empty() ? SetName{kExcludingAnyRegion}
                         : SetName{kExcludingRegion, get_set_key(Region(region))},
          SetName{kApprovingBuyer, buyer_id}, SetName{kBlockingBuyer, buyer_id}};
}

std::vector<SetWord> compute_difference(const RuleSet& old_rules, const RuleSet& new_rules) {
  std::vector<SetWord> words;
  visit_difference(old_rules, new_rules, [&](const SetWord& word) { words.push_back(word); });
  boost::sort::pdqsort_branchless(words.begin(), words.end());
  auto end = words.begin();
  for (const SetWord& word : words) {
    if (end == words.begin() || end[-1] < word) {
      *end++ = word;
    } else {
      end[-1].bits |= word.bits;
    }
  }
  return {words.begin(), end};
}

void visit_memberships(const RuleSet& rules,
                       absl::FunctionRef<void(std::span<const SetWord>)> visit) {
  constexpr std::size_t kWordsPerPart = 1 << 18;
  std::vector<SetWord> words;
  const auto flush_words = [&] {
    boost::sort::pdqsort_branchless(words.begin(), words.end());
    visit(words);
    words.clear();
  };
  visit_difference(RuleSet(), rules, [&](const SetWord& word) {
    words.push_back(word);
    if (words.size() == kWordsPerPart) flush_words();
  });
  flush_words();
}

std::span<const SetWord> find_set_words(std::span<const SetWord> difference, SetName name) {
  const auto begin = std::lower_bound(difference.begin(), difference.end(), SetWord(name, 0));
  return {begin, std::find_if(begin, difference.end(),
                              [&](const SetWord& word) { return !word.belongs_to(name); })};
}

}  // namespace kestrel::visibility
