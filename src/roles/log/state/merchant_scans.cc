#include "roles/log/state/merchant_scans.h"

#include <absl/container/flat_hash_set.h>

#include "cluster/record/merchant_scan.h"

namespace kestrel::log {

void MerchantScans::expire_scans(TimeMs time_ms) {
  if (scans_.empty() || time_ms - min_time_ms_ <= kMaxIdleMs) return;
  absl::erase_if(scans_,
                 [&](const auto& entry) { return time_ms - entry.second.time_ms() > kMaxIdleMs; });
  min_time_ms_ = time_ms;
  for (const auto& [key, scan] : scans_) min_time_ms_ = std::min(min_time_ms_, scan.time_ms());
  if (scans_.empty()) clear_scans();
}

void MerchantScans::add_record(const pb::Record& record, const VersionTable& versions) {
  if (scans_.empty()) return;
  const pb::Write& write = record.write();
  // An imported version can make a deletion stale, and changes which images it spares.
  if (write.has_import_versions()) return clear_scans();
  if (write.has_delete_merchants()) {
    for (int index = 0; index < write.versions_size(); ++index) {
      const MerchantId id = write.delete_merchants().ids(index);
      scans_.erase(scans_.lower_bound({id, 0}), scans_.upper_bound({id, write.versions(index)}));
    }
    if (scans_.empty()) clear_scans();
  }
  const pb::ImageUpload& upload = write.upload_images();
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    const ImageLocation image{upload.image_ids(index), upload.product_ids(index),
                              upload.merchant_ids(index), record.first_position() + index};
    uploads_.push_back({record.last_position(), image.image_id, image.merchant_id,
                        has_scan(image.merchant_id) ? versions.find_saved_version(image) : 0});
  }
  while (uploads_.size() > kMaxUploadCount) {
    // A scan's position cannot divide a record.
    after_position_ = uploads_.front().position;
    for (; !uploads_.empty() && uploads_.front().position == after_position_; uploads_.pop_front())
      rewind_scans(uploads_.front());
  }
}

bool MerchantScans::has_scan(MerchantId merchant_id) const {
  const auto entry = scans_.lower_bound({merchant_id, 0});
  return entry != scans_.end() && entry->first.first == merchant_id;
}

void MerchantScans::rewind_scans(const Upload& upload) {
  for (auto entry = scans_.lower_bound({upload.merchant_id, upload.version});
       entry != scans_.end() && entry->first.first == upload.merchant_id; ++entry) {
    pb::MerchantScan& scan = entry->second;
    // An equal position may be that of an earlier image of the same record.
    if (upload.position < scan.position()) continue;
    scan.set_position(upload.position);
    if (!scan.has_next_image_id() || upload.image_id < scan.next_image_id())
      scan.set_next_image_id(upload.image_id);
  }
}

std::vector<ImageId> MerchantScans::list_missed_images(const Deletions& deletions) const {
  absl::flat_hash_set<ImageId> image_ids;
  for (const Upload& upload : uploads_) {
    const auto deletion = deletions.find(upload.merchant_id);
    if (deletion != deletions.end() && upload.version <= deletion->second &&
        upload.position > scans_.at(*deletion).position()) {
      image_ids.insert(upload.image_id);
    } else {
      image_ids.erase(upload.image_id);
    }
  }
  std::vector<ImageId> sorted_ids(image_ids.begin(), image_ids.end());
  std::ranges::sort(sorted_ids);
  return sorted_ids;
}

MerchantScans::Deletions MerchantScans::list_late_deletions(const pb::Write& deletion,
                                                            const VersionTable& versions) {
  // Of a repeated ID, the last item has the highest version.
  Deletions deletions;
  for (int index = 0; index < deletion.versions_size(); ++index)
    deletions[deletion.delete_merchants().ids(index)] = deletion.versions(index);
  absl::erase_if(deletions, [&](const auto& item) {
    return !versions.may_have_newer_images(item.first, item.second);
  });
  return deletions;
}

MerchantScans::Progress MerchantScans::advance_deletions(const Deletions& deletions,
                                                         LogPosition position, TimeMs time_ms) {
  if (scans_.empty()) after_position_ = position;
  min_time_ms_ = scans_.empty() ? time_ms : std::min(min_time_ms_, time_ms);
  for (const auto& item : deletions) {
    const auto [entry, is_new] = scans_.try_emplace(item);
    pb::MerchantScan& scan = entry->second;
    scan.set_time_ms(time_ms);
    if (!is_new) continue;
    scan.set_merchant_id(item.first);
    scan.set_version(item.second);
    scan.set_next_image_id(0);
    scan.set_position(position);
  }
  Progress progress{.missed_image_ids = list_missed_images(deletions)};
  std::vector<ImageId>& image_ids = progress.missed_image_ids;
  if (std::ssize(image_ids) > record::kMaxScanPageSize) {
    image_ids.resize(record::kMaxScanPageSize);
  } else {
    for (const auto& item : deletions) {
      if (const pb::MerchantScan& scan = scans_.at(item); scan.has_next_image_id())
        progress.unfinished_scans.push_back(scan);
    }
    progress.is_finished = progress.unfinished_scans.empty();
  }
  for (Upload& upload : uploads_) {
    if (std::ranges::binary_search(image_ids, upload.image_id)) upload.version = kDeletedVersion;
  }
  evict_scans();
  return progress;
}

// Drops the least recently used scans beyond the limit.
void MerchantScans::evict_scans() {
  if (scans_.size() <= kMaxScanCount) return;
  std::vector<std::pair<TimeMs, ScanKey>> keys;
  keys.reserve(scans_.size());
  for (const auto& [key, scan] : scans_) keys.emplace_back(scan.time_ms(), key);
  const auto end = keys.end() - kMaxScanCount;
  std::ranges::nth_element(keys, end);
  for (auto key = keys.begin(); key != end; ++key) scans_.erase(key->second);
}

Result<std::vector<bool>> MerchantScans::apply_page(const pb::Write& write,
                                                    const VersionTable& versions, TimeMs time_ms) {
  const pb::ScanPage& page = write.scan_page();
  const auto& image_ids = write.delete_images().ids();
  if (!write.has_delete_images() || image_ids.size() > record::kMaxScanPageSize ||
      page.product_ids_size() != image_ids.size() || page.positions_size() != image_ids.size()) {
    return make_error(StatusCode::kInvalidArgument, "scan_page does not match image_count={}",
                      image_ids.size());
  }
  const auto entry = scans_.find({page.merchant_id(), page.version()});
  if (entry == scans_.end() ||
      page.read_position() < std::max(entry->second.position(), after_position_)) {
    return make_error(StatusCode::kAborted, "read_position={} is too old for merchant_id={}",
                      page.read_position(), page.merchant_id());
  }
  pb::MerchantScan& scan = entry->second;
  scan.set_time_ms(std::max(scan.time_ms(), time_ms));
  if (scan.has_next_image_id() && page.min_image_id() <= scan.next_image_id()) {
    page.has_next_image_id()
        ? scan.set_next_image_id(std::max(scan.next_image_id(), page.next_image_id()))
        : scan.clear_next_image_id();
  }

  // The page describes an earlier copy of an image that was uploaded again.
  absl::flat_hash_set<ImageId> current_ids(image_ids.begin(), image_ids.end());
  for (auto upload = uploads_.rbegin();
       upload != uploads_.rend() && upload->position > page.read_position(); ++upload) {
    current_ids.erase(upload->image_id);
  }
  std::vector<bool> are_spared(image_ids.size());
  for (int index = 0; index < image_ids.size(); ++index) {
    const ImageLocation image{image_ids[index], page.product_ids(index), page.merchant_id(),
                              page.positions(index)};
    are_spared[index] = !current_ids.contains(image.image_id) ||
                        versions.find_saved_version(image) > page.version();
  }
  return are_spared;
}

SnapshotPart MerchantScans::capture_snapshot() const {
  return [state = *this](const SnapshotSink& sink) {
    if (state.scans_.empty()) return Status();
    pb::LogSnapshotBlock block;
    pb::MerchantScanBlock& stored = *block.mutable_merchant_scans();
    for (const auto& [key, scan] : state.scans_) *stored.add_scans() = scan;
    stored.set_after_position(state.after_position_);
    for (const Upload& upload : state.uploads_) {
      for (const std::uint64_t value :
           {upload.position, upload.image_id, upload.merchant_id, upload.version}) {
        stored.add_upload_values(value);
      }
    }
    return sink(std::move(block));
  };
}

void MerchantScans::restore_block(const pb::MerchantScanBlock& block) {
  for (const pb::MerchantScan& scan : block.scans())
    scans_[{scan.merchant_id(), scan.version()}] = scan;
  after_position_ = block.after_position();
  const auto& values = block.upload_values();
  for (int index = 0; index + 4 <= values.size(); index += 4)
    uploads_.push_back({values[index], values[index + 1], values[index + 2], values[index + 3]});
}

}  // namespace kestrel::log
