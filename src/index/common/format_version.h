#pragma once

#include <cstdint>

#include "base/tier.h"

namespace kestrel::index {

// The versions of the index files that this release writes. It serves older files as they are,
// and the controller has them rebuilt in the background.
inline constexpr PerTier<std::uint32_t> kFormatVersion = {4, 2};
// Those of release 0.4.0, which builders write until every node reads the current ones.
inline constexpr PerTier<std::uint32_t> kPreviousFormatVersion = {3, 2};
// Releases before 0.4.0 calibrated only on listed rows, which describe nothing if they are few.
// A file does not record that, so one with more delisted rows is calibrated again at its load.
inline constexpr double kMaxCalibratedDelistedShare = 0.9;

}  // namespace kestrel::index
