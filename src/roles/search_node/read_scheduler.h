#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "cluster/proto/node_status.pb.h"
#include "cluster/proto/search.pb.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"
#include "roles/search_node/read_pool.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// Decides when and on which thread each read runs. Every read gets one response. Thread-safe.
//
// - A read whose position is not applied waits without occupying a thread.
// - A search or lookup runs on the caller's thread, unless that thread is saturated. A cold one
//   needs a caller that is an event loop, where it runs as a fiber. If it needs much work, it
//   starts again in the pool, where all other reads run.
// - A full or persistently slow queue answers OVERLOADED. A read that expires in a queue is
//   answered without running.
class ReadScheduler {
 public:
  // Borrows both arguments. Stop every event loop that calls submit_read() before destroying it.
  ReadScheduler(const NodeOptions& options, const SegmentTable& table);
  ~ReadScheduler();

  void submit_read(pb::ReadRequest request, rpc::Callback<pb::ReadResponse> respond);
  // Starts the waiting reads at or before `applied_position`, which the table has published.
  void resume_reads(LogPosition applied_position);
  void cancel_reads(std::uint64_t read_id) { pool_.cancel_reads(read_id); }
  void fill_metrics(pb::NodeStatus& status) const;

 private:
  void suspend_read(std::unique_ptr<Read> read);
  void schedule_expiry();
  void expire_reads();
  void enqueue_read(std::unique_ptr<Read> read);
  // Returns false, and leaves `read`, if the calling thread cannot take it.
  bool try_run_inline(std::unique_ptr<Read>& read, Clock::time_point now);
  void run_inline(std::unique_ptr<Read> read);
  void run_read(Read& read, index::WorkBudget& budget);
  // `outcome` applies if the read has no response.
  void send_response(Read& read, pb::TargetOutcome outcome);

  const NodeOptions& options_;
  const SegmentTable& table_;

  alignas(64) std::atomic<std::uint64_t> read_count_ = 0;
  std::atomic<std::uint64_t> page_read_count_ = 0;
  std::atomic<std::uint64_t> queued_read_count_ = 0;
  std::atomic<std::uint64_t> restarted_read_count_ = 0;
  std::array<std::atomic<std::uint64_t>, pb::TargetOutcome_ARRAYSIZE> outcome_counts_{};
  std::atomic<std::uint64_t> suspended_read_count_ = 0;
  std::atomic<std::uint64_t> over_allowance_count_ = 0;

  std::mutex mutex_;  // Guards the next two fields.
  std::multimap<LogPosition, std::unique_ptr<Read>> waiting_reads_;
  bool is_expiry_scheduled_ = false;

  rpc::EventLoop expiry_loop_;
  ReadPool pool_;
};

}  // namespace kestrel::search_node
