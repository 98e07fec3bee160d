#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"

namespace kestrel::log {

// Spaces the proposals of concurrent writers, so that they share replication rounds and fsyncs. A
// writer that has the log to itself is not delayed. Keeps the order of calls. Thread-safe. Stop
// `loop` before destroying the batcher.
class ProposalBatcher {
 public:
  using Proposer = std::function<void(std::string command, rpc::Callback<std::string> done)>;

  ProposalBatcher(rpc::EventLoop& loop, Clock::duration batch_interval, Proposer propose)
      : loop_(loop), batch_interval_(batch_interval), propose_(std::move(propose)) {}

  void add_proposal(std::string command, rpc::Callback<std::string> done);

 private:
  struct Proposal {
    std::string command;
    rpc::Callback<std::string> done;
  };

  void flush_batch();

  rpc::EventLoop& loop_;
  const Clock::duration batch_interval_;
  const Proposer propose_;
  std::atomic<std::size_t> unanswered_count_ = 0;

  std::mutex mutex_;  // Guards the fields below.
  std::vector<Proposal> batch_;
  Clock::time_point flushed_at_;
  std::size_t flushed_batch_size_ = 0;
};

}  // namespace kestrel::log
