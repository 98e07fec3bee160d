#pragma once

#include <gtest/gtest.h>

#include "index/cold/search/segment_search.h"
#include "index/cold/segment_builder.h"
#include "index/hot/hot_index.h"
#include "index/hot/snapshot_builder.h"
#include "search_cost/query_classes.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::search_cost {

// A hot and a cold index of the same rows.
class IndexPair {
 public:
  IndexPair(std::span<const ImageRow> rows, std::size_t thread_count) {
    const Path hot_path = directory_.get_path() / "hot";
    EXPECT_OK(hot::build_snapshot(rows, hot_path, thread_count));
    hot_index_ = hot::HotIndex::load_snapshot(hot_path).value();
    EXPECT_OK(cold::build_segment(rows, cold_path_, thread_count));
    cold_segment_ = cold::ColdSegment::open(cold_path_).value();
  }

  MeasuredIndex get_index(Tier tier) const {
    if (tier == Tier::kHot) return {hot_index_.get(), hot::search_indexes};
    return {cold_segment_.get(), cold::search_segments};
  }

 private:
  TemporaryDirectory directory_;
  const Path cold_path_ = directory_.get_path() / "cold";
  std::unique_ptr<hot::HotIndex> hot_index_;
  std::unique_ptr<cold::ColdSegment> cold_segment_;
};

}  // namespace kestrel::search_cost
