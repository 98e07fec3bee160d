#include "roles/log/replica/fetcher.h"

#include "roles/log/raft/log.h"
#include "roles/log/replica/entry_chain.h"

namespace kestrel::replica {
namespace {

constexpr std::size_t kMaxFetchedBytes = 512 << 20;

// Returns the leading entries of `response` that are those of `summary` from `first_index` on.
raft::Entries take_matching_entries(wire::FetchEntriesResponse& response,
                                    const raft::wire::LogSummary& summary,
                                    raft::Index first_index) {
  raft::Entries entries;
  for (raft::wire::Entry& entry : *response.mutable_entries()) {
    const raft::Index index = first_index + entries.size();
    if (raft::get_entry_id(entry) != raft::EntryId{raft::find_term(summary, index), index}) break;
    entries.push_back(std::make_shared<const raft::wire::Entry>(std::move(entry)));
  }
  return entries;
}

}  // namespace

bool is_answer_of_peer(const Status& status) {
  return status.ok() || absl::IsOutOfRange(status) || absl::IsDataLoss(status) ||
         absl::IsNotFound(status);
}

Result<raft::Entries> Fetcher::fetch_entries(const std::vector<std::string>& addresses,
                                             raft::Index first_index, raft::EntryId last_entry,
                                             raft::Term previous_term) const {
  Result<raft::Entries> entries = absl::UnavailableError("no peer is known");
  for (const std::string& address : addresses) {
    entries = fetch_entries_from_peer(address, first_index, last_entry, previous_term);
    if (entries.ok()) break;
  }
  return entries;
}

Status Fetcher::download_entries(const std::vector<std::string>& addresses,
                                 const raft::wire::LogSummary& summary, raft::Index first_index,
                                 raft::Index end_index, SegmentStore& target) const {
  RETURN_IF_ERROR(target.remove_files());
  RETURN_IF_ERROR(target.reset_entries(first_index));
  raft::Index next_index = first_index;
  // Each peer may have damage of its own, so one that failed is asked again after any progress.
  for (std::size_t turn = 0, failure_count = 0; next_index < end_index; ++turn) {
    if (failure_count++ == addresses.size()) {
      RETURN_IF_ERROR(target.remove_files());
      return make_error(StatusCode::kUnavailable, "no peer sent the log entries [{}, {}]",
                        next_index, end_index - 1);
    }
    const auto connection = environment_.connect_to_peer(addresses[turn % addresses.size()]);
    while (next_index < end_index) {
      auto response = connection->fetch_entries(make_request(next_index, end_index - 1));
      if (!response.ok()) break;
      const raft::Entries entries = take_matching_entries(*response, summary, next_index);
      if (entries.empty()) break;
      RETURN_IF_ERROR(target.append_entries(entries));
      next_index += entries.size();
      failure_count = 0;
    }
  }
  return {};
}

Result<raft::Term> Fetcher::download_snapshot(const std::string& address, FileHandle& file,
                                              const std::function<bool()>& has_enough_bytes) const {
  const auto connection = environment_.connect_to_peer(address);
  wire::FetchSnapshotRequest request;
  request.set_cluster_id(cluster_id_);
  while (true) {
    ASSIGN_OR_RETURN(const wire::FetchSnapshotResponse response,
                     connection->fetch_snapshot(request));
    if (response.data().empty()) return response.term();
    RETURN_IF_ERROR(file.write_at(request.offset(), response.data()));
    RETURN_IF_ERROR(file.sync());
    if (has_enough_bytes && has_enough_bytes()) return response.term();
    request.set_snapshot_index(response.snapshot_index());
    request.set_offset(request.offset() + response.data().size());
  }
}

Result<raft::wire::LogSummary> Fetcher::fetch_summary(const std::string& address,
                                                      const SnapshotStore& snapshots) const {
  ASSIGN_OR_RETURN(const FilePointer file, snapshots.create_download_file());
  const auto read_summary = [&] { return snapshots.read_summary(snapshots.get_download_path()); };
  const auto download = download_snapshot(address, *file, [&] { return read_summary().ok(); });
  Result<raft::wire::LogSummary> summary = download.ok() ? read_summary() : download.status();
  snapshots.remove_download_file().IgnoreError();
  return summary;
}

Result<raft::Entries> Fetcher::fetch_entries_from_peer(const std::string& address,
                                                       raft::Index first_index,
                                                       raft::EntryId last_entry,
                                                       raft::Term previous_term) const {
  const auto connection = environment_.connect_to_peer(address);
  raft::Entries entries;
  std::optional<std::uint64_t> log_version;
  for (std::size_t total_bytes = 0; total_bytes < kMaxFetchedBytes;) {
    ASSIGN_OR_RETURN(
        wire::FetchEntriesResponse response,
        connection->fetch_entries(make_request(first_index + entries.size(), last_entry.index)));
    // `last_entry` identifies the entries before it only if all were read from the same log.
    if (log_version.value_or(response.log_version()) != response.log_version()) break;
    log_version = response.log_version();
    if (response.entries().empty()) break;
    for (raft::wire::Entry& entry : *response.mutable_entries()) {
      if (!follows_term(entry, previous_term)) {
        return make_error(StatusCode::kDataLoss,
                          "log entry index={} of address={} does not follow term={}", entry.index(),
                          address, previous_term);
      }
      previous_term = entry.term();
      total_bytes += raft::get_entry_bytes(entry);
      entries.push_back(std::make_shared<const raft::wire::Entry>(std::move(entry)));
    }
    if (raft::get_entry_id(*entries.back()) == last_entry) return entries;
    if (entries.back()->index() >= last_entry.index) break;
  }
  return make_error(StatusCode::kNotFound, "address={} did not send the log entries [{}, {}]",
                    address, first_index, last_entry.index);
}

wire::FetchEntriesRequest Fetcher::make_request(raft::Index first_index,
                                                raft::Index last_index) const {
  wire::FetchEntriesRequest request;
  request.set_cluster_id(cluster_id_);
  request.set_log_id(identity_.get_log_id());
  request.set_first_index(first_index);
  request.set_last_index(last_index);
  return request;
}

}  // namespace kestrel::replica
