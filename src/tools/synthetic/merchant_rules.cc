#include "tools/synthetic/merchant_rules.h"

#include <algorithm>

#include "base/bytes.h"

namespace kestrel::synthetic {
namespace {

constexpr std::uint64_t kMerchantsPerWrite = 1'000;
// Coprime with kBuyerCount, so one merchant's buyers are distinct.
constexpr std::uint64_t kBuyerStride = 1'854'103;

}  // namespace

std::string_view get_buyer_region(BuyerId buyer_id) {
  if (is_restricted_buyer(buyer_id)) return kRestrictedRegion;
  const std::uint64_t hash = mix_bits(buyer_id);
  return kRegions[std::min(hash % kRegions.size(), (hash >> 32) % kRegions.size())];
}

pb::VisibilityChange make_merchant_rule(MerchantId merchant_id) {
  std::uint64_t state = ~merchant_id;
  const auto draw_below = [&](std::uint64_t bound) { return (state = mix_bits(state)) % bound; };
  std::uint64_t buyer_index = draw_below(kBuyerCount);
  const auto draw_buyer = [&] { return (buyer_index += kBuyerStride) % kBuyerCount + 1; };

  pb::VisibilityChange rule;
  rule.set_merchant_id(merchant_id);
  rule.set_mode(pb::MERCHANT_MODE_PUBLIC);
  if (draw_below(5) == 0) {
    rule.set_mode(pb::MERCHANT_MODE_APPROVED_ONLY);
    const std::uint64_t size_classes = draw_below(64);
    const std::uint64_t min_count = 8U << std::min(size_classes / 8, size_classes % 8);
    for (auto count = min_count + draw_below(min_count); count > 0; --count) {
      rule.add_approve_buyers(draw_buyer());
    }
  }
  if (draw_below(10) == 0) {
    for (auto count = 1 + draw_below(32); count > 0; --count) rule.add_block_buyers(draw_buyer());
  }
  if (draw_below(10) == 0) {
    const std::uint64_t first_region = draw_below(kRegions.size());
    for (auto count = 1 + draw_below(3); count > 0; --count) {
      rule.add_exclude_regions(std::string(kRegions[(first_region + 5 * count) % kRegions.size()]));
    }
  }
  return rule;
}

std::vector<pb::Write> make_merchant_rule_writes() {
  std::vector<pb::Write> writes(kMerchantCount / kMerchantsPerWrite);
  for (MerchantId merchant_id = 1; merchant_id <= kMerchantCount; ++merchant_id) {
    pb::Write& write = writes[(merchant_id - 1) / kMerchantsPerWrite];
    *write.mutable_change_visibility()->add_changes() = make_merchant_rule(merchant_id);
  }
  return writes;
}

std::vector<pb::Write> make_restriction_writes() {
  std::vector<pb::Write> writes(kMerchantCount / kMerchantsPerWrite);
  for (MerchantId merchant_id = 1; merchant_id <= kMerchantCount; ++merchant_id) {
    if (!excludes_restricted_region(merchant_id)) continue;
    pb::Write& write = writes[(merchant_id - 1) / kMerchantsPerWrite];
    pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
    change.set_merchant_id(merchant_id);
    change.add_exclude_regions(std::string(kRestrictedRegion));
  }
  return writes;
}

}  // namespace kestrel::synthetic
