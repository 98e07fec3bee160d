// Late deletions from feature level 4 on. The fixture acts as the search nodes and the gateway.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "cluster/manifest/feature_level.h"
#include "cluster/record/merchant_scan.h"
#include "support/versioned_log.h"

namespace kestrel::log {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr MerchantId kOtherMerchantId = kTestMerchantId + 1;

pb::Write make_product_upload(ImageId image_id, ProductId product_id,
                              MerchantId merchant_id = kTestMerchantId) {
  pb::Write write = make_upload_write(image_id, 1);
  write.mutable_upload_images()->set_product_ids(0, product_id);
  write.mutable_upload_images()->set_merchant_ids(0, merchant_id);
  return write;
}

class MerchantScanTest : public VersionedLogTest {
 protected:
  explicit MerchantScanTest(std::uint32_t feature_level = manifest::kMerchantScanLevel)
      : VersionedLogTest(feature_level, kMaxVersionCount) {
    apply_write(make_mode_write(kOtherMerchantId), {});
  }

  const std::map<ImageId, ImageLocation>& read_catalog() {
    for (; catalog_record_count_ < records_.size(); ++catalog_record_count_) {
      const pb::Record& record = records_[catalog_record_count_];
      EXPECT_THAT(record.write().kept_products(), IsEmpty());
      for (const auto& [change, ids] : record::list_row_changes(record.write())) {
        for (const std::uint64_t id : ids) mask_images(change, id);
      }
      const RowBatch batch = record::decode_rows(record).value();
      for (const ImageRow& row : batch.rows) {
        catalog_[row.image_id] = {row.image_id, row.product_id, row.merchant_id, row.position};
        product_ids_.insert(row.product_id);
      }
    }
    return catalog_;
  }

  void mask_images(RowChange change, std::uint64_t id) {
    if (change == RowChange::kMaskImage) return void(catalog_.erase(id));
    if (change == RowChange::kMaskProduct && !product_ids_.contains(id)) return;
    std::erase_if(catalog_, [&](const auto& entry) {
      const ImageLocation& image = entry.second;
      return id == (change == RowChange::kMaskProduct ? image.product_id : image.merchant_id);
    });
  }

  std::vector<ImageId> list_image_ids() {
    std::vector<ImageId> ids;
    for (const auto& [id, image] : read_catalog()) ids.push_back(id);
    return ids;
  }

  pb::Write read_page(const pb::MerchantScan& scan, int limit = record::kMaxScanPageSize) {
    pb::Write write;
    pb::IdList& image_ids = *write.mutable_delete_images();
    pb::ScanPage& page = *write.mutable_scan_page();
    page.set_merchant_id(scan.merchant_id());
    page.set_version(scan.version());
    page.set_read_position(records_.back().last_position());
    page.set_min_image_id(scan.next_image_id());
    for (auto entry = read_catalog().lower_bound(scan.next_image_id());
         entry != catalog_.end() && !page.has_next_image_id(); ++entry) {
      const ImageLocation& image = entry->second;
      if (image.merchant_id != scan.merchant_id()) continue;
      if (image_ids.ids_size() == limit) {
        page.set_next_image_id(image.image_id);
      } else {
        image_ids.add_ids(image.image_id);
        page.add_product_ids(image.product_id);
        page.add_positions(image.position);
      }
    }
    return write;
  }

  pb::MerchantScan start_scan(std::uint64_t version) {
    const pb::AppendResponse response = apply_write(make_merchant_deletion(), {version});
    EXPECT_EQ(response.outcome(), pb::APPEND_OUTCOME_SCAN_REQUIRED);
    return response.scans().at(0);
  }

  // Sends one page for each rejection.
  pb::AppendResponse complete_deletion(const pb::Write& deletion,
                                       const std::vector<std::uint64_t>& versions,
                                       const std::string& key_hash = {}) {
    while (true) {
      pb::AppendResponse response = apply_write(deletion, versions, key_hash);
      if (response.outcome() != pb::APPEND_OUTCOME_SCAN_REQUIRED) return response;
      for (const pb::MerchantScan& scan : response.scans())
        EXPECT_EQ(apply_write(read_page(scan), {}).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
    }
  }

  void delete_merchant(std::uint64_t version) {
    const pb::AppendResponse response = complete_deletion(make_merchant_deletion(), {version});
    EXPECT_EQ(response.outcome(), pb::APPEND_OUTCOME_ACCEPTED);
    EXPECT_FALSE(response.are_all_items_stale());
  }

  pb::AppendResponse delete_image(ImageId image_id, std::uint64_t version) {
    pb::Write write = make_delete_write(image_id);
    const ImageLocation& image = read_catalog().at(image_id);
    write.mutable_product_owners()->add_owner_ids(image_id);
    write.mutable_product_owners()->add_product_ids(image.product_id);
    write.mutable_product_owners()->add_positions(image.position);
    return apply_write(write, {version});
  }

  std::size_t measure_index_bytes() const {
    std::size_t byte_count = 0;
    EXPECT_OK(machine_.get_index().capture_snapshot()([&](const pb::LogSnapshotBlock& block) {
      byte_count += block.SpaceUsedLong();
      return Status();
    }));
    return byte_count;
  }

 private:
  std::map<ImageId, ImageLocation> catalog_;
  std::set<ProductId> product_ids_;  // That have had an image.
  std::size_t catalog_record_count_ = 0;
};

TEST_F(MerchantScanTest, DeletionThatIsNotLateTakesOneRecord) {
  save_write(make_replacement(1, 2), {12});
  EXPECT_FALSE(save_write(make_merchant_deletion(), {12}).has_finished_scan());
  EXPECT_THAT(list_image_ids(), IsEmpty());
}

TEST_F(MerchantScanTest, DeletionSparesExactlyTheImagesOfHigherVersions) {
  for (const ProductId id : {11, 12, 13, 14, 15}) save_write(make_replacement(id, 1), {id});
  save_write(make_product_upload(20, 13), {});
  save_write(make_product_upload(14, 11), {});
  save_write(make_product_upload(30, 30, kOtherMerchantId), {});
  delete_merchant(12);
  EXPECT_THAT(list_image_ids(), ElementsAre(13, 15, 30));
  EXPECT_THAT(save_write(make_replacement(4, 1), {11}).delete_products().ids(), ElementsAre(4));
}

TEST_F(MerchantScanTest, ImportedVersionSparesNoLaterUploadWithoutAVersion) {
  save_write(make_product_upload(7, 7), {});
  save_write(make_imported_version(pb::VERSION_KIND_IMAGES, 7, 21), {});
  for (const ImageId id : {8, 9}) save_write(make_product_upload(id, 7), {});
  EXPECT_TRUE(delete_image(7, 10).are_all_items_stale());
  EXPECT_FALSE(delete_image(8, 10).are_all_items_stale());
  EXPECT_THAT(list_image_ids(), ElementsAre(7, 9));
  delete_merchant(10);
  EXPECT_THAT(list_image_ids(), ElementsAre(7));
}

TEST_F(MerchantScanTest, VersionSparesNoImageThatWasUploadedAgainWithoutOne) {
  save_write(make_replacement(1, 3), {13});
  advance_hours(25);  // The next entries are in another generation.
  save_write(make_replacement(1, 3), {14});
  for (const ImageId id : {2, 3}) save_write(make_product_upload(id, 1), {});
  EXPECT_FALSE(delete_image(2, 12).are_all_items_stale());
  delete_merchant(12);
  EXPECT_THAT(list_image_ids(), ElementsAre(1));
}

TEST_F(MerchantScanTest, RetryContinuesAndOnlyTheLastRecordStoresTheVersionAndTheKey) {
  save_write(make_replacement(1, 2), {13});
  save_write(make_upload_write(3, 3), {});
  const std::string key_hash(16, 'k');
  const pb::AppendResponse first = apply_write(make_merchant_deletion(), {12}, key_hash);
  save_write(read_page(first.scans().at(0), 3), {});
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2, 4, 5));
  EXPECT_EQ(start_scan(12).next_image_id(), 4);
  EXPECT_EQ(start_scan(11).next_image_id(), 0);

  const pb::AppendResponse last = complete_deletion(make_merchant_deletion(), {12}, key_hash);
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2));
  EXPECT_EQ(last.last_position(), records_.back().last_position());
  save_write(make_upload_write(6, 1), {});
  const pb::AppendResponse repeat = apply_write(make_merchant_deletion(), {12}, key_hash);
  EXPECT_EQ(repeat.last_position(), last.last_position());
  EXPECT_FALSE(repeat.are_all_items_stale());
  EXPECT_TRUE(apply_write(make_merchant_deletion(), {12}).are_all_items_stale());
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2, 6));
}

TEST_F(MerchantScanTest, PageSparesTheImagesThatWereUploadedAfterItsRead) {
  save_write(make_replacement(1, 1), {13});
  save_write(make_upload_write(2, 4), {});
  const pb::Write page = read_page(start_scan(12));
  save_write(make_product_upload(2, 2, kOtherMerchantId), {});
  save_write(make_replacement(3, 1), {14});
  save_write(make_product_upload(4, 4), {});
  EXPECT_THAT(save_write(page, {}).delete_images().ids(), ElementsAre(5));
  delete_merchant(12);
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2, 3));
}

TEST_F(MerchantScanTest, LastRecordsDeleteTheUploadsThatFollowTheLastPage) {
  save_write(make_replacement(1, 1), {13});
  apply_write(read_page(start_scan(12)), {});
  save_write(make_upload_write(2, 3), {});
  save_write(make_replacement(5, 1), {12});
  save_write(make_replacement(3, 1), {14});
  save_write(make_product_upload(4, 4, kOtherMerchantId), {});
  EXPECT_EQ(apply_write(make_merchant_deletion(), {12}).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 3, 4));
}

TEST_F(MerchantScanTest, EachAttemptDeletesOnePageOfUploadsAndNoScanIsRewound) {
  save_write(make_replacement(1, 1), {30});
  apply_write(read_page(start_scan(20)), {});
  const pb::Write page = read_page(start_scan(12));
  save_write(make_replacement(2, 1), {15});
  save_write(make_upload_write(3, 1000), {});
  save_write(make_upload_write(2000, 500), {});
  EXPECT_EQ(apply_write(make_merchant_deletion(), {12}).scans_size(), 0);
  EXPECT_EQ(read_catalog().size(), 502);
  EXPECT_EQ(start_scan(12).next_image_id(), 0);
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2));
  apply_write(page, {});
  EXPECT_EQ(apply_write(make_merchant_deletion(), {12}).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_EQ(apply_write(make_merchant_deletion(), {20}).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_THAT(list_image_ids(), ElementsAre(1));
}

TEST_F(MerchantScanTest, UploadsThatAreNoLongerTrackedRewindTheScan) {
  save_write(make_replacement(1, 1), {13});
  const pb::Write page = read_page(start_scan(12));
  apply_write(page, {});
  pb::Write upload = make_product_upload(3, 3);
  upload.MergeFrom(make_product_upload(2, 2));
  *upload.mutable_upload_images()->mutable_vectors() += upload.upload_images().vectors();
  save_write(upload, {});
  pb::Write other = make_upload_write(10, MerchantScans::kMaxUploadCount - 1);
  std::ranges::fill(*other.mutable_upload_images()->mutable_merchant_ids(), kOtherMerchantId);
  save_write(other, {});
  EXPECT_EQ(apply_write(page, {}).outcome(), pb::APPEND_OUTCOME_SCAN_REQUIRED);
  EXPECT_EQ(start_scan(12).next_image_id(), 2);
  delete_merchant(12);
  EXPECT_EQ(read_catalog().size(), MerchantScans::kMaxUploadCount);
}

TEST_F(MerchantScanTest, PageOfAnEndedScanDeletesNothing) {
  save_write(make_replacement(1, 1), {13});
  const pb::MerchantScan scan = start_scan(11);
  delete_merchant(12);
  save_write(make_upload_write(2, 1), {});
  EXPECT_EQ(apply_write(read_page(scan), {}).outcome(), pb::APPEND_OUTCOME_SCAN_REQUIRED);
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2));
}

TEST_F(MerchantScanTest, IdleScanStartsAgain) {
  save_write(make_replacement(1, 2), {13});
  apply_write(read_page(start_scan(12), 1), {});
  advance_hours(1);
  EXPECT_EQ(start_scan(12).next_image_id(), 2);
  advance_hours(2);
  EXPECT_EQ(start_scan(12).next_image_id(), 0);
}

TEST_F(MerchantScanTest, NewScansEvictTheLeastRecentlyUsed) {
  reloads_snapshots_ = false;
  save_write(make_imported_version(pb::VERSION_KIND_IMAGES, 1, 13), {});
  save_write(make_replacement(2, 2), {14});
  apply_write(read_page(start_scan(12), 1), {});
  pb::Write others;
  for (MerchantId id = 100; id < 100 + MerchantScans::kMaxScanCount; ++id)
    others.mutable_delete_merchants()->add_ids(id);
  ++time_ms_;
  apply_write(others, std::vector<std::uint64_t>(MerchantScans::kMaxScanCount, 12));
  EXPECT_EQ(start_scan(12).next_image_id(), 0);
}

TEST_F(MerchantScanTest, OnlyTheLateMerchantsOfAWriteAreScanned) {
  save_write(make_replacement(1, 1), {13});
  save_write(make_upload_write(2, 1), {});
  save_write(make_product_upload(3, 3, kOtherMerchantId), {});
  pb::Write deletion;
  for (const MerchantId id : {kTestMerchantId, kOtherMerchantId, kOtherMerchantId, kTestMerchantId})
    deletion.mutable_delete_merchants()->add_ids(id);
  EXPECT_EQ(apply_write(deletion, {11, 5, 4, 12}).scans_size(), 1);
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2, 3));
  EXPECT_THAT(complete_deletion(deletion, {11, 5, 4, 12}).stale_indexes(), ElementsAre(2));
  EXPECT_THAT(list_image_ids(), ElementsAre(1));
  EXPECT_TRUE(apply_write(deletion, {11, 5, 4, 12}).are_all_items_stale());
}

TEST_F(MerchantScanTest, MalformedPageIsInvalid) {
  save_write(make_replacement(1, 1), {13});
  pb::Write page = read_page(start_scan(12));
  page.mutable_scan_page()->clear_positions();
  EXPECT_EQ(apply_write(page, {}).outcome(), pb::APPEND_OUTCOME_INVALID);
  EXPECT_FALSE(manifest::check_write_features(page, manifest::kRemovalVersionLevel).ok());
}

// Level 3 kept 1 MB in the log's index and in a record for each such deletion, or refused it.
TEST_F(MerchantScanTest, DeletionsThatSpareOver100000ProductsLeaveLittleInMemory) {
  constexpr ProductId kProductCount = 100'001;
  constexpr std::uint64_t kDeletionCount = 10;
  reloads_snapshots_ = false;
  for (ProductId index = 0; index < kProductCount; ++index)
    save_write(make_replacement(2 * index, 1), {100});
  const std::size_t initial_bytes = measure_index_bytes();
  const std::size_t initial_record_count = records_.size();
  for (std::uint64_t version = 1; version <= kDeletionCount; ++version) {
    // Every page has an image to delete.
    for (ProductId index = 0; index < kProductCount; index += 500)
      save_write(make_upload_write(2 * index + 1, 1), {});
    delete_merchant(version);
    EXPECT_EQ(read_catalog().size(), kProductCount);
  }
  EXPECT_LT(measure_index_bytes() - initial_bytes, kDeletionCount * 50'000);
  for (const pb::Record& record : std::span(records_).subspan(initial_record_count))
    ASSERT_LT(record.ByteSizeLong(), 200);
}

class MerchantScanUpgradeTest : public MerchantScanTest {
 protected:
  MerchantScanUpgradeTest() : MerchantScanTest(manifest::kVersionLevel) {}
};

TEST_F(MerchantScanUpgradeTest, UnindexedVersionSparesNoUploadAfterTheUpgrade) {
  save_write(make_replacement(1, 1), {13});
  raise_feature_level(manifest::kRemovalVersionLevel);
  save_write(make_replacement(2, 1), {13});
  raise_feature_level(manifest::kMerchantScanLevel);
  for (const ImageId id : {3, 4}) save_write(make_product_upload(id, 1), {});
  EXPECT_TRUE(delete_image(1, 12).are_all_items_stale());
  EXPECT_FALSE(delete_image(3, 12).are_all_items_stale());
  delete_merchant(12);
  EXPECT_THAT(list_image_ids(), ElementsAre(1, 2));
}

// A snapshot of level 3 does not show such an upload.
TEST_F(MerchantScanUpgradeTest, VersionSparesAnImageThatWasUploadedAgainBeforeTheUpgrade) {
  raise_feature_level(manifest::kRemovalVersionLevel);
  save_write(make_replacement(1, 1), {13});
  save_write(make_upload_write(1, 1), {});
  raise_feature_level(manifest::kMerchantScanLevel);
  EXPECT_TRUE(delete_image(1, 12).are_all_items_stale());
  delete_merchant(12);
  EXPECT_THAT(list_image_ids(), ElementsAre(1));
}

}  // namespace
}  // namespace kestrel::log
