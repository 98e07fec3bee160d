#pragma once

#include <array>
#include <atomic>
#include <map>

#include "base/mutex.h"
#include "cluster/proto/node_status.pb.h"
#include "roles/search_node/read_worker.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// Owns the node's event loops, each with a ReadWorker. A read goes to the worker of the loop that
// received it, once its log position is applied. Every read gets one response. Thread-safe.
class ReadScheduler {
 public:
  // Borrows both arguments.
  ReadScheduler(const NodeOptions& options, const SegmentTable& table);
  ~ReadScheduler();

  std::vector<rpc::EventLoop*> list_loops();

  void submit_read(pb::ReadRequest request, rpc::Callback<pb::ReadResponse> respond);
  // Starts the waiting reads at or before `applied_position`, which the table has published.
  void resume_reads(LogPosition applied_position);
  void cancel_reads(std::uint64_t read_id);
  void fill_metrics(pb::NodeStatus& status) const;

 private:
  void suspend_read(std::unique_ptr<Read> read);
  void expire_reads();
  ReadWorker& find_least_loaded_worker() const;
  void send_response(Read& read);

  const NodeOptions& options_;
  const SegmentTable& table_;

  alignas(64) std::atomic<std::size_t> active_read_count_ = 0;
  std::atomic<std::uint64_t> read_count_ = 0;
  std::atomic<std::uint64_t> page_read_count_ = 0;
  std::array<std::atomic<std::uint64_t>, pb::TargetOutcome_ARRAYSIZE> outcome_counts_{};
  std::atomic<std::uint64_t> suspended_read_count_ = 0;
  std::atomic<std::uint64_t> over_allowance_count_ = 0;

  Mutex mutex_;
  std::multimap<LogPosition, std::unique_ptr<Read>> waiting_reads_ ABSL_GUARDED_BY(mutex_);
  bool is_expiry_scheduled_ ABSL_GUARDED_BY(mutex_) = false;

  std::vector<rpc::EventLoop> loops_;
  const ReadWorker::Options worker_options_;
  std::vector<std::unique_ptr<ReadWorker>> workers_;  // One for each loop.
};

}  // namespace kestrel::search_node
