// The keys of a backup's chunks and checkpoint parts.
//
// An erasure changes their contents but not their positions. The keys of a backup that began after
// one therefore end with a dot and BackupDescriptor.erased_position.
#pragma once

#include <optional>
#include <string>

#include "cluster/archive/archive.h"

namespace kestrel::backup {

struct LogObject {
  bool is_chunk = false;
  LogPosition last_position = 0;  // Of the chunk, or of the part's checkpoint.
  LogPosition erased_position = 0;
};

std::string format_backup_chunk_key(archive::ChunkRange range, LogPosition erased_position);
std::string format_backup_part_key(LogPosition checkpoint_position, std::uint64_t checksum,
                                   LogPosition erased_position);
// The key with which overlapping runs agree on the contents of the chunk with `chunk_key`.
std::string format_claim_key(const std::string& chunk_key);
// Returns std::nullopt for any other key than those of the first two functions.
std::optional<LogObject> parse_log_object_key(const std::string& key);
// The key that a backup's object has in the store of a restored cluster.
std::string format_restored_key(const std::string& key);

}  // namespace kestrel::backup
