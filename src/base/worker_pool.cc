#include "base/worker_pool.h"

#include <pthread.h>

namespace kestrel {

WorkerPool::WorkerPool(const char* thread_name, std::size_t thread_count, std::size_t queue_limit)
    : queue_limit_(queue_limit), conditions_(thread_count) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, index] { run_tasks(index); });
    ::pthread_setname_np(threads_.back().native_handle(), thread_name);
  }
}

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  for (std::condition_variable& condition : conditions_) condition.notify_one();
}

bool WorkerPool::try_submit(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  if (tasks_.size() >= queue_limit_) return false;
  tasks_.push_back(std::move(task));
  if (!idle_thread_indexes_.empty()) {
    const std::size_t thread_index = idle_thread_indexes_.back();
    idle_thread_indexes_.pop_back();
    lock.unlock();
    conditions_[thread_index].notify_one();
  }
  return true;
}

void WorkerPool::run_tasks(std::size_t thread_index) {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (tasks_.empty()) {
      idle_thread_indexes_.push_back(thread_index);
      conditions_[thread_index].wait(lock);
      std::erase(idle_thread_indexes_, thread_index);  // Still listed after a spurious wakeup.
      continue;
    }
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
}

}  // namespace kestrel
