#pragma once

#include <atomic>
#include <memory>

#include "index/cold/search/fiber_runner.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"
#include "roles/search_node/read_queue.h"
#include "roles/search_node/thread_clock.h"

namespace kestrel::search_node {

class ReadWorker;

struct Read : ReadQueue::Entry {
  pb::ReadRequest request;
  rpc::Callback<pb::ReadResponse> respond;
  ReadWorker* worker = nullptr;              // Of the loop that received it.
  std::optional<pb::ReadResponse> response;  // Set once it has run.
  Clock::duration queue_delay = {};
  bool is_yielding = false;  // Of the CpuBudget, when the read ended.
  cold::FiberRunner::Fiber* fiber = nullptr;
};

// Runs reads as fibers on one event loop, in the order of a ReadQueue. Between two polls of the
// loop's sockets it runs one turn, whose responses share their system calls. Construct and stop it
// on the loop's thread, and destroy it after the loop has stopped.
class ReadWorker {
 public:
  struct Options {
    ReadQueue::Options queue;
    // Runs on the read's fiber, and sets Read::response.
    std::function<void(Read&, index::WorkBudget&)> execute_read;
    // Runs once for each read, which has a response or a stop_reason.
    std::function<void(Read&)> finish_read;
    // Returns the worker of the node with the lowest get_load().
    std::function<ReadWorker&()> find_least_loaded_worker;
    // Of all workers of the node.
    std::shared_ptr<CpuShareMeter> cpu_meter = std::make_shared<CpuShareMeter>();
  };

  ReadWorker(rpc::EventLoop& loop, const Options& options);

  // Ends all reads, and refuses later ones.
  void stop();

  // The other methods are thread-safe.
  void submit_read(std::unique_ptr<Read> read);
  // Ends the reads with this ID before they start, or at their next checkpoint.
  void cancel_reads(std::uint64_t read_id);
  // Returns the number of reads.
  std::size_t get_load() const { return load_.load(std::memory_order_relaxed); }
  std::uint64_t get_moved_read_count() const { return moved_read_count_; }

 private:
  void add_read(std::unique_ptr<Read> read);
  std::unique_ptr<Read> take_from_queue(ReadQueue::Entry& entry);
  void finish_read(std::unique_ptr<Read> read);
  void schedule_turn();
  void run_turn();
  void sample_cpu_times(Clock::time_point now);
  // Advances `now`. Returns whether the read was preempted.
  bool run_time_slice(Read& read, Clock::time_point& now);
  void run_fiber(Read& read);
  void poll_disk();
  // Gives reads that have not started to workers with much less load.
  void balance_load();

  rpc::EventLoop& loop_;
  const Options& options_;
  ReadQueue queue_;                            // Each entry is a Read that this class owns.
  std::unique_ptr<cold::FiberRunner> fibers_;  // Null after stop().
  std::vector<Read*> blocked_reads_;
  Deadline time_slice_end_;
  ThreadClock thread_clock_;
  Deadline next_sample_at_;
  IdleMeter idle_meter_;
  Deadline next_idle_sample_at_;
  rpc::Timer retry_timer_;
  bool is_turn_scheduled_ = false;
  bool may_have_runnable_read_ = false;
  bool has_backlog_ = false;  // The last turn left reads that could have run.
  bool is_stopped_ = false;
  std::atomic<std::uint64_t> moved_read_count_ = 0;
  alignas(64) std::atomic<std::size_t> load_ = 0;
};

}  // namespace kestrel::search_node
