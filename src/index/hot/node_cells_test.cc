// The exact goals must equal brute force, whatever has happened to the index and its cells.
#include "index/hot/node_cells.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "index/common/row_filter.h"
#include "index/common/scorer.h"
#include "index/hot/index_data.h"
#include "index/hot/snapshot_file.h"
#include "support/background_dataset.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

using index::SearchGoal;

enum class CellSource { kNone, kBuild, kVersion3File, kEmptyIndex };

class ExactGoalTest : public HotIndexFixture, public testing::WithParamInterface<CellSource> {
 protected:
  static constexpr std::size_t kRowCount = 12'000;
  static constexpr std::size_t kMerchantCount = 12;

  Vector add_noise(const Vector& center, double noise_norm, std::mt19937& random) {
    std::array<double, kDimension> components{};
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      components[axis] = center[axis] + noise_norm / 8 * std::normal_distribution()(random);
    return normalize_vector(components).value();
  }

  // Some rows are copies of earlier ones, with the same 8-bit code or a nearly equal one.
  void SetUp() override {
    generate_rows(kRowCount);
    for (ImageRow& row : data_.rows) {
      row.position = 10 * row.image_id + 10;
      row.merchant_id = row.product_id * row.product_id % 101 % kMerchantCount;
      row.category_id = row.product_id % 3;
      if (row.image_id % 11 == 10) {
        const HalfVector& original = data_.rows[random_() % row.image_id].vector;
        row.vector =
            row.image_id % 2 == 0
                ? original
                : encode_half_vector(add_noise(decode_half_vector(original), 1e-4, random_));
      }
      vectors_.push_back(simd::quantize_finely(row.vector));
      const AttributeWord price{0, AttributeKind::kInteger, 0, get_price(row)};
      attributes_.append_row(false, {&price, 1});
    }
  }

  static std::uint32_t get_price(const ImageRow& row) { return row.product_id % 100; }

  // Uncalibrated cells, which the planner takes for free.
  void build_cells() {
    if (GetParam() == CellSource::kNone) return;
    const std::lock_guard lock(index_data_->append_mutex);
    index_data_->set_cells(NodeCells::build(*index_data_, index_data_->rows.size(), 1, {}));
  }

  void load_rows(std::size_t row_count) {
    auto data = std::make_unique<IndexData>();
    index_data_ = data.get();
    if (GetParam() != CellSource::kEmptyIndex) {
      ASSERT_OK(build_snapshot(std::span(data_.rows).first(row_count), snapshot_path_, kThreadCount,
                               {}, GetParam() == CellSource::kVersion3File ? 3 : 4));
      ASSERT_OK(read_snapshot_file(snapshot_path_, *data, kThreadCount));
    }
    index_ = std::make_unique<HotIndex>(std::move(data));
    build_cells();
    append_rows(index_data_->rows.size(), row_count);
  }

  void append_rows(std::size_t begin, std::size_t end) {
    ASSERT_OK(index_->append_rows(std::span(data_.rows).subspan(begin, end - begin)));
  }

  // Runs one random search of the rows [begin, end), of which those in `hidden_ids` are deleted.
  void check_random_search(std::size_t begin, std::size_t end, const std::set<ImageId>& hidden_ids,
                           std::mt19937& random) {
    const ImageRow& source = data_.rows[begin + random() % (end - begin)];
    const double noise_norm = std::array{0.0, 0.01, 0.3, 1.0, 10.0}[random() % 5];
    MerchantFilter visibility = MerchantFilter::make_unrestricted();
    index::SearchQuery query{
        .vector = add_noise(decode_half_vector(source.vector), noise_norm, random),
        .view = {10 * begin, 10 * end + 9},
        .goal = random() % 2 == 0 ? SearchGoal::kExactHits : SearchGoal::kExactFirstHit,
        .limit = std::array{1U, 10U, 40U}[random() % 3],
        .group_by_product = random() % 2 == 0,
        .visibility = &visibility};
    const std::vector<CategoryId> category_ids = {0, 2};
    const columns::Condition condition{.max = std::array{0, 9, 70}[random() % 3]};
    if (random() % 3 == 0) visibility.restrict_to(query.merchant_ids = {&source.merchant_id, 1});
    if (random() % 4 == 0) visibility.remove_merchant(random() % kMerchantCount);
    if (random() % 4 == 0) query.category_ids = category_ids;
    if (random() % 4 == 0) query.conditions = {&condition, 1};
    if (random() % 4 == 0) query.excluded_product_ids = {&source.product_id, 1};
    if (random() % 4 == 0) query.min_uploaded_at_ms = (begin + end) / 2;
    if (random() % 8 == 0) query.min_score = 0.7F;

    const index::Scorer scorer(query.vector);
    const index::RowFilter filter(query);
    std::array<bool, kMerchantCount> is_visible{};
    for (MerchantId id = 0; id < kMerchantCount; ++id) is_visible[id] = visibility.is_visible(id);
    index::HitCollector expected(query.limit, query.group_by_product);
    for (const ImageRow& row : std::span(data_.rows).subspan(begin, end - begin)) {
      const index::Hit hit{row.image_id,       row.product_id,
                           row.merchant_id,    row.position,
                           row.uploaded_at_ms, scorer.compute_score(vectors_[row.image_id]),
                           row.category_id};
      if (hit.score >= expected.get_score_bound() && is_visible[row.merchant_id] &&
          filter.passes_hit(hit) && !hidden_ids.contains(row.image_id) &&
          (query.conditions.empty() || std::cmp_less_equal(get_price(row), condition.max))) {
        expected.add_hit(hit);
      }
    }

    index::HitCollector actual(query.limit, query.group_by_product);
    index::SearchTarget target{.index = index_.get(), .attributes = &attributes_};
    if (random() % 2 == 0) {
      index::SearchQuery first_query = query;
      first_query.goal = SearchGoal::kHits;
      search_indexes(first_query, {&target, 1}, actual);
    }
    if (!target.is_proved) search_indexes(query, {&target, 1}, actual);
    // The rows that an eviction removed meanwhile belong to the cold tier.
    if (index_data_->first_row > begin) return;
    ASSERT_OK(target.status);
    ASSERT_TRUE(target.is_proved);
    ASSERT_EQ(actual.get_best_score(), expected.get_best_score());
    if (query.goal == SearchGoal::kExactHits) {
      const auto get_score = &index::Hit::score;
      ASSERT_TRUE(
          std::ranges::equal(actual.get_hits(), expected.get_hits(), {}, get_score, get_score));
    }
    ++checked_count_;
  }

  std::mt19937 random_;
  std::vector<simd::FineVector> vectors_;
  columns::AttributeStore attributes_{kRowCount};
  IndexData* index_data_ = nullptr;  // Owned by index_.
  std::atomic<std::size_t> checked_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, ExactGoalTest,
                         testing::Values(CellSource::kNone, CellSource::kBuild,
                                         CellSource::kVersion3File, CellSource::kEmptyIndex));

TEST_P(ExactGoalTest, EqualsBruteForceAfterUploadsDeletesAndEvictions) {
  constexpr std::size_t kStepRowCount = 1000;
  std::size_t begin = 0;
  std::set<ImageId> deleted_ids;
  load_rows(kRowCount / 2);
  for (std::size_t end = kRowCount / 2; end < kRowCount; end += kStepRowCount) {
    for (int search = 0; search < 40; ++search) {
      SCOPED_TRACE(testing::Message() << "end=" << end << " search=" << search);
      ASSERT_NO_FATAL_FAILURE(check_random_search(begin, end, deleted_ids, random_));
    }
    // Deleting a whole product frees its node.
    const ImageId first_id = begin + random_() % (end - begin - 8);
    std::vector<ImageId> image_ids(8);
    std::iota(image_ids.begin(), image_ids.end(), first_id);
    deleted_ids.insert(image_ids.begin(), image_ids.end());
    ASSERT_OK(index_->apply_changes(RowChange::kMaskImage, image_ids, 10 * end + 1));
    index_->expire_history(10 * end + 9);
    if (GetParam() != CellSource::kEmptyIndex) {
      begin += kStepRowCount / 2;
      ASSERT_TRUE(index_->evict_rows(10 * begin));
    }
    if (end == kRowCount * 3 / 4) build_cells();
    append_rows(end, end + kStepRowCount);
  }
}

using ConcurrentCellTest = ExactGoalTest;

INSTANTIATE_TEST_SUITE_P(, ConcurrentCellTest, testing::Values(CellSource::kBuild));

TEST_P(ConcurrentCellTest, ExactGoalsHoldDuringUploadsEvictionsAndRebuilds) {
  constexpr std::size_t kWindowRowCount = kRowCount / 2;
  constexpr std::size_t kBatchRowCount = 30;
  load_rows(kWindowRowCount);
  std::atomic<std::size_t> begin = 0;
  std::atomic<std::size_t> end = kWindowRowCount;
  const auto run_reads = [&](const std::stop_token& stop_token, std::uint32_t seed) {
    for (std::mt19937 random(seed); !stop_token.stop_requested() && !HasFailure();)
      check_random_search(begin, end, {}, random);
  };
  const std::jthread first_reader(run_reads, 1);
  const std::jthread second_reader(run_reads, 2);
  const std::shared_ptr<NodeCells> first_cells = index_data_->get_cells();
  std::jthread evictor([&] {
    for (const std::size_t next_begin : {1000, 2000, 3000}) {
      begin = next_begin;
      ASSERT_TRUE(index_->evict_rows(10 * next_begin));
      if (next_begin == 2000) rebuild_cells(*index_data_, 1, {}, /*min_node_count=*/0);
    }
  });
  while (end < kRowCount && !HasFailure()) {
    append_rows(end, end + kBatchRowCount);
    end += kBatchRowCount;
    for (const std::size_t count = checked_count_; checked_count_ < count + 2 && !HasFailure();)
      std::this_thread::yield();
  }
  evictor.join();
  EXPECT_NE(index_data_->get_cells(), first_cells);
  for (int search = 0; search < 40; ++search) check_random_search(begin, end, {}, random_);
}

using CellRebuildTest = HotIndexFixture;

TEST_F(CellRebuildTest, IsDueAtTheMinimumSizeAndWhenHalfOfTheNodesAreNew) {
  // An index that has linked nothing groups no photos.
  data_ = dataset::make_background_dataset(2 * kMinCellNodeCount + 1, 0, 0);
  const std::span<const ImageRow> rows = data_.rows;
  ASSERT_OK(index_->append_rows(rows.first(kMinCellNodeCount - 1)));
  EXPECT_FALSE(index_->needs_cell_rebuild());
  ASSERT_OK(index_->append_rows(rows.subspan(kMinCellNodeCount - 1, 1)));
  ASSERT_TRUE(index_->needs_cell_rebuild());

  const std::stop_source stop_source;
  stop_source.request_stop();
  index_->rebuild_cells(kThreadCount, stop_source.get_token());
  EXPECT_EQ(index_->get_data().get_cells(), nullptr);

  const std::uint64_t memory_bytes = index_->get_usage().memory_bytes;
  index_->rebuild_cells(kThreadCount);
  EXPECT_FALSE(index_->needs_cell_rebuild());
  EXPECT_NEAR(index_->get_usage().memory_bytes - memory_bytes, 15 * kMinCellNodeCount,
              kMinCellNodeCount);
  ASSERT_OK(index_->append_rows(rows.subspan(kMinCellNodeCount, kMinCellNodeCount)));
  EXPECT_FALSE(index_->needs_cell_rebuild());
  ASSERT_OK(index_->append_rows(rows.last(1)));
  EXPECT_TRUE(index_->needs_cell_rebuild());
}

}  // namespace
}  // namespace kestrel::hot
