#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/types.h"

namespace kestrel::query {

using ReadId = std::uint64_t;  // A newer read has a larger one.

enum class Congestion : std::uint8_t { kNone, kDelayed, kShed };

// Limits the reads that one API key has in progress in a tier on one event loop, so that its queues
// on the nodes stay short but never empty. Without it, each node sheds different searches, and
// little of the work that the others do ends in a complete answer. Not thread-safe. See
// journal/overload.md.
//
// There is no limit until responses have reported queueing for a while. A silent node reports
// nothing, so it does not throttle the reads of other nodes.
class ConcurrencyLimit {
 public:
  // A read counts for at most this long. A longer one waits for idle capacity or a silent node, and
  // must not keep others out.
  static constexpr std::chrono::milliseconds kMaxSlotDuration{100};

  bool has_free_slot(Clock::time_point now) const {
    return now >= limited_until_ || read_count_ < limit_;
  }
  std::size_t get_read_count() const { return read_count_; }
  // Whether forgetting it would change nothing.
  bool is_idle(Clock::time_point now) const;
  void add_read();
  void remove_read() { --read_count_; }
  void add_response(Congestion congestion, Clock::time_point now);
  // Exchanges the evidence of an overload with the tier's other keys, through a shared deadline.
  void share_overload(Deadline& tier_overloaded_until);

  void add_waiting_read(ReadId read_id) { waiting_ids_.insert(read_id); }
  void remove_waiting_read(ReadId read_id) { waiting_ids_.erase(read_id); }
  // Returns the newest waiting read if a slot is free. It has the most time left, and a closed-loop
  // flood stays behind it instead of competing for every slot.
  std::optional<ReadId> take_waiting_read(Clock::time_point now);

 private:
  void finish_interval(Clock::time_point now);

  std::size_t read_count_ = 0;
  std::size_t limit_ = 0;
  Deadline limited_until_;
  Deadline overloaded_until_;
  absl::btree_set<ReadId> waiting_ids_;
  std::size_t congested_interval_count_ = 0;  // Consecutive.

  // The current interval.
  Deadline interval_end_;
  std::size_t peak_read_count_ = 0;
  std::size_t response_count_ = 0;
  std::size_t delayed_count_ = 0;  // Includes shed_count_.
  std::size_t shed_count_ = 0;
};

}  // namespace kestrel::query
