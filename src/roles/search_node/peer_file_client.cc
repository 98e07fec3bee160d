#include "roles/search_node/peer_file_client.h"

#include <spdlog/spdlog.h>

#include <future>

#include "cluster/manifest/layout.h"
#include "roles/search_node/peer_file_server.h"

namespace kestrel::search_node {
namespace {

constexpr auto kPeerReadTimeout = std::chrono::seconds(10);

struct FileHolder {
  std::string name;
  std::uint64_t file_size_bytes = 0;
};

// Asks all peers at once, because the replica that is being replaced is among them.
template <typename Channels>
std::optional<FileHolder> find_file_holder(const Channels& channels, const std::string& path) {
  // The callbacks share one thread.
  struct Search {
    std::promise<std::optional<FileHolder>> result;
    std::size_t remaining_count = 0;
  };
  if (channels.empty()) return std::nullopt;
  const auto search = std::make_shared<Search>();
  search->remaining_count = channels.size();
  auto result = search->result.get_future();
  pb::PeerFileRequest request;
  request.set_path(path);
  for (const auto& entry : channels) {
    entry.second->call(kReadPeerFileMethod, request, make_deadline(kPeerReadTimeout),
                       [search, name = entry.first](const Result<pb::PeerFileResponse>& response) {
                         if (search->remaining_count == 0) return;
                         search->remaining_count = response.ok() ? 0 : search->remaining_count - 1;
                         if (response.ok())
                           return search->result.set_value({{name, response->file_size_bytes()}});
                         if (search->remaining_count == 0) search->result.set_value(std::nullopt);
                       });
  }
  return result.get();
}

Result<std::string> read_peer_range(rpc::Channel& channel, const std::string& path,
                                    std::uint64_t offset, std::uint64_t size_bytes) {
  std::string bytes;
  pb::PeerFileRequest request;
  request.set_path(path);
  while (bytes.size() < size_bytes) {
    request.set_offset(offset + bytes.size());
    request.set_size_bytes(std::min<std::uint64_t>(kMaxPeerReadBytes, size_bytes - bytes.size()));
    const auto response =
        channel.call_and_wait(kReadPeerFileMethod, request, make_deadline(kPeerReadTimeout));
    if (!response.ok()) return absl::AbortedError(response.status().message());
    if (response->content().size() != request.size_bytes())
      return make_error(StatusCode::kAborted, "short read at offset={}", request.offset());
    bytes += response->content();
  }
  return bytes;
}

}  // namespace

void PeerFileClient::set_manifest(std::shared_ptr<const pb::Manifest> manifest) {
  const MutexLock lock(mutex_);
  manifest_ = std::move(manifest);
}

std::optional<Status> PeerFileClient::read_file(SegmentId segment_id, const std::string& path,
                                                const Consumer& consume) {
  Channels channels = open_peer_channels(segment_id);
  while (const std::optional<FileHolder> holder = find_file_holder(channels, path)) {
    rpc::Channel& channel = *channels.at(holder->name);
    const Status status = consume(
        [&](std::uint64_t offset, std::uint64_t size_bytes) {
          return read_peer_range(channel, path, offset, size_bytes);
        },
        holder->file_size_bytes);
    if (status.ok()) spdlog::info("copied path={} from peer={}", path, holder->name);
    if (!absl::IsAborted(status) && !absl::IsDataLoss(status)) return status;
    spdlog::warn("cannot copy path={} from peer={}: {}", path, holder->name, get_message(status));
    channels.erase(holder->name);
  }
  return std::nullopt;
}

PeerFileClient::Channels PeerFileClient::open_peer_channels(SegmentId segment_id) {
  const MutexLock lock(mutex_);
  std::vector<const pb::Partition*> partitions = manifest::list_partitions(*manifest_);
  for (const pb::Job& job : manifest_->jobs())
    std::ranges::copy(manifest::list_staged_partitions(job), std::back_inserter(partitions));
  Channels channels;
  for (const pb::Partition* partition : partitions) {
    if (manifest::find_by_id(partition->segments(), segment_id) == nullptr) continue;
    for (const pb::SearchNode& node : manifest_->nodes()) {
      if (node.name() == node_name_ || channels.contains(node.name()) ||
          !manifest::contains_name(partition->replicas(), node.name())) {
        continue;
      }
      channels[node.name()] =
          std::make_unique<rpc::Channel>(loop_, credentials_, node.address(), node.name());
    }
  }
  return channels;
}

}  // namespace kestrel::search_node
