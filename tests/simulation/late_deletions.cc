#include "simulation/late_deletions.h"

#include "base/version.h"
#include "simulation/versioned_writes.h"
#include "support/log_writes.h"

namespace kestrel::simulation {
namespace {

constexpr int kDeletedMerchantCount = 2;
constexpr int kDeletedProductCount = 6;
constexpr int kDeletedImageCount = 24;
constexpr std::size_t kRecentScanCount = 3;

template <typename Item>
void add_recent_item(const Item& item, std::deque<Item>& items) {
  items.push_back(item);
  if (items.size() > kRecentScanCount) items.pop_front();
}

}  // namespace

void DeletionChecker::check_entry(const pb::LogCommand& command, const pb::AppendResponse& response,
                                  const std::vector<pb::Record>& records, Counters& counters) {
  for (const pb::MerchantScan& scan : response.scans()) add_recent_item(scan, scans_);
  const pb::Write& write = command.write();
  Deletions deletions;
  if (write.has_scan_page()) {
    deletions[write.scan_page().merchant_id()] = write.scan_page().version();
    ++counters[response.outcome() == pb::APPEND_OUTCOME_ACCEPTED ? "scan_pages" : "outdated_pages"];
    if (response.outcome() == pb::APPEND_OUTCOME_SCAN_REQUIRED) scans_.clear();
  }
  for (int index = 0; index < write.versions_size() && write.has_delete_merchants(); ++index) {
    std::uint64_t& version = deletions[write.delete_merchants().ids(index)];
    version = std::max(version, write.versions(index));
  }
  check_property(records.empty() || response.outcome() == pb::APPEND_OUTCOME_ACCEPTED ||
                     write.has_delete_merchants(),
                 "a rejected write has a record: position={}", position_);
  for (const pb::Record& record : records) apply_record(record, deletions, counters);
  if (response.outcome() != pb::APPEND_OUTCOME_ACCEPTED || !write.has_delete_merchants()) return;

  counters["missed_upload_deletions"] += !records.empty() && records[0].write().has_delete_images();
  for (const auto& [merchant_id, version] : deletions) {
    if (version <= stored_deletions_[merchant_id]) continue;
    stored_deletions_[merchant_id] = version;
    for (const auto& [image_id, image] : catalog_) {
      if (image.merchant_id != merchant_id) continue;
      check_property(image.version > version,
                     "a deletion left an image: image_id={} version={} position={}", image_id,
                     version, position_);
      ++counters["spared_images"];
    }
  }
}

void DeletionChecker::apply_record(const pb::Record& record, const Deletions& deletions,
                                   Counters& counters) {
  position_ = record.last_position();
  const pb::Write& write = record.write();
  check_property(write.kept_products().empty(), "a record keeps products: position={}", position_);
  counters["finished_scans"] += write.has_finished_scan();
  std::erase_if(catalog_, [&](const auto& entry) {
    const auto& [image_id, image] = entry;
    if (std::ranges::count(write.delete_products().ids(), image.product_id) > 0) return true;
    const bool is_deleted =
        std::ranges::count(write.delete_images().ids(), image_id) > 0 ||
        (std::ranges::count(write.delete_merchants().ids(), image.merchant_id) > 0 &&
         !write.has_finished_scan());
    if (!is_deleted || deletions.empty()) return is_deleted;
    const auto deletion = deletions.find(image.merchant_id);
    check_property(deletion != deletions.end() && image.version <= deletion->second &&
                       stored_deletions_[image.merchant_id] < deletion->second,
                   "a deletion did not spare an image: image_id={} version={} position={}",
                   entry.first, entry.second.version, position_);
    return true;
  });
  if (write.has_upload_images()) apply_upload(record);
}

void DeletionChecker::apply_upload(const pb::Record& record) {
  const pb::ImageUpload& upload = record.write().upload_images();
  const std::uint64_t version = record.write().versions().empty() ? 0 : record.write().versions(0);
  if (upload.replaces_product()) {
    std::erase_if(catalog_, [&](const auto& entry) {
      return entry.second.product_id == upload.product_ids(0);
    });
  }
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    const ImageId image_id = upload.image_ids(index);
    catalog_[image_id] = {upload.product_ids(index), upload.merchant_ids(index),
                          record.first_position() + index, version};
    check_property(version == 0 || version > stored_deletions_[upload.merchant_ids(index)],
                   "an older write follows a deletion: image_id={} version={}", image_id, version);
  }
}

pb::Write DeletionClient::draw_write() {
  pb::Write write;
  if (checker_.get_position() == 0) {
    write = make_first_manifest_write();
    write.mutable_update_manifest()->mutable_manifest()->set_feature_level(kFeatureLevel);
  } else if (checker_.get_position() == 1) {
    for (MerchantId id = 1; id <= kDeletedMerchantCount; ++id) write.MergeFrom(make_mode_write(id));
  } else if (scheduler_.draw_percent(30)) {
    write = draw_upload();
  } else if (checker_.get_scans().empty() || scheduler_.draw_percent(40)) {
    write = draw_deletion();
  } else {
    add_recent_item(read_page(), pages_);
    write = scheduler_.draw_percent(60) ? pages_.back() : scheduler_.draw_element(pages_);
  }
  return write;
}

// Versions grow with the log, so that a run has many deletions however few writes commit.
std::uint64_t DeletionClient::draw_version() {
  return 1 + checker_.get_position() / 8 + scheduler_.draw_between(0, 3);
}

pb::Write DeletionClient::draw_upload() {
  pb::Write write;
  const bool has_version = scheduler_.draw_percent(50);
  if (has_version) write.add_versions(draw_version() + scheduler_.draw_between(0, 3));
  write.mutable_upload_images()->set_replaces_product(has_version);
  const ProductId product_id = scheduler_.draw_between(1, kDeletedProductCount);
  const MerchantId merchant_id = scheduler_.draw_between(1, kDeletedMerchantCount);
  const ImageId first_id = scheduler_.draw_between(1, kDeletedImageCount);
  for (auto count = scheduler_.draw_between(1, 3); count > 0; --count) {
    add_random_image(scheduler_, first_id + count, product_id, merchant_id,
                     *write.mutable_upload_images());
  }
  return write;
}

// Mostly the retry of one that has a scan.
pb::Write DeletionClient::draw_deletion() {
  pb::Write write;
  do {
    const bool is_retry = !checker_.get_scans().empty() && scheduler_.draw_percent(80);
    const pb::MerchantScan scan =
        is_retry ? scheduler_.draw_element(checker_.get_scans()) : pb::MerchantScan();
    write.mutable_delete_merchants()->add_ids(
        is_retry ? scan.merchant_id() : scheduler_.draw_between(1, kDeletedMerchantCount));
    write.add_versions(is_retry ? scan.version() : draw_version());
  } while (scheduler_.draw_percent(15));
  return write;
}

pb::Write DeletionClient::read_page() {
  const pb::MerchantScan scan = scheduler_.draw_element(checker_.get_scans());
  pb::Write write;
  pb::IdList& image_ids = *write.mutable_delete_images();
  pb::ScanPage& page = *write.mutable_scan_page();
  page.set_merchant_id(scan.merchant_id());
  page.set_version(scan.version());
  page.set_read_position(checker_.get_position());
  // A gateway's next page can follow one that a rewind of the scan has outdated.
  page.set_min_image_id(scan.next_image_id() + (scheduler_.draw_percent(10) ? 6 : 0));
  const std::int64_t limit = scheduler_.draw_option({2, 5, 100});
  for (const auto& [image_id, image] : checker_.get_catalog()) {
    if (image.merchant_id != scan.merchant_id() || image_id < page.min_image_id()) continue;
    if (image_ids.ids_size() == limit) {
      page.set_next_image_id(image_id);
      break;
    }
    image_ids.add_ids(image_id);
    page.add_product_ids(image.product_id);
    page.add_positions(image.position);
  }
  return write;
}

}  // namespace kestrel::simulation
