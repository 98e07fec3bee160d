// Best matches that the calibrated margin of a graph search does not lead to.
#include "index/hot/snapshot_file.h"
#include "support/background_dataset.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

using BestMatchTest = HotIndexFixture;

Vector add_offset(const Vector& vector, std::size_t axis, double offset) {
  std::vector<double> components(vector.begin(), vector.end());
  components[axis] += offset;
  return normalize_vector(components).value();
}

// Each product has two photos. Those of the matches differ along the query's offset, and those of
// all others along an axis in which the query is 0.
TEST_F(BestMatchTest, OpensAGroupWhoseGainNoOtherGroupHas) {
  constexpr std::size_t kQueryCount = 20;
  constexpr std::size_t kNeighborCount = 30;
  const std::vector<ImageRow> garments = dataset::make_background_dataset(12'000, 0, 0).rows;
  const auto add_product = [&](const Vector& center, std::size_t axis) {
    const double radius = axis == 0 ? 0.12 : 0.05;
    for (const double offset : {radius, -radius}) {
      const ImageId id = data_.rows.size();
      data_.rows.push_back(
          {.image_id = id, .product_id = id / 2, .merchant_id = 1, .position = id + 1});
      data_.rows.back().vector = encode_half_vector(add_offset(center, axis, offset));
    }
  };
  for (const ImageRow& garment : garments) {
    const Vector vector = dataset::decode_unit_vector(garment.vector);
    if (garment.image_id < kQueryCount) {
      data_.queries.push_back(vector);
      add_product(add_offset(vector, 0, 0.22), 0);
    } else {
      add_product(vector, 1);
    }
  }
  for (const Vector& query : data_.queries) {
    for (std::size_t axis = kDimension - kNeighborCount; axis < kDimension; ++axis)
      add_product(add_offset(query, axis, 0.13), 1);
  }
  create_index(data_.rows.size());
  for (ProductId product_id = 0; product_id < kQueryCount; ++product_id) {
    index::SearchStatistics statistics;
    EXPECT_EQ(search_vector(data_.queries[product_id], &statistics).at(0).product_id, product_id);
    EXPECT_LT(statistics.distance_count, garments.size()) << "the planner chose a scan";
  }
}

TEST_F(BestMatchTest, ReachesFarGroupsIfPhotosDifferTowardTheQuery) {
  data_ = dataset::make_one_axis_dataset(9'000, 100);
  create_index(data_.rows.size());
  dataset::SearchResults actual;
  for (const Vector& query : data_.queries) actual.push_back(search_vector(query));
  const dataset::SearchResults expected = dataset::search_exactly(data_, kThreadCount, 10);
  EXPECT_GT(dataset::compute_recall(data_, expected, actual), 0.95);
}

TEST_F(BestMatchTest, RepostDoesNotHideTheGarmentOnAnotherBackground) {
  data_ = dataset::make_background_dataset(40'000, 100, 0.5);
  for (const Vector& query : data_.queries) {
    const ImageId id = data_.rows.size();
    data_.rows.push_back({.image_id = id, .product_id = id, .merchant_id = 1, .position = id + 1});
    data_.rows.back().vector = encode_half_vector(add_offset(query, 10, 0.05));
  }
  create_index(data_.rows.size());
  const auto search_after_repost = [&](const Vector& vector, float) {
    const std::vector<index::Hit> hits = search_vector(vector);
    return std::vector(hits.begin() + 1, hits.end());
  };
  EXPECT_LE(dataset::count_missed_matches(data_, search_after_repost), 1);
  query_.goal = index::SearchGoal::kHits;
  EXPECT_GT(dataset::count_missed_matches(data_, search_after_repost), 5);
}

TEST_F(BestMatchTest, FindsAMatchThatNoEdgeLeadsTo) {
  data_ = dataset::make_background_dataset(40'000, 100, 0.5);
  ASSERT_OK(build_snapshot(data_.rows, snapshot_path_, kThreadCount));
  auto data = std::make_unique<IndexData>();
  ASSERT_OK(read_snapshot_file(snapshot_path_, *data));
  graph::Layer& layer = data->graph.layers[0];
  for (std::uint32_t index = 0; index < layer.nodes.size(); ++index) {
    std::vector<std::uint32_t> targets = layer.get_edges(index);
    std::erase_if(targets, [&](std::uint32_t target) {
      return data->get_vector_rows({target, 0}).newest_row < data_.queries.size();
    });
    layer.set_edges(index, targets);
  }
  index_ = std::make_unique<HotIndex>(std::move(data));
  const auto search = [&](const Vector& vector, float) { return search_vector(vector); };
  EXPECT_LE(dataset::count_missed_matches(data_, search), 1);
  query_.goal = index::SearchGoal::kHits;
  EXPECT_GT(dataset::count_missed_matches(data_, search), 10);
}

}  // namespace
}  // namespace kestrel::hot
