#pragma once

#include <map>
#include <optional>

#include "base/mutex.h"
#include "base/types.h"
#include "cluster/proto/manifest.pb.h"
#include "io/rpc/channel.h"
#include "io/store/file_transfer.h"

namespace kestrel::search_node {

// Reads the cached files of a segment from its other replicas. Thread-safe.
class PeerFileClient {
 public:
  // Must verify the bytes. `read_range` fails with kAborted.
  using Consumer =
      std::function<Status(const store::RangeReader& read_range, std::uint64_t file_size_bytes)>;

  PeerFileClient(std::string node_name, rpc::Credentials credentials)
      : node_name_(std::move(node_name)), credentials_(std::move(credentials)) {}

  void set_manifest(std::shared_ptr<const pb::Manifest> manifest);
  // Passes the file at the relative `path` of one peer after another to `consume`, until that
  // returns neither kAborted nor kDataLoss. Returns nothing if no peer remains. Blocks.
  std::optional<Status> read_file(SegmentId segment_id, const std::string& path,
                                  const Consumer& consume);

 private:
  using Channels = std::map<std::string, std::unique_ptr<rpc::Channel>>;

  Channels open_peer_channels(SegmentId segment_id);

  const std::string node_name_;
  const rpc::Credentials credentials_;
  rpc::EventLoop loop_;
  Mutex mutex_;
  std::shared_ptr<const pb::Manifest> manifest_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<pb::Manifest>();
};

}  // namespace kestrel::search_node
