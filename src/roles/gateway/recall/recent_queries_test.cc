#include "roles/gateway/recall/recent_queries.h"

#include <gtest/gtest.h>

namespace kestrel::recall {
namespace {

TEST(RecentQueriesTest, KeepsBoundedSampleOfRecentSearches) {
  RecentQueries queries;
  query::ReadSpec spec;
  for (int index = 0; index < 100'000; ++index) {
    spec.received_at += std::chrono::microseconds(100);
    spec.request.mutable_search()->set_buyer_id(index);
    queries.offer_search(spec);
  }
  const RecentQueries::QueryList kept = queries.list_queries();
  ASSERT_EQ(kept.size(), RecentQueries::kCapacity);
  // About 1000 * (1 + ln 100) searches were copied, and the last 1000 of them follow 100,000 / e.
  EXPECT_NEAR(kept.back()->id, 5600, 300);
  EXPECT_NEAR(kept.front()->search.buyer_id(), 36'800, 4000);

  queries.expire_queries(spec.received_at + 2 * RecentQueries::kMaxAge);
  EXPECT_TRUE(queries.list_queries().empty());
  queries.offer_search(spec);
  EXPECT_EQ(queries.list_queries().size(), 1);
}

}  // namespace
}  // namespace kestrel::recall
