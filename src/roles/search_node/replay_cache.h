#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <stop_token>

#include "base/mutex.h"
#include "roles/search_node/node_options.h"

namespace kestrel::search_node {

// Lets the segments that a node loads share their reads of the log, so that a start reads each
// record about once instead of once per segment. Thread-safe. See journal/large-clusters.md.
class ReplayCache {
 public:
  // The log is fetched and evicted in aligned spans of this many positions.
  static constexpr LogPosition kSpanPositionCount = 16'384;
  static constexpr std::chrono::seconds kIdleTimeout{10};

  // Borrows `read_records`. Exceeds `max_bytes` only by the spans that are being read.
  ReplayCache(const RecordReader& read_records, std::uint64_t max_bytes)
      : read_records_(read_records), max_bytes_(max_bytes) {}

  // Has the contract of RecordReader, but omits the writes of manifests and visibility rules, which
  // no segment applies. Returns kCancelled after a stop request.
  Status read_records(const log_client::RecordRange& range, const std::stop_token& stop_token,
                      const std::function<Status(const pb::Record&)>& visit);
  // Frees everything if no read has started within kIdleTimeout.
  void expire_spans(Clock::time_point now);

 private:
  struct StoredRecord {
    LogPosition last_position;
    std::string bytes;
  };
  // Consecutive records, of which the first contains after_position + 1.
  struct Records {
    LogPosition after_position = 0;
    std::vector<StoredRecord> records;
    std::uint64_t byte_count = 0;
  };
  struct Span {
    const std::uint64_t index;
    const bool has_vectors;
    std::atomic<std::uint64_t> byte_count = 0;
    Mutex mutex;  // Held during a fetch, for which other readers wait.
    std::shared_ptr<const Records> records ABSL_GUARDED_BY(mutex);
  };

  std::shared_ptr<Span> acquire_span(const log_client::RecordRange& range);
  // Returns records that include range.after_position + 1.
  Result<std::shared_ptr<const Records>> load_records(log_client::RecordRange range,
                                                      const std::stop_token& stop_token);
  // Spares those that a reader is loading.
  void evict_spans();

  const RecordReader& read_records_;
  const std::uint64_t max_bytes_;
  Mutex mutex_;
  std::list<std::shared_ptr<Span>> spans_ ABSL_GUARDED_BY(mutex_);  // Most recently used first.
  Clock::time_point used_at_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::search_node
