#include "base/lease.h"

#include <gtest/gtest.h>

#include <optional>

namespace kestrel {
namespace {

TEST(LeaseTest, ConcurrentLeasesAreDistinctAndTheLastReturnedObjectIsReused) {
  std::optional<Lease<int>> first(std::in_place);
  std::optional<Lease<int>> second(std::in_place);
  **first = 1;
  **second = 2;
  second.reset();
  first.reset();
  const Lease<int> third;
  const Lease<int> fourth;
  EXPECT_EQ(*third, 1);
  EXPECT_EQ(*fourth, 2);
}

}  // namespace
}  // namespace kestrel
