#include "roles/log/service/read_service.h"

#include "cluster/manifest/feature_level.h"
#include "cluster/proto/log_methods.h"
#include "roles/log/service/feature_support.h"

namespace kestrel::log {
namespace {

constexpr std::size_t kListPageSize = 100'000;
Status check_position(const LogState& state, const pb::StatePageRequest& request) {
  if (state.position >= request.min_position()) return {};
  return make_error(StatusCode::kUnavailable, "applied_position={} precedes min_position={}",
                    state.position, request.min_position());
}

}  // namespace

ReadService::ReadService(rpc::Server& server, const replica::Replica& replica,
                         const LogStateMachine& state_machine, TailCache& tail_cache,
                         RecordReader reader)
    : replica_(replica), state_machine_(state_machine), tail_cache_(tail_cache), reader_(reader) {
  server.add_handler(log_methods::kReadRecords, [this](const auto& request, const auto& respond) {
    if (request.feature_level() >= manifest::kFeatureLevel) return read_records(request, respond);
    // The level is checked last, because it may rise while the request waits.
    read_records(request, [this, level = request.feature_level(), respond](auto response) {
      const Status status = check_reader_level(*state_machine_.get_summary().state.manifest, level);
      status.ok() ? respond(std::move(response)) : respond(status);
    });
  });
  server.add_handler(log_methods::kGetStatePage, [this](const auto& request, const auto& respond) {
    state_workers_.submit_request(respond, [this, request]() -> Result<pb::StatePage> {
      ASSIGN_OR_RETURN(const LogState state, select_state(request));
      RETURN_IF_ERROR(check_reader_level(*state.manifest, request.feature_level()));
      if (request.cursor() == 0) return paged_states_.export_first_page(state);
      pb::StatePage page = state.export_page(request.cursor());
      if (page.next_cursor() == 0) paged_states_.finish_read(state.position);
      return page;
    });
  });
  server.add_handler(log_methods::kListDelisted, [this](const auto& request, const auto& respond) {
    state_workers_.submit_request(respond, [this, request] { return list_delisted(request); });
  });
  server.add_handler(log_methods::kListVersions, [this](const auto& request, const auto& respond) {
    state_workers_.submit_request(respond, [this, request]() -> Result<pb::VersionList> {
      ASSIGN_OR_RETURN(const StateSummary summary, get_checked_summary(request));
      return summary.versions.list_versions(request.version_kind(), request.cursor(),
                                            kListPageSize);
    });
  });
}

Result<StateSummary> ReadService::get_checked_summary(const pb::StatePageRequest& request) const {
  RETURN_IF_ERROR(check_serving());
  StateSummary summary = state_machine_.get_summary();
  RETURN_IF_ERROR(check_position(summary.state, request));
  return summary;
}

Result<pb::IdList> ReadService::list_delisted(const pb::StatePageRequest& request) const {
  ASSIGN_OR_RETURN(const StateSummary summary, get_checked_summary(request));
  const auto ids = summary.delisted_products.list_ids(request.cursor(), kListPageSize);
  pb::IdList page;
  page.mutable_ids()->Add(ids.begin(), ids.end());
  return page;
}

Status ReadService::check_serving() const {
  if (replica_.get_status().is_recovering)
    return absl::UnavailableError("the replica is recovering");
  return state_machine_.get_summary().is_open ? Status()
                                              : absl::UnavailableError("the log is initializing");
}

void ReadService::read_records(const pb::ReadRecordsRequest& request,
                               const TailCache::Responder& respond) {
  if (const Status status = check_serving(); !status.ok()) return respond(status);
  const auto manifest = state_machine_.get_summary().state.manifest;
  if (request.after_position() < manifest->expired_position()) {
    return respond(make_error(StatusCode::kOutOfRange,
                              "position={} is older than log.retention_days: expired_position={}",
                              request.after_position() + 1, manifest->expired_position()));
  }
  VectorSelection selection = selector_.select_vectors(request, manifest);
  tail_cache_.read_records(request, std::move(selection), [this, request, respond](auto response) {
    if (response.ok()) {
      response->set_is_current(replica_.is_current());
      return respond(std::move(response));
    }
    read_stored_records(request, respond);
  });
}

void ReadService::read_stored_records(const pb::ReadRecordsRequest& request,
                                      const TailCache::Responder& respond) {
  // A follower's last record may be trimmed while no later one is. It then ends a block.
  if (request.omits_writes()) {
    if (const auto record = state_machine_.get_index().find_block_end(request.after_position() + 1))
      return respond(make_response(request, std::vector{*record}));
  }
  const TailCache::Responder finish_local_read = [this, request, respond](auto response) {
    if (response.ok() || absl::IsUnavailable(response.status()))
      return respond(std::move(response));
    archive_workers_.submit_request(respond, [this, request] {
      return make_response(request, reader_.read_records(request.after_position()));
    });
  };
  record_workers_.submit_request(finish_local_read, [this, request] {
    return make_response(request, reader_.read_local_records(request.after_position()));
  });
}

Result<pb::ReadRecordsResponse> ReadService::make_response(
    const pb::ReadRecordsRequest& request, Result<std::vector<pb::Record>> records) const {
  RETURN_IF_ERROR(records.status());
  pb::ReadRecordsResponse response;
  response.set_applied_position(state_machine_.get_summary().state.position);
  for (pb::Record& record : *records) {
    if (request.omits_writes()) record.clear_write();
    if (!request.with_vectors()) remove_vectors(record);
    record.SerializeToString(response.add_records());
    if (request.through_position() > 0 && record.last_position() >= request.through_position())
      break;
  }
  return response;
}

Result<LogState> ReadService::select_state(const pb::StatePageRequest& request) {
  RETURN_IF_ERROR(check_serving());
  if (request.cursor() > 0) return paged_states_.find_state(request.position());
  const LogState state = state_machine_.compute_state();
  RETURN_IF_ERROR(check_position(state, request));
  return state;
}

}  // namespace kestrel::log
