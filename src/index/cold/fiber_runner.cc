#include "index/cold/fiber_runner.h"

#include <absl/container/inlined_vector.h>
#include <liburing.h>
#include <boost/context/fiber.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>

#include <thread>

#include "index/cold/page_reader.h"

namespace kestrel::cold {
namespace {

namespace context = boost::context;

// Only the pages that are used become resident.
constexpr std::size_t kStackBytes = 1 << 20;

}  // namespace

class FiberRunner::Fiber {
 public:
  Fiber(FiberRunner& runner, std::size_t index) : runner_(runner), index_(index) {}
  // Without a task, the fiber's function returns.
  ~Fiber() { resume(); }

  // Returns once the task has ended or waits for reads.
  void resume() {
    PageReader::set_fiber_instance(&reader_);
    own_context_ = std::move(own_context_).resume();
    PageReader::set_fiber_instance(nullptr);
  }

  // Returns true if it was the last read that the task waits for.
  bool finish_read(std::size_t read_index, bool is_complete) {
    completed_mask_ |= std::uint64_t{is_complete} << read_index;
    return --pending_count_ == 0;
  }

  Task task;  // Null while the fiber is idle.

 private:
  context::fiber run_tasks(context::fiber&& caller) {
    caller_context_ = std::move(caller);
    while (task) {
      task();
      task = nullptr;
      suspend();
    }
    return std::move(caller_context_);
  }

  void suspend() { caller_context_ = std::move(caller_context_).resume(); }

  // The ring has an entry for every read of every task.
  std::uint64_t read_batch(std::span<const PageRead> reads, char* pages) {
    for (std::size_t index = 0; index < reads.size(); ++index) {
      queue_page_read(*runner_.ring_, reads[index], pages + index * kPageBytes,
                      index_ * PageReader::kMaxBatchSize + index);
    }
    pending_count_ = reads.size();
    runner_.pending_read_count_ += reads.size();
    if (!reads.empty()) suspend();
    return std::exchange(completed_mask_, 0);
  }

  FiberRunner& runner_;
  const std::size_t index_;
  PageReader reader_{PageReader::BatchReader(std::bind_front(&Fiber::read_batch, this))};
  std::size_t pending_count_ = 0;
  std::uint64_t completed_mask_ = 0;
  context::fiber caller_context_;
  context::fiber own_context_{std::allocator_arg, context::protected_fixedsize_stack(kStackBytes),
                              std::bind_front(&Fiber::run_tasks, this)};
};

FiberRunner::FiberRunner(std::size_t max_task_count)
    : max_task_count_(max_task_count),
      ring_(create_ring(max_task_count * PageReader::kMaxBatchSize)) {}

FiberRunner::~FiberRunner() {
  while (get_task_count() > 0) advance_tasks(std::chrono::milliseconds(1));
  if (ring_) io_uring_queue_exit(ring_.get());
}

void FiberRunner::start_task(Task task) {
  if (idle_fibers_.empty()) {
    idle_fibers_.push_back(
        fibers_.emplace_back(std::make_unique<Fiber>(*this, fibers_.size())).get());
  }
  Fiber& fiber = *idle_fibers_.back();
  idle_fibers_.pop_back();
  fiber.task = std::move(task);
  resume_fiber(fiber);
}

void FiberRunner::advance_tasks(Clock::duration timeout) {
  __kernel_timespec time{.tv_nsec = std::chrono::nanoseconds(timeout).count()};
  io_uring_cqe* completion = nullptr;
  const int result = io_uring_submit_and_wait_timeout(ring_.get(), &completion, pending_read_count_,
                                                      &time, nullptr);
  // The next call submits the reads that remain queued.
  if (result < 0 && result != -ETIME) std::this_thread::sleep_for(timeout);
  absl::InlinedVector<Fiber*, 32> ready_fibers;
  for (; pending_read_count_ > 0 && io_uring_peek_cqe(ring_.get(), &completion) == 0;
       --pending_read_count_) {
    Fiber& fiber = *fibers_[completion->user_data / PageReader::kMaxBatchSize];
    if (fiber.finish_read(completion->user_data % PageReader::kMaxBatchSize,
                          completion->res == kPageBytes)) {
      ready_fibers.push_back(&fiber);
    }
    io_uring_cqe_seen(ring_.get(), completion);
  }
  for (Fiber* fiber : ready_fibers) resume_fiber(*fiber);
}

void FiberRunner::resume_fiber(Fiber& fiber) {
  fiber.resume();
  if (!fiber.task) idle_fibers_.push_back(&fiber);
}

}  // namespace kestrel::cold
