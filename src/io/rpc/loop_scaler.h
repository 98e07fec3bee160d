#pragma once

#include <span>
#include <vector>

#include "io/rpc/event_loop.h"

namespace kestrel::rpc {

// Chooses how many of a server's loops serve requests. Fewer loops have larger batches, which share
// wakeups and packets. Not thread-safe. See journal/event-loop.md.
class LoopScaler {
 public:
  // Takes the share of the last window for which each loop was busy, and returns the number of
  // active loops, which come first. That number rises at once and falls slowly.
  std::size_t finish_window(std::span<const double> busy_shares);

 private:
  std::size_t active_count_ = 1;
  int underused_window_count_ = 0;
};

struct ConnectionLoad {
  std::size_t loop_index;
  std::uint64_t frame_count;
};

// Returns a loop below `active_count` for each connection. Connections on such loops stay there,
// unless moving them relieves the busiest loop by a fifth.
std::vector<std::size_t> assign_connections(std::span<const ConnectionLoad> loads,
                                            std::size_t active_count);

// Measures how busy loops are. Not thread-safe.
class BusyMeter {
 public:
  explicit BusyMeter(const std::vector<EventLoop*>& loops)
      : loops_(loops), busy_times_(loops.size()) {}

  // Returns each loop's busy share of the time since the last call.
  std::vector<double> measure_shares();

 private:
  std::vector<EventLoop*> loops_;
  std::vector<Clock::duration> busy_times_;
  Clock::time_point measured_at_ = Clock::now();
};

}  // namespace kestrel::rpc
