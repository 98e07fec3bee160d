#include "index/graph/bucket_queue.h"

#include <gtest/gtest.h>

#include <cmath>

namespace kestrel::graph {
namespace {

std::vector<std::uint32_t> pop_slots(BucketQueue& queue, float min_cosine) {
  std::vector<std::uint32_t> slots;
  for (std::uint32_t slot = 0;
       (slot = queue.pop_slot(BucketQueue::get_bucket(min_cosine))) != BucketQueue::kNoSlot;) {
    slots.push_back(slot);
  }
  return slots;
}

TEST(BucketQueueTest, PopsTheHighestCosinesFirstUpToTheLimit) {
  BucketQueue queue;
  queue.push_slots(std::array{0.5F, -1.0F, 0.9F, 1.002F, 0.9999F, 0.898F});
  EXPECT_EQ(pop_slots(queue, 0.6F), (std::vector<std::uint32_t>{3, 4, 2, 5}));
  queue.push_slots(std::array{0.95F});
  EXPECT_EQ(pop_slots(queue, -INFINITY), (std::vector<std::uint32_t>{6, 0, 1}));
}

TEST(BucketQueueTest, ClearRemovesEverySlot) {
  BucketQueue queue;
  queue.push_slots(std::array{1.0F, 0.0F, -1.0F});
  queue.clear();
  queue.push_slots(std::array{0.3F});
  EXPECT_EQ(pop_slots(queue, -1), std::vector<std::uint32_t>{0});
}

}  // namespace
}  // namespace kestrel::graph
