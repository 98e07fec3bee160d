#include <gmock/gmock.h>

#include <future>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "index/hot/index_data.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

class RowEvictorTest : public HotIndexFixture {
 protected:
  void evict_rows(LogPosition after_position) {
    ASSERT_TRUE(index_->evict_rows(after_position, 2));
  }

  void delete_images(const std::vector<ImageId>& image_ids, LogPosition position) {
    ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, image_ids, position));
    index_->expire_history(position + image_ids.size());
  }

  void append_and_link(std::span<const ImageRow> rows) {
    ASSERT_OK(index_->append_rows(rows));
    index_->link_pending_rows(SIZE_MAX);
  }

  // Also checks that edges and upper nodes lead to live nodes, and that in-degrees are right.
  double compute_mean_degree() const {
    const auto& layers = index_->get_data().graph.layers;
    double edge_count = 0;
    for (std::size_t level = 0; level < layers.size(); ++level) {
      const graph::Layer& layer = layers[level];
      std::vector<std::uint8_t> in_degrees(layer.nodes.size());
      for (std::uint32_t index = 0; index < layer.nodes.size(); ++index) {
        if (!layer.nodes[index].is_live()) continue;
        EXPECT_TRUE(level == 0 || layers[level - 1].nodes[layer.nodes[index].payload].state ==
                                      graph::NodeState::kPromoted);
        for (const std::uint32_t target : layer.get_edges(index)) {
          EXPECT_TRUE(layer.nodes[target].is_live());
          ++in_degrees[target];
          edge_count += level == 0 ? 1 : 0;
        }
      }
      for (std::uint32_t index = 0; index < layer.nodes.size(); ++index) {
        EXPECT_TRUE(!layer.nodes[index].is_live() ||
                    layer.nodes[index].in_degree == in_degrees[index]);
      }
    }
    return edge_count / layers[0].get_node_count();
  }

  std::size_t count_nodes_without_incoming_edge() const {
    return std::ranges::count_if(
        index_->get_data().get_bottom_layer().nodes.get_span(),
        [](const graph::Node& node) { return node.is_live() && node.in_degree == 0; });
  }

  double measure_mean_distance_count() const {
    double distance_count = 0;
    for (const Vector& vector : data_.queries) {
      index::SearchStatistics statistics;
      search_vector(vector, &statistics);
      distance_count += statistics.distance_count;
    }
    return distance_count / data_.queries.size();
  }

  double measure_recall(LogPosition after_position, LogPosition through_position) const {
    dataset::SearchResults actual;
    for (const Vector& vector : data_.queries) actual.push_back(search_vector(vector));
    const auto is_held = [&](const ImageRow& row) {
      return row.position > after_position && row.position <= through_position &&
             !deleted_products_.contains(row.product_id);
    };
    return dataset::compute_recall(data_, dataset::search_exactly(data_, kThreadCount, 10, is_held),
                                   actual);
  }

  std::set<ProductId> deleted_products_;
};

TEST_F(RowEvictorTest, KeepsExactlyTheUnmaskedRowsAfterTheWatermarkWhileSlotsAreReused) {
  generate_rows(7000);
  // Copies of one photo, of which only the last is after the watermark.
  data_.rows[3000].vector = data_.rows[7].vector;
  std::vector<ImageRow> later_rows(data_.rows.begin() + 5000, data_.rows.end());
  for (ImageRow& row : later_rows) row.position += 1000;
  data_.rows.resize(5000);
  create_index(4000);
  const std::vector<ImageId> deleted_ids = {900, 1500, 1501, 1502, 1503, 2001, 4500};
  const ProductId delisted_id = data_.rows[2400].product_id;
  delete_images(deleted_ids, 5001);
  ASSERT_OK(index_->apply_changes(RowChange::kDelistProduct, {&delisted_id, 1}, 5010));
  ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, std::array<ImageId, 1>{2600}, 5020));
  const index::ReadView view{.after_position = 1001, .read_position = 5010};
  std::vector<std::optional<ImageRow>> expected_rows;
  std::map<MerchantId, std::vector<ImageRow>> expected_lists;
  for (const ImageRow& row : data_.rows) {
    expected_rows.push_back(index_->find_image(row.image_id, view).value());
    expected_lists[row.merchant_id] =
        index_->list_merchant_images(row.merchant_id, 0, 5000, view).value();
  }
  EXPECT_EQ(index_->count_handed_off_rows(1001), 1001);
  EXPECT_EQ(index_->count_deleted_rows(), 7);

  evict_rows(1001);
  EXPECT_EQ(index_->get_usage().evicted_row_count, 1001 + 6);
  EXPECT_EQ(index_->get_usage().row_count, 5000 - 1001 - 6);
  EXPECT_EQ(index_->get_usage().masked_row_count, 1);
  EXPECT_EQ(index_->count_handed_off_rows(1001) + index_->count_deleted_rows(), 0);
  append_and_link(later_rows);
  EXPECT_EQ(index_->get_data().get_bottom_layer().released_slot_count, 0);
  // Views that ask for the evicted rows too.
  query_.view = {.read_position = 5010};
  for (const ImageRow& row : data_.rows) {
    const std::optional<ImageRow>& expected = expected_rows[row.image_id];
    ASSERT_EQ(index_->find_image(row.image_id, query_.view).value(), expected) << row.image_id;
    const bool is_searchable = expected && expected->is_delisted == 0;
    ASSERT_EQ(search_row(row).at(0).image_id == row.image_id, is_searchable) << row.image_id;
    const auto photos = index_->list_product_images(row.product_id, 0, 100, query_.view).value();
    ASSERT_EQ(std::ranges::count(photos, row.image_id, &ImageRow::image_id), expected ? 1 : 0);
  }
  for (const auto& [merchant_id, expected] : expected_lists) {
    EXPECT_EQ(index_->list_merchant_images(merchant_id, 0, 5000, query_.view).value(), expected);
  }
  EXPECT_EQ(index_->count_images({}), 7000 - 1001 - 7);

  index_->expire_history(9000);
  evict_rows(2700);
  EXPECT_EQ(index_->get_usage().evicted_row_count, 2701);
  EXPECT_EQ(index_->get_usage().masked_row_count, 0);
}

TEST_F(RowEvictorTest, MerchantScanFindsTheRowsOfARunThatStartsAmongEvictedRows) {
  generate_rows(30'000);
  const MerchantId merchant_id = data_.rows[0].merchant_id;
  for (ImageRow& row : std::span(data_.rows).first(20'010)) row.merchant_id = merchant_id;
  for (ImageRow& row : std::span(data_.rows).subspan(20'010)) row.merchant_id = merchant_id + 1;
  data_.rows[0].merchant_id = merchant_id + 1;
  create_index(30'000);
  evict_rows(20'000);
  MerchantFilter visibility = MerchantFilter::make_unrestricted();
  query_.merchant_ids = {&merchant_id, 1};
  visibility.restrict_to(query_.merchant_ids);
  query_.visibility = &visibility;
  query_.group_by_product = false;
  query_.limit = 20;
  EXPECT_EQ(search_vector(data_.queries[0]).size(), 10);
}

TEST_F(RowEvictorTest, VectorStaysUntilItsLastCopyIsDeleted) {
  generate_rows(1000);
  for (ImageRow& row : data_.rows) row.product_id = row.image_id;
  for (const std::size_t index : {500, 900}) data_.rows[index].vector = data_.rows[100].vector;
  create_index(1000);
  const graph::Layer& layer = index_->get_data().get_bottom_layer();
  const std::uint32_t node_count = layer.get_node_count();
  delete_images({900, 100}, 1001);
  evict_rows(0);
  EXPECT_EQ(layer.get_node_count(), node_count);
  EXPECT_EQ(search_row(data_.rows[100]).at(0).image_id, 500);
  delete_images({500}, 1003);
  evict_rows(0);
  EXPECT_EQ(layer.get_node_count(), node_count - 1);
  data_.rows[100].position = 1004;
  append_and_link({&data_.rows[100], 1});
  EXPECT_EQ(search_row(data_.rows[100]).at(0).image_id, 100);
}

TEST_F(RowEvictorTest, MemoryFallsWithTheRows) {
  generate_rows(40'000);
  create_index(40'000);
  const std::uint64_t full_bytes = index_->get_usage().memory_bytes;
  evict_rows(10'000);
  EXPECT_LT(index_->get_usage().get_used_bytes(), 0.79 * full_bytes);
  // A row takes about 8 bytes of fields and 9 of hash links, which return to the kernel.
  EXPECT_LT(index_->get_usage().memory_bytes, full_bytes - 10'000 * 15);
  EXPECT_EQ(index_->get_pending_row_count(), 0);
}

TEST_F(RowEvictorTest, RemovingEveryRowLeavesAUsableIndex) {
  generate_rows(60'000);
  const std::span<const ImageRow> rows = data_.rows;
  append_and_link(rows.first(20'000));
  ASSERT_OK(index_->append_rows(rows.subspan(20'000, 480)));
  evict_rows(20'480);
  EXPECT_EQ(index_->get_usage().row_count, 0);
  EXPECT_THAT(search_row(rows.front()), testing::IsEmpty());
  append_and_link(rows.subspan(20'480));
  EXPECT_GE(measure_recall(20'480, 60'000), 0.98);
}

TEST_F(RowEvictorTest, WaitsForAnEarlierReaderAndCanBeStopped) {
  generate_rows(2000);
  create_index(2000);
  const IndexData& data = index_->get_data();
  const StoredRow first_row = data.rows.read_row(0);
  const std::stop_source stop_source;
  std::future<bool> result;
  {
    const auto guard = data.epochs.enter_read();
    result = std::async([&] { return index_->evict_rows(1500, 1, stop_source.get_token()); });
    ASSERT_EQ(result.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
    EXPECT_EQ(data.rows.read_row(0), first_row);
    stop_source.request_stop();
    EXPECT_FALSE(result.get());
  }
  EXPECT_FALSE(index_->evict_rows(1600));
  EXPECT_EQ(search_row(data_.rows.back()).at(0).image_id, data_.rows.back().image_id);
}

TEST_F(RowEvictorTest, DeletingTheHitsOfPopularQueriesKeepsThemAsCheapAsInARebuild) {
  generate_rows(120'000);
  data_.queries.resize(10);
  create_index(120'000);
  query_.limit = 100;
  LogPosition position = 120'000;
  for (int step = 0; step < 5; ++step) {
    for (const Vector& vector : data_.queries) {
      for (const index::Hit& hit : search_vector(vector)) {
        ASSERT_OK(index_->apply_changes(RowChange::kMaskProduct, {&hit.product_id, 1}, ++position));
        deleted_products_.insert(hit.product_id);
      }
    }
    index_->expire_history(position);
    evict_rows(0);
  }
  query_.limit = 10;
  const double distance_count = measure_mean_distance_count();
  EXPECT_GE(measure_recall(0, position), 0.97);
  std::erase_if(data_.rows,
                [&](const ImageRow& row) { return deleted_products_.contains(row.product_id); });
  create_index(data_.rows.size());
  EXPECT_LT(distance_count, 1.2 * measure_mean_distance_count());
}

// The parameter is whether there are reposts.
class ConcurrentEvictionTest : public RowEvictorTest, public testing::WithParamInterface<bool> {
 protected:
  // Edited reposts give the original's group aliases, and exact ones share a vector.
  void add_reposts() {
    std::mt19937 random(1);
    std::normal_distribution<double> noise(0, 0.005);
    for (ImageRow& row : data_.rows) {
      if (row.image_id % 200 < 160) continue;
      row.product_id = row.image_id + data_.rows.size();
      if (row.image_id % 200 >= 180) {
        row.vector = data_.rows[random() % row.image_id].vector;
        continue;
      }
      std::array<double, kDimension> components{};
      std::ranges::transform(decode_half_vector(data_.rows[row.image_id / 200 * 200].vector),
                             components.begin(),
                             [&](float value) { return value + noise(random); });
      row.vector = encode_half_vector(normalize_vector(components).value());
    }
  }
};

// Every image whose ID is a multiple of 64, or up to 7 more, is deleted soon after its upload.
TEST_P(ConcurrentEvictionTest, ReadsStayExactDuringUploadsDeletesAndEvictions) {
  constexpr std::size_t kWindowRowCount = 12'000;
  constexpr std::size_t kBatchRowCount = 64;
  generate_rows(3 * kWindowRowCount);
  if (GetParam()) add_reposts();
  for (ImageRow& row : data_.rows) row.position = 2 * row.image_id + 1;
  const std::span<const ImageRow> rows = data_.rows;
  ASSERT_OK(build_snapshot(rows.first(kWindowRowCount), snapshot_path_, kThreadCount));
  index_ = HotIndex::load_snapshot(snapshot_path_).value();
  std::atomic<std::size_t> end_row = kWindowRowCount;
  std::atomic<LogPosition> watermark = 0;
  std::atomic<std::size_t> checked_count = 0;
  const auto run_reads = [&](const std::stop_token& stop_token, std::uint32_t seed) {
    const MerchantFilter everything = MerchantFilter::make_unrestricted();
    for (std::mt19937 random(seed); !stop_token.stop_requested();) {
      const std::size_t end = end_row;
      const ImageRow& row = rows[end - 1 - random() % (kWindowRowCount / 2)];
      MerchantFilter visibility = everything;
      index::SearchQuery query{.vector = decode_half_vector(row.vector),
                               .view = {watermark, rows[end - 1].position},
                               .visibility = &visibility,
                               .is_exhaustive = random() % 8 == 0};
      if (random() % 4 == 0) visibility.restrict_to(query.merchant_ids = {&row.merchant_id, 1});
      // Like a fiber that yields at its checkpoints.
      index::WorkBudget budget(Deadline::max(), [](index::WorkUnits) {
        std::this_thread::yield();
        return Status();
      });
      query.budget = &budget;
      index::HitCollector hits(query.limit, query.group_by_product);
      index::SearchTarget target{.index = index_.get()};
      search_indexes(query, {&target, 1}, hits);
      for (const index::Hit& hit : hits.get_hits()) {
        const ImageRow& expected = rows[hit.image_id];
        ASSERT_EQ(hit.position, expected.position);
        ASSERT_NEAR(hit.score,
                    compute_dot_product(query.vector, decode_half_vector(expected.vector)), 3e-3);
      }
      const bool is_found = index_->find_image(row.image_id, query.view)->has_value();
      const auto page = index_->list_merchant_images(row.merchant_id, row.image_id, 1, query.view);
      if (row.image_id % 64 < 8 || row.position <= watermark) continue;
      ASSERT_TRUE(is_found);
      ASSERT_EQ(page->at(0).image_id, row.image_id);
      ASSERT_GT(hits.get_hits().at(0).score, 0.998);
      ++checked_count;
    }
  };
  {
    const std::jthread first_reader(run_reads, 1);
    const std::jthread second_reader(run_reads, 2);
    const std::jthread linker([&](const std::stop_token& stop_token) {
      while (sleep_unless_stopped(stop_token, std::chrono::milliseconds(1)))
        index_->link_pending_rows(100);
    });
    const std::jthread evictor([&](const std::stop_token& stop_token) {
      while (sleep_unless_stopped(stop_token, std::chrono::milliseconds(5))) {
        watermark = 2 * (end_row - kWindowRowCount);
        evict_rows(watermark);
      }
    });
    for (std::size_t begin = kWindowRowCount; begin < rows.size(); begin += kBatchRowCount) {
      const auto batch = rows.subspan(begin, std::min(kBatchRowCount, rows.size() - begin));
      ASSERT_OK(index_->append_rows(batch));
      for (ImageId offset = 0; offset < 8; ++offset)
        delete_images({(begin - 1000) / 64 * 64 + offset}, batch[offset].position + 1);
      end_row = begin + batch.size();
      index_->link_pending_rows(kBatchRowCount / 8);
      while (2 * end_row > watermark + 3 * kWindowRowCount) std::this_thread::yield();
    }
  }
  index_->link_pending_rows(SIZE_MAX);
  EXPECT_GT(checked_count, 10);
  EXPECT_TRUE(!GetParam() || !index_->get_data().aliases_by_group.empty());
  EXPECT_GT(compute_mean_degree(), 12);
  const graph::Layer& layer = index_->get_data().get_bottom_layer();
  EXPECT_LT(layer.nodes.size(), 0.8 * layer.added_indexes.size());
}

INSTANTIATE_TEST_SUITE_P(, ConcurrentEvictionTest, testing::Bool());

// The parameters are the data set and the rows of each step.
class TurnoverTest : public RowEvictorTest,
                     public testing::WithParamInterface<std::tuple<std::string, std::size_t>> {};

TEST_P(TurnoverTest, GraphStaysConnectedWhileEveryRowIsReplaced) {
  constexpr std::size_t kWindowRowCount = 80'000;
  const auto [dataset_name, step_row_count] = GetParam();
  generate_rows(2 * kWindowRowCount, dataset_name);
  const std::span<const ImageRow> rows = data_.rows;
  ASSERT_OK(build_snapshot(rows.first(kWindowRowCount), snapshot_path_, kThreadCount));
  index_ = HotIndex::load_snapshot(snapshot_path_).value();
  // The list of a merchant, about 96 bytes, stays after its last row.
  const auto count_row_bytes = [&] {
    return index_->get_usage().memory_bytes - 96 * index_->get_data().merchants.get_list_count();
  };
  const std::uint64_t built_bytes = count_row_bytes();
  const double built_degree = compute_mean_degree();
  for (std::size_t end = step_row_count; end <= kWindowRowCount; end += step_row_count) {
    evict_rows(end);
    ASSERT_GE(compute_mean_degree(), 0.85 * built_degree);
    ASSERT_LE(count_nodes_without_incoming_edge(), 2);
    ASSERT_GE(measure_recall(end, kWindowRowCount + end - step_row_count), 0.97);
    ASSERT_OK(
        index_->append_rows(rows.subspan(kWindowRowCount + end - step_row_count, step_row_count)));
    index_->link_pending_rows(SIZE_MAX);
    ASSERT_LT(count_row_bytes(), 1.04 * built_bytes);
  }
}

INSTANTIATE_TEST_SUITE_P(DataSets, TurnoverTest,
                         testing::Combine(testing::Values("reference", "clustered"),
                                          testing::Values(16'000, 36'000, 60'000)));

}  // namespace
}  // namespace kestrel::hot
