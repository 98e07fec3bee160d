#include "cluster/record/redaction.h"

#include <gtest/gtest.h>

#include "base/vector.h"
#include "cluster/record/decoding.h"
#include "support/attribute_writes.h"

namespace kestrel::record {
namespace {

constexpr LogPosition kErasedPosition = 100;

class RedactionTest : public testing::Test {
 protected:
  RedactionTest() {
    add_erasure(kErasedPosition, /*image_id=*/2);
    erasures.set_active_position(kErasedPosition);
    record.set_first_position(1);
    record.set_last_position(3);
    for (const ImageId id : {1, 2, 3}) {
      upload.add_image_ids(id);
      upload.add_product_ids(10);
      upload.add_merchant_ids(20);
      upload.mutable_vectors()->append(sizeof(HalfVector), 'v');
      *upload.add_attributes()->add_values() = attributes::make_integer_value(0, 50);
    }
  }

  void add_erasure(LogPosition position, ImageId image_id) {
    pb::StoredErasure stored;
    stored.set_position(position);
    stored.set_entry_index(position / 2);
    stored.mutable_erasure()->add_image_ids(image_id);
    erasures.add_erasure(stored);
  }

  std::vector<ImageId> decode_image_ids() const {
    std::vector<ImageId> image_ids;
    const RowBatch batch = decode_rows(record).value();
    for (const ImageRow& row : batch.rows) image_ids.push_back(row.image_id);
    return image_ids;
  }

  ErasureSet erasures;
  pb::Record record;
  pb::ImageUpload& upload = *record.mutable_write()->mutable_upload_images();
};

TEST_F(RedactionTest, OnlyTheErasedImageLosesItsData) {
  const pb::Record original = record;
  EXPECT_TRUE(redact_record(erasures, record));
  EXPECT_EQ(decode_image_ids(), (std::vector<ImageId>{1, 3}));
  EXPECT_EQ(upload.attributes(0).values(0).integer(), 50);
  EXPECT_EQ(upload.attributes(1).values(0).integer(), 0);
  EXPECT_TRUE(are_same_record(original, record));
  upload.mutable_vectors()->back() = 'w';
  EXPECT_FALSE(are_same_record(original, record));
}

TEST_F(RedactionTest, OnlyAnActiveLaterErasureCounts) {
  add_erasure(200, /*image_id=*/2);
  const auto is_erased = [&](LogPoint point) {
    return erasures.is_erased(ErasureSet::Kind::kImage, 2, point);
  };
  EXPECT_TRUE(is_erased({.position = 99}));
  EXPECT_FALSE(is_erased({.position = 101}));
  EXPECT_TRUE(is_erased({.entry_index = 49}));
  EXPECT_FALSE(is_erased({.entry_index = 51}));
  erasures.set_active_position(200);
  EXPECT_TRUE(is_erased({.position = 101}));
  EXPECT_FALSE(erasures.is_erased(ErasureSet::Kind::kProduct, 2, {.position = 1}));
}

TEST_F(RedactionTest, KeptImagesKeepTheValuesOfTheirReplacement) {
  upload.mutable_kept_images()->set_count(3);
  add_erasure(101, /*image_id=*/3);
  erasures.set_active_position(102);
  redact_record(erasures, record);
  EXPECT_EQ(upload.attributes(2).values(0).integer(), 50);
  add_erasure(102, /*image_id=*/1);
  redact_record(erasures, record);
  EXPECT_EQ(upload.attributes(2).values(0).integer(), 0);
}

TEST(RedactedValueTest, HasTheSizeOfTheOriginalAndNoOtherInformation) {
  std::vector<pb::AttributeValue> values{attributes::make_tag_value(1, {0, 7}),
                                         attributes::make_tag_value(1, {3, 255})};
  for (int shift = 0; shift < 32; ++shift) {
    for (const std::int64_t number : {(1L << shift) - 1, -(1L << shift)})
      values.push_back(attributes::make_integer_value(1, static_cast<std::int32_t>(number)));
  }
  values.emplace_back().set_boolean(true);
  values.emplace_back().set_boolean(false);
  std::set<std::string> results;
  for (pb::AttributeValue& value : values) {
    const std::size_t size = value.ByteSizeLong();
    redact_value(value);
    EXPECT_EQ(value.ByteSizeLong(), size);
    const std::string redacted = value.SerializeAsString();
    redact_value(value);
    EXPECT_EQ(value.SerializeAsString(), redacted);
    results.insert(redacted);
  }
  EXPECT_EQ(results.size(), 2 + 5 + 1);
}

}  // namespace
}  // namespace kestrel::record
