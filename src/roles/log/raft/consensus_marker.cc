// The commit marker: what recovery and membership changes require of it, and how a replica
// recognizes an outdated copy of its store. spec/membership_history.pml checks the rules.
#include <algorithm>
#include <utility>

#include "roles/log/raft/consensus.h"
#include "roles/log/raft/quorum.h"

namespace kestrel::raft {

void Consensus::observe_commit_marker(MarkerObservation observation) {
  using enum MarkerObservation::Source;
  commit_marker_ = std::move(observation.marker);
  observed_request_id_ = observation.request_id;
  if (observation.source != kRead) written_marker_entry_ = get_marked_entry();
  if (observation.source == kWriteOfOrderedKey) ordered_marker_entry_ = get_marked_entry();
}

EntryId Consensus::get_marked_entry() const { return get_entry_id(commit_marker_.entry()); }

EntryId Consensus::get_min_marker_entry() const {
  const EntryId entry = std::max(log_.get_recorded_marker_entry(), ordered_marker_entry_);
  return entry > abandoned_marker_entry_ ? entry : EntryId();
}

bool Consensus::is_store_outdated() const {
  return (is_recovering_ || is_leader()) && has_requested_marker() &&
         get_marked_entry() < get_min_marker_entry();
}

bool Consensus::has_current_marker() const {
  return (is_recovering_ || is_leader()) && commit_marker_.has_entry() && has_requested_marker() &&
         !is_store_outdated();
}

// The voters that stored the next configuration may all have old disks now. They are at least half
// of this one's voters, and a majority if it is sealed, so the others cannot vouch for it.
bool Consensus::awaits_commit_marker() const {
  if (!options_.uses_commit_marker || !is_recovering_ || is_recovery_forced() ||
      log_.get_last_index() == 0 || (has_requested_marker() && !is_store_outdated())) {
    return false;
  }
  const auto is_recovered = [this](const std::string& name) {
    return recovery_.recovered_peers.contains(name);
  };
  const wire::Configuration& configuration = log_.get_configuration();
  return log_.is_configuration_sealed()
             ? get_majority_value(configuration, std::not_fn(is_recovered))
             : !get_majority_value(configuration, is_recovered);
}

bool Consensus::lacks_marked_entry() const {
  return !log_.contains_marked_entry(commit_marker_) &&
         !has_forced_recovery_between(get_marked_entry().term, log_.get_last_id().term);
}

// One unmarked change is harmless: old disks of all earlier members then include a majority of the
// current ones. Demotions and readmissions do not change that set, so they need no store.
Status Consensus::check_resizing_marked() const {
  const EntryId entry = log_.find_last_resizing();
  if (!options_.uses_commit_marker || written_marker_entry_ >= entry) return {};
  return make_error(StatusCode::kAborted,
                    "the last change of the log's voters (index={}) is complete only once the "
                    "commit marker in the object store covers it; check the store",
                    entry.index);
}

}  // namespace kestrel::raft
