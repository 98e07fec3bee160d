#include "roles/log/admission/write_admission.h"

#include <gmock/gmock.h>

#include "support/log_writes.h"
#include "support/visibility_writes.h"

namespace kestrel::log {
namespace {

using testing::HasSubstr;

// Empty if the write is admitted.
std::string get_rejection_message(const StateSummary& state, const pb::Write& write) {
  const auto rejection = check_admission(state, write, /*is_disk_low=*/false, [] { return 0; });
  EXPECT_TRUE(!rejection || rejection->outcome() == pb::APPEND_OUTCOME_INVALID);
  return rejection ? rejection->message() : "";
}

TEST(WriteAdmissionTest, CategoriesAreAbsentOrOnePerImageAndFitSixteenBits) {
  pb::Manifest manifest;
  manifest.set_upload_limit(2);
  manifest.set_feature_level(1);
  const StateSummary state{.state = {.manifest = std::make_shared<pb::Manifest>(manifest)}};
  pb::Write write = make_upload_write(1, 2);
  EXPECT_EQ(get_rejection_message(state, write), "");
  write.mutable_upload_images()->add_category_ids(0);
  EXPECT_THAT(get_rejection_message(state, write), HasSubstr("has 1 elements, expected 0 or 2"));
  write.mutable_upload_images()->add_category_ids(65'535);
  EXPECT_EQ(get_rejection_message(state, write), "");
  write.mutable_upload_images()->set_category_ids(1, 65'536);
  EXPECT_THAT(get_rejection_message(state, write), HasSubstr("images[1].category_id=65536"));
}

TEST(WriteAdmissionTest, ReplacementNamesExactlyOneProduct) {
  pb::Manifest manifest;
  manifest.set_feature_level(1);
  manifest.set_upload_limit(2);
  const StateSummary state{.state = {.manifest = std::make_shared<pb::Manifest>(manifest)}};
  pb::Write write = make_upload_write(1, 2);
  pb::ImageUpload& upload = *write.mutable_upload_images();
  upload.set_replaces_product(true);
  upload.set_product_ids(1, upload.product_ids(0));
  EXPECT_EQ(get_rejection_message(state, write), "");
  upload.set_product_ids(1, upload.product_ids(0) + 1);
  EXPECT_THAT(get_rejection_message(state, write), HasSubstr("the same product_id"));
  upload.clear_product_ids();
  EXPECT_THAT(get_rejection_message(state, write), HasSubstr("the same product_id"));
}

TEST(WriteAdmissionTest, OnlyALargeEditOfAMillionRegionsMustBeSplit) {
  const auto make_write = [](std::size_t region_count) {
    pb::Write write;
    *write.mutable_change_visibility() =
        visibility::make_list_write(0, region_count, true, [](auto& change, auto number) {
          change.add_exclude_regions(std::to_string(10'000'000 + number));
        });
    return write;
  };
  StateSummary state;
  const pb::Write large_write = make_write(1'100'000);
  EXPECT_EQ(get_rejection_message(state, large_write), "");
  state.rules = {visibility::RuleSet().apply_changes(large_write.change_visibility()), 1};
  EXPECT_EQ(get_rejection_message(state, make_write(30'000)), "");
  EXPECT_THAT(get_rejection_message(state, make_write(40'000)), HasSubstr("30000 items"));

  pb::Write hiding_write;
  pb::VisibilityChange& change = *hiding_write.mutable_change_visibility()->add_changes();
  change.set_merchant_id(large_write.change_visibility().changes(0).merchant_id());
  change.set_mode(pb::MERCHANT_MODE_SUSPENDED);
  change.mutable_block_buyers()->Resize(1'000'000, 1);
  EXPECT_EQ(get_rejection_message(state, hiding_write), "");
}

TEST(WriteAdmissionTest, FieldsThatTheLastReleaseIgnoresNeedTheFeatureLevel) {
  std::vector<pb::Write> writes(2);
  writes[0].mutable_change_visibility();
  writes[1].mutable_delist_products();
  for (pb::Write& write : writes) write.mutable_import_origin();
  pb::Write& versioned_write = writes.emplace_back();
  versioned_write.mutable_delist_products()->add_ids(1);
  versioned_write.add_versions(1);
  for (const pb::Write& write : writes) {
    const auto rejection = check_admission({}, write, /*is_disk_low=*/false, [] { return 1; });
    EXPECT_EQ(rejection.value_or(pb::AppendResponse()).outcome(),
              pb::APPEND_OUTCOME_UPGRADE_PENDING);
  }
}

}  // namespace
}  // namespace kestrel::log
