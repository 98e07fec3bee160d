// The clocks, threads and network of a replica, so that the simulation can replace them.
#pragma once

#include <functional>
#include <memory>

#include "base/status.h"
#include "base/types.h"
#include "cluster/proto/replica.pb.h"

namespace kestrel::replica {

using Task = std::function<void()>;

// Each runs its tasks one at a time, in the order in which they become due.
enum class Thread {
  kLoop,  // Runs consensus and the state machine, and never waits for an fsync.
  kWrite,
  kRead,
  kSnapshot,
  kTransfer,
};
inline constexpr std::size_t kThreadCount = 5;

// A connection for bulk data, which must not delay heartbeats. Every method blocks.
class PeerConnection {
 public:
  virtual ~PeerConnection() = default;

  virtual Result<wire::FetchEntriesResponse> fetch_entries(
      const wire::FetchEntriesRequest& request) = 0;
  virtual Result<wire::FetchSnapshotResponse> fetch_snapshot(
      const wire::FetchSnapshotRequest& request) = 0;
};

// Thread-safe, except where noted.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual TimeMs get_monotonic_time_ms() const = 0;
  virtual TimeMs get_wall_time_ms() const = 0;
  virtual std::uint64_t generate_random_bits() = 0;

  virtual void post_task(Thread thread, TimeMs delay_ms, Task task) = 0;
  // Waits for the running tasks. No other task runs afterwards. Call it off every Thread.
  virtual void stop_tasks() = 0;

  // Delivers `request` at most once. Only on the loop.
  virtual void send_request(const std::string& address, wire::DeliverRequest request) = 0;
  virtual std::unique_ptr<PeerConnection> connect_to_peer(const std::string& address) = 0;
};

}  // namespace kestrel::replica
