#include "roles/gateway/admin_queue.h"

namespace kestrel::gateway {

void AdminQueue::add_task(ClientId client_id, bool is_urgent, Task task) {
  const MutexLock lock(mutex_);
  (is_urgent ? urgent_tasks_ : other_tasks_).push_item(client_id, std::move(task), Clock::now());
  loop_.post_task([this] { take_task()(); });
}

AdminQueue::Task AdminQueue::take_task() {
  const MutexLock lock(mutex_);
  FairQueue<Task>& tasks = urgent_tasks_.is_empty() ? other_tasks_ : urgent_tasks_;
  auto entry = tasks.pop_entry(Clock::now(), [](ClientId) { return 0; });
  return entry ? std::move(entry->item) : Task();
}

}  // namespace kestrel::gateway
