#pragma once

#include <functional>
#include <memory>

#include "base/types.h"

namespace boost::asio {
class io_context;
}

namespace kestrel::rpc {

// One thread that runs an Asio io_context. Must outlive its timers, channels and servers.
// All methods are thread-safe.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  void post(std::function<void()> task);
  void post_after(Clock::duration delay, std::function<void()> task);
  // Runs `task` on the loop and waits for it. Runs it directly on the loop thread or after stop().
  void run_and_wait(const std::function<void()>& task);
  // Joins the thread; pending tasks never run. Call it before destroying state that tasks use.
  void stop();

  bool is_current_thread() const;
  boost::asio::io_context& get_io_context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// A cancellable one-shot timer. Use and destroy it only on its loop's thread, or after stop().
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  ~Timer();

  // Replaces any scheduled task.
  void schedule(Deadline deadline, std::function<void()> task);
  // Destroys the scheduled task, which then never runs.
  void cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace kestrel::rpc
