#include "index/cold/segment_builder.h"

#include "support/cold_segment_fixture.h"
#include "support/cpu_time.h"

namespace kestrel::cold {
namespace {

using SegmentBuilderTest = ColdSegmentFixture;

TEST_F(SegmentBuilderTest, OneLargeProductCostsAboutAsMuchAsManySmallOnes) {
  std::vector<ImageRow> rows = make_rows(100'000);
  const Vector center = synthetic::embed_image(0);
  for (ImageRow& row : rows) {
    row.vector = encode_half_vector(perturb_vector(center, 0.2, row.image_id));
    row.merchant_id = 1;
  }
  const auto build_rows = [&] { ASSERT_OK(build_segment(rows, get_segment_path(0), 1)); };
  const double small_products_seconds = measure_cpu_seconds(build_rows);
  for (ImageRow& row : rows) row.product_id = 0;
  EXPECT_LT(measure_cpu_seconds(build_rows), 4 * small_products_seconds);
}

}  // namespace
}  // namespace kestrel::cold
