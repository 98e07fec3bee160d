#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/mutex.h"
#include "cluster/proto/log.pb.h"
#include "io/rpc/method.h"

namespace kestrel::log {

// Lets the retries of a write with an idempotency key share the outcome of the attempt that the
// leader is still deciding, so that they neither queue behind it nor use capacity. Thread-safe.
class PendingWrites {
 public:
  using Responder = rpc::Callback<pb::AppendResponse>;

  // Returns null if `respond` will get the outcome of an earlier attempt. Otherwise returns the
  // callback that the caller must use in its place.
  Responder add_attempt(const pb::AppendIdentity& identity, Responder respond);

 private:
  using Key = std::tuple<std::string, std::uint64_t, std::uint64_t, std::uint64_t>;

  std::vector<Responder> take_retries(const Key& key);

  Mutex mutex_;
  absl::flat_hash_map<Key, std::vector<Responder>> retries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log
