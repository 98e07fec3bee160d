#pragma once

#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "cluster/proto/log.pb.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"
#include "roles/log/archive/cached_record.h"

namespace kestrel::log {

// Responses end with the record that reaches this size, counting the vectors that a filter omits.
inline constexpr std::size_t kMaxResponseBytes = 1 << 20;

// The newest records, serialized once for all followers, and the long polls that wait for more.
// Thread-safe. Stop `loop` before destroying the cache.
class TailCache {
 public:
  using Responder = rpc::Callback<pb::ReadRecordsResponse>;

  // Waiting requests are answered on `loop`, so fan-out does not delay the caller of add_records.
  TailCache(rpc::EventLoop& loop, std::size_t capacity_bytes)
      : loop_(loop), capacity_bytes_(capacity_bytes) {}

  // `records` end at `position`, and lose their vectors. A gap before them empties the cache.
  void add_records(std::span<pb::Record> records, LogPosition position);

  // Removes the records before `position`, whose readers then get them redacted from the files.
  void evict_records_before(LogPosition position);

  // Responds when a record is available or after request.wait_ms, possibly inside this call.
  // Responds with kOutOfRange if the first record has left the cache.
  void read_records(pb::ReadRecordsRequest request, VectorSelection selection, Responder respond);

 private:
  struct Waiter {
    pb::ReadRecordsRequest request;
    VectorSelection selection;
    Responder respond;
    Deadline deadline;
  };

  Result<pb::ReadRecordsResponse> make_response(const pb::ReadRecordsRequest& request,
                                                const VectorSelection& selection);
  void answer_waiters();
  // Requires mutex_.
  void schedule_expiry();

  rpc::EventLoop& loop_;
  const std::size_t capacity_bytes_;

  std::mutex mutex_;  // Guards the fields below.
  // Covers (evicted_position_, position_].
  std::deque<std::shared_ptr<const CachedRecord>> records_;
  LogPosition evicted_position_ = 0;
  LogPosition position_ = 0;
  std::size_t size_bytes_ = 0;
  std::vector<Waiter> waiters_;
  bool is_answer_scheduled_ = false;
  bool is_expiry_scheduled_ = false;
};

}  // namespace kestrel::log
