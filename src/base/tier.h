#pragma once

#include <array>
#include <cstdint>

namespace kestrel {

// Unscoped, because it indexes PerTier.
enum Tier : std::uint8_t { kHot, kCold };
inline constexpr std::array kTiers = {Tier::kHot, Tier::kCold};
template <typename T>
using PerTier = std::array<T, kTiers.size()>;

// Also the role name of the tier's nodes.
inline const char* get_tier_name(Tier tier) { return tier == Tier::kHot ? "hot" : "cold"; }

}  // namespace kestrel
