#pragma once

#include "cluster/proto/search.pb.h"
#include "roles/search_node/read_scheduler.h"
#include "roles/search_node/segment_manager.h"
#include "roles/search_node/segment_table.h"
#include "roles/search_node/vector_reader.h"

namespace kestrel::search_node {

// A hot or cold node without its sockets. All of its state derives from the log and the object
// store. One thread calls the first four methods, as log_client::Follower does; the others are
// thread-safe.
class SearchNode {
 public:
  explicit SearchNode(NodeOptions options);

  void bootstrap(const log_client::LogState& state);
  // The record takes effect no later than in the next finish_batch.
  void apply_record(const pb::Record& record, const log_client::LogState& state);
  void finish_batch(bool is_caught_up);
  std::vector<PartitionId> select_partitions() { return table_.select_partitions(); }

  // The loops on which reads run, and should arrive.
  std::vector<rpc::EventLoop*> list_loops() { return scheduler_.list_loops(); }
  void submit_read(pb::ReadRequest request, rpc::Callback<pb::ReadResponse> respond) {
    scheduler_.submit_read(std::move(request), std::move(respond));
  }
  void cancel_reads(std::uint64_t read_id) { scheduler_.cancel_reads(read_id); }
  // Requires a hot node.
  void read_vector(const pb::VectorRequest& request,
                   const rpc::Callback<pb::VectorResponse>& respond) {
    vector_reader_->submit_read(request, respond);
  }
  pb::ProbeResponse answer_probe() const;
  void fill_status(pb::NodeStatus& status) const;

 private:
  void apply_pending_batch();
  void schedule_linking(const ServingState& state);

  const NodeOptions options_;
  std::shared_ptr<const pb::Manifest> manifest_;
  // The node is not ready after this time unless it catches up with the log again.
  std::atomic<Deadline> readiness_deadline_ = Deadline::min();
  // When the node last requested a heartbeat for applied records.
  LogPosition reported_position_ = 0;
  std::size_t unreported_relisting_count_ = 0;
  Clock::time_point reported_at_;
  SegmentTable table_;
  WorkerPool link_pool_;
  Deadline next_remainder_link_at_;
  ReadScheduler scheduler_;
  SegmentManager manager_;
  const std::unique_ptr<VectorReader> vector_reader_ =
      options_.tier == Tier::kHot
          ? std::make_unique<VectorReader>(options_, manager_.get_cache(), table_)
          : nullptr;
};

}  // namespace kestrel::search_node
