// The client of the replicated log. One per process is enough.
//
// It finds the leader and the current members from any reachable replica, and retries each call
// until its deadline. While a call is unanswered it looks for a newer leader, so a paused or
// partitioned leader delays a call only until the election ends.
//
// Thread-safe. Callbacks run once, on the client's own thread, never inside the call, and must not
// block. Overloads without a callback block, and must not be called from a callback. Pending
// callbacks are dropped on destruction. A call that reaches its deadline returns kUnavailable.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/config/node_context.h"
#include "cluster/log_client/log_state.h"
#include "cluster/proto/log.pb.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"

namespace kestrel::log_client {

class Appender;
class ReplicaSet;

// The log must not accept a write after either time.
struct Authorization {
  TimeMs expiry_log_time_ms = INT64_MAX;
  Deadline expires_at = Deadline::max();
};

struct AppendOptions {
  // The user's key, which the log remembers for 24 hours after an accepted write. Leave it empty
  // if there is none: the client's own retries are deduplicated regardless.
  std::string idempotency_key = {};
  // See pb::AppendIdentity for these two.
  std::uint64_t key_owner = 0;
  std::uint64_t request_fingerprint = 0;
  // The log does not accept the write after this time, whatever any wall clock says.
  Deadline deadline = make_deadline(std::chrono::seconds(10));
  // Runs on the client's thread before the write is sent, and again after the log has found it
  // expired. After kUnavailable the append waits and asks again; any other error ends it without a
  // write. So does an authorization that follows the first by more log time than `deadline` allows.
  std::function<Result<Authorization>()> authorize = nullptr;
  // See pb::AppendRequest for these two.
  std::string api_key = {};
  std::optional<pb::ErasureCheck> erasure_check = std::nullopt;
};

struct RecordRange {
  // Selects the records that overlap (after_position, through_position]. They are returned whole,
  // so the first and the last may extend beyond the range.
  LogPosition after_position = 0;
  LogPosition through_position = 0;
  bool with_vectors = true;
  // The read fails if no replica returns a record for this long.
  Clock::duration idle_timeout = std::chrono::seconds(30);
};

class LogClient {
 public:
  using RecordVisitor = std::function<Status(const pb::Record&)>;
  // Edits `update.manifest`, a copy of the current manifest. The versions are set by the client.
  using ManifestEditor = std::function<Status(pb::ManifestUpdate& update)>;

  // If `loop` is given, it is the client's thread, and the destructor stops it.
  LogClient(rpc::Credentials credentials, std::vector<std::string> seed_addresses,
            rpc::EventLoop* loop = nullptr, Path config_path = {});
  explicit LogClient(const config::ClusterContext& context, rpc::EventLoop* loop = nullptr);
  ~LogClient();

  // A response is definite: see pb::AppendOutcome. After an error the write may or may not have
  // been applied. It is never applied twice.
  void append(pb::Write write, const AppendOptions& options,
              rpc::Callback<pb::AppendResponse> done);
  Result<pb::AppendResponse> append(pb::Write write, const AppendOptions& options = {});

  // Uses a quorum round that begins after this call.
  void confirm_commit(Deadline deadline, rpc::Callback<pb::CommitConfirmation> done);
  Result<pb::CommitConfirmation> confirm_commit(Deadline deadline);
  // The same for periodic callers: it waits for the leader's next heartbeat, and so costs no round.
  Result<pb::CommitConfirmation> confirm_commit_with_heartbeat(Deadline deadline);

  // The heartbeat table, leader and members, from a leader confirmed by a quorum.
  void get_cluster_status(Deadline deadline, rpc::Callback<pb::ClusterStatus> done);
  Result<pb::ClusterStatus> get_cluster_status(Deadline deadline);
  // The same with only leader_age_ms and `nodes`, which may omit the other roles.
  void get_role_status(config::Role role, Deadline deadline, rpc::Callback<pb::ClusterStatus> done);
  // Does not block or report failure.
  void send_heartbeat(pb::NodeStatus status, Deadline deadline);

  // Both reflect every write acknowledged before the call.
  Result<pb::ManifestResponse> get_manifest(Deadline deadline);
  Result<LogState> get_state(Deadline deadline, bool with_rules = true);
  // Returns the next delisted products from `min_id` on, or none at the end. Each page has its own
  // position, which is at least `min_position`.
  Result<pb::IdList> list_delisted_products(ProductId min_id, LogPosition min_position,
                                            Deadline deadline);
  // The same for the stored versions. Requires manifest::kVersionLevel.
  Result<pb::VersionList> list_versions(pb::VersionKind kind, std::uint64_t min_id,
                                        LogPosition min_position, Deadline deadline);

  // Reads the manifest, calls `edit` and appends the result, again after each version conflict.
  // Returns the committed manifest, or the current one if `edit` changed nothing. Returns the
  // error of `edit` unchanged, kInvalidArgument if the log rejects the manifest, and
  // kFailedPrecondition if the change needs a higher feature level.
  Result<pb::Manifest> update_manifest(const ManifestEditor& edit, Deadline deadline,
                                       const std::string& api_key = {});

  // Calls `visit` for each record in order, on the calling thread, and stops at its first error.
  // Waits for positions that are not committed yet. Trimmed records come from the archive.
  // Returns kOutOfRange for expired ones.
  Status read_records(const RecordRange& range, const RecordVisitor& visit);
  // Returns the record that contains `position`, without vectors.
  Result<pb::Record> read_record(LogPosition position, Deadline deadline);
  // Returns the last position of the last record with a time before `time_ms`, and at least
  // Manifest.expired_position.
  Result<LogPosition> find_position_before(TimeMs time_ms, Deadline deadline);

  // Adds a replica, which votes once it has caught up, or changes its address. The leader drops a
  // new replica that neither answers nor is added again for 10 s. Both are idempotent.
  Status add_member(const std::string& name, const std::string& address, Deadline deadline);
  Status remove_member(const std::string& name, Deadline deadline);
  // Lets log time take the step of ClusterStatus.withheld_time_ms.
  Status accept_time(Deadline deadline);
  // The next two make one attempt on the replica at `address`, and need no leader.
  Result<pb::ReplicaDescription> describe_replica(const std::string& address, Deadline deadline);
  // See replica::Replica::force_recovery. May lose acknowledged writes.
  Status force_recovery(const std::string& address, Deadline deadline);

 private:
  friend class Follower;

  std::unique_ptr<ReplicaSet> replicas_;
  std::unique_ptr<Appender> appender_;
};

}  // namespace kestrel::log_client
