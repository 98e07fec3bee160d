#include "ivf/ivf_index.h"

#include "dataset/ground_truth.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::ivf {
namespace {

TEST(IvfIndexTest, ReachesRecallWithoutReadingEveryList) {
  const auto data = dataset::make_dataset({.row_count = 40'000, .query_count = 50}).value();
  const TemporaryDirectory directory;
  const IvfIndex index = IvfIndex::build(data.rows, 64, directory.get_path() / "lists", 2).value();
  const dataset::SampledMerchantFilter visibility;
  dataset::SearchResults actual;
  for (const Vector& vector : data.queries) {
    index::HitCollector hits(10, true);
    const auto statistics = index.search_lists({.vector = vector, .visibility = &visibility}, hits);
    ASSERT_OK(statistics);
    EXPECT_LT(statistics->distance_count, data.rows.size());
    actual.push_back(hits.get_hits());
  }
  EXPECT_GE(dataset::compute_recall(data, dataset::search_exactly(data, 2), actual), 0.95);
}

}  // namespace
}  // namespace kestrel::ivf
