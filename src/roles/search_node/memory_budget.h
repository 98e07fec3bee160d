#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "base/types.h"

namespace kestrel::search_node {

// For set_buffer_limit_bytes: 12.5 MB of 200 MB and about 1 GB of 32 GB.
std::uint64_t compute_buffer_limit_bytes(std::uint64_t process_limit_bytes);

// Divides a search node's memory between its indexes and everything else, which it measures: rules,
// log records, buffers, thread stacks, code and allocator overhead. Not thread-safe.
//
// Four equal margins lie between the index limit and the process's limit, because hot indexes grow
// after they are admitted. The hot policy takes a stronger measure at each of the first three.
class MemoryBudget {
 public:
  explicit MemoryBudget(std::uint64_t process_limit_bytes)
      : process_limit_bytes_(process_limit_bytes) {}

  // The controller's limit on the indexes of a node that shares its machine's memory.
  void set_pool_limit(std::uint64_t limit_bytes) { pool_limit_bytes_ = limit_bytes; }
  // `is_estimate` means that `index_bytes` includes indexes that are not resident yet.
  void add_sample(Clock::time_point now, std::uint64_t resident_bytes, std::uint64_t index_bytes,
                  bool is_estimate);

  // The limit on the total memory of indexes, plus `margin_count` margins.
  std::uint64_t get_index_limit_bytes(int margin_count = 0) const;
  std::uint64_t get_margin_bytes() const;
  // pb::NodeStatus::reserved_memory_bytes. It follows the highest overhead that has lasted for 30 s
  // in the last 5 to 10 minutes. A burst must not lower the controller's limits, because a handoff
  // cannot be undone.
  std::uint64_t get_reserved_bytes() const;
  // Follows that overhead or the current one, whichever is higher.
  std::uint64_t get_staging_limit_bytes() const;
  // The amount by which an overhead that has not lasted for 30 s lowers both limits.
  std::uint64_t get_burst_bytes() const;

 private:
  struct Sample {
    Clock::time_point time;
    std::uint64_t overhead_bytes;
  };

  std::uint64_t compute_limit_bytes(std::uint64_t overhead_bytes) const;

  const std::uint64_t process_limit_bytes_;
  std::uint64_t pool_limit_bytes_ = UINT64_MAX;
  std::uint64_t overhead_bytes_ = 0;
  std::deque<Sample> recent_samples_;                      // The lowest of each second.
  std::array<std::uint64_t, 2> peak_overhead_bytes_ = {};  // In this window and the previous one.
  Clock::time_point window_end_time_;
};

}  // namespace kestrel::search_node
