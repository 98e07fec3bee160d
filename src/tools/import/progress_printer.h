// Prints the progress of one phase, with a time estimate, to standard error. Thread-safe.
#pragma once

#include <mutex>
#include <string>

#include "base/types.h"

namespace kestrel::bulk_import {

class ProgressPrinter {
 public:
  // `initial_count` is the work that an earlier run did. It does not count toward the rate.
  ProgressPrinter(std::string label, std::uint64_t initial_count, std::uint64_t total_count);

  // Prints at most one line every few seconds, and always the last.
  void add_progress(std::uint64_t added_count);

 private:
  const std::string label_;
  const std::uint64_t initial_count_;
  const std::uint64_t total_count_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;
  std::uint64_t completed_count_;               // Guarded by mutex_.
  Clock::time_point print_time_ = start_time_;  // Guarded by mutex_.
};

}  // namespace kestrel::bulk_import
