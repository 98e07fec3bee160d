// Runs the tasks and the background jobs of one replica.
#pragma once

#include <atomic>
#include <limits>

#include "roles/log/replica/environment.h"

namespace kestrel::replica {

// A recurring background job, of which one instance runs at a time. Used only on the loop.
struct Job {
  TimeMs next_run_time_ms = std::numeric_limits<TimeMs>::min();
};

class JobRunner {
 public:
  // Implemented by the driver. Both methods run on the loop.
  class Owner {
   public:
    virtual ~Owner() = default;
    // Runs `task` and then processes consensus output, unless the replica has stopped.
    virtual void run_task(const Task& task) = 0;
    virtual void stop_with_error(const Status& status) = 0;
  };

  JobRunner(Environment& environment, Owner& owner) : environment_(environment), owner_(owner) {}

  // Runs `task` on the loop. Thread-safe.
  void post_task(Task task, TimeMs delay_ms = 0) {
    environment_.post_task(Thread::kLoop, delay_ms,
                           [this, task = std::move(task)] { owner_.run_task(task); });
  }

  // Runs work() on `thread`, then done(result) on the loop. `job` is not due in between.
  template <typename Work, typename Done>
  void run_job(Job& job, Thread thread, Work work, Done done) {
    job.next_run_time_ms = std::numeric_limits<TimeMs>::max();
    environment_.post_task(thread, 0, [this, &job, work = std::move(work), done = std::move(done)] {
      post_task([&job, done, result = work()]() mutable {
        job = {};
        done(std::move(result));
      });
    });
  }

  bool is_due(const Job& job) const {
    return environment_.get_monotonic_time_ms() >= job.next_run_time_ms;
  }
  void delay_job(Job& job, TimeMs delay_ms) const {
    job.next_run_time_ms = environment_.get_monotonic_time_ms() + delay_ms;
  }
  void stop_with_error(const Status& status) { owner_.stop_with_error(status); }

 private:
  Environment& environment_;
  Owner& owner_;
};

}  // namespace kestrel::replica
