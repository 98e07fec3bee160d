#include "simulation/log_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"

namespace kestrel::simulation {
namespace {

// See docs/formats/log-segment.md.
struct FrameHeader {
  std::uint64_t checksum;
  std::uint64_t magic_and_version;
  raft::Index index;
  std::uint64_t payload_size;
};

// Calls visit(header, frame) for the segments' frames, and skips each file's invalid remainder.
// Returns false if there was one.
template <typename Visitor>
bool visit_frames(const SimulatedFileSystem& disk, const Visitor& visit) {
  bool is_valid = true;
  disk.visit_durable_files(".log", [&](std::string_view bytes) {
    for (FrameHeader header{}; bytes.size() >= sizeof(header);) {
      std::memcpy(&header, bytes.data(), sizeof(header));
      if (header.index == 0 || header.payload_size > bytes.size() - sizeof(header)) break;
      visit(header, bytes.substr(0, sizeof(header) + header.payload_size));
      bytes.remove_prefix(sizeof(header) + header.payload_size);
    }
    is_valid &= bytes.empty();
  });
  return is_valid;
}

bool has_valid_checksum(const FrameHeader& header, std::string_view frame,
                        std::string_view cluster_id) {
  return header.checksum ==
         compute_checksum(frame.substr(sizeof(header.checksum)), compute_checksum(cluster_id));
}

bool holds_entries(const SimulatedFileSystem& disk, raft::Index first_index,
                   raft::EntryId last_entry) {
  raft::Index next_index = first_index;
  raft::wire::Entry entry;
  visit_frames(disk, [&](const FrameHeader& header, std::string_view frame) {
    if (header.index != next_index || next_index++ != last_entry.index) return;
    entry.ParseFromArray(frame.data() + sizeof(header), header.payload_size);
  });
  return raft::get_entry_id(entry) == last_entry;
}

}  // namespace

bool has_corrupt_entry(const SimulatedFileSystem& disk, std::string_view cluster_id) {
  bool is_corrupt = false;
  const bool has_only_frames =
      visit_frames(disk, [&](const FrameHeader& header, std::string_view frame) {
        is_corrupt |= !has_valid_checksum(header, frame, cluster_id);
      });
  return is_corrupt || !has_only_frames;
}

bool has_intact_entries(const SimulatedFileSystem& disk, std::string_view cluster_id,
                        raft::Index first_index, raft::Index last_index) {
  raft::Index next_index = first_index;
  visit_frames(disk, [&](const FrameHeader& header, std::string_view frame) {
    next_index += header.index == next_index && has_valid_checksum(header, frame, cluster_id);
  });
  return next_index > last_index;
}

void LogChecker::check_replica(const raft::Consensus& consensus, std::uint64_t process_id) {
  const raft::Log& log = consensus.get_log();
  const raft::Term term = consensus.get_term();
  const raft::Index common_index = std::min(consensus.get_commit_index(), get_commit_index());
  check_property(common_index == 0 || log.contains(commits_[common_index - 1].entry),
                 "replicas committed different entries: index={}", common_index);
  if (get_commit_index() < consensus.get_commit_index()) {
    // The same step may have appended the next configuration.
    const bool is_new = log.get_configuration_index() > last_indexes_[term];
    voters_.clear();
    for (const raft::wire::Member& member : log.get_configuration(is_new ? 1 : 0).members()) {
      if (member.is_voter()) voters_.push_back(member.name());
    }
  }
  while (get_commit_index() < consensus.get_commit_index()) {
    commits_.push_back({log.get_id(get_commit_index() + 1), term});
  }
  if (!consensus.is_leader()) return;

  last_indexes_[term] = log.get_last_index();
  check_property(leaders_.try_emplace(term, process_id).first->second == process_id,
                 "two leaders: term={}", term);
  const auto commit = std::find_if(commits_.rbegin(), commits_.rend(), [term](const Commit& other) {
    return other.commit_term <= term;
  });
  check_property(commit == commits_.rend() || log.contains(commit->entry),
                 "a leader lacks a committed entry: term={}", term);
}

void LogChecker::check_recovery(const raft::Consensus& consensus,
                                raft::Index commit_index_at_start) const {
  check_property(commit_index_at_start == 0 ||
                     consensus.get_log().contains(commits_[commit_index_at_start - 1].entry),
                 "recovery ended without a committed entry: index={}", commit_index_at_start);
}

void LogChecker::check_applied_entry(const replica::CommittedEntry& entry,
                                     TimeMs true_wall_time_ms) {
  if (entry.index <= applied_entries_.size()) {
    const replica::CommittedEntry& expected = applied_entries_[entry.index - 1];
    check_property(
        matches_original(expected.command, entry.command) && entry.time_ms == expected.time_ms,
        "replicas applied different entries: index={}", entry.index);
    return;
  }
  check_property(applied_entries_.empty() || entry.time_ms >= applied_entries_.back().time_ms,
                 "entry time decreased: index={}", entry.index);
  check_property(entry.time_ms <= true_wall_time_ms, "entry time is in the future: index={}",
                 entry.index);
  applied_entries_.push_back(entry);
}

void LogChecker::check_applied_record(const pb::Record& record) {
  if (record.first_position() == get_last_position() + 1) {
    records_[record.last_position()] = {record.SerializeAsString(), applied_entries_.size()};
    new_records_.push_back(record);
  } else {
    check_stored_records({record}, record.first_position() - 1);
  }
}

void LogChecker::check_response(raft::Index index, const std::string& response,
                                Counters& counters) {
  if (index <= responses_.size()) {
    check_property(response == responses_[index - 1], "replicas gave different responses: index={}",
                   index);
    return;
  }
  responses_.push_back(response);
  pb::LogCommand command;
  pb::AppendResponse parsed_response;
  if (!command.ParseFromString(applied_entries_[index - 1].command)) return;
  parsed_response.ParseFromString(response);
  if (erasure_checker) return erasure_checker->add_entry(command, std::exchange(new_records_, {}));
  deletion_checker_.check_entry(command, parsed_response, new_records_, counters);
  if (catalog_checker_)
    catalog_checker_->check_entry(command, parsed_response, new_records_, counters);
  version_checker_.check_entry(command, parsed_response, std::exchange(new_records_, {}), counters);
}

void LogChecker::check_stored_records(const std::vector<pb::Record>& records,
                                      LogPosition after_position) const {
  check_property(!records.empty(), "a read returned no record: after_position={}", after_position);
  auto expected = records_.upper_bound(after_position);
  for (pb::Record record : records) {
    if (erasure_checker) record.clear_is_redacted();
    check_property(expected != records_.end() &&
                       matches_original(expected++->second.bytes, record.SerializeAsString()),
                   "a replica has a wrong record: position={}", record.first_position());
  }
}

void LogChecker::check_retention(LogPosition archived_position, const DiskLookup& find_disk) const {
  const auto record = records_.upper_bound(archived_position);
  if (record == records_.end()) return;
  std::vector<std::string> lacking_voters;
  for (const std::string& name : voters_) {
    const SimulatedFileSystem* disk = find_disk(name);
    if (disk && !holds_entries(*disk, record->second.entry_index, commits_.back().entry)) {
      lacking_voters.push_back(name);
    }
  }
  check_property(2 * lacking_voters.size() < voters_.size(),
                 "committed entries are neither archived nor on a majority: indexes=[{}, {}] "
                 "lacking={} voters={}",
                 record->second.entry_index, get_commit_index(), fmt::join(lacking_voters, ""),
                 fmt::join(voters_, ""));
}

}  // namespace kestrel::simulation
