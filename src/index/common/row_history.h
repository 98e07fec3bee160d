#pragma once

#include <cstdint>

namespace kestrel::index {

// The changes that every RowStates of this process retains for earlier read positions, each
// rounded down to a multiple of 256. Thread-safe.
std::uint64_t count_retained_row_changes();

}  // namespace kestrel::index
