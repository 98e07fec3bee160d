#include "roles/search_node/optional_object.h"

#include <gtest/gtest.h>

#include "support/intercepted_store.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace kestrel::search_node {
namespace {

TEST(OptionalObjectTest, ReadEndsWhileTheStoreIsStalled) {
  const TemporaryDirectory directory;
  std::promise<void> resumed;
  const auto stalled = std::make_shared<InterceptedStore>(
      *store::open_object_store({.url = directory.get_path()}), "key",
      [future = resumed.get_future().share()] { future.wait(); });
  EXPECT_TRUE(absl::IsUnavailable(read_optional_object(stalled, "key", {}).status()));
  resumed.set_value();
  EXPECT_TRUE(wait_until([&] { return stalled.use_count() == 1; }));
  EXPECT_TRUE(absl::IsNotFound(read_optional_object(stalled, "key").status()));
}

}  // namespace
}  // namespace kestrel::search_node
