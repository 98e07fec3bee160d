#pragma once

#include "base/file.h"
#include "base/worker_pool.h"
#include "cluster/proto/peer_file.pb.h"
#include "io/rpc/server.h"

namespace kestrel::search_node {

inline constexpr rpc::Method<pb::PeerFileRequest, pb::PeerFileResponse> kReadPeerFileMethod{
    "peer.ReadFile"};
// Encrypting a response delays the searches on its event loop by about 0.2 ms.
inline constexpr std::uint32_t kMaxPeerReadBytes = 256 << 10;

// Serves the files of a SegmentCache to other search nodes, which verify them.
class PeerFileServer {
 public:
  explicit PeerFileServer(Path cache_directory) : cache_directory_(std::move(cache_directory)) {}

  // Destroy `server` first.
  void add_handler(rpc::Server& server);

 private:
  Result<pb::PeerFileResponse> read_part(const pb::PeerFileRequest& request) const;

  const Path cache_directory_;
  WorkerPool workers_{"peer-read", /*thread_count=*/2, /*queue_limit=*/1024};
};

}  // namespace kestrel::search_node
