#include "tools/backup/backup_series.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <cstring>

#include "cluster/archive/markers.h"
#include "cluster/manifest/retention.h"
#include "tools/backup/log_objects.h"

namespace kestrel::backup {

std::string format_series_key(LogPosition position) {
  return fmt::format("{}{:020}", kSeriesKeyPrefix, position);
}

Result<std::vector<LogPosition>> list_series_positions(store::ObjectStore& location) {
  ASSIGN_OR_RETURN(const auto objects, location.list_objects(kSeriesKeyPrefix));
  std::vector<LogPosition> positions;
  for (const store::ObjectInfo& object : objects) {
    LogPosition position = 0;
    if (absl::SimpleAtoi(object.key.substr(std::strlen(kSeriesKeyPrefix)), &position))
      positions.push_back(position);
  }
  return positions;
}

Status delete_old_backups(store::ObjectStore& location, std::size_t keep_count,
                          const BuildNeedsReader& read_needs, LogPosition erased_position) {
  // In this order, a run that has copied a build still pins it, or has written its descriptor.
  ASSIGN_OR_RETURN(const pb::CheckpointNeeds needs, read_needs());
  ASSIGN_OR_RETURN(const std::vector<LogPosition> positions, list_series_positions(location));
  const std::size_t old_count = positions.size() - std::min(positions.size(), keep_count);
  absl::flat_hash_set<std::string> kept_keys;
  for (std::size_t index = old_count; index < positions.size(); ++index) {
    ASSIGN_OR_RETURN(const pb::BackupDescriptor descriptor,
                     archive::read_descriptor(location, format_series_key(positions[index])));
    for (const pb::ObjectReference& object : descriptor.objects()) kept_keys.insert(object.key());
  }
  for (std::size_t index = 0; index < old_count; ++index)
    RETURN_IF_ERROR(location.delete_object(format_series_key(positions[index])));

  ASSIGN_OR_RETURN(const auto builds, location.list_objects(manifest::kBuildKeyPrefix));
  for (const store::ObjectInfo& object : builds) {
    const std::uint64_t id = manifest::parse_build_id(object.key).value_or(UINT64_MAX);
    const bool may_be_needed =
        id > needs.last_id() || std::ranges::binary_search(needs.build_ids(), id);
    if (!may_be_needed && !kept_keys.contains(object.key))
      RETURN_IF_ERROR(location.delete_object(object.key));
  }
  for (const char* prefix : {archive::kChunkKeyPrefix, archive::kRestoredPartKeyPrefix}) {
    ASSIGN_OR_RETURN(const auto objects, location.list_objects(prefix));
    for (const store::ObjectInfo& object : objects) {
      const std::optional<LogObject> parsed = parse_log_object_key(object.key);
      if (!parsed || kept_keys.contains(object.key)) continue;
      if (parsed->last_position > needs.expired_position() &&
          parsed->erased_position >= erased_position) {
        continue;
      }
      if (parsed->is_chunk) RETURN_IF_ERROR(location.delete_object(format_claim_key(object.key)));
      RETURN_IF_ERROR(location.delete_object(object.key));
    }
  }
  return {};
}

}  // namespace kestrel::backup
