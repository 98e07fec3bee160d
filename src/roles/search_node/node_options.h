#pragma once

#include <chrono>
#include <cmath>
#include <functional>
#include <memory>
#include <string>

#include "base/file.h"
#include "base/tier.h"
#include "cluster/log_client/log_client.h"
#include "io/store/object_store.h"

namespace kestrel::search_node {

class PeerFileClient;

// Has the contract of log_client::LogClient::read_records.
using RecordReader = std::function<Status(const log_client::RecordRange&,
                                          const log_client::LogClient::RecordVisitor&)>;

struct NodeOptions {
  std::string name;
  Tier tier = Tier::kHot;
  // Holds index files, checkpoints and deltas. The node deletes every other file in it.
  Path cache_directory;
  std::shared_ptr<store::ObjectStore> store;
  RecordReader read_records;
  std::uint64_t max_replay_cache_bytes = 128 << 20;  // A node with little memory uses less.
  // Null if the node reads only from the store.
  std::shared_ptr<PeerFileClient> peers;
  std::function<bool()> has_store_error = [] { return false; };
  // Runs on a background thread whenever a segment starts or stops being served, and during a
  // burst of writes, which the log leader admits as the node reports them applied.
  std::function<void()> request_heartbeat = [] {};
  // Runs when a read starts to wait for a position that the node has not applied.
  std::function<void(LogPosition)> request_position = [](LogPosition) {};
  // Whether the cold nodes of the host are known to use other disks than this node.
  std::function<bool()> has_separate_disk = [] { return false; };

  std::size_t thread_count = 1;
  double cpu_quota = INFINITY;  // Of the node's cgroup, in cores.
  bool yields_cpu = false;      // See CpuBudget::Options.
  std::size_t queue_limit = 4096;
  std::uint64_t memory_limit_bytes = UINT64_MAX;  // node.memory_mb
  std::function<std::uint64_t()> measure_resident_bytes = [] { return 0; };
  // The positions between mask checkpoints of a cold segment.
  LogPosition checkpoint_interval = 250'000;
  // The most positions in each delta of a hot segment.
  LogPosition delta_interval = 250'000;
  // How long a position stays readable after the node has applied a later one.
  Clock::duration history_duration = std::chrono::seconds(10);
  // How long a segment is served after it leaves the manifest, and a row after its handoff. It
  // exceeds the 4 s by which a gateway's manifest can be stale.
  Clock::duration retirement_delay = std::chrono::seconds(5);
  // How long the controller has to commit a staged segment whose readiness the node withdraws.
  Clock::duration withdrawal_delay = std::chrono::seconds(2);
};

}  // namespace kestrel::search_node
