#include "roles/log/replica/log_identity.h"

#include <spdlog/spdlog.h>

namespace kestrel::replica {

void LogIdentity::observe_log(const raft::Log& log, bool is_committed) {
  if (log_id_ != 0 || log.get_last_index() == 0) return;
  const raft::wire::LogSummary prefix = log.summarize_prefix(1);
  if (prefix.configurations().empty()) return;
  first_entry_time_ms_ = prefix.configurations(0).time_ms();
  is_upgraded_log_ = prefix.configurations(0).creator_feature_level() == 0;
  if (is_committed) log_id_ = first_entry_time_ms_;
}

void LogIdentity::describe_log(wire::DeliverRequest& request) const {
  request.set_log_id(first_entry_time_ms_);
  request.set_is_log_id_committed(log_id_ != 0);
}

bool LogIdentity::admit_request(const wire::DeliverRequest& request) {
  if (!is_other_log(request.log_id())) return true;
  const raft::wire::Message& message = request.message();
  // A sender without a committed entry can still adopt this log.
  const bool spreads_log =
      message.has_append_request() || message.has_copy_response() || message.has_vote_request();
  if (!request.is_log_id_committed()) return !spreads_log;
  if (reported_senders_.insert(message.sender()).second) {
    spdlog::error(
        "ignoring replica={}, which holds another log: log_id={} local_log_id={}; check that the "
        "data volumes of both are mounted",
        message.sender(), request.log_id(), get_log_id());
  }
  return false;
}

}  // namespace kestrel::replica
