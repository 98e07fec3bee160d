#include "support/background_dataset.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using HiddenNeighborhoodTest = ColdSegmentFixture;

// Beyond the delisted products, the best hit is barely nearer than the last one.
TEST_F(HiddenNeighborhoodTest, FindsABestMatchThatBarelyLeadsTheBound) {
  constexpr std::size_t kQueryCount = 400;
  constexpr std::size_t kDelistedCount = 500;
  const std::vector<ImageRow> garments = dataset::make_background_dataset(36'000, 0, 0).rows;
  std::vector<ImageRow> rows = garments;
  for (ImageRow& row : rows)
    row.vector =
        encode_half_vector(perturb_vector(decode_half_vector(row.vector), 0.4, row.position));
  ColdSegment& segment = add_segment(rows);
  LogPosition position = rows.size() + 1;
  std::size_t miss_count = 0;
  for (std::size_t index = 0; index < kQueryCount; ++index) {
    const index::SearchQuery query =
        make_query(perturb_vector(decode_half_vector(garments[index].vector), 3, ~index));
    index::SearchQuery exact_query = query;
    exact_query.limit = kDelistedCount + 1;
    const std::vector<index::Hit> expected = search_exactly(exact_query);
    std::vector<ProductId> product_ids(kDelistedCount);
    std::ranges::transform(std::span(expected).first(kDelistedCount), product_ids.begin(),
                           &index::Hit::product_id);
    const auto apply_change = [&](RowChange change) {
      EXPECT_OK(segment.apply_changes(change, product_ids, position));
      position += product_ids.size();
    };
    apply_change(RowChange::kDelistProduct);
    miss_count += search_index(query).at(0).score < expected.back().score ? 1 : 0;
    apply_change(RowChange::kRelistProduct);
  }
  EXPECT_LT(miss_count, kQueryCount / 100);
}

}  // namespace
}  // namespace kestrel::cold
