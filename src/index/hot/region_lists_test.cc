#include <gmock/gmock.h>

#include <thread>

#include "index/hot/index_data.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kRegionRowCount = 200'000;
constexpr MerchantId kLargeMerchantId = 1'000'000;
constexpr std::size_t kProductsPerLargeProduct = 20;

class RegionListsTest : public HotIndexFixture {
 protected:
  void SetUp() override {
    generate_rows(kRegionRowCount);
    for (ImageRow& row : data_.rows) {
      if (row.product_id % kProductsPerLargeProduct == 0) row.merchant_id = kLargeMerchantId;
      row.category_id = row.product_id / kProductsPerLargeProduct % 8;
    }
    query_.merchant_ids = merchant_ids_;
  }

  void restrict_visibility() {
    filter_.restrict_to(merchant_ids_);
    query_.visibility = &filter_;
  }

  // As a node does whose disk has no room for the snapshot.
  std::unique_ptr<HotIndex> stream_snapshot() const {
    const std::string bytes = read_file(snapshot_path_).value();
    std::size_t offset = 0;
    const auto read_next = [&](void* buffer, std::size_t size) {
      offset += bytes.copy(static_cast<char*>(buffer), size, offset);
      return Status();
    };
    return HotIndex::read_snapshot({"snapshot", bytes.size(), read_next}).value();
  }

  std::uint32_t get_listed_row_count() const {
    const IndexData& data = index_->get_data();
    const auto lists = data.regions.get_lists();
    const auto entry = lists->lists_by_merchant.find(*data.merchants.find_list(kLargeMerchantId));
    return entry == lists->lists_by_merchant.end() ? 0 : entry->second.row_count;
  }

  // Compares with the exact search of the named merchants' rows that pass `predicate`, and returns
  // the mean distance count.
  double expect_recall(const dataset::RowPredicate& predicate) {
    const auto is_match = [&](const ImageRow& row) {
      return std::ranges::binary_search(merchant_ids_, row.merchant_id) && predicate(row);
    };
    dataset::SearchResults actual;
    double distance_count = 0;
    for (const Vector& vector : data_.queries) {
      index::SearchStatistics statistics;
      actual.push_back(search_vector(vector, &statistics));
      distance_count += static_cast<double>(statistics.distance_count) / data_.queries.size();
      for (const index::Hit& hit : actual.back())
        EXPECT_TRUE(is_match(data_.rows[hit.position - 1]));
    }
    const auto expected = dataset::search_exactly(data_, kThreadCount, query_.limit, is_match);
    EXPECT_GE(dataset::compute_recall(data_, expected, actual), 0.96);
    return distance_count;
  }

  const std::vector<MerchantId> merchant_ids_ = {3, kLargeMerchantId};
  MerchantFilter filter_ = MerchantFilter::make_unrestricted();
};

TEST_F(RegionListsTest, SearchesListedAndAppendedRowsUnderEveryFilter) {
  create_index(kRegionRowCount * 19 / 20);
  const std::uint32_t loaded_row_count = get_listed_row_count();
  auto loaded_index = std::exchange(index_, stream_snapshot());
  ASSERT_EQ(get_listed_row_count(), loaded_row_count);
  index_ = std::move(loaded_index);
  restrict_visibility();
  const auto accept_row = [](const ImageRow&) { return true; };
  ASSERT_GT(get_listed_row_count(), kRegionRowCount / 25);
  ASSERT_EQ(index_->get_data().regions.get_lists()->end_row, kRegionRowCount * 19 / 20 - 1);
  EXPECT_LT(expect_recall(accept_row), get_listed_row_count());
  index::SearchStatistics statistics;
  search_vector(data_.queries[0], &statistics);
  EXPECT_EQ(statistics.round_count, 0) << "the planner chose the graph";
  std::size_t match_count = 0;
  std::size_t match_distance_count = 0;
  for (std::size_t index = 0; index < kRegionRowCount; index += 97) {
    const ImageRow& row = data_.rows[index];
    if (row.merchant_id != kLargeMerchantId) continue;
    EXPECT_GT(search_vector(decode_half_vector(row.vector), &statistics).at(0).score, 0.9999F);
    match_distance_count += statistics.distance_count;
    ++match_count;
  }
  EXPECT_LT(match_distance_count, match_count * get_listed_row_count() * 3 / 4);
  for (const std::uint32_t limit : {1, 100, 10}) {
    query_.limit = limit;
    expect_recall(accept_row);
  }

  const std::vector<CategoryId> category_ids = {5};
  query_.category_ids = category_ids;
  expect_recall([](const ImageRow& row) { return row.category_id == 5; });
  query_.category_ids = {};

  query_.view = {.after_position = kRegionRowCount / 4 + 1,
                 .read_position = kRegionRowCount * 3 / 4 + 1};
  expect_recall([&](const ImageRow& row) {
    return row.position > query_.view.after_position && row.position <= query_.view.read_position;
  });
}

TEST_F(RegionListsTest, SkipsEvictedRowsAndListsAppendedOnes) {
  constexpr std::size_t kBuiltCount = kRegionRowCount * 3 / 4;
  constexpr std::size_t kEvictedCount = kRegionRowCount / 10;
  const auto rows =
      std::exchange(data_.rows, {data_.rows.begin(), data_.rows.begin() + kBuiltCount});
  create_index(kBuiltCount);
  restrict_visibility();
  const std::uint32_t built_row_count = get_listed_row_count();
  ASSERT_GT(built_row_count, 0);

  std::vector<ImageId> deleted_ids;
  for (std::size_t index = 0; index < kBuiltCount; index += 7)
    deleted_ids.push_back(rows[index].image_id);
  ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, deleted_ids, kRegionRowCount + 1));
  index_->expire_history(2 * kRegionRowCount);
  query_.view.after_position = kEvictedCount;
  ASSERT_TRUE(index_->evict_rows(kEvictedCount, kThreadCount, {}));
  const auto is_present = [](const ImageRow& row) {
    return row.position > kEvictedCount &&
           (row.position > kBuiltCount || (row.position - 1) % 7 != 0);
  };
  expect_recall(is_present);

  data_.rows = rows;
  {
    const std::jthread reader([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) EXPECT_EQ(search_vector(data_.queries[0]).size(), 10);
    });
    ASSERT_OK(index_->append_rows(std::span(rows).subspan(kBuiltCount)));
    while (index_->link_pending_rows(1000) > 0) {
    }
  }
  EXPECT_EQ(get_listed_row_count(),
            std::count_if(rows.begin(), rows.end() - 1, [&](const auto& row) {
              return row.merchant_id == kLargeMerchantId && is_present(row);
            }));
  expect_recall(is_present);
}

}  // namespace
}  // namespace kestrel::hot
