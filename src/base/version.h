#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel {

// The feature level of this release, and that of the previous one, the only other whose processes
// it works with. Release 0.1.0 has level 0. See cluster/manifest/feature_level.h.
inline constexpr std::uint32_t kFeatureLevel = 2;
inline constexpr std::uint32_t kPreviousFeatureLevel = kFeatureLevel - 1;

std::string_view get_version();

}  // namespace kestrel
