// Simulated time and randomness. One seed determines a whole run.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <stdexcept>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::simulation {

// Ends a run in which a checked property does not hold.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename... Args>
void check_property(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

// Event counts by name. They show that a run exercised what it checks.
using Counters = std::map<std::string_view, std::uint64_t>;

class Scheduler {
 public:
  using Task = std::function<void()>;

  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  TimeMs get_time_ms() const { return time_ms_; }
  // What a correct wall clock shows.
  TimeMs get_true_wall_time_ms() const { return 1'800'000'000'000 + time_ms_; }

  void schedule_task(TimeMs delay_ms, Task task) {
    tasks_.emplace(time_ms_ + delay_ms, std::move(task));
  }

  // Runs `task` for ever, at random intervals with the given mean.
  void repeat_task(TimeMs mean_interval_ms, Task task) {
    schedule_task(draw_between(1, 2 * mean_interval_ms),
                  [this, mean_interval_ms, task = std::move(task)]() mutable {
                    task();
                    repeat_task(mean_interval_ms, std::move(task));
                  });
  }

  // Returns false if `predicate` is still false after `timeout_ms`.
  bool run_until(const std::function<bool()>& predicate, TimeMs timeout_ms) {
    const TimeMs deadline_ms = time_ms_ + timeout_ms;
    while (!predicate()) {
      if (tasks_.empty() || tasks_.begin()->first > deadline_ms) {
        time_ms_ = deadline_ms;
        return false;
      }
      const auto task = tasks_.extract(tasks_.begin());
      time_ms_ = task.key();
      task.mapped()();
    }
    return true;
  }

  void run_for(TimeMs duration_ms) {
    run_until([] { return false; }, duration_ms);
  }

  std::uint64_t draw_bits() { return random_(); }
  // Both bounds are inclusive.
  std::int64_t draw_between(std::int64_t low, std::int64_t high) {
    return low + static_cast<std::int64_t>(random_() % (high - low + 1));
  }
  bool draw_percent(std::int64_t percent) { return draw_between(0, 99) < percent; }
  template <typename Container>
  auto draw_element(const Container& values) {
    return *std::next(values.begin(), draw_between(0, values.size() - 1));
  }
  std::int64_t draw_option(std::initializer_list<std::int64_t> options) {
    return draw_element(options);
  }

  Counters counters;

 private:
  std::mt19937_64 random_;
  TimeMs time_ms_ = 0;
  std::multimap<TimeMs, Task> tasks_;
};

}  // namespace kestrel::simulation
