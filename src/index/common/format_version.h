#pragma once

#include <cstdint>

#include "base/tier.h"

namespace kestrel::index {

// The versions of the index files that this release writes. It serves older files as they are,
// and the controller has them rebuilt in the background.
inline constexpr PerTier<std::uint32_t> kFormatVersion = {4, 3};
// That of release 0.4.0, which builders write until every node reads the current one. Cold builds
// wait until then.
inline constexpr std::uint32_t kPreviousHotFormatVersion = 3;

}  // namespace kestrel::index
