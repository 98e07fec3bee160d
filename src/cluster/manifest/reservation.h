// The positions that a cluster reserves for its bulk import. They precede every write, so any mask,
// relisting or handoff treats imported rows as the oldest. Pure functions.
#pragma once

#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Ten times the largest planned corpus, and far below the 2^53 that JSON readers represent exactly.
inline constexpr std::uint64_t kReservedPositionCount = 100'000'000'000;

// Edits a cluster's first manifest, whose update must be the log's first record.
void reserve_import_positions(pb::Manifest& manifest,
                              std::uint64_t position_count = kReservedPositionCount);

// Returns `position`, or the last of the unused positions if that is later. An estimate of rows or
// work from a range of positions starts here.
LogPosition skip_unused_positions(const pb::Manifest& manifest, LogPosition position);
// The positions in (after_position, through_position] that are not unused.
std::uint64_t count_used_positions(const pb::Manifest& manifest, LogPosition after_position,
                                   LogPosition through_position);

// The import whose delistings apply to the rows of `task`, or 0.
std::uint64_t get_import_id(const pb::Manifest& manifest, const pb::Task& task);

}  // namespace kestrel::manifest
