// Keeps two logs of one cluster apart. A second one is created if the replicas start while their
// volumes and the store are empty mount points. Its terms and indexes repeat those of the first.
//
// A log's ID is the time of its entry 1, which every release stores and every snapshot keeps.
// Used only on the loop, except where noted.
#pragma once

#include <atomic>
#include <set>

#include "base/status.h"
#include "cluster/proto/replica.pb.h"
#include "roles/log/raft/log.h"

namespace kestrel::replica {

class LogIdentity {
 public:
  // Until entry 1 `is_committed`, another leader may replace it.
  void observe_log(const raft::Log& log, bool is_committed);
  TimeMs get_first_entry_time_ms() const { return first_entry_time_ms_; }
  void describe_log(wire::DeliverRequest& request) const;
  // Returns false for a request of another log, and reports its sender once.
  bool admit_request(const wire::DeliverRequest& request);

  // The next three are thread-safe. The ID is 0 until entry 1 is known to be committed.
  std::int64_t get_log_id() const { return log_id_; }
  bool is_upgraded_log() const { return is_upgraded_log_; }
  bool is_other_log(std::int64_t log_id) const {
    return log_id != 0 && log_id_ != 0 && log_id != log_id_;
  }

 private:
  TimeMs first_entry_time_ms_ = 0;
  std::atomic<std::int64_t> log_id_ = 0;
  std::atomic<bool> is_upgraded_log_ = false;
  std::set<std::string> reported_senders_;
};

}  // namespace kestrel::replica
