#include "index/hot/compaction.h"

#include <thread>

#include "index/hot/index_data.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

class CompactionTest : public HotIndexFixture {
 protected:
  void compact(index::ReadView view) {
    index_ = compact_index(*index_, select_rows(*index_, view)).value();
  }

  // Of the graph, without the scan that a small index would use.
  std::size_t count_nodes_without_incoming_edge() const {
    return std::ranges::count_if(index_->get_data().get_bottom_layer().nodes.get_span(),
                                 [](const graph::Node& node) { return node.in_degree == 0; });
  }

  double measure_recall(LogPosition after_position, LogPosition through_position) const {
    dataset::SearchResults actual;
    for (const Vector& vector : data_.queries) actual.push_back(search_vector(vector));
    const auto is_held = [&](const ImageRow& row) {
      return row.position > after_position && row.position <= through_position;
    };
    return dataset::compute_recall(data_, dataset::search_exactly(data_, kThreadCount, 10, is_held),
                                   actual);
  }
};

TEST_F(CompactionTest, CopyHasExactlyTheUnmaskedRowsOfTheView) {
  generate_rows(5000);
  // Copies of one photo, of which only the last is in the view.
  data_.rows[3000].vector = data_.rows[7].vector;
  create_index(4000);
  const std::vector<ImageId> deleted_ids = {1500, 1501, 1502, 2001, 4500};
  const ProductId delisted_id = data_.rows[2400].product_id;
  ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, deleted_ids, 5001));
  ASSERT_OK(index_->apply_changes(RowChange::kDelistProduct, {&delisted_id, 1}, 5010));
  ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, std::array<ImageId, 1>{2600}, 5020));
  const index::ReadView view{.after_position = 1001, .read_position = 5010};
  const RowSelection selection = select_rows(*index_, view);
  EXPECT_EQ(selection.removed_count, 1001 + deleted_ids.size());

  const std::unique_ptr<HotIndex> source =
      std::exchange(index_, compact_index(*index_, selection).value());
  EXPECT_EQ(index_->get_usage().row_count, 5000 - selection.removed_count);
  EXPECT_EQ(index_->get_usage().masked_row_count, 0);
  for (const ImageRow& row : data_.rows) {
    const std::optional<ImageRow> expected = source->find_image(row.image_id, view).value();
    ASSERT_EQ(index_->find_image(row.image_id, {}).value(), expected) << row.image_id;
    if (!expected || expected->is_delisted != 0) continue;
    ASSERT_EQ(search_row(row).at(0).image_id, row.image_id);
  }
  EXPECT_EQ(index_->find_image(2400, {})->value().is_delisted, 1);
  EXPECT_TRUE(index_->find_image(2600, {})->has_value());

  const MerchantId merchant_id = data_.rows[3500].merchant_id;
  EXPECT_EQ(index_->list_merchant_images(merchant_id, 0, 5000, {}).value(),
            source->list_merchant_images(merchant_id, 0, 5000, view).value());
  ASSERT_OK(index_->apply_changes(RowChange::kMaskProduct, {&delisted_id, 1}, 5011));
  EXPECT_FALSE(index_->find_image(2400, {})->has_value());
}

TEST_F(CompactionTest, MemoryFallsWithTheRows) {
  generate_rows(40'000);
  create_index(40'000);
  const std::uint64_t full_bytes = index_->get_usage().memory_bytes;
  compact({.after_position = 10'000});
  EXPECT_LT(index_->get_usage().memory_bytes, 0.79 * full_bytes);
  EXPECT_EQ(index_->get_pending_row_count(), 0);
}

TEST_F(CompactionTest, RemovingEveryRowLeavesAUsableIndex) {
  generate_rows(2000);
  const std::vector<ImageRow> rows = data_.rows;
  data_.rows.resize(1000);
  create_index(1000);
  compact({.after_position = 1000});
  EXPECT_EQ(index_->get_usage().row_count, 0);
  ASSERT_OK(index_->append_rows(std::span(rows).subspan(1000)));
  index_->link_pending_rows(SIZE_MAX);
  EXPECT_EQ(search_row(rows.back()).at(0).image_id, rows.back().image_id);
}

TEST_F(CompactionTest, StoppedCompactionIsCancelled) {
  generate_rows(100);
  create_index(100);
  const std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_TRUE(absl::IsCancelled(
      compact_index(*index_, select_rows(*index_, {}), stop_source.get_token()).status()));
}

TEST_F(CompactionTest, SourceMayGrowMeanwhile) {
  generate_rows(30'000);
  const std::span<const ImageRow> rows = data_.rows;
  ASSERT_OK(index_->append_rows(rows.first(10'000)));
  index_->link_pending_rows(2000);
  const RowSelection selection = select_rows(*index_, {500, 9000});
  std::jthread writer([&] {
    for (std::size_t begin = 10'000; begin < rows.size(); begin += 100) {
      EXPECT_OK(index_->append_rows(rows.subspan(begin, 100)));
      index_->link_pending_rows(100);
    }
  });
  std::unique_ptr<HotIndex> copy = compact_index(*index_, selection).value();
  writer.join();
  index_ = std::move(copy);
  index_->link_pending_rows(SIZE_MAX);
  EXPECT_EQ(index_->get_usage().row_count, 8500);
  EXPECT_GE(measure_recall(500, 9000), 0.98);
}

// The parameters are the data set and the rows of each step.
class TurnoverTest : public CompactionTest,
                     public testing::WithParamInterface<std::tuple<std::string, std::size_t>> {};

TEST_P(TurnoverTest, GraphStaysConnectedWhileEveryRowIsReplaced) {
  constexpr std::size_t kWindowRowCount = 80'000;
  const auto [dataset_name, step_row_count] = GetParam();
  generate_rows(2 * kWindowRowCount, dataset_name);
  const std::span<const ImageRow> rows = data_.rows;
  ASSERT_OK(build_snapshot(rows.first(kWindowRowCount), snapshot_path_, kThreadCount));
  index_ = HotIndex::load_snapshot(snapshot_path_).value();
  const auto compute_mean_degree = [&] {
    const graph::Layer& layer = index_->get_data().get_bottom_layer();
    double edge_count = 0;
    for (const graph::Node& node : layer.nodes.get_span()) edge_count += node.in_degree;
    return edge_count / layer.nodes.size();
  };
  const double built_degree = compute_mean_degree();
  for (std::size_t end = step_row_count; end <= kWindowRowCount; end += step_row_count) {
    compact({.after_position = end});
    index_->link_pending_rows(SIZE_MAX);
    ASSERT_GE(compute_mean_degree(), 0.85 * built_degree);
    ASSERT_LE(count_nodes_without_incoming_edge(), 2);
    ASSERT_GE(measure_recall(end, kWindowRowCount + end - step_row_count), 0.97);
    ASSERT_OK(
        index_->append_rows(rows.subspan(kWindowRowCount + end - step_row_count, step_row_count)));
    index_->link_pending_rows(SIZE_MAX);
  }
}

INSTANTIATE_TEST_SUITE_P(DataSets, TurnoverTest,
                         testing::Combine(testing::Values("reference", "clustered"),
                                          testing::Values(16'000, 36'000, 60'000)));

}  // namespace
}  // namespace kestrel::hot
