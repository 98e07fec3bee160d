#pragma once

#include <gtest/gtest.h>

#include "base/parallel.h"
#include "dataset/ground_truth.h"
#include "index/common/capped_search.h"
#include "index/hot/hot_index.h"
#include "index/hot/snapshot_builder.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::hot {

class HotIndexFixture : public testing::Test {
 protected:
  static constexpr std::size_t kThreadCount = 4;

  void generate_rows(std::size_t row_count, const std::string& dataset_name = "reference") {
    auto generated =
        dataset::make_dataset({.name = dataset_name, .row_count = row_count, .query_count = 100});
    KESTREL_CHECK(generated.ok(), "{}", get_message(generated.status()));
    data_ = *std::move(generated);
  }

  // Loads the first `built_count` rows from a snapshot, and appends and links the others.
  void create_index(std::size_t built_count) {
    constexpr std::size_t kBatchSize = 1000;
    const std::span<const ImageRow> rows = data_.rows;
    ASSERT_OK(build_snapshot(rows.first(built_count), snapshot_path_, kThreadCount));
    index_ = HotIndex::load_snapshot(snapshot_path_).value();
    for (std::size_t begin = built_count; begin < rows.size(); begin += kBatchSize) {
      ASSERT_OK(
          index_->append_rows(rows.subspan(begin, std::min(kBatchSize, rows.size() - begin))));
      run_in_parallel(kThreadCount, kThreadCount, 1,
                      [&](auto, auto, auto) { index_->link_pending_rows(kBatchSize); });
    }
    if (index_->needs_cell_rebuild()) index_->rebuild_cells(kThreadCount);
  }

  // Uses the filters in query_.
  std::vector<index::Hit> search_vector(const Vector& vector,
                                        index::SearchStatistics* statistics = nullptr) const {
    index::SearchQuery query = query_;
    query.vector = vector;
    index::HitCollector hits(query.limit, query.group_by_product, max_per_merchant_);
    index::SearchTarget target{.index = index_.get()};
    const index::SearchStatistics result =
        index::search_under_cap(search_indexes, query, {&target, 1}, hits);
    EXPECT_OK(target.status);
    if (statistics != nullptr) *statistics = result;
    return hits.get_hits();
  }

  std::vector<index::Hit> search_row(const ImageRow& row) const {
    return search_vector(decode_half_vector(row.vector));
  }

  TemporaryDirectory directory_;
  Path snapshot_path_ = directory_.get_path() / "snapshot";
  dataset::Dataset data_;
  std::unique_ptr<HotIndex> index_ = HotIndex::create_empty();
  dataset::SampledMerchantFilter visibility_;
  std::uint32_t max_per_merchant_ = 0;
  index::SearchQuery query_{.visibility = &visibility_};
};

}  // namespace kestrel::hot
