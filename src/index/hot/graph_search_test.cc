#include <absl/cleanup/cleanup.h>

#include "base/buffer_memory.h"
#include "support/background_dataset.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

using GraphSearchTest = HotIndexFixture;

TEST_F(GraphSearchTest, FindsTheGarmentOnAnotherBackground) {
  data_ = dataset::make_background_dataset(24'000, 150, 0.5);
  create_index(data_.rows.size());
  for (const bool has_min_score : {false, true}) {
    const auto search = [&](const Vector& vector, float match_score) {
      if (has_min_score) query_.min_score = match_score;
      return search_vector(vector);
    };
    EXPECT_LE(dataset::count_missed_matches(data_, search), 1) << has_min_score;
  }
}

TEST_F(GraphSearchTest, StoppedSearchStillFindsARowByItsOwnVector) {
  data_ = dataset::make_background_dataset(24'000, 0, 0);
  ASSERT_OK(index_->append_rows(data_.rows));
  index::WorkBudget budget(Deadline::max(), [](index::WorkUnits work) {
    return work == 0 ? Status() : index::make_work_limit_error(work, 0);
  });
  query_.vector = dataset::decode_unit_vector(data_.rows.back().vector);
  query_.budget = &budget;
  index::SearchTarget target{.index = index_.get()};
  index::HitCollector hits(query_.limit, query_.group_by_product);
  search_indexes(query_, {&target, 1}, hits);
  EXPECT_TRUE(index::is_work_limit_error(target.status));
  EXPECT_EQ(hits.get_hits().at(0).image_id, data_.rows.back().image_id);
}

TEST_F(GraphSearchTest, QueryWithoutAMatchCostsAtMostSixSearchesWithOne) {
  data_ = dataset::make_background_dataset(24'000, 0, 0);
  const std::vector<ImageRow> absent_rows(data_.rows.end() - 20, data_.rows.end());
  data_.rows.resize(data_.rows.size() - absent_rows.size());
  create_index(data_.rows.size());
  const auto measure_work = [&](std::span<const ImageRow> rows) {
    index::WorkBudget budget;
    query_.budget = &budget;
    for (const ImageRow& row : rows) search_row(row);
    query_.budget = nullptr;
    return budget.get_spent_work();
  };
  EXPECT_LT(measure_work(absent_rows),
            6 * measure_work(std::span(data_.rows).first(absent_rows.size())));
}

TEST_F(GraphSearchTest, WalksAmongDelistedRowsKeepTheBufferLimit) {
  data_ = dataset::make_background_dataset(60'000, 0, 0);
  for (ImageRow& row : data_.rows) row.is_delisted = row.image_id >= 5 ? 1 : 0;
  ASSERT_OK(index_->append_rows(data_.rows));
  const absl::Cleanup remove_limit = [] { set_buffer_limit_bytes(SIZE_MAX); };
  query_.vector = dataset::decode_unit_vector(data_.rows[0].vector);
  const std::size_t initial_bytes = get_buffer_bytes();  // The pools of earlier tests.
  std::size_t retained_bytes = 0;
  const auto run_search = [&] {
    index::SearchTarget target{.index = index_.get()};
    index::HitCollector hits(query_.limit, query_.group_by_product);
    std::thread([&] {
      search_indexes(query_, {&target, 1}, hits);
      retained_bytes = get_buffer_bytes() - initial_bytes;
    }).join();
    return target.status.ok() ? Result<std::size_t>(hits.get_hits().size()) : target.status;
  };
  const std::size_t limit_bytes = initial_bytes + (2 << 20);
  set_buffer_limit_bytes(limit_bytes);
  EXPECT_EQ(run_search().value(), 5);
  EXPECT_LE(retained_bytes, limit_bytes / 4);

  const CountedVector<char> concurrent_buffers(limit_bytes);
  EXPECT_EQ(run_search().status().code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(retained_bytes, limit_bytes);
}

}  // namespace
}  // namespace kestrel::hot
