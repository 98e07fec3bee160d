#include "simulation/log_checker.h"

#include <algorithm>

namespace kestrel::simulation {

void LogChecker::check_replica(const raft::Consensus& consensus, raft::Incarnation incarnation) {
  const raft::Log& log = consensus.get_log();
  const raft::Term term = consensus.get_term();
  const raft::Index common_index = std::min(consensus.get_commit_index(), get_commit_index());
  check_property(common_index == 0 || log.contains(commits_[common_index - 1].entry),
                 "replicas committed different entries: index={}", common_index);
  while (get_commit_index() < consensus.get_commit_index()) {
    commits_.push_back({log.get_id(get_commit_index() + 1), term});
  }
  if (!consensus.is_leader()) return;

  check_property(leaders_.try_emplace(term, incarnation).first->second == incarnation,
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

void LogChecker::check_applied_entry(const raft::EntryPointer& entry, TimeMs true_wall_time_ms) {
  if (entry->index() <= applied_entries_.size()) {
    const raft::wire::Entry& expected = *applied_entries_[entry->index() - 1];
    check_property(entry->command() == expected.command() && entry->time_ms() == expected.time_ms(),
                   "replicas applied different entries: index={}", entry->index());
    return;
  }
  check_property(applied_entries_.empty() || entry->time_ms() >= applied_entries_.back()->time_ms(),
                 "entry time decreased: index={}", entry->index());
  check_property(entry->time_ms() <= true_wall_time_ms, "entry time is in the future: index={}",
                 entry->index());
  applied_entries_.push_back(entry);
}

}  // namespace kestrel::simulation
