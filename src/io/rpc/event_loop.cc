#include "io/rpc/event_loop.h"

#include <absl/container/btree_map.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <future>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "io/rpc/descriptor.h"

namespace kestrel::rpc {
namespace {

// Bounds the time for which descriptors delay timers and tasks.
constexpr std::size_t kMaxEventCount = 1024;
// A shorter sleep costs more than it saves.
constexpr auto kMinBatchSleep = std::chrono::microseconds(50);
constexpr Clock::duration kMaxWaitTime = std::chrono::hours(1);

thread_local EventLoop* current_loop = nullptr;

timespec convert_to_timespec(std::chrono::nanoseconds duration) {
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
  return {duration.count() / kNanosecondsPerSecond, duration.count() % kNanosecondsPerSecond};
}

}  // namespace

class EventLoop::State {
 public:
  State() {
    KESTREL_CHECK(epoll_.is_open() && wakeup_.is_open(), "cannot create an event loop: errno={}",
                  errno);
    // Edge-triggered, so the counter is never read.
    control_descriptor(EPOLL_CTL_ADD, wakeup_.get_value(), EPOLLIN | EPOLLET, nullptr);
  }

  void run_iterations() {
    while (!is_stopping_) {
      wait_for_events();
      start_time_ = Clock::now();
      const bool has_handled_descriptor = handle_events();
      run_timers();
      take_remote_tasks();
      run_tasks(posted_tasks);
      run_tasks(deferred_tasks);
      if (batch_interval == Clock::duration() || !has_handled_descriptor || has_local_task())
        continue;
      if (const Clock::duration sleep_time = start_time_ + batch_interval - Clock::now();
          sleep_time >= kMinBatchSleep)
        std::this_thread::sleep_for(sleep_time);
    }
  }

  void post_remote_task(Task task) {
    const MutexLock lock(mutex_);
    remote_tasks_.push_back(std::move(task));
    // Under the lock, because the task may let another thread destroy the loop.
    if (std::exchange(is_waiting_, false)) ::eventfd_write(wakeup_.get_value(), 1);
  }

  void request_stop() {
    is_stopping_ = true;
    ::eventfd_write(wakeup_.get_value(), 1);
  }

  // A task's destructor may post tasks and cancel timers.
  void destroy_tasks() {
    for (take_remote_tasks(); has_local_task() || !timers_.empty(); take_remote_tasks()) {
      std::exchange(posted_tasks, {}).clear();
      std::exchange(deferred_tasks, {}).clear();
      std::exchange(timers_, {}).clear();
    }
  }

  // A timer for a past time waits for the next iteration, so it cannot starve other events.
  Timer::Key add_timer(Deadline deadline, Task task) {
    const Timer::Key key(std::max(deadline, start_time_), ++timer_count_);
    timers_.emplace(key, std::move(task));
    return key;
  }

  // Returns null if the timer has fired.
  Task take_timer(const Timer::Key& key) {
    auto entry = timers_.extract(key);
    return entry ? std::move(entry.mapped()) : nullptr;
  }

  void control_descriptor(int operation, int descriptor, std::uint32_t events, Watch* watch) {
    epoll_event event{.events = events, .data = {.ptr = watch}};
    KESTREL_CHECK(::epoll_ctl(epoll_.get_value(), operation, descriptor, &event) == 0,
                  "epoll_ctl failed: operation={} errno={}", operation, errno);
  }

  void discard_events(const Watch* watch) {
    for (epoll_event& event : unhandled_events_) {
      if (event.data.ptr == watch) event.data.ptr = nullptr;
    }
  }

  std::vector<Task> posted_tasks;
  std::vector<Task> deferred_tasks;
  Clock::duration batch_interval = {};
  std::atomic<bool> is_stopped = false;
  std::thread thread;

 private:
  bool has_local_task() const { return !posted_tasks.empty() || !deferred_tasks.empty(); }

  Clock::duration begin_waiting() {
    if (has_local_task()) return {};
    {
      const MutexLock lock(mutex_);
      is_waiting_ = remote_tasks_.empty();
      if (!is_waiting_) return {};
    }
    if (timers_.empty()) return kMaxWaitTime;
    const Clock::time_point now = Clock::now();
    return std::clamp(timers_.begin()->first.first, now, now + kMaxWaitTime) - now;
  }

  void wait_for_events() {
    const timespec timeout = convert_to_timespec(begin_waiting());
    const int count =
        ::epoll_pwait2(epoll_.get_value(), events_.data(), events_.size(), &timeout, nullptr);
    KESTREL_CHECK(count >= 0 || errno == EINTR,
                  "epoll_pwait2 failed, and needs Linux 5.11 or later: errno={}", errno);
    unhandled_events_ = std::span(events_).first(std::max(count, 0));
    const MutexLock lock(mutex_);
    is_waiting_ = false;
  }

  // Returns whether there were any.
  bool handle_events() {
    bool has_handled_descriptor = false;
    while (!unhandled_events_.empty() && !is_stopping_) {
      const epoll_event event = unhandled_events_.front();
      unhandled_events_ = unhandled_events_.subspan(1);
      if (event.data.ptr == nullptr) continue;
      has_handled_descriptor = true;
      // A copy, because the handler may destroy its watch.
      Watch::Handler(static_cast<Watch*>(event.data.ptr)->handler_)(event.events);
    }
    return has_handled_descriptor;
  }

  void run_timers() {
    while (!timers_.empty() && timers_.begin()->first.first < start_time_ && !is_stopping_)
      take_timer(Timer::Key(timers_.begin()->first))();
  }

  void take_remote_tasks() {
    const MutexLock lock(mutex_);
    for (Task& task : remote_tasks_) posted_tasks.push_back(std::move(task));
    remote_tasks_.clear();
  }

  void run_tasks(std::vector<Task>& tasks) {
    running_tasks_.swap(tasks);
    for (Task& task : running_tasks_) {
      if (!is_stopping_) {
        std::exchange(task, nullptr)();
      } else {
        tasks.push_back(std::move(task));
      }
    }
    running_tasks_.clear();
  }

  const Descriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  const Descriptor wakeup_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::array<epoll_event, kMaxEventCount> events_;
  std::span<epoll_event> unhandled_events_;
  absl::btree_map<Timer::Key, Task> timers_;
  std::uint64_t timer_count_ = 0;
  Clock::time_point start_time_;  // Of the current iteration.
  std::vector<Task> running_tasks_;
  std::atomic<bool> is_stopping_ = false;

  Mutex mutex_;
  std::vector<Task> remote_tasks_ ABSL_GUARDED_BY(mutex_);
  bool is_waiting_ ABSL_GUARDED_BY(mutex_) = false;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  state_->thread = std::thread([this] {
    current_loop = this;
    state_->run_iterations();
  });
}

EventLoop::~EventLoop() {
  stop();
  state_->destroy_tasks();
}

void EventLoop::post_task(Task task) {
  if (!is_current_thread()) return state_->post_remote_task(std::move(task));
  state_->posted_tasks.push_back(std::move(task));
}

void EventLoop::post_after(Clock::duration delay, Task task) {
  auto add_timer = [this, deadline = make_deadline(delay), task = std::move(task)]() mutable {
    state_->add_timer(deadline, std::move(task));
  };
  is_current_thread() ? add_timer() : post_task(std::move(add_timer));
}

void EventLoop::run_and_wait(const Task& task) {
  if (state_->is_stopped || is_current_thread()) return task();
  const auto packaged_task = std::make_shared<std::packaged_task<void()>>(task);
  std::future<void> future = packaged_task->get_future();
  post_task([packaged_task] { (*packaged_task)(); });
  future.get();
}

void EventLoop::stop() {
  state_->request_stop();
  if (state_->thread.joinable()) state_->thread.join();
  state_->is_stopped = true;
}

bool EventLoop::is_current_thread() const { return current_loop == this; }

void EventLoop::defer(Task task) { state_->deferred_tasks.push_back(std::move(task)); }

void EventLoop::set_batch_interval(Clock::duration interval) { state_->batch_interval = interval; }

void Timer::schedule(Deadline deadline, EventLoop::Task task) {
  // The previous task may own this timer, so it is destroyed last.
  const EventLoop::Task previous_task = loop_.state_->take_timer(key_);
  key_ = loop_.state_->add_timer(deadline, std::move(task));
}

void Timer::cancel() {
  if (key_ != Key()) loop_.state_->take_timer(std::exchange(key_, {}));
}

Watch::Watch(EventLoop& loop, int descriptor, std::uint32_t events, Handler handler)
    : loop_(loop), descriptor_(descriptor), events_(events), handler_(std::move(handler)) {
  loop_.state_->control_descriptor(EPOLL_CTL_ADD, descriptor_, events_, this);
}

Watch::~Watch() {
  loop_.state_->control_descriptor(EPOLL_CTL_DEL, descriptor_, 0, this);
  loop_.state_->discard_events(this);
}

void Watch::set_events(std::uint32_t events) {
  if (std::exchange(events_, events) != events)
    loop_.state_->control_descriptor(EPOLL_CTL_MOD, descriptor_, events, this);
}

}  // namespace kestrel::rpc
