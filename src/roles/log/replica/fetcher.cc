#include "roles/log/replica/fetcher.h"

#include "io/rpc/channel.h"
#include "roles/log/replica/methods.h"

namespace kestrel::replica {
namespace {

constexpr std::chrono::seconds kEntriesTimeout(3);
// The peer verifies its whole snapshot before it sends the first chunk.
constexpr std::chrono::seconds kSnapshotTimeout(15);
constexpr std::size_t kMaxFetchedBytes = 512 << 20;

}  // namespace

Result<raft::Entries> Fetcher::fetch_entries(const std::vector<std::string>& addresses,
                                             raft::Index first_index, raft::EntryId last_entry) {
  Result<raft::Entries> entries = absl::UnavailableError("no peer is known");
  for (const std::string& address : addresses) {
    entries = fetch_entries_from_peer(address, first_index, last_entry);
    if (entries.ok()) break;
  }
  return entries;
}

Result<raft::Term> Fetcher::fetch_snapshot(const std::string& address, const Path& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT | O_TRUNC));
  rpc::Channel channel(loop_, options_.credentials, address);
  wire::FetchSnapshotRequest request;
  request.set_cluster_id(options_.cluster_id);
  while (!is_cancelled_) {
    ASSIGN_OR_RETURN(
        const wire::FetchSnapshotResponse response,
        channel.call_and_wait(kFetchSnapshotMethod, request, make_deadline(kSnapshotTimeout)));
    if (response.data().empty()) return response.term();
    RETURN_IF_ERROR(file.write_at(request.offset(), response.data()));
    RETURN_IF_ERROR(file.sync());
    request.set_snapshot_index(response.snapshot_index());
    request.set_offset(request.offset() + response.data().size());
  }
  return absl::CancelledError("the replica is stopping");
}

Result<raft::Entries> Fetcher::fetch_entries_from_peer(const std::string& address,
                                                       raft::Index first_index,
                                                       raft::EntryId last_entry) {
  rpc::Channel channel(loop_, options_.credentials, address);
  wire::FetchEntriesRequest request;
  request.set_cluster_id(options_.cluster_id);
  request.set_first_index(first_index);
  request.set_last_index(last_entry.index);
  raft::Entries entries;
  std::optional<std::uint64_t> log_version;
  for (std::size_t total_bytes = 0; total_bytes < kMaxFetchedBytes && !is_cancelled_;) {
    ASSIGN_OR_RETURN(
        wire::FetchEntriesResponse response,
        channel.call_and_wait(kFetchEntriesMethod, request, make_deadline(kEntriesTimeout)));
    // `last_entry` identifies the entries before it only if all were read from the same log.
    if (log_version.value_or(response.log_version()) != response.log_version()) break;
    log_version = response.log_version();
    if (response.entries().empty()) break;
    for (raft::wire::Entry& entry : *response.mutable_entries()) {
      total_bytes += raft::get_entry_bytes(entry);
      entries.push_back(std::make_shared<const raft::wire::Entry>(std::move(entry)));
    }
    if (raft::get_entry_id(*entries.back()) == last_entry) return entries;
    if (entries.back()->index() >= last_entry.index) break;
    request.set_first_index(entries.back()->index() + 1);
  }
  return make_error(StatusCode::kNotFound, "address={} did not send the log entries [{}, {}]",
                    address, first_index, last_entry.index);
}

}  // namespace kestrel::replica
