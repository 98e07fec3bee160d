#include "tools/backup/log_objects.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "cluster/archive/markers.h"

namespace kestrel::backup {
namespace {

std::string format_erasure_suffix(LogPosition erased_position) {
  return erased_position == 0 ? "" : fmt::format(".{}", erased_position);
}

// Returns the key without its suffix, and the suffix without its dot.
std::pair<std::string, std::string> split_erasure_suffix(const std::string& key) {
  return absl::StrSplit(key, absl::MaxSplits('.', 1));
}

}  // namespace

std::string format_backup_chunk_key(archive::ChunkRange range, LogPosition erased_position) {
  return range.get_key() + format_erasure_suffix(erased_position);
}

std::string format_backup_part_key(LogPosition checkpoint_position, std::uint64_t checksum,
                                   LogPosition erased_position) {
  return fmt::format("{}{:020}-{:016x}{}", archive::kRestoredPartKeyPrefix, checkpoint_position,
                     checksum, format_erasure_suffix(erased_position));
}

std::string format_claim_key(const std::string& chunk_key) {
  const std::string name = split_erasure_suffix(chunk_key).first;
  const archive::ChunkRange range = archive::parse_chunk_key(name).value();
  return fmt::format("log/claims/{}-{}{}", range.after_position + 1, range.last_position,
                     chunk_key.substr(name.size()));
}

std::optional<LogObject> parse_log_object_key(const std::string& key) {
  const auto [name, suffix] = split_erasure_suffix(key);
  LogObject object{.is_chunk = name.starts_with(archive::kChunkKeyPrefix)};
  if (!suffix.empty() && !absl::SimpleAtoi(suffix, &object.erased_position)) return std::nullopt;
  if (object.is_chunk) {
    const std::optional<archive::ChunkRange> range = archive::parse_chunk_key(name);
    if (!range) return std::nullopt;
    object.last_position = range->last_position;
    return object;
  }
  absl::string_view numbers = name;
  if (!absl::ConsumePrefix(&numbers, archive::kRestoredPartKeyPrefix) ||
      !absl::SimpleAtoi(numbers.substr(0, numbers.find('-')), &object.last_position)) {
    return std::nullopt;
  }
  return object;
}

std::string format_restored_key(const std::string& key) {
  return key.starts_with(archive::kChunkKeyPrefix) ? split_erasure_suffix(key).first : key;
}

}  // namespace kestrel::backup
