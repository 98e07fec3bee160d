#include "roles/gateway/admin_queue.h"

#include <gmock/gmock.h>

#include <latch>

namespace kestrel::gateway {
namespace {

TEST(AdminQueueTest, BacklogDelaysNeitherUrgentTasksNorOtherClients) {
  std::string order;
  std::latch remaining_count(5);
  AdminQueue queue;
  const auto add_task = [&](ClientId client_id, bool is_urgent, char name) {
    queue.add_task(client_id, is_urgent, [&order, &remaining_count, name] {
      order += name;
      remaining_count.count_down();
    });
  };
  queue.add_task(0, false, [&] {
    for (const char name : {'1', '2', '3'}) add_task(1, false, name);
    add_task(2, false, 'o');
    add_task(1, true, 'u');
  });
  remaining_count.wait();
  EXPECT_EQ(order, "u1o23");
}

}  // namespace
}  // namespace kestrel::gateway
