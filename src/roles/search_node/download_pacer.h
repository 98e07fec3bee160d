// Limits a node's downloads while it answers searches, whose messages share its link. Thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/mutex.h"
#include "base/types.h"
#include "io/store/file_transfer.h"

namespace kestrel::search_node {

class DownloadPacer {
 public:
  // For all downloads together. A repair of 10 GB then takes about five minutes.
  static constexpr double kBytesPerSecond = 32e6;

  // Call it several times a second, with the sum of the segments' search counts.
  void record_search_count(std::uint64_t search_count, Clock::time_point now);
  // Returns when a request of `size_bytes` may start.
  Clock::time_point reserve_bytes(std::uint64_t size_bytes, Clock::time_point now);
  // Replaces the objects that searches may be waiting for. Their downloads are not limited, even
  // those that have begun.
  void set_urgent_keys(absl::flat_hash_set<std::string> keys);
  // Reads the object `key` from `source`, in small, paced requests while the node is busy.
  Result<std::string> read_range(const store::RangeReader& source, const std::string& key,
                                 std::uint64_t offset, std::uint64_t size_bytes);

 private:
  bool is_busy(Clock::time_point now);
  bool is_urgent(const std::string& key);

  Mutex mutex_;
  absl::flat_hash_set<std::string> urgent_keys_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t window_search_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Clock::time_point window_start_time_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point busy_end_time_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point next_start_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::search_node
