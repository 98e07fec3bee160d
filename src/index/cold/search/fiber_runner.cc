#include "index/cold/search/fiber_runner.h"

#include <liburing.h>
#include <sanitizer/asan_interface.h>
#include <boost/context/fiber.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>

#include <thread>
#include <utility>

#include "index/cold/format/page_reader.h"

namespace kestrel::cold {
namespace {

namespace context = boost::context;

// Only the pages that are used become resident.
constexpr std::size_t kStackBytes = 1 << 20;

struct StackAllocator : context::protected_fixedsize_stack {
  StackAllocator() : context::protected_fixedsize_stack(kStackBytes) {}

  void deallocate(context::stack_context& stack) {
    // A fiber's outermost frames never return, and their poison would outlive the mapping.
    ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(stack.sp) - stack.size, stack.size);
    context::protected_fixedsize_stack::deallocate(stack);
  }
};

}  // namespace

class FiberRunner::Fiber {
 public:
  Fiber(FiberRunner& runner, std::size_t index) : runner_(runner), index_(index) {}
  // Without a task, the fiber's function returns.
  ~Fiber() { resume(); }

  // Returns once the task has ended or is suspended.
  void resume() {
    PageReader::set_fiber_instance(&reader_);
    own_context_ = std::move(own_context_).resume();
    PageReader::set_fiber_instance(nullptr);
  }

  void suspend() { caller_context_ = std::move(caller_context_).resume(); }

  void finish_read(std::size_t read_index, bool is_complete) {
    completed_mask_ |= std::uint64_t{is_complete} << read_index;
    --pending_count_;
  }
  std::size_t get_pending_count() const { return pending_count_; }

  std::function<void()> task;  // Null while the fiber is idle.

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

  // The ring has an entry for every read of every task.
  std::uint64_t read_batch(std::span<const PageRead> reads, char* pages) {
    io_uring* const ring = runner_.get_ring();
    if (ring == nullptr) {
      suspend();  // The caller then uses pread, which no checkpoint may follow for a long time.
      return 0;
    }
    for (std::size_t index = 0; index < reads.size(); ++index) {
      queue_page_read(*ring, reads[index], pages + index * kPageBytes,
                      index_ * PageReader::kMaxBatchSize + index);
    }
    pending_count_ = reads.size();
    if (!reads.empty()) suspend();
    return std::exchange(completed_mask_, 0);
  }

  FiberRunner& runner_;
  const std::size_t index_;
  PageReader reader_{PageReader::BatchReader(std::bind_front(&Fiber::read_batch, this))};
  std::size_t pending_count_ = 0;
  std::uint64_t completed_mask_ = 0;
  context::fiber caller_context_;
  context::fiber own_context_{std::allocator_arg, StackAllocator(),
                              std::bind_front(&Fiber::run_tasks, this)};
};

FiberRunner::FiberRunner(std::size_t max_task_count) : max_task_count_(max_task_count) {}

FiberRunner::~FiberRunner() {
  KESTREL_CHECK(idle_fibers_.size() == fibers_.size(), "unfinished_task_count={}",
                fibers_.size() - idle_fibers_.size());
  if (ring_) io_uring_queue_exit(ring_.get());
}

FiberRunner::Fiber& FiberRunner::create_fiber(std::function<void()> task) {
  if (idle_fibers_.empty()) {
    KESTREL_CHECK(fibers_.size() < max_task_count_, "max_task_count={}", max_task_count_);
    idle_fibers_.push_back(
        fibers_.emplace_back(std::make_unique<Fiber>(*this, fibers_.size())).get());
  }
  Fiber& fiber = *idle_fibers_.back();
  idle_fibers_.pop_back();
  fiber.task = std::move(task);
  return fiber;
}

FiberRunner::State FiberRunner::resume_fiber(Fiber& fiber) {
  fiber.resume();
  if (fiber.task) return is_blocked(fiber) ? State::kBlocked : State::kRunnable;
  idle_fibers_.push_back(&fiber);
  return State::kFinished;
}

void FiberRunner::yield_fiber(Fiber& fiber) { fiber.suspend(); }

bool FiberRunner::is_blocked(const Fiber& fiber) const { return fiber.get_pending_count() > 0; }

void FiberRunner::poll_page_reads(Clock::duration timeout) {
  std::size_t wait_count = PageReader::kMaxBatchSize;
  for (const auto& fiber : fibers_) {
    if (is_blocked(*fiber)) wait_count = std::min(wait_count, fiber->get_pending_count());
  }
  __kernel_timespec time{.tv_nsec = std::chrono::nanoseconds(timeout).count()};
  io_uring_cqe* completion = nullptr;
  const int result = time.tv_nsec == 0 ? io_uring_submit_and_get_events(ring_.get())
                                       : io_uring_submit_and_wait_timeout(
                                             ring_.get(), &completion, wait_count, &time, nullptr);
  // The next call submits the reads that remain queued.
  if (result < 0 && result != -ETIME) std::this_thread::sleep_for(timeout);
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    fibers_[completion->user_data / PageReader::kMaxBatchSize]->finish_read(
        completion->user_data % PageReader::kMaxBatchSize, completion->res == kPageBytes);
    io_uring_cqe_seen(ring_.get(), completion);
  }
}

io_uring* FiberRunner::get_ring() {
  if (!std::exchange(has_requested_ring_, true))
    ring_ = create_ring(max_task_count_ * PageReader::kMaxBatchSize);
  return ring_.get();
}

}  // namespace kestrel::cold
