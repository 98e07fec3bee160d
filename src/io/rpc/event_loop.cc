#include "io/rpc/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include <atomic>
#include <future>
#include <thread>

namespace kestrel::rpc {

namespace asio = boost::asio;

struct EventLoop::State {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> guard{context.get_executor()};
  std::atomic<bool> is_stopped = false;
  std::thread thread{[this] { context.run(); }};
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() { stop(); }

void EventLoop::post(std::function<void()> task) { asio::post(state_->context, std::move(task)); }

void EventLoop::post_after(Clock::duration delay, std::function<void()> task) {
  auto timer = std::make_shared<asio::steady_timer>(state_->context, delay);
  timer->async_wait([timer, task = std::move(task)](auto) { task(); });
}

void EventLoop::run_and_wait(const std::function<void()>& task) {
  if (state_->is_stopped || is_current_thread()) return task();
  asio::post(state_->context, std::packaged_task<void()>(task)).get();
}

void EventLoop::stop() {
  state_->context.stop();
  if (state_->thread.joinable()) state_->thread.join();
  state_->is_stopped = true;
}

bool EventLoop::is_current_thread() const {
  return state_->context.get_executor().running_in_this_thread();
}

asio::io_context& EventLoop::get_io_context() { return state_->context; }

struct Timer::State {
  explicit State(asio::io_context& context) : timer(context) {}

  asio::steady_timer timer;
  std::function<void()> task;
  // Asio cannot cancel a completion that is already queued, so each one checks its generation.
  std::uint64_t generation = 0;
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(loop.get_io_context())) {}

Timer::~Timer() { cancel(); }

void Timer::schedule(Deadline deadline, std::function<void()> task) {
  // The previous task may own this timer, so it is destroyed last.
  std::swap(state_->task, task);
  state_->timer.expires_at(deadline);
  state_->timer.async_wait([state = state_, generation = ++state_->generation](auto) {
    if (state->generation == generation) std::exchange(state->task, nullptr)();
  });
}

void Timer::cancel() {
  const auto task = std::exchange(state_->task, nullptr);
  ++state_->generation;
  state_->timer.cancel();
}

}  // namespace kestrel::rpc
