#include "index/cold/search/scan_width.h"

#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

// far_width is calibrated for a segment's own best rows. The hits of a far query are spread over
// all segments, so only each one's most extreme rows count, and a scan misses those most often.
constexpr float kSharedFarWidthFactor = 1.25F;

}  // namespace

float measure_query_variance(const ResidentSections& resident, const CellFrontier& frontier,
                             const Vector& query) {
  Vector offset = query;
  add_scaled_vector(frontier.unpack_nearest_centroid(), -1, offset);
  return resident.codebook[0].basis.compute_relative_variance(offset);
}

float choose_scan_width(const ScanWidths& widths, const ResidentSections& resident,
                        const CellFrontier& frontier, const Vector& query, float visible_share,
                        bool is_secondary, bool shares_bound) {
  const float secondary_factor =
      is_secondary ? std::max(widths.secondary_width / widths.cell_width, 1.0F) : 1;
  const float near_width =
      secondary_factor *
      std::lerp(widths.cell_width, widths.filtered_width,
                std::min(std::log(visible_share) / std::log(kFilteredShare), 1.0F));
  const float distance = frontier.get_centroid_distance();
  if (distance <= widths.near_distance || widths.far_distance <= widths.near_distance) {
    return near_width;
  }
  // Rows reach farther toward a query that lies along their main directions.
  const float variance_ratio =
      measure_query_variance(resident, frontier, query) / widths.far_variance;
  const float far_width = std::clamp(widths.far_width * variance_ratio, widths.far_width,
                                     std::max(widths.far_width, near_width));
  const float far_share =
      (distance - widths.near_distance) / (widths.far_distance - widths.near_distance);
  return std::lerp(near_width, (shares_bound ? kSharedFarWidthFactor : 1) * far_width,
                   std::min(far_share, 1.0F));
}

bool is_far_query(const ScanWidths& widths, const CellFrontier& frontier) {
  return widths.far_distance > widths.near_distance &&
         frontier.get_centroid_distance() > (widths.near_distance + widths.far_distance) / 2;
}

}  // namespace kestrel::cold
