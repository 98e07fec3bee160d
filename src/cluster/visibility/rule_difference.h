// The rules as sets of merchants, and the difference between two versions of those sets.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "base/merchant_filter.h"
#include "cluster/visibility/rule_set.h"

namespace kestrel::visibility {

// The first kKeylessKindCount kinds have one set each. The others have one per buyer or region.
enum SetKind : std::uint32_t {
  kPublic,
  kApprovedOnly,
  kExcludingAnyRegion,
  kExcludingRegion,
  kApprovingBuyer,
  kBlockingBuyer
};
inline constexpr std::size_t kKeylessKindCount = 3;

// Names a set of merchants.
struct SetName {
  SetKind kind;
  std::uint64_t key = 0;
};

// The sets that decide what one buyer sees, in the order that compute_visibility expects.
using BuyerSets = std::array<SetName, 5>;
// `region` is upper case, or empty if the buyer has none.
BuyerSets list_buyer_sets(BuyerId buyer_id, std::string_view region);

// The visibility rule. Each bit of the arguments is one merchant's membership in a set.
inline std::uint64_t compute_visibility(std::uint64_t is_public, std::uint64_t is_approved_only,
                                        std::uint64_t is_excluding, std::uint64_t is_approving,
                                        std::uint64_t is_blocking) {
  return (is_public | (is_approved_only & is_approving)) & ~is_excluding & ~is_blocking;
}

// 32 consecutive ordinals of one set. Ordered by set, then by ordinal.
struct SetWord {
  static constexpr int kIndexBits = 27;

  SetWord(SetName name, MerchantOrdinal ordinal)
      : key(name.key), location(name.kind << kIndexBits | ordinal / 32), bits(1U << ordinal % 32) {}

  SetKind get_kind() const { return static_cast<SetKind>(location >> kIndexBits); }
  std::uint32_t get_index() const { return location % (1U << kIndexBits); }
  bool belongs_to(SetName name) const { return key == name.key && get_kind() == name.kind; }
  bool operator<(const SetWord& other) const {
    return key != other.key ? key < other.key : location < other.location;
  }

  std::uint64_t key;
  std::uint32_t location;
  mutable std::uint32_t bits;  // Not part of the order.
};

// Returns the memberships that differ, as strictly ascending words, at a cost proportional to what
// the versions do not share. Assigns an ordinal to each changed merchant.
std::vector<SetWord> compute_difference(const RuleSet& old_rules, const RuleSet& new_rules);

// The same for the difference from no rules, in parts of bounded size. Parts may repeat a word with
// other bits.
void visit_memberships(const RuleSet& rules,
                       absl::FunctionRef<void(std::span<const SetWord>)> visit);

// Returns the words of one set within `difference`.
std::span<const SetWord> find_set_words(std::span<const SetWord> difference, SetName name);

}  // namespace kestrel::visibility
