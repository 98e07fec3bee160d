// A thread that serves sockets, timers and posted tasks. See journal/event-loop.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "base/types.h"

namespace kestrel::rpc {

// Each iteration handles the ready descriptors, then due timers, then posted tasks, then deferred
// tasks. Must outlive its timers, watches, channels and servers.
class EventLoop {
 public:
  using Task = std::function<void()>;

  EventLoop();
  ~EventLoop();

  // The next five methods are thread-safe.
  void post_task(Task task);
  void post_after(Clock::duration delay, Task task);
  // Runs `task` on the loop and waits for it. Runs it directly on the loop thread or after stop().
  void run_and_wait(const Task& task);
  // Joins the thread; pending tasks never run. Call it before destroying state that tasks use.
  void stop();
  bool is_current_thread() const;

  // The next two methods require the loop's thread.
  // Runs `task` at the end of this iteration, or of the next if a deferred task calls this.
  void defer(Task task);
  // After an iteration that handled a descriptor, the loop sleeps until `interval` has passed since
  // that iteration began, unless it has a task. Events then share wakeups, system calls and
  // packets, and each event or timer waits for up to `interval`. The default is zero.
  void set_batch_interval(Clock::duration interval);

 private:
  friend class Timer;
  friend class Watch;
  class State;
  std::unique_ptr<State> state_;
};

// A cancellable one-shot timer. No method makes a system call. Use and destroy it only on its
// loop's thread, or after stop().
class Timer {
 public:
  // The deadline, and a sequence number that is never 0.
  using Key = std::pair<Deadline, std::uint64_t>;

  explicit Timer(EventLoop& loop) : loop_(loop) {}
  ~Timer() { cancel(); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Replaces any scheduled task.
  void schedule(Deadline deadline, EventLoop::Task task);
  // Destroys the scheduled task, which then never runs.
  void cancel();

 private:
  EventLoop& loop_;
  Key key_;
};

// Calls a handler in each iteration in which a descriptor is ready. Use and destroy it only on its
// loop's thread, or after stop(), and before the descriptor is closed. The handler may destroy it.
class Watch {
 public:
  // Receives epoll's event bits, which can include EPOLLERR and EPOLLHUP without being requested.
  using Handler = std::function<void(std::uint32_t events)>;

  Watch(EventLoop& loop, int descriptor, std::uint32_t events, Handler handler);
  ~Watch();
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;

  void set_events(std::uint32_t events);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  const int descriptor_;
  std::uint32_t events_;
  const Handler handler_;
};

}  // namespace kestrel::rpc
