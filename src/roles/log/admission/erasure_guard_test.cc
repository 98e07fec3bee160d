#include "roles/log/admission/erasure_guard.h"

#include <gtest/gtest.h>

namespace kestrel::log {
namespace {

class ErasureGuardTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kTerm = 3;

  ErasureGuardTest() { guard.observe_term(kTerm, /*position=*/10); }

  ErasureGuard::UploadId begin_upload(ImageId image_id, ProductId product_id,
                                      MerchantId merchant_id) {
    pb::ImageUpload upload;
    upload.add_image_ids(image_id);
    upload.add_product_ids(product_id);
    upload.add_merchant_ids(merchant_id);
    return guard.begin_upload(upload);
  }

  // The reads have found image 5 and product 7 to belong to merchant 1.
  bool is_current(LogPosition read_position, std::uint64_t term = kTerm) const {
    pb::ErasureCheck check;
    check.set_read_position(read_position);
    check.mutable_items()->add_image_ids(5);
    check.mutable_items()->add_product_ids(7);
    check.mutable_items()->add_merchant_ids(1);
    return guard.is_current(check, term);
  }

  ErasureGuard guard{/*max_image_count=*/2};
};

TEST_F(ErasureGuardTest, UploadOfAnotherMerchantConflictsUntilAReadReflectsIt) {
  for (LogPosition position = 10; const auto& [image_id, product_id] : {std::pair(5, 8), {6, 7}}) {
    EXPECT_TRUE(is_current(position));
    const ErasureGuard::UploadId id = begin_upload(image_id, product_id, /*merchant_id=*/2);
    EXPECT_FALSE(is_current(position + 100));
    guard.finish_upload(id, position + 1);
    EXPECT_FALSE(is_current(position));
    EXPECT_TRUE(is_current(++position));
  }
}

TEST_F(ErasureGuardTest, OwnAndUnrelatedUploadsDoNotConflict) {
  begin_upload(5, 7, /*merchant_id=*/1);
  guard.finish_upload(begin_upload(5, 7, /*merchant_id=*/1), 11);
  guard.finish_upload(begin_upload(7, 5, /*merchant_id=*/2), 12);
  EXPECT_TRUE(is_current(10));
}

TEST_F(ErasureGuardTest, ReadMustFollowTheEvictedUploads) {
  for (LogPosition position = 11; position <= 13; ++position)
    guard.finish_upload(begin_upload(100, 100, /*merchant_id=*/2), position);
  EXPECT_FALSE(is_current(10));
  EXPECT_TRUE(is_current(11));
}

TEST_F(ErasureGuardTest, ReadMustFollowTheEntriesOfEarlierTerms) {
  guard.observe_term(kTerm, /*position=*/15);
  EXPECT_FALSE(is_current(9));
  EXPECT_TRUE(is_current(10));
  EXPECT_FALSE(is_current(20, kTerm + 2));
  guard.observe_term(kTerm + 2, /*position=*/20);
  EXPECT_FALSE(is_current(19, kTerm + 2));
  EXPECT_TRUE(is_current(20, kTerm + 2));
}

}  // namespace
}  // namespace kestrel::log
