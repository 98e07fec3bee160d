#include "index/cold/search/calibration.h"

#include "support/background_dataset.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using ColdCalibrationTest = ColdSegmentFixture;

TEST_F(ColdCalibrationTest, LoadReplacesWidthsThatFewListedRowsGave) {
  std::vector<ImageRow> rows = make_rows(34'000);
  for (ImageRow& row : rows) row.is_delisted = row.product_id % 30 == 0 ? 0 : 1;
  const ColdSegment& segment = add_segment(rows);
  const ScanWidths expected = SegmentFile::open(get_segment_path(0))->header.scan_widths;

  SegmentHeader header = segment.get_file().header;
  header.scan_widths = calibrate_scan_widths(segment, 4).value();  // As release 0.3.0 stored them.
  ASSERT_NE(view_object_bytes(header.scan_widths), view_object_bytes(expected));
  header.checksum = compute_page_checksum(&header, 0, 0);
  ASSERT_OK(File::open(get_segment_path(0), O_RDWR)->write_at(0, view_object_bytes(header)));

  segments_[0] = ColdSegment::open(get_segment_path(0)).value();
  EXPECT_EQ(view_object_bytes(segments_[0]->get_file().header.scan_widths),
            view_object_bytes(expected));
  for (const index::Hit& hit : search_index(make_query(perturb_vector({}, 1, 1))))
    EXPECT_EQ(hit.product_id % 30, 0);
}

// The extents overstate the distances of far cells. Only a match on another background lies in one.
TEST_F(ColdCalibrationTest, PlantedMatchesRaiseWidthsThatSufficeForOtherQueries) {
  const dataset::Dataset data = dataset::make_background_dataset(34'000, 200, 0.5);
  add_segment(data.rows);
  const auto count_misses = [&](bool is_calibrated) {
    SegmentFile file = SegmentFile::open(get_segment_path(0)).value();
    for (simd::ExtentTile& tile : file.resident.tree.cell_extents) {
      for (float& variance : tile.cosine_variances) variance *= 0.1F;
      for (float& norm : tile.min_norms) norm /= 0.6F;
    }
    if (is_calibrated) {
      EXPECT_OK(ColdSegment::calibrate_file(file, 4));
    }
    segments_[0] = std::make_unique<ColdSegment>(std::move(file));
    return dataset::count_missed_matches(
        data, [&](const Vector& vector, float) { return search_index(make_query(vector)); });
  };
  EXPECT_LT(count_misses(true), 0.75 * count_misses(false));
}

}  // namespace
}  // namespace kestrel::cold
