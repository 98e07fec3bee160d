#pragma once

#include "roles/log/admission/erasure_guard.h"
#include "roles/log/admission/pending_writes.h"
#include "roles/log/admission/proposal_batcher.h"
#include "roles/log/admission/rule_budget.h"
#include "roles/log/admission/write_pacer.h"
#include "roles/log/archive/checkpoint_writer.h"
#include "roles/log/archive/record_reader.h"
#include "roles/log/service/leader_clock.h"
#include "roles/log/service/node_table.h"
#include "roles/log/service/object_admission.h"
#include "roles/log/service/request_pool.h"
#include "roles/log/service/slow_leader_monitor.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// The methods that need the leader, and those that find or restore one.
class LeaderService {
 public:
  LeaderService(rpc::Server& server, rpc::Credentials credentials, rpc::EventLoop& replica_loop,
                std::string name, replica::Replica& replica, const LogStateMachine& state_machine,
                RecordReader reader, const CheckpointWriter& checkpoint_writer,
                store::ObjectStore& store);

 private:
  struct Command {
    std::string bytes;
    ProposalBatcher::Precondition precondition = nullptr;
  };

  void add_confirmed_handlers(rpc::Server& server);
  void add_membership_handlers(rpc::Server& server);
  // Registers handler(request, confirmation, state, respond), which runs after a quorum round.
  template <typename M, typename Handler>
  void add_confirmed_handler(rpc::Server& server, const M& method, Handler handler);
  Status record_heartbeat(pb::NodeStatus node, rpc::ConnectionHandle connection);
  void append_write(pb::AppendRequest request, rpc::Callback<pb::AppendResponse> respond);
  // The next two call submit_write, unless they refuse the write.
  void verify_objects(ObjectAdmission::Keys keys, pb::AppendRequest request,
                      const rpc::Callback<pb::AppendResponse>& respond);
  void reserve_rule_memory(pb::AppendRequest request, rpc::Callback<pb::AppendResponse> respond,
                           std::optional<std::int64_t> exact_growth_bytes = std::nullopt);
  // Returns the callback that the caller must use instead of `respond`.
  rpc::Callback<pb::AppendResponse> track_upload(const pb::ImageUpload& upload,
                                                 rpc::Callback<pb::AppendResponse> respond);
  // Returns kAborted if `check` is outdated.
  Status verify_erasure_check(const pb::ErasureCheck& check) const;
  void submit_write(pb::AppendRequest request, rpc::Callback<pb::AppendResponse> respond);
  // Requires the replica's loop.
  void queue_write(Command command, const pb::AppendIdentity& identity, const WriteCost& cost,
                   Deadline deadline, rpc::Callback<pb::AppendResponse> respond);
  void schedule_pacing();
  void schedule_idle_command();
  void propose_write(Command command, const pb::AppendIdentity& identity, const WriteCost& cost,
                     rpc::Callback<pb::AppendResponse> respond);
  // Returns the rejection with the position to read at. Requires a confirmed read.
  pb::AppendResponse request_erasure_check();
  void refuse_write(const pb::AppendIdentity& identity, const pb::AppendResponse& rejection,
                    const rpc::Callback<pb::AppendResponse>& respond);
  // Responds with the outcome that the log remembers for `identity`, or else with `fallback`.
  void respond_without_entry(const pb::AppendIdentity& identity, const pb::AppendResponse& fallback,
                             bool may_wait, const rpc::Callback<pb::AppendResponse>& respond);
  pb::ClusterStatus collect_cluster_status(const LogState& state);
  pb::ReplicaDescription describe_replica() const;

  const std::string name_;
  const rpc::Credentials credentials_;
  rpc::EventLoop& replica_loop_;
  replica::Replica& replica_;
  const LogStateMachine& state_machine_;
  const RecordReader reader_;
  const CheckpointWriter& checkpoint_writer_;
  const LeaderClock clock_;
  ProposalBatcher batcher_;
  WritePacer pacer_;
  RuleBudget rule_budget_;
  PendingWrites pending_writes_;
  ErasureGuard erasure_guard_;
  bool is_pacing_scheduled_ = false;  // Used only on the replica's loop.
  NodeTable nodes_;
  SlowLeaderMonitor slow_leader_monitor_{name_, credentials_, replica_};
  ObjectAdmission object_admission_;
  RequestPool workers_{1};
  RequestPool manifest_workers_{1};  // Copying a large manifest would delay consensus.
  // Computes the exact growth of writes near the limit of the rules.
  WorkerPool rule_workers_{"log-rules", /*thread_count=*/1, /*queue_limit=*/8};
  // A check makes several requests in turn, which take seconds while many builders load the store.
  WorkerPool store_workers_{"log-objects", /*thread_count=*/32, /*queue_limit=*/64};
};

}  // namespace kestrel::log
