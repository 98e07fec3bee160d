#include "support/background_dataset.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using LaterPageTest = ColdSegmentFixture;

// A product that a page misses is the best match of the next one.
TEST_F(LaterPageTest, MissesNoProductWhosePhotosDifferTowardTheQuery) {
  const auto add_offset = [](const ImageRow& garment, std::size_t axis, double offset) {
    const Vector vector = decode_half_vector(garment.vector);
    std::vector<double> components(vector.begin(), vector.end());
    components[axis] += offset;
    return normalize_vector(components).value();
  };
  const std::vector<ImageRow> garments = dataset::make_background_dataset(17'000, 0, 0).rows;
  std::vector<ImageRow> rows;
  for (const ImageRow& garment : garments) {
    for (const double offset : {0.2, -0.2}) {
      ImageRow& row = rows.emplace_back(garment);
      row.image_id = row.position = rows.size();
      row.vector = encode_half_vector(add_offset(garment, garment.image_id % kDimension, offset));
    }
  }
  add_segment(rows);
  std::vector<ProductId> excluded_ids(400);
  std::iota(excluded_ids.begin(), excluded_ids.end(), 0);
  for (std::size_t index = 0; index < 15; ++index) {
    index::SearchQuery query = make_query(add_offset(garments[index], 0, 1.5));
    query.limit = 100;
    query.excluded_product_ids = excluded_ids;
    EXPECT_TRUE(std::ranges::is_permutation(search_index(query), search_exactly(query), {},
                                            &index::Hit::product_id, &index::Hit::product_id))
        << index;
  }
}

}  // namespace
}  // namespace kestrel::cold
