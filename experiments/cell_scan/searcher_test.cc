#include "cell_scan/searcher.h"

#include <gtest/gtest.h>

#include "dataset/ground_truth.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cell_scan {
namespace {

TEST(SearcherTest, BothDesignsReachRecallAndScoreFewNodes) {
  if (simd::get_instruction_set() == simd::InstructionSet::kPortable) GTEST_SKIP() << "needs AVX2";
  const auto data = dataset::make_dataset({.row_count = 20'000, .query_count = 50}).value();
  const dataset::SearchResults expected = dataset::search_exactly(data, 2);
  const EncodingOptions options{.error_weight = 0.5F, .thread_count = 2};
  const NodeSet set(data.rows);
  const CellIndex cells(set, 32, options);
  const CodedLists edges = build_coded_edges(set, cells, 16, options);
  for (const bool has_edges : {false, true}) {
    SCOPED_TRACE(has_edges);
    Searcher searcher(set, cells, has_edges ? &edges : nullptr);
    dataset::SearchResults actual;
    for (const Vector& query : data.queries) {
      actual.push_back(searcher.search_products(query, {1.9F, 1.4F, 1.4F, 0.35F}));
    }
    EXPECT_GE(dataset::compute_recall(data, expected, actual), 0.95);
    EXPECT_LT(searcher.get_scored_count() / actual.size(), set.nodes.size() / 5);
  }
}

}  // namespace
}  // namespace kestrel::cell_scan
