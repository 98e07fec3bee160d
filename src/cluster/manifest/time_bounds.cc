#include "cluster/manifest/time_bounds.h"

#include <algorithm>

namespace kestrel::manifest {

TimeMs get_min_hot_time_ms(const pb::Manifest& manifest) {
  const TimeMs time_ms = std::max(manifest.first_time_ms(), manifest.watermark_time_ms());
  const pb::ImportOverlap& overlap = manifest.import_overlap();
  return manifest.has_import_overlap() && time_ms <= overlap.last_imported_time_ms()
             ? std::min(time_ms, overlap.first_upload_time_ms())
             : time_ms;
}

TimeMs get_max_cold_time_ms(const pb::Manifest& manifest) {
  return std::max({manifest.first_time_ms(), manifest.watermark_time_ms(),
                   manifest.earlier_uploads().last_time_ms(), manifest.last_appended_time_ms()});
}

TimeMs get_handoff_time_ms(const pb::Manifest& manifest, LogPosition position, TimeMs time_ms) {
  if (manifest.has_import_overlap() && position > manifest.imported_through_position()) {
    return std::max(time_ms, manifest.import_overlap().last_imported_time_ms());
  }
  const pb::EarlierUploads& earlier = manifest.earlier_uploads();
  return position <= earlier.last_position() ? std::min(time_ms, earlier.import_first_time_ms())
                                             : time_ms;
}

}  // namespace kestrel::manifest
