// Selects the factors of the stop rule from the stored rows alone, in the same way for both tiers.
//
// Each stage has a lowest factor at which it admits the photo of a probe (see probes.h). The
// calibrated factors are the lowest ones at which each kind of probe loses at most a fixed share.
// Deterministic. See journal/cell-calibration.md.
#pragma once

#include "index/cells/cell_index.h"
#include "index/cells/probes.h"

namespace kestrel::cells {

// Stored as is.
struct CalibratedRules {
  HitRule first_hit = kExactRule;
  // For an index whose graph the same query has searched without a selective filter. It needs to
  // find only the matches that the graph misses.
  HitRule joint_first_hit = kExactRule;
  HitRule last_hit = kExactRule;
};

// It may overlap the writer of `index`. Returns exact rules if it is stopped or finds no probes.
CalibratedRules calibrate_rules(const CellIndex& index, const CalibrationTarget& target,
                                const CalibrationOptions& options);

// Returns the share of the last hit's distance within which the first hit of search_graph is nearly
// never beaten by a planted match that it has missed. Such a hit needs no search for a better one.
float calibrate_clear_match_share(const CellIndex& index, const CalibrationTarget& target,
                                  const HitRule& hit_rule, CalibrationOptions options);

// Sets the lowest factors of the first three stages for a probe.
using ScanFactorFinder = std::function<void(const Probe&, const Ball&, StageFactors&)>;
// Returns a finder for the probes of these nodes.
using FinderFactory = std::function<ScanFactorFinder(std::span<const std::uint32_t> nodes)>;

// The same for the designs that compete with CellIndex.
CalibratedRules calibrate_rules(std::size_t node_count, const FinderFactory& make_finder,
                                const CalibrationTarget& target, const CalibrationOptions& options);

}  // namespace kestrel::cells
