#pragma once

#include "roles/log/archive/record_reader.h"
#include "roles/log/archive/tail_cache.h"
#include "roles/log/service/paged_states.h"
#include "roles/log/service/request_pool.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// The methods that every recovered replica serves: records and bootstrap state.
class ReadService {
 public:
  ReadService(rpc::Server& server, const replica::Replica& replica,
              const LogStateMachine& state_machine, TailCache& tail_cache, RecordReader reader);

 private:
  Status check_serving() const;
  void read_records(const pb::ReadRecordsRequest& request, const TailCache::Responder& respond);
  void read_stored_records(const pb::ReadRecordsRequest& request,
                           const TailCache::Responder& respond);
  Result<pb::ReadRecordsResponse> make_response(const pb::ReadRecordsRequest& request,
                                                Result<std::vector<pb::Record>> records) const;
  Result<StateSummary> get_checked_summary(const pb::StatePageRequest& request) const;
  Result<pb::IdList> list_delisted(const pb::StatePageRequest& request) const;
  Result<LogState> select_state(const pb::StatePageRequest& request);

  const replica::Replica& replica_;
  const LogStateMachine& state_machine_;
  TailCache& tail_cache_;
  const RecordReader reader_;

  VectorSelector selector_;

  PagedStates paged_states_;
  // Separate pools, so that reads blocked by a store outage delay no others. record_workers_
  // submits to archive_workers_, so it must be destroyed first.
  RequestPool archive_workers_{4};
  RequestPool record_workers_{4};
  RequestPool state_workers_{2};
};

}  // namespace kestrel::log
