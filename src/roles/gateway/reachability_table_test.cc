#include "roles/gateway/reachability_table.h"

#include <gmock/gmock.h>

namespace kestrel::gateway {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(ReachabilityTableTest, ListsANodeFromThreeSecondsOfSilenceUntilItAnswersOrProbesEnd) {
  ReachabilityTable table;
  const Clock::time_point time = Clock::now();
  for (const char* name : {"hot-0", "hot-1"}) table.start_probe(name, time, time + 5s);
  EXPECT_THAT(table.list_unreachable_nodes(time + 2s), IsEmpty());
  EXPECT_THAT(table.list_unreachable_nodes(time + 3s), ElementsAre("hot-0", "hot-1"));
  table.finish_probe("hot-0", /*has_response=*/true, time + 4s);
  table.finish_probe("hot-1", /*has_response=*/false, time + 4s);
  EXPECT_THAT(table.list_unreachable_nodes(time + 4500ms), ElementsAre("hot-1"));
  EXPECT_THAT(table.list_unreachable_nodes(time + 5500ms), IsEmpty());
}

}  // namespace
}  // namespace kestrel::gateway
