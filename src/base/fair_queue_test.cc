#include "base/fair_queue.h"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr Clock::time_point kStart;

// Item 10 * c + i is the item number i of client c.
FairQueue<int> make_queue(std::initializer_list<int> items) {
  FairQueue<int> queue(10ms);
  for (const int item : items) queue.push_item(item / 10, item, kStart);
  return queue;
}

std::vector<int> pop_items(FairQueue<int>& queue, Clock::time_point now, auto get_usage) {
  std::vector<int> items;
  while (const auto entry = queue.pop_entry(now, get_usage)) items.push_back(entry->item);
  return items;
}

TEST(FairQueueTest, ClientsWithEqualUsageTakeTurns) {
  FairQueue<int> queue = make_queue({10, 11, 12, 20, 21});
  EXPECT_THAT(pop_items(queue, kStart, [](ClientId) { return 0; }),
              ElementsAre(10, 20, 11, 21, 12));
  EXPECT_TRUE(queue.is_empty());
}

TEST(FairQueueTest, LowestUsageGoesFirstAndExcludedClientsStay) {
  FairQueue<int> queue = make_queue({10, 11, 20, 21, 30});
  const auto get_usage = [](ClientId id) { return id == 3 ? std::nullopt : std::optional(9 - id); };
  EXPECT_THAT(pop_items(queue, kStart, get_usage), ElementsAre(20, 21, 10, 11));
  EXPECT_EQ(queue.get_size(), 1);
}

TEST(FairQueueTest, DelayedClientIsServedNewestFirst) {
  FairQueue<int> queue = make_queue({10, 11, 12});
  EXPECT_THAT(pop_items(queue, kStart + 11ms, [](ClientId) { return 0; }), ElementsAre(12, 11, 10));
}

TEST(FairQueueTest, LongQueueIsServedNewestFirst) {
  FairQueue<int> queue(10ms, /*max_fifo_length=*/2);
  for (const int item : {10, 11, 12, 13}) queue.push_item(1, item, kStart);
  EXPECT_THAT(pop_items(queue, kStart, [](ClientId) { return 0; }), ElementsAre(13, 12, 10, 11));
}

TEST(FairQueueTest, TakesTheOldestMatchingEntries) {
  FairQueue<int> queue = make_queue({10, 11, 12, 20, 31, 32});
  const auto is_even = [](const auto& entry) { return entry.item % 2 == 0; };
  queue.take_oldest_entries(is_even);
  EXPECT_EQ(queue.get_size(), 4);
  EXPECT_THAT(pop_items(queue, kStart, [](ClientId) { return 0; }), ElementsAre(11, 31, 12, 32));
}

}  // namespace
}  // namespace kestrel
