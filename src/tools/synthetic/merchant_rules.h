// The buyers and initial visibility rules of the synthetic marketplace. A synthetic import
// appends these rules, and the load generator assumes them.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "cluster/proto/record.pb.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::synthetic {

// Buyer IDs are [1, kBuyerCount].
inline constexpr std::uint64_t kBuyerCount = 3'000'000;
inline constexpr std::array<std::string_view, 16> kRegions = {
    "US", "DE", "GB", "FR", "IT", "ES", "NL", "PL", "CA", "MX", "BR", "JP", "KR", "AU", "TR", "AE"};

// Buyers (kBuyerCount, 2 * kBuyerCount] live in this region. Once the load generator has written
// its exclusions, they see about a tenth of the images.
inline constexpr std::string_view kRestrictedRegion = "XR";
inline bool is_restricted_buyer(BuyerId buyer_id) {
  return buyer_id > kBuyerCount && buyer_id <= 2 * kBuyerCount;
}
inline bool excludes_restricted_region(MerchantId merchant_id) { return merchant_id % 8 != 5; }

// Earlier elements of kRegions have more buyers.
std::string_view get_buyer_region(BuyerId buyer_id);

// Returns the whole initial rule of a merchant in [1, kMerchantCount]. 20% of merchants are
// approved_only, with 8 to 2,047 approved buyers (about 1.1 million approvals in all). 10% block
// up to 32 buyers, and 10% exclude up to 3 regions.
pb::VisibilityChange make_merchant_rule(MerchantId merchant_id);

// Returns the rules of all merchants, as change_visibility writes of 1,000 merchants each.
std::vector<pb::Write> make_merchant_rule_writes();
// Returns the writes that exclude kRestrictedRegion.
std::vector<pb::Write> make_restriction_writes();

}  // namespace kestrel::synthetic
