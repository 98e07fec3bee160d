#include "tools/import/version_conflicts.h"

#include <absl/strings/str_replace.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace kestrel::bulk_import {
namespace {

pb::Write parse_write(const std::string& text) {
  pb::Write write;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &write)) << text;
  return write;
}

Status read_input(const std::function<void(std::span<const ImageRow>)>& visit) {
  visit(std::array{ImageRow{.image_id = 1, .product_id = 1, .merchant_id = 1}});
  return {};
}

TEST(VersionConflictsTest, OlderWriteOfAnotherKindConflictsUntilTheFeedHasCaughtUp) {
  const std::string images =
      "upload_images { image_ids: 1 product_ids: 1 merchant_ids: 1 replaces_product: true }";
  const std::string image_deletion = "delete_images { ids: 1 }";
  const std::string merchant_deletion = "delete_merchants { ids: 1 }";
  const std::string mode = "change_visibility { changes { merchant_id: 1 mode: 1 } }";
  const std::string rules =
      "change_visibility { changes { merchant_id: 1 mode: 1 replace: true } }";
  // The imported kind, the event that it stems from, and the other write.
  const std::vector<std::array<std::string, 3>> cases = {
      {"IMAGE_DELETION", image_deletion, images},
      {"MERCHANT_DELETION", merchant_deletion, images},
      {"MODE", mode, rules},
      {"RULES", rules, mode}};
  const absl::flat_hash_set<MerchantId> kept_merchant_ids;
  for (const auto& [kind, event, other] : cases) {
    SCOPED_TRACE(kind);
    CatalogState state;
    state.writes.push_back(
        parse_write("import_versions { ids: 1 versions: 10 kind: VERSION_KIND_" + kind + "}"));
    VersionConflicts older(state, kept_merchant_ids);
    older.add_write(parse_write(other + " versions: 5"));
    EXPECT_FALSE(older.check_conflicts(read_input).ok());
    older.add_write(parse_write(event + " versions: 10"));
    EXPECT_TRUE(older.check_conflicts(read_input).ok());

    VersionConflicts newer(state, kept_merchant_ids);
    newer.add_write(parse_write(other + " versions: 11"));
    EXPECT_TRUE(newer.check_conflicts(read_input).ok());
  }
}

TEST(VersionConflictsTest, HigherVersionOfAProductSupersedesWritesUntilTheFeedHasCaughtUp) {
  const std::string images =
      "upload_images { image_ids: 1 product_ids: 1 merchant_ids: 1 replaces_product: true } ";
  CatalogState state;
  state.writes.push_back(parse_write("import_versions { ids: 1 versions: 10 }"));
  const absl::flat_hash_set<MerchantId> kept_merchant_ids;
  for (const std::string& write :
       {images + "versions: $", std::string("delete_images { ids: 1 } versions: $"),
        std::string("delete_products { ids: 1 } versions: $"),
        std::string("delete_merchants { ids: 1 } versions: $"),
        std::string("change_product_attributes { changes { id: 1 version: $ } }")}) {
    for (const std::string version : {"9", "10", "11"}) {
      SCOPED_TRACE(write + version);
      VersionConflicts conflicts(state, kept_merchant_ids, ImportStep::kStaging);
      conflicts.add_write(parse_write(absl::StrReplaceAll(write, {{"$", version}})));
      ASSERT_TRUE(conflicts.check_conflicts(read_input).ok());
      EXPECT_EQ(conflicts.get_superseded_products().contains(1), version == "9");
      conflicts.add_write(parse_write(images + "versions: 12"));
      ASSERT_TRUE(conflicts.check_conflicts(read_input).ok());
      EXPECT_TRUE(conflicts.get_superseded_products().empty());
      EXPECT_TRUE(conflicts.get_obsolete_images().empty());
    }
  }
}

TEST(VersionConflictsTest, ReplacementConflictsWithAMoveOfItsImageUntilTheFeedHasCaughtUp) {
  const auto make_replacement = [](ImageId image_id, ProductId product_id, int version) {
    return parse_write(fmt::format(
        "upload_images {{ image_ids: {} product_ids: {} merchant_ids: 1 replaces_product: true }} "
        "versions: {}",
        image_id, product_id, version));
  };
  CatalogState state;
  state.writes.push_back(parse_write("import_versions { ids: [1, 2] versions: [10, 20] }"));
  const absl::flat_hash_set<MerchantId> kept_merchant_ids;
  const std::vector<std::pair<pb::Write, bool>> writes_and_conflicts = {
      {make_replacement(1, 3, 9), true},   {make_replacement(1, 2, 20), true},
      {make_replacement(1, 3, 10), false}, {make_replacement(1, 2, 21), false},
      {make_replacement(1, 1, 10), false}, {make_replacement(5, 3, 9), false}};
  for (const auto& [write, is_conflict] : writes_and_conflicts) {
    for (const std::size_t max_count : {1, 100}) {
      SCOPED_TRACE(write.ShortDebugString());
      VersionConflicts conflicts(state, kept_merchant_ids);
      conflicts.add_write(write);
      ASSERT_TRUE(conflicts.compact_saved_images(read_input, max_count).ok());
      // Removing the image from that product does not unmask the row.
      conflicts.add_write(make_replacement(6, write.upload_images().product_ids(0), 30));
      EXPECT_EQ(conflicts.check_conflicts(read_input).ok(), !is_conflict);
      conflicts.add_write(make_replacement(1, 1, 10));
      EXPECT_TRUE(conflicts.check_conflicts(read_input).ok());
    }
  }
}

TEST(VersionConflictsTest, MoveIsJudgedByTheLastWriteAndTheNewestRowOfItsImage) {
  CatalogState state;
  state.writes.push_back(parse_write("import_versions { ids: [1, 2] versions: [2, 5] }"));
  const absl::flat_hash_set<MerchantId> kept_merchant_ids;
  // The image has a row in product 1 at time 10, and one in the replaced product.
  const auto is_accepted = [&](const std::string& later_write, TimeMs other_row_time_ms) {
    VersionConflicts conflicts(state, kept_merchant_ids);
    conflicts.add_write(parse_write(
        "upload_images { image_ids: 1 product_ids: 2 merchant_ids: 1 replaces_product: true } "
        "versions: 5"));
    conflicts.add_write(parse_write(later_write));
    std::array rows = {ImageRow{.image_id = 1, .product_id = 1},
                       ImageRow{.image_id = 1, .product_id = 2}};
    rows[0].uploaded_at_ms = 10;
    rows[1].uploaded_at_ms = other_row_time_ms;
    const auto read_rows = [&](const auto& visit) {
      visit(rows);
      return Status();
    };
    return conflicts.check_conflicts(read_rows).ok();
  };
  EXPECT_FALSE(is_accepted("", 9));
  EXPECT_FALSE(is_accepted("", 10));
  EXPECT_TRUE(is_accepted("", 11));
  EXPECT_TRUE(is_accepted("upload_images { image_ids: 1 product_ids: 1 merchant_ids: 1 }", 9));
  EXPECT_TRUE(is_accepted("delete_images { ids: 1 }", 9));
}

TEST(VersionConflictsTest, DeletionOfAnEarlierImportConflictsWithOlderFiles) {
  const absl::flat_hash_set<MerchantId> kept_merchant_ids;
  CatalogState state;
  const auto check_deletion = [&](const pb::Write& deletion) {
    VersionConflicts conflicts(state, kept_merchant_ids);
    conflicts.add_write(parse_write("import_versions { ids: 1 versions: 10 }"));
    conflicts.add_write(deletion);
    return conflicts.check_conflicts(read_input).ok();
  };
  for (const char* kind : {"IMAGE_DELETION", "MERCHANT_DELETION"}) {
    SCOPED_TRACE(kind);
    const auto make_deletion = [&](std::uint64_t id, int version) {
      return parse_write(fmt::format(
          "import_versions {{ ids: {} versions: {} kind: VERSION_KIND_{} }}", id, version, kind));
    };
    state.writes = {parse_write("import_versions { ids: 1 versions: 10 }")};
    EXPECT_FALSE(check_deletion(make_deletion(1, 12)));
    EXPECT_TRUE(check_deletion(make_deletion(1, 9)));
    EXPECT_TRUE(check_deletion(make_deletion(2, 12)));
    // Files with both hold a later upload without a version.
    state.writes.push_back(make_deletion(1, 12));
    EXPECT_TRUE(check_deletion(make_deletion(1, 12)));
  }
}

}  // namespace
}  // namespace kestrel::bulk_import
