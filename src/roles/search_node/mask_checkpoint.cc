#include "roles/search_node/mask_checkpoint.h"

#include "cluster/delta/framed_file.h"

namespace kestrel::search_node {
namespace {

constexpr delta::FileFormat kFormat = {"mask checkpoint", "KSTMASKS"};

struct Header {
  std::uint64_t index_checksum;
  LogPosition position;
  TimeMs time_ms;
};

}  // namespace

std::string encode_checkpoint(const MaskCheckpoint& checkpoint) {
  const Header header{checkpoint.index_checksum, checkpoint.position, checkpoint.time_ms};
  return kFormat.add_frame({&checkpoint.term, 1},
                           std::string(view_object_bytes(header)) + checkpoint.encoded_flags,
                           checkpoint.encoded_attributes);
}

Result<MaskCheckpoint> decode_checkpoint(std::string_view bytes) {
  Header header{};
  std::uint64_t term = 0;
  std::string_view attributes;
  ASSIGN_OR_RETURN(const std::string_view flags,
                   kFormat.remove_frame(bytes, {&term, 1}, header, attributes));
  return MaskCheckpoint{
      header.index_checksum,  header.position, header.time_ms, std::string(flags), term,
      std::string(attributes)};
}

}  // namespace kestrel::search_node
