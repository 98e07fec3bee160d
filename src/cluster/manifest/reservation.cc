#include "cluster/manifest/reservation.h"

#include "cluster/manifest/layout.h"

namespace kestrel::manifest {

void reserve_import_positions(pb::Manifest& manifest, std::uint64_t position_count) {
  manifest.set_reserved_position_count(position_count);
  manifest.set_unused_position_count(position_count);
  pb::Segment& snapshot = *manifest.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
  snapshot.set_through_position(position_count);
  snapshot.set_reflected_position(position_count);
}

LogPosition skip_unused_positions(const pb::Manifest& manifest, LogPosition position) {
  return std::max(position, manifest.unused_position_count());
}

std::uint64_t count_used_positions(const pb::Manifest& manifest, LogPosition after_position,
                                   LogPosition through_position) {
  return skip_unused_positions(manifest, through_position) -
         skip_unused_positions(manifest, after_position);
}

std::uint64_t get_import_id(const pb::Manifest& manifest, const pb::Task& task) {
  // The files of an appending import mark their delisted rows themselves.
  const bool is_imported = !manifest.pending_import().is_append() &&
                           find_imported_layout(manifest, task.build()) != nullptr;
  return is_imported ? manifest.pending_import().id() : manifest.import_id();
}

}  // namespace kestrel::manifest
