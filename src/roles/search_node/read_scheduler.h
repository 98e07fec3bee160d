#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "base/worker_pool.h"
#include "cluster/proto/node_status.pb.h"
#include "cluster/proto/search.pb.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"
#include "roles/search_node/load_shedder.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// Decides when and on which thread each read runs. Every read gets one response. Thread-safe.
//
// - A read whose position is not applied waits without occupying a thread.
// - A cheap hot read runs on the caller's thread, unless that thread is saturated. If it
//   exceeds its time slice, it restarts as an expensive read.
// - Other cheap reads and expensive reads run in separate pools.
// - A full or persistently slow queue answers OVERLOADED. A read that expires in a queue is
//   answered without running.
class ReadScheduler {
 public:
  // Borrows both arguments.
  ReadScheduler(const NodeOptions& options, const SegmentTable& table);
  ~ReadScheduler();

  void submit_read(pb::ReadRequest request, rpc::Callback<pb::ReadResponse> respond);
  // Starts the waiting reads at or before `applied_position`, which the table has published.
  void resume_reads(LogPosition applied_position);
  void fill_metrics(pb::NodeStatus& status) const;

 private:
  struct Read {
    pb::ReadRequest request;
    rpc::Callback<pb::ReadResponse> respond;
    Deadline deadline;
    bool is_expensive;
  };

  void suspend_read(Read read);
  void expire_waiting_reads();
  void enqueue_read(Read read);
  void run_read(Read& read, const ServingState& state, Clock::time_point now);
  void send_response(const Read& read, pb::ReadResponse response);
  void send_rejection(const Read& read, pb::TargetOutcome outcome);

  const NodeOptions& options_;
  const SegmentTable& table_;

  alignas(64) std::atomic<std::uint64_t> read_count_ = 0;
  std::atomic<std::uint64_t> page_read_count_ = 0;
  std::atomic<std::uint64_t> queued_read_count_ = 0;
  std::atomic<std::uint64_t> restarted_read_count_ = 0;
  std::array<std::atomic<std::uint64_t>, pb::TargetOutcome_ARRAYSIZE> outcome_counts_{};
  std::atomic<std::uint64_t> suspended_read_count_ = 0;

  std::mutex mutex_;  // Guards the next two fields.
  std::multimap<LogPosition, Read> waiting_reads_;
  bool is_expiry_scheduled_ = false;

  LoadShedder expensive_shedder_;
  LoadShedder cheap_shedder_;
  WorkerPool expensive_pool_;
  WorkerPool cheap_pool_;  // Submits to expensive_pool_, so it is destroyed first.
  rpc::EventLoop expiry_loop_;
};

}  // namespace kestrel::search_node
