// Chooses the scan width of one search of one segment from the segment's calibrated ScanWidths.
#pragma once

#include "index/cold/format/resident_sections.h"
#include "index/cold/search/cell_frontier.h"

namespace kestrel::cold {

// Returns the ResidualBasis::compute_relative_variance of the query's offset from its nearest cell.
// Requires a cell.
float measure_query_variance(const ResidentSections& resident, const CellFrontier& frontier,
                             const Vector& query);

// `visible_share` is the share of the segment's rows whose merchants the buyer sees. `shares_bound`
// is true if hits of other segments set the search's bound too.
float choose_scan_width(const ScanWidths& widths, const ResidentSections& resident,
                        const CellFrontier& frontier, const Vector& query, float visible_share,
                        bool is_secondary, bool shares_bound);

// Whether the query's nearest cell lies over halfway from widths.near_distance to far_distance.
bool is_far_query(const ScanWidths& widths, const CellFrontier& frontier);

}  // namespace kestrel::cold
