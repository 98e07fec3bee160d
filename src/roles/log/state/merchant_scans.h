// The late deletions of merchants that are in progress.
//
// A deletion is late if a higher version may have saved some of the merchant's images. The log does
// not know those images, so it rejects the deletion and starts a scan. A gateway reads the images
// by ascending ID and sends them in pages, from which the log deletes those that no higher version
// has saved. The log itself tracks the uploads that a page may miss, and deletes them whenever the
// gateway sends the deletion again. Once no image remains, it stores the version and the
// idempotency key. So the deletion takes effect at its last position, and until then only removes
// images.
//
// No record holds this state. Dropping a scan is always safe, because the next attempt starts one.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "roles/log/state/version_table.h"

namespace kestrel::log {

// Invariant: if a scan's deletion would delete an image whose ID is below next_image_id, then that
// image was uploaded after the scan's position, and is tracked. Deterministic. Not thread-safe.
class MerchantScans {
 public:
  // Command outcomes depend on these. The uploads are those of a minute of an evening peak.
  static constexpr std::size_t kMaxUploadCount = 100'000;
  static constexpr std::size_t kMaxScanCount = 20'000;
  static constexpr TimeMs kMaxIdleMs = 3'600'000;

  // Call it for each command, before the other methods.
  void expire_scans(TimeMs time_ms);
  // Call it for each record, after `versions` reflects it.
  void add_record(const pb::Record& record, const VersionTable& versions);
  // Required when the cluster gains rows in another way than by an upload.
  void clear_scans() { *this = {}; }

  using Deletions = absl::btree_map<MerchantId, std::uint64_t>;  // With their versions.
  // Returns the late items of a versioned deletion of merchants, which must have no stale item.
  static Deletions list_late_deletions(const pb::Write& deletion, const VersionTable& versions);

  struct Progress {
    // The caller must delete these: up to kMaxScanPageSize uploads that pages may miss. Ascending.
    std::vector<ImageId> missed_image_ids;
    std::vector<pb::MerchantScan> unfinished_scans = {};  // Empty while further uploads remain.
    bool is_finished = false;
  };
  // Starts the scans that `deletions` lack.
  Progress advance_deletions(const Deletions& deletions, LogPosition position, TimeMs time_ms);

  // Advances the scan, and returns which images of the page the caller must not delete. Returns
  // kInvalidArgument for a malformed page, and kAborted for an outdated one.
  Result<std::vector<bool>> apply_page(const pb::Write& write, const VersionTable& versions,
                                       TimeMs time_ms);

  // Writes no block if there is no scan.
  SnapshotPart capture_snapshot() const;
  void restore_block(const pb::MerchantScanBlock& block);

 private:
  using ScanKey = std::pair<MerchantId, std::uint64_t>;  // With the deletion's version.

  // Of an upload that has been deleted. No late deletion has this version.
  static constexpr std::uint64_t kDeletedVersion = UINT64_MAX;

  struct Upload {
    LogPosition position;  // The last of its record.
    ImageId image_id;
    MerchantId merchant_id;
    std::uint64_t version;  // That saved it, or 0. Valid only if the merchant had a scan.
  };

  bool has_scan(MerchantId merchant_id) const;
  // Makes the scans that would delete the oldest tracked upload read its image instead.
  void rewind_scans(const Upload& upload);
  // Returns the ascending IDs of the images whose last upload is tracked, and one of `deletions`.
  std::vector<ImageId> list_missed_images(const Deletions& deletions) const;
  void evict_scans();

  absl::btree_map<ScanKey, pb::MerchantScan> scans_;
  // While there is a scan: the uploads of all merchants after after_position_, in log order.
  std::deque<Upload> uploads_;
  LogPosition after_position_ = 0;
  TimeMs min_time_ms_ = 0;  // No scan has an earlier time_ms.
};

}  // namespace kestrel::log
