#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <condition_variable>
#include <mutex>

#include "base/fair_queue.h"
#include "base/worker_pool.h"
#include "cluster/proto/search.pb.h"
#include "index/common/work_budget.h"
#include "io/rpc/method.h"
#include "roles/search_node/idle_quota.h"
#include "roles/search_node/load_shedder.h"

namespace kestrel::search_node {

struct Read {
  pb::ReadRequest request;
  rpc::Callback<pb::ReadResponse> respond;
  Deadline deadline;
  index::WorkUnits allowance;
  bool is_over_allowance = false;
  Clock::duration queue_delay = {};
  std::optional<pb::ReadResponse> response;  // The best so far.
};

// Runs reads on threads, in the foreground up to their allowance and in the background beyond it.
// Thread-safe. See journal/work-budget.md.
//
// - A foreground read runs to its end or its allowance. The client with the fewest threads goes
//   next, and one without any gets an extra thread instead of waiting for another client's read.
// - A background search runs only while a foreground thread is idle and the IdleQuota permits, and
//   otherwise blocks in its checkpoint. Clients get equal shares of that capacity.
// - A search continues in the background on its own thread. If its client has too many there, it
//   stops, waits without a thread and starts again.
class ReadPool {
 public:
  struct Options {
    std::size_t foreground_thread_count;
    std::size_t core_count;  // The most background searches that run at a time.
    std::size_t queue_limit;
    IdleQuota::IdleClock read_idle_time;
    // Runs once or more, and sets Read::response.
    std::function<void(Read&, index::WorkBudget&)> execute_read;
    // Runs once. The outcome applies if there is no Read::response.
    std::function<void(Read&, pb::TargetOutcome)> finish_read;
    // Runs under the pool's lock when a read enters the background queue, and must lead to calls of
    // expire_background_reads().
    std::function<void()> on_background_queue;
  };

  explicit ReadPool(Options options);
  // Stops running reads and drops queued ones.
  ~ReadPool();

  void submit_read(std::unique_ptr<Read> read);
  // Ends the reads with this ID when they leave a queue or reach a background checkpoint.
  void cancel_reads(std::uint64_t read_id);
  // Ends queued background searches that are cancelled or due before `deadline`. Returns whether
  // any remain.
  bool expire_background_reads(Deadline deadline);
  // Returns whether a short read of the client may run on the caller's thread, which it may not
  // while the client has a queue here. For a while, other clients then get only one thread per
  // core, so that their threads cannot outnumber the caller's.
  bool admit_short_read(ClientId client_id, Clock::time_point now);
  std::size_t get_queue_length() const;

 private:
  struct Client {
    index::WorkUnits background_work = 0;  // Halves periodically.
    LoadShedder shedder;
  };
  // A read that has a thread.
  struct Run {
    std::unique_ptr<Read> read;
    std::optional<pb::TargetOutcome> rejection;  // It ends without executing.
    bool is_background = false;
    bool needs_restart = false;
    Clock::time_point started_at;
    index::WorkUnits reported_work = 0;
    std::optional<Clock::duration> charged_cpu_time;  // Of its thread.
    bool may_proceed = false;
    std::condition_variable condition;
  };

  void run_reads(std::unique_ptr<Run> run);
  Status pass_checkpoint(Run& run, index::WorkUnits spent_work);

  // The next methods require mutex_.
  // Returns false, and leaves `read`, if the queue is full.
  bool enqueue_read(std::unique_ptr<Read>& read, Clock::time_point now);
  std::unique_ptr<Run> take_run(Clock::time_point now);
  void dispatch_runs(Clock::time_point now);
  void enter_background(Run& run);
  void release_run(Run& run);
  bool has_foreground_thread(ClientId client_id, Clock::time_point now) const;
  bool has_background_thread(ClientId client_id) const;
  void update_background_permits();
  bool is_cancelled(const Read& read) const;
  void expire_history(Clock::time_point now);

  const Options options_;
  const std::size_t max_client_background_count_;
  const std::size_t max_background_count_;

  mutable std::mutex mutex_;  // Guards the fields below, except workers_.
  FairQueue<std::unique_ptr<Read>> foreground_queue_;
  FairQueue<std::unique_ptr<Read>> background_queue_;
  ClientCounts foreground_counts_;
  ClientId short_read_client_id_ = 0;
  Deadline short_read_expires_at_;
  std::vector<Run*> background_runs_;
  ClientCounts background_counts_;
  IdleQuota idle_quota_;
  absl::flat_hash_map<ClientId, Client> clients_;
  Deadline next_decay_at_;
  std::array<absl::flat_hash_set<std::uint64_t>, 2> cancelled_ids_;  // The newer set first.
  Deadline next_rotation_at_;
  bool is_stopping_ = false;

  WorkerPool workers_;
};

}  // namespace kestrel::search_node
