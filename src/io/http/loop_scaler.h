// Internal to the HTTP library.
#pragma once

#include <span>

namespace kestrel::http {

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

}  // namespace kestrel::http
