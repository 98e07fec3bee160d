#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "cluster/proto/log.pb.h"
#include "io/rpc/credentials.h"

namespace kestrel::log {

// Refuses release 0.1.0 while the cluster still accepts 0.2.0. Their handshakes are equal, so this
// goes by the feature level in their requests. Thread-safe.
class ReleaseGuard {
 public:
  // For a request that states its sender's level.
  static Status check_stated_level(const rpc::Principal& caller, std::uint32_t level);

  void record_heartbeat(const rpc::Principal& caller, std::uint32_t level);
  // For a request that states none. Goes by the caller's last heartbeat, and passes without one.
  Status check_read(const rpc::Principal& caller) const;
  // Passes only a caller that is known to be newer than 0.1.0. After an election, a gateway of
  // 0.2.0 therefore retries until its first heartbeat has arrived.
  Status check_append(const rpc::Principal& caller, const pb::Write& write) const;

 private:
  std::optional<std::uint32_t> find_level(const rpc::Principal& caller) const;

  mutable std::mutex mutex_;  // Guards levels_by_serial_.
  absl::flat_hash_map<std::uint64_t, std::uint32_t> levels_by_serial_;
};

}  // namespace kestrel::log
