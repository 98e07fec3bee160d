#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"

namespace kestrel::log {

struct BatchLimits {
  // A batch ends when no proposal has arrived for this long, or at one of the other limits.
  Clock::duration max_gap = std::chrono::milliseconds(8);
  Clock::duration max_delay = std::chrono::milliseconds(40);
  std::size_t max_count = 64;
  std::size_t max_bytes = 256 << 10;
};

// Groups the proposals of concurrent writers, so that they share replication rounds and fsyncs.
//
// Batches that keep one size come from that many writers, each of which waits for its response.
// Waiting longer gains nothing then, so such a batch ends as soon as it has that size. In
// particular, a writer that has the log to itself is not delayed.
//
// Keeps the order of calls. Thread-safe. Stop `loop` before destroying the batcher.
class ProposalBatcher {
 public:
  using Proposer = std::function<void(std::string command, rpc::Callback<std::string> done)>;
  // Runs on the loop, after the earlier proposals were passed on and before any later one is.
  using Precondition = std::function<Status()>;

  ProposalBatcher(rpc::EventLoop& loop, BatchLimits limits, Proposer propose)
      : loop_(loop), limits_(limits), propose_(std::move(propose)) {}

  // An urgent proposal ends its batch. If `precondition` fails, `done` gets its error instead.
  void add_proposal(std::string command, rpc::Callback<std::string> done, bool is_urgent = false,
                    Precondition precondition = nullptr);

 private:
  // This many batches of one size reveal the number of writers.
  static constexpr std::size_t kSteadyBatchCount = 3;
  // One batch in this many waits anyway, which reveals whether there are more writers.
  static constexpr std::size_t kProbePeriod = 16;

  struct Proposal {
    std::string command;
    rpc::Callback<std::string> done;
    Precondition precondition;
  };

  // Requires mutex_.
  bool is_batch_complete() const;
  void check_batch();
  void propose_batch(std::vector<Proposal> batch);

  rpc::EventLoop& loop_;
  const BatchLimits limits_;
  const Proposer propose_;
  rpc::Timer timer_{loop_};
  std::atomic<std::size_t> unanswered_count_ = 0;

  std::mutex mutex_;  // Guards the fields below.
  std::vector<Proposal> batch_;
  std::size_t batch_bytes_ = 0;
  Clock::time_point first_added_at_;
  Clock::time_point last_added_at_;
  bool is_complete_ = false;
  std::size_t previous_size_ = 1;
  // The consecutive batches that had previous_size_.
  std::size_t repeat_count_ = kSteadyBatchCount;
};

}  // namespace kestrel::log
