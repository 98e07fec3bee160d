// The row flags of one cold segment at one log position. docs/formats/mask-checkpoint.md describes
// the format.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::search_node {

struct MaskCheckpoint {
  std::uint64_t index_checksum = 0;  // Of the segment file, which defines the row order.
  // The last position and the time of the last applied record.
  LogPosition position = 0;
  TimeMs time_ms = 0;
  std::string encoded_flags;  // See index::RowStates::encode_flags.
  std::uint64_t term = 0;     // Of the last applied record.
  // See columns::encode_store. Empty if they equal those of the segment's attribute file.
  std::string encoded_attributes = {};

  bool operator==(const MaskCheckpoint&) const = default;
};

std::string encode_checkpoint(const MaskCheckpoint& checkpoint);
// Returns kDataLoss for corrupt bytes and kUnimplemented for an unknown version.
Result<MaskCheckpoint> decode_checkpoint(std::string_view bytes);

}  // namespace kestrel::search_node
