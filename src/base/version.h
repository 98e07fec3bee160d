#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel {

// The feature level of this release, and that of 0.4.0, the only earlier release whose processes it
// works with. See cluster/manifest/feature_level.h.
inline constexpr std::uint32_t kFeatureLevel = 4;
inline constexpr std::uint32_t kPreviousFeatureLevel = 3;

std::string_view get_version();

}  // namespace kestrel
