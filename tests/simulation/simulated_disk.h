#pragma once

#include <deque>
#include <limits>

#include "roles/log/raft/consensus.h"

namespace kestrel::simulation {

struct Snapshot {
  raft::wire::LogSummary summary;
  std::vector<std::string> blocks;
};

// The durable state of one replica. A copy is a disk image.
struct SimulatedDisk {
  // Performs the first `step_count` steps of `batch`. Fewer than all make a torn write.
  void write_batch(const raft::WriteBatch& batch, const Snapshot& downloaded_snapshot,
                   std::int64_t step_count = std::numeric_limits<std::int64_t>::max()) {
    if (step_count-- > 0) term = batch.term;
    if (batch.installed_snapshot_index > 0 && step_count-- > 0) {
      snapshot = downloaded_snapshot;
      first_index = batch.installed_snapshot_index + 1;
      entries.clear();
    }
    if (!batch.entries.empty() && step_count-- > 0) {
      const std::size_t kept_count = batch.entries.front()->index() - first_index;
      KESTREL_CHECK(kept_count <= entries.size(), "a write leaves a gap: index={}",
                    batch.entries.front()->index());
      entries.resize(kept_count);
    }
    for (const raft::EntryPointer& entry : batch.entries) {
      if (step_count-- > 0) entries.push_back(entry);
    }
  }

  raft::Entries read_entries(raft::Index index, std::size_t max_count) const {
    raft::Entries result;
    for (; index - first_index < entries.size() && result.size() < max_count; ++index) {
      result.push_back(entries[index - first_index]);
    }
    return result;
  }

  void trim_prefix(raft::Index last_index) {
    for (; first_index <= last_index; ++first_index) entries.pop_front();
  }

  raft::StoredState load_state() const {
    raft::StoredState state{term, snapshot.summary, first_index, snapshot.summary.last_index()};
    for (const auto& entry : read_entries(state.snapshot_index + 1, entries.size())) {
      raft::extend_summary(state.summary, *entry);
    }
    return state;
  }

  raft::Term term = 0;
  Snapshot snapshot;
  raft::Index first_index = 1;
  std::deque<raft::EntryPointer> entries;
};

}  // namespace kestrel::simulation
