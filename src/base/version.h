#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel {

// The feature level of this release, and that of the earliest previous one whose processes it
// works with, 0.2.0. Release 0.1.0 has level 0. See cluster/manifest/feature_level.h.
inline constexpr std::uint32_t kFeatureLevel = 3;
inline constexpr std::uint32_t kPreviousFeatureLevel = 1;

std::string_view get_version();

}  // namespace kestrel
