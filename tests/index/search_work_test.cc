// Guards the cost of a search by its counted work, which does not depend on the machine's load.
#include "index_pair.h"

namespace kestrel::search_cost {
namespace {

struct ExpectedWork {
  Tier tier;
  bool has_match;
  Method method;
  double mean_work;
};

// A change that moves one of these needs the cost check of docs/index-performance.md.
constexpr ExpectedWork kExpectedWork[] = {
    {Tier::kHot, true, Method::kHits, 32'100},
    {Tier::kHot, false, Method::kHits, 64'200},
    {Tier::kHot, true, Method::kTwoSteps, 39'700},
    {Tier::kHot, false, Method::kTwoSteps, 131'800},
    {Tier::kCold, true, Method::kHits, 273'200},
    {Tier::kCold, false, Method::kHits, 284'400},
    {Tier::kCold, true, Method::kTwoSteps, 306'100},
    {Tier::kCold, false, Method::kTwoSteps, 399'300},
};

TEST(SearchWorkTest, WorkOnADenseSliceStaysWithinATenth) {
  const dataset::Dataset data =
      dataset::make_dense_partition(synthetic::Corpus::kReference, 10'000'000,
                                    {.row_count = 100'000, .query_count = 500})
          .value();
  // With one thread, the builds are deterministic.
  const IndexPair indexes(data.rows, /*thread_count=*/1);
  for (const ExpectedWork& expected : kExpectedWork) {
    double work = 0;
    std::size_t search_count = 0;
    for (std::size_t index = 0; index < data.queries.size(); ++index) {
      if (dataset::has_match(index) != expected.has_match) continue;
      const Query query{.vector = data.queries[index]};
      work += search_index(indexes.get_index(expected.tier), query, expected.method).value().work;
      ++search_count;
    }
    // A fall fails too, so that the table follows each gain.
    EXPECT_NEAR(work / search_count, expected.mean_work, expected.mean_work / 10)
        << "row " << &expected - kExpectedWork << " of kExpectedWork";
  }
}

}  // namespace
}  // namespace kestrel::search_cost
