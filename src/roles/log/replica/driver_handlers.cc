// The RPC methods that a replica serves to its peers.
#include "roles/log/replica/driver.h"

namespace kestrel::replica {
namespace {

constexpr std::size_t kResponseBytes = 4 << 20;

}  // namespace

void Driver::add_handlers(rpc::Server& server) {
  const auto add_checked_handler = [this, &server](const auto& method, auto handler) {
    server.add_handler(method, [this, handler](auto request, auto respond) {
      if (request.cluster_id() == options_.cluster_id) return handler(std::move(request), respond);
      respond(make_error(StatusCode::kPermissionDenied, "wrong cluster_id: expected={} actual={}",
                         options_.cluster_id, request.cluster_id()));
    });
  };
  add_checked_handler(kDeliverMethod, [this](wire::DeliverRequest request, const auto& respond) {
    post_task(
        [this, request = std::move(request)]() mutable { handle_delivery(std::move(request)); });
    respond(wire::DeliverResponse());
  });
  add_checked_handler(kFetchEntriesMethod, [this](const auto& request, const auto& respond) {
    read_worker_.post([this, request, respond] { respond(serve_entries(request)); });
  });
  add_checked_handler(kFetchSnapshotMethod, [this](const auto& request, const auto& respond) {
    read_worker_.post([this, request, respond] { respond(serve_snapshot(request)); });
  });
}

void Driver::handle_delivery(wire::DeliverRequest request) {
  transport_->observe_request(request);
  if (!consensus_) return observe_peer_during_repair(request.message());
  consensus_->handle_message(std::move(*request.mutable_message()));
}

Result<wire::FetchEntriesResponse> Driver::serve_entries(const wire::FetchEntriesRequest& request) {
  SegmentStore& segments = storage_.get_segments();
  const std::uint64_t truncation_count = segments.get_truncation_count();
  ASSIGN_OR_RETURN(
      const raft::Entries entries,
      segments.read_entries(request.first_index(), request.last_index(), kResponseBytes));
  if (segments.get_truncation_count() != truncation_count) {
    return absl::AbortedError("the log was truncated during the read");
  }
  wire::FetchEntriesResponse response;
  response.set_log_version(incarnation_ + truncation_count);
  for (const raft::EntryPointer& entry : entries) *response.add_entries() = *entry;
  return response;
}

Result<wire::FetchSnapshotResponse> Driver::serve_snapshot(
    const wire::FetchSnapshotRequest& request) {
  const SnapshotStore& snapshots = storage_.get_snapshots();
  raft::Index index = request.snapshot_index();
  if (index == 0) {
    ASSIGN_OR_RETURN(const raft::wire::LogSummary summary, snapshots.find_newest_snapshot());
    index = summary.last_index();
  }
  if (index == 0) {
    post_task([this] { is_snapshot_required_ = true; });
    return absl::UnavailableError("the log replica has no valid snapshot");
  }
  wire::FetchSnapshotResponse response;
  ASSIGN_OR_RETURN(*response.mutable_data(),
                   snapshots.read_chunk(index, request.offset(), kResponseBytes));
  response.set_snapshot_index(index);
  response.set_term(get_status().term);
  return response;
}

}  // namespace kestrel::replica
