#include "roles/search_node/mask_checkpoint.h"

#include <array>

#include "base/bytes.h"

namespace kestrel::search_node {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'S', 'T', 'M', 'A', 'S', 'K', 'S'};
constexpr std::uint64_t kVersion = 1;

struct Header {
  std::array<char, 8> magic;
  std::uint64_t checksum;  // Of every later byte.
  std::uint64_t version;
  std::uint64_t index_checksum;
  LogPosition position;
  TimeMs time_ms;
};

std::uint64_t compute_file_checksum(std::string_view bytes) {
  return compute_checksum(bytes.substr(offsetof(Header, version)));
}

}  // namespace

std::string encode_checkpoint(const MaskCheckpoint& checkpoint) {
  Header header{
      kMagic, 0, kVersion, checkpoint.index_checksum, checkpoint.position, checkpoint.time_ms};
  std::string bytes = std::string(view_object_bytes(header)) + checkpoint.encoded_flags;
  header.checksum = compute_file_checksum(bytes);
  bytes.replace(0, sizeof(header), view_object_bytes(header));
  return bytes;
}

Result<MaskCheckpoint> decode_checkpoint(std::string_view bytes) {
  Header header{};
  if (bytes.copy(reinterpret_cast<char*>(&header), sizeof(header)) != sizeof(header) ||
      header.magic != kMagic || header.checksum != compute_file_checksum(bytes)) {
    return make_error(StatusCode::kDataLoss, "invalid mask checkpoint: size={} version={}",
                      bytes.size(), header.version);
  }
  if (header.version != kVersion) {
    return make_error(StatusCode::kUnimplemented, "unknown mask checkpoint version={}, expected {}",
                      header.version, kVersion);
  }
  return MaskCheckpoint{header.index_checksum, header.position, header.time_ms,
                        std::string(bytes.substr(sizeof(header)))};
}

}  // namespace kestrel::search_node
