#include "cluster/archive/checkpoint_needs.h"

#include "cluster/manifest/expiry.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"

namespace kestrel::archive {

LogPosition find_serving_position(const pb::Manifest& manifest) {
  std::optional<LogPosition> position;
  for (const pb::Partition* partition : manifest::list_partitions(manifest)) {
    for (const pb::Segment& segment : partition->segments())
      position = std::min(position.value_or(UINT64_MAX), segment.reflected_position());
  }
  return position.value_or(0);
}

pb::CheckpointNeeds list_checkpoint_needs(const pb::Manifest& manifest) {
  pb::CheckpointNeeds needs;
  needs.set_last_id(manifest.last_id());
  needs.set_replay_position(manifest::find_replay_position(manifest));
  needs.set_expired_position(manifest.expired_position());
  for (const std::uint64_t id : manifest::list_needed_build_ids(manifest)) needs.add_build_ids(id);
  return needs;
}

pb::Manifest add_checkpoint_needs(pb::ManifestResponse latest) {
  pb::Manifest extended = std::move(*latest.mutable_manifest());
  if (extended.feature_level() < manifest::kCheckpointLevel) return extended;
  const pb::CheckpointNeeds& needs = latest.checkpoint_needs();
  *extended.add_pins()->mutable_build_ids() = needs.build_ids();
  extended.set_last_id(std::min(extended.last_id(), needs.last_id()));
  return extended;
}

}  // namespace kestrel::archive
