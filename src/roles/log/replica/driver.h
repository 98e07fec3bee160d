// The implementation of Replica: connects raft::Consensus to files, sockets and clocks.
//
// Consensus and the state machine run on the caller's event loop, which never waits for an fsync.
// Blocking work runs on four threads: log writes, log reads, snapshot writes, and transfers.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "roles/log/raft/consensus.h"
#include "roles/log/replica/applier.h"
#include "roles/log/replica/fetcher.h"
#include "roles/log/replica/replica.h"
#include "roles/log/replica/storage.h"
#include "roles/log/replica/transport.h"

namespace kestrel::replica {

class Driver final : public Replica {
 public:
  Driver(ReplicaOptions options, rpc::EventLoop& loop, StateMachine& state_machine);
  ~Driver() override;

  Status start_replica(rpc::Server& server);

  void propose(std::string command, rpc::Callback<std::string> done) override;
  void confirm_read(rpc::Callback<ReadConfirmation> done) override;
  void add_member(std::string name, std::string address, StatusCallback done) override;
  void remove_member(std::string name, StatusCallback done) override;
  void force_recovery() override;
  void trim_prefix(EntryIndex index) override;
  Result<std::vector<CommittedEntry>> read_entries(EntryIndex first_index,
                                                   std::size_t max_bytes) override;
  ReplicaStatus get_status() const override;

 private:
  using LeaderOperation = std::function<Result<raft::EntryId>()>;

  // A recurring background job, of which one instance runs at a time.
  struct Job {
    bool is_due() const { return Clock::now() >= next_run_time; }
    void schedule_after(Clock::duration delay) { next_run_time = make_deadline(delay); }

    Deadline next_run_time;
  };

  // driver.cc
  // Runs `task` on the loop, and then processes consensus output, unless the replica has stopped.
  void post_task(std::function<void()> task);
  // Runs work() on `worker`, then done(result) on the loop. `job` is not due in between.
  template <typename Work, typename Done>
  void run_job(Job& job, rpc::EventLoop& worker, Work work, Done done);
  Status adopt_state(LoadedState loaded);
  void stop_with_error(const Status& status);
  void handle_tick();
  void schedule_output();
  void process_output();
  void write_batch(raft::WriteBatch batch);
  void load_entries(const raft::LoadRequest& request);
  Status check_admission();
  void submit_operation(LeaderOperation operation, rpc::Callback<std::string> done);
  void observe_leadership();
  void publish_status();
  bool is_own_disk_low() const;

  // driver_handlers.cc
  void add_handlers(rpc::Server& server);
  void handle_delivery(wire::DeliverRequest request);
  Result<wire::FetchEntriesResponse> serve_entries(const wire::FetchEntriesRequest& request);
  Result<wire::FetchSnapshotResponse> serve_snapshot(const wire::FetchSnapshotRequest& request);

  // driver_maintenance.cc
  void run_maintenance();
  void check_disk_space();
  void check_cluster_creation();
  void report_recovery();
  void take_snapshot();
  void fetch_snapshot(const std::string& peer);
  void trim_log();

  // driver_repair.cc
  void observe_peer_during_repair(const raft::wire::Message& message);
  void repair_gap(const LogGap& gap);
  void scrub_log();
  void repair_damaged_entries();

  const ReplicaOptions options_;
  const raft::Incarnation incarnation_;
  rpc::EventLoop& loop_;
  Storage storage_;
  Applier applier_;
  Fetcher fetcher_;
  // Tasks on loop_ hold a copy, so they can test it after the driver is destroyed.
  const std::shared_ptr<std::atomic<bool>> is_stopped_ = std::make_shared<std::atomic<bool>>(false);
  std::atomic<bool> is_disk_full_ = false;

  mutable std::mutex status_mutex_;
  ReplicaStatus status_;

  // Used only on loop_.
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<rpc::Timer> timer_;
  // Null while the log has a gap.
  std::unique_ptr<raft::Consensus> consensus_;
  std::optional<LogGap> gap_;
  // While there is a gap: the peers whose logs have none, and how many of those make a majority.
  std::set<std::string> intact_peers_;
  std::size_t majority_size_ = 0;
  bool may_discard_gap_ = false;
  bool is_recovery_forced_ = false;
  bool is_output_scheduled_ = false;
  // The commit index that the state machine must reach before the replica answers clients.
  std::optional<raft::Index> catch_up_index_;
  // The term that pending operations were accepted in, or 0 unless this replica leads.
  raft::Term leading_term_ = 0;
  std::uint64_t next_read_id_ = 1;
  std::uint64_t free_disk_bytes_ = 0;
  std::uint64_t log_bytes_ = 0;

  raft::Index snapshot_index_ = 0;
  std::uint64_t snapshot_bytes_ = 0;
  std::uint64_t applied_bytes_at_snapshot_ = 0;
  bool is_snapshot_required_ = false;
  bool is_installing_snapshot_ = false;
  // A captured state whose last entry is not yet on the local disk.
  SnapshotWriter captured_snapshot_;
  raft::Index captured_index_ = 0;
  raft::Index requested_trim_index_ = 0;
  raft::Index scrub_index_ = 0;
  raft::Index damaged_index_ = 0;
  Job disk_job_, creation_job_, report_job_, snapshot_job_, fetch_job_, trim_job_, scrub_job_,
      repair_job_;

  rpc::EventLoop write_worker_;
  rpc::EventLoop read_worker_;
  rpc::EventLoop snapshot_worker_;
  rpc::EventLoop transfer_worker_;
};

template <typename Work, typename Done>
void Driver::run_job(Job& job, rpc::EventLoop& worker, Work work, Done done) {
  job.next_run_time = Deadline::max();
  worker.post([this, &job, work = std::move(work), done = std::move(done)] {
    post_task([&job, done, result = work()]() mutable {
      job.next_run_time = {};
      done(std::move(result));
    });
  });
}

}  // namespace kestrel::replica
