#include "roles/search_node/peer_file_server.h"

#include <fcntl.h>

#include <regex>

#include "io/store/file_transfer.h"

namespace kestrel::search_node {
namespace {

constexpr std::size_t kMaxPeerPathLength = 100;

// See SegmentCache::get_path.
bool is_segment_file(const std::string& path) {
  static const auto* const kPattern =
      new std::regex(R"(\d+-[0-9a-f]{16}\.(index|attributes|masks|deltas/\d+\.delta))");
  return path.size() <= kMaxPeerPathLength && std::regex_match(path, *kPattern);
}

}  // namespace

void PeerFileServer::add_handler(rpc::Server& server) {
  server.add_handler(
      kReadPeerFileMethod, [this](const pb::PeerFileRequest& request, const auto& respond) {
        if (!workers_.try_submit([this, request, respond] { respond(read_part(request)); }))
          respond(absl::UnavailableError("too many reads of peers are waiting"));
      });
}

Result<pb::PeerFileResponse> PeerFileServer::read_part(const pb::PeerFileRequest& request) const {
  if (!is_segment_file(request.path()))
    return absl::InvalidArgumentError("path names no file of a segment");
  if (request.size_bytes() > kMaxPeerReadBytes) {
    return make_error(StatusCode::kInvalidArgument, "size_bytes={} exceeds {}",
                      request.size_bytes(), kMaxPeerReadBytes);
  }
  ASSIGN_OR_RETURN(const File file, File::open(cache_directory_ / request.path(), O_RDONLY));
  pb::PeerFileResponse response;
  ASSIGN_OR_RETURN(const std::uint64_t file_size_bytes, file.get_size());
  response.set_file_size_bytes(file_size_bytes);
  ASSIGN_OR_RETURN(*response.mutable_content(),
                   store::read_file_range(file, request.offset(), request.size_bytes()));
  return response;
}

}  // namespace kestrel::search_node
