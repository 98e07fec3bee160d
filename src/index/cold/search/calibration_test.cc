#include "index/cold/search/calibration.h"

#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using ColdCalibrationTest = ColdSegmentFixture;

TEST_F(ColdCalibrationTest, DelistedRowsCount) {
  std::vector<ImageRow> rows = make_rows(34'000);
  const ScanCalibration expected = add_segment(rows).get_file().header.calibration;
  EXPECT_LT(expected.rules.last_hit.near_factors[cells::kCellStage], 1);
  for (ImageRow& row : rows) row.is_delisted = row.product_id % 30 == 0 ? 0 : 1;
  segments_.clear();
  EXPECT_EQ(view_object_bytes(add_segment(rows).get_file().header.calibration),
            view_object_bytes(expected));
  for (const index::Hit& hit : search_index(make_query(perturb_vector({}, 1, 1))))
    EXPECT_EQ(hit.product_id % 30, 0);
}

}  // namespace
}  // namespace kestrel::cold
