#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/types.h"
#include "cluster/record/import_overrides.h"
#include "roles/log/state/snapshot_sink.h"

namespace kestrel::log {

// The latest writes that can override imported items, within a fixed size. An importer checks its
// items against the log up to some position, and this decides about the records after it. So it
// does for a replacement that keeps images. Deterministic. Not thread-safe.
class OverrideWindow {
 public:
  // Command outcomes depend on this. It holds about 20 s of an evening peak's writes.
  static constexpr std::size_t kMaxBytes = 256 << 10;

  // The window starts after `position`.
  explicit OverrideWindow(LogPosition position = 0) : after_position_(position) {}
  explicit OverrideWindow(const pb::RecentOverrides& stored);

  // Uploads, deletes and versions count only `with_rows`.
  void add_record(const pb::Record& record, bool with_rows = true);
  // Returns nothing if the window no longer holds every override after `position`.
  std::optional<record::OverrideSet> collect_overrides(LogPosition position) const;
  // Whether no write after checked_position overrides a row of the imported upload or deletion.
  bool are_rows_current(const pb::Write& write) const;
  // Whether no write after checked_position precedes an imported version of another kind, which
  // would have superseded it in whole or in part, or changes attributes with a lower version. The
  // write must pass record::is_valid_imported_write.
  bool are_versions_current(const pb::Write& write) const;
  // Whether no write after KeptImages.checked_position can have changed which images are kept.
  bool are_kept_images_current(const pb::ImageUpload& upload) const;
  SnapshotPart capture_snapshot() const;

 private:
  LogPosition after_position_;
  std::deque<std::shared_ptr<const pb::Record>> records_;
  std::size_t size_bytes_ = 0;  // Of records_, serialized.
};

}  // namespace kestrel::log
