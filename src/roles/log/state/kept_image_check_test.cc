// Replacements that keep images. The fixture reloads a snapshot before each command.
#include <gmock/gmock.h>

#include "cluster/manifest/feature_level.h"
#include "cluster/record/decoding.h"
#include "cluster/record/kept_images.h"
#include "support/attribute_writes.h"
#include "support/versioned_log.h"

namespace kestrel::log {
namespace {

using testing::ElementsAre;

class KeptImageTest : public VersionedLogTest {
 protected:
  KeptImageTest() : VersionedLogTest(manifest::kAttributeLevel, /*max_version_count=*/16) {}

  // Product 1 gets the images 1 to 3, as compared at the last record.
  pb::Write make_kept_write(const std::vector<bool>& are_kept = {true, false, true}) const {
    pb::Write write = make_replacement(1, 3);
    record::keep_images(are_kept, *write.mutable_upload_images());
    write.mutable_upload_images()->mutable_kept_images()->set_checked_position(
        records_.back().last_position());
    return write;
  }

  pb::AppendOutcome apply_after(const pb::Write& concurrent_write) {
    const pb::Write write = make_kept_write();
    save_write(concurrent_write, {});
    return apply_write(write, {}).outcome();
  }

  std::vector<ImageId> list_last_rows() const {
    std::vector<ImageId> ids;
    const RowBatch batch = record::decode_rows(records_.back()).value();
    for (const ImageRow& row : batch.rows) ids.push_back(row.image_id);
    return ids;
  }
};

TEST_F(KeptImageTest, KeptImagesAddNoRowsAndPassTheUploadLimit) {
  edit_manifest([](pb::Manifest& next) { next.set_upload_limit(1); });
  save_write(make_kept_write(), {});
  EXPECT_THAT(list_last_rows(), ElementsAre(2));
  EXPECT_EQ(apply_write(make_kept_write(), {}).outcome(), pb::APPEND_OUTCOME_UPLOAD_LIMIT);
  save_write(make_kept_write({true, true, true}), {});
  EXPECT_EQ(records_.back().uploaded_image_count(), 1);
}

TEST_F(KeptImageTest, WriteIsRejectedOnlyIfItsComparisonMayBeOutdated) {
  pb::Write product_deletion;
  product_deletion.mutable_delete_products()->add_ids(1);
  for (const pb::Write& write :
       {make_delete_write(3), make_upload_write(1, 1), make_upload_write(2, 1), product_deletion,
        make_merchant_deletion(), make_replacement(1, 1)}) {
    EXPECT_EQ(apply_after(write), pb::APPEND_OUTCOME_IMAGES_CHANGED) << write.DebugString();
  }
  for (const pb::Write& write :
       {make_delete_write(2), make_replacement(4, 1), make_listing_write(1, false)}) {
    EXPECT_EQ(apply_after(write), pb::APPEND_OUTCOME_ACCEPTED) << write.DebugString();
  }
  EXPECT_EQ(apply_after(make_kept_write({true, true, true})), pb::APPEND_OUTCOME_ACCEPTED);

  pb::Write long_deletion;
  for (ImageId id = 0; id < OverrideWindow::kMaxBytes / 8; ++id)
    long_deletion.mutable_delete_images()->add_ids(UINT64_MAX - id);
  EXPECT_EQ(apply_after(long_deletion), pb::APPEND_OUTCOME_IMAGES_CHANGED);
}

TEST_F(KeptImageTest, WriteMustKnowEveryAttributeThatItUnsets) {
  EXPECT_EQ(apply_after(attributes::make_declaration("price", pb::ATTRIBUTE_TYPE_INTEGER)),
            pb::APPEND_OUTCOME_SCHEMA_OUTDATED);
  pb::Write write = make_kept_write();
  write.mutable_upload_images()->mutable_kept_images()->set_attribute_mask(1);
  EXPECT_EQ(attributes::format_values(
                record::list_kept_image_values(save_write(write, {}).upload_images())),
            attributes::format_values(
                attributes::make_attribute_change(1, {attributes::make_unset_value(0)}).values()));
}

TEST_F(KeptImageTest, NewerDeletionSupersedesAKeptImage) {
  save_write(make_delete_write(3), {9});
  const pb::Write write = save_write(make_kept_write(), {8});
  EXPECT_THAT(list_last_rows(), ElementsAre(2));
  EXPECT_THAT(record::list_kept_images(write.upload_images()), ElementsAre(1));
}

TEST_F(KeptImageTest, MalformedWriteIsRejected) {
  std::vector<pb::Write> writes(3, make_kept_write());
  writes[0].mutable_upload_images()->mutable_kept_images()->set_count(4);
  writes[1].mutable_upload_images()->mutable_kept_images()->set_count(3);
  writes[2].mutable_upload_images()->set_replaces_product(false);
  for (const pb::Write& write : writes)
    EXPECT_EQ(apply_write(write, {}).outcome(), pb::APPEND_OUTCOME_INVALID);
}

}  // namespace
}  // namespace kestrel::log
