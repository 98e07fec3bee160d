// Removals with versions at feature level 3: their order against replacements, and a full version
// table. merchant_scans_test.cc has what level 4 changes.
#include <gmock/gmock.h>

#include "cluster/manifest/feature_level.h"
#include "support/versioned_log.h"

namespace kestrel::log {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t kMaxCount = 8;

pb::Write make_rules_replacement() {
  pb::Write write = make_mode_write();
  write.mutable_change_visibility()->mutable_changes(0)->set_replace(true);
  write.mutable_change_visibility()->mutable_changes(0)->add_block_buyers(9);
  return write;
}

pb::Write make_suspension(MerchantId merchant_id = kTestMerchantId) {
  return make_mode_write(merchant_id, pb::MERCHANT_MODE_SUSPENDED);
}

class RemovalVersionTest : public VersionedLogTest {
 protected:
  explicit RemovalVersionTest(std::uint32_t feature_level = manifest::kRemovalVersionLevel)
      : VersionedLogTest(feature_level, kMaxCount) {}

  void fill_table() {
    for (ProductId id = 100; id < 100 + kMaxCount; ++id)
      save_write(make_listing_write(id, false), {1});
  }

  visibility::MerchantRule get_rule() const {
    return *machine_.compute_state().rules->find_rule(kTestMerchantId);
  }
};

TEST_F(RemovalVersionTest, OlderReplacementOmitsOnlyTheDeletedImage) {
  save_write(make_delete_write(2), {12});
  const pb::ImageUpload upload = save_write(make_replacement(1, 3), {11}).upload_images();
  EXPECT_THAT(upload.image_ids(), ElementsAre(1, 3));
  EXPECT_THAT(upload.category_ids(), ElementsAre(1, 3));
  EXPECT_EQ(upload.vectors(),
            std::string(sizeof(HalfVector), 1) + std::string(sizeof(HalfVector), 3));
  EXPECT_EQ(save_write(make_replacement(1, 3), {13}).upload_images().image_ids_size(), 3);
  EXPECT_TRUE(apply_write(make_delete_write(2), {12}).are_all_items_stale());
}

TEST_F(RemovalVersionTest, OlderReplacementOfADeletedMerchantDeletesTheProduct) {
  save_write(make_merchant_deletion(), {12});
  EXPECT_THAT(save_write(make_replacement(4, 2), {11}).delete_products().ids(), ElementsAre(4));
  EXPECT_TRUE(apply_write(make_replacement(4, 2), {10}).are_all_items_stale());
  EXPECT_TRUE(save_write(make_replacement(4, 2), {13}).has_upload_images());
}

TEST_F(RemovalVersionTest, DeletionOfAnImageOfANewerReplacementIsStale) {
  save_write(make_replacement(1, 2), {13});
  pb::Write deletion = make_delete_write(1);
  for (const ImageId id : {2, 3}) deletion.mutable_delete_images()->add_ids(id);
  EXPECT_THAT(apply_write(deletion, {12, 13, 12}).stale_indexes(), ElementsAre(0));
  EXPECT_THAT(records_.back().write().delete_images().ids(), ElementsAre(2, 3));
  advance_hours(168);
  EXPECT_TRUE(apply_write(make_delete_write(1), {12}).are_all_items_stale());
  advance_hours(3);
  save_write(make_delete_write(1), {12});
}

TEST_F(RemovalVersionTest, DeletionOfAMerchantKeepsTheProductsOfNewerReplacements) {
  for (const ProductId id : {14, 12, 13, 15}) save_write(make_replacement(id, 1), {id});
  save_write(make_replacement(14, 1), {16});
  pb::Write deletion = make_merchant_deletion();
  EXPECT_THAT(save_write(deletion, {12}).kept_products().at(0).product_ids(),
              ElementsAre(13, 14, 15));
  deletion.MergeFrom(make_merchant_deletion());
  EXPECT_THAT(save_write(deletion, {13, 15}).kept_products().at(0).product_ids(), ElementsAre(14));
  EXPECT_EQ(save_write(make_merchant_deletion(), {}).kept_products_size(), 0);
  EXPECT_EQ(save_write(make_merchant_deletion(), {16}).kept_products_size(), 0);
}

TEST_F(RemovalVersionTest, DeletionThatMayPrecedeAnImportedVersionNeedsItsProducts) {
  save_write(make_imported_version(pb::VERSION_KIND_IMAGES, 1, 13), {});
  save_write(make_replacement(2, 1), {5});
  for (const pb::Write& deletion : {make_delete_write(1), make_merchant_deletion()}) {
    EXPECT_EQ(apply_write(deletion, {12}).outcome(), pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN);
  }
  save_write(make_delete_write(2), {6});
  const auto add_owner = [](pb::Write write, std::uint64_t owner_id) {
    write.mutable_product_owners()->add_owner_ids(owner_id);
    write.mutable_product_owners()->add_product_ids(1);
    return write;
  };
  EXPECT_TRUE(apply_write(add_owner(make_delete_write(1), 1), {12}).are_all_items_stale());
  EXPECT_FALSE(save_write(add_owner(make_delete_write(3), 1), {12}).has_product_owners());
  const pb::Write deletion = add_owner(make_merchant_deletion(), kTestMerchantId);
  EXPECT_THAT(save_write(deletion, {4}).kept_products().at(0).product_ids(), ElementsAre(1, 2));
  EXPECT_EQ(save_write(deletion, {13}).kept_products_size(), 0);
  save_write(make_delete_write(1), {13});
}

TEST_F(RemovalVersionTest, UnrelatedImportedVersionSparesNoUploadIntoAReplacedProduct) {
  save_write(make_imported_version(pb::VERSION_KIND_IMAGES, 9, 20), {});
  save_write(make_replacement(7, 1), {21});
  pb::Write upload = make_upload_write(72, 1);
  upload.mutable_upload_images()->set_product_ids(0, 7);
  save_write(upload, {});
  const auto add_owner = [](pb::Write write, std::uint64_t owner_id) {
    write.mutable_product_owners()->add_owner_ids(owner_id);
    write.mutable_product_owners()->add_product_ids(7);
    return write;
  };
  EXPECT_FALSE(apply_write(add_owner(make_delete_write(72), 72), {11}).are_all_items_stale());
  EXPECT_TRUE(apply_write(add_owner(make_delete_write(7), 7), {11}).are_all_items_stale());
  pb::Write deletion = make_merchant_deletion();
  EXPECT_EQ(save_write(add_owner(deletion, kTestMerchantId), {10}).kept_products_size(), 1);
  deletion.mutable_delete_merchants()->set_ids(0, kTestMerchantId + 1);
  EXPECT_EQ(save_write(add_owner(deletion, kTestMerchantId + 1), {10}).kept_products_size(), 0);
}

TEST_F(RemovalVersionTest, Level3ImportedVersionSparesItsWholeProduct) {
  save_write(make_imported_version(pb::VERSION_KIND_IMAGES, 7, 21), {});
  save_write(make_upload_write(7, 1), {});
  pb::Write deletion = make_merchant_deletion();
  deletion.mutable_product_owners()->add_owner_ids(kTestMerchantId);
  deletion.mutable_product_owners()->add_product_ids(7);
  EXPECT_THAT(save_write(deletion, {10}).kept_products().at(0).product_ids(), ElementsAre(7));
  deletion = make_delete_write(7);
  deletion.mutable_product_owners()->add_owner_ids(7);
  deletion.mutable_product_owners()->add_product_ids(7);
  deletion.mutable_product_owners()->add_positions(records_.back().last_position());
  EXPECT_TRUE(apply_write(deletion, {10}).are_all_items_stale());
}

TEST_F(RemovalVersionTest, DeletionSparesAnImportedUploadThatFollowsTheLookupOfItsProducts) {
  save_write(make_imported_version(pb::VERSION_KIND_IMAGES, 1, 13), {});
  pb::Write upload = make_upload_write(1, 2);
  upload.mutable_import_origin()->set_checked_position(records_.back().last_position());
  save_write(upload, {});
  const auto add_empty_owners = [](pb::Write write) {
    write.mutable_product_owners();
    return write;
  };
  EXPECT_TRUE(apply_write(add_empty_owners(make_delete_write(1)), {12}).are_all_items_stale());
  save_write(add_empty_owners(make_delete_write(2)), {12});
  const pb::Write deletion = save_write(add_empty_owners(make_merchant_deletion()), {12});
  ASSERT_EQ(deletion.kept_products_size(), 1);
  EXPECT_THAT(deletion.kept_products(0).product_ids(), ElementsAre(1));
}

TEST_F(RemovalVersionTest, ImportedVersionThatRacesWithOlderRulesLetsASuspensionApply) {
  const pb::Write imported = make_imported_version(pb::VERSION_KIND_MODE, kTestMerchantId, 5);
  save_write(make_rules_replacement(), {1});
  apply_write(imported, {});
  apply_write(make_suspension(), {5});
  EXPECT_EQ(get_rule().mode, pb::MERCHANT_MODE_SUSPENDED);
}

class ImportedVersionRaceTest : public RemovalVersionTest {
 protected:
  // `write` concerns the item with `kind` and `id`, with the last of `versions`.
  void expect_only_conflict_is_rejected(pb::VersionKind kind, std::uint64_t id,
                                        const pb::Write& write,
                                        const std::vector<std::uint64_t>& versions) {
    const pb::Write conflicting = make_imported_version(kind, id, versions.back());
    const pb::Write earlier = make_imported_version(kind, id, versions.back() - 1);
    const pb::Write unrelated = make_imported_version(kind, id + 100, versions.back());
    save_write(write, versions);
    EXPECT_EQ(apply_write(conflicting, {}).outcome(), pb::APPEND_OUTCOME_IMPORT_OUTDATED);
    save_write(earlier, {});
    save_write(unrelated, {});
    save_write(make_imported_version(kind, id, versions.back()), {});
  }
};

TEST_F(ImportedVersionRaceTest, UncheckedReplacementRejectsTheVersionOfADeletion) {
  expect_only_conflict_is_rejected(pb::VERSION_KIND_IMAGE_DELETION, 2, make_replacement(1, 2),
                                   {10});
  expect_only_conflict_is_rejected(pb::VERSION_KIND_MERCHANT_DELETION, kTestMerchantId,
                                   make_replacement(4, 2), {20});
}

TEST_F(ImportedVersionRaceTest, UncheckedModeOrRulesRejectTheVersionOfTheOther) {
  pb::Write modes = make_mode_write(kTestMerchantId + 1);
  modes.MergeFrom(make_mode_write());
  expect_only_conflict_is_rejected(pb::VERSION_KIND_RULES, kTestMerchantId, modes, {99, 30});
  expect_only_conflict_is_rejected(pb::VERSION_KIND_MODE, kTestMerchantId, make_rules_replacement(),
                                   {40});
}

TEST_F(RemovalVersionTest, OlderRulesReplaceTheListsAndKeepTheSuspension) {
  save_write(make_suspension(), {12});
  save_write(make_rules_replacement(), {11});
  EXPECT_EQ(get_rule().mode, pb::MERCHANT_MODE_SUSPENDED);
  EXPECT_TRUE(get_rule().blocked_buyers.contains(9));
  save_write(make_rules_replacement(), {14});
  pb::Write suspensions = make_suspension();
  suspensions.MergeFrom(make_suspension(8));
  EXPECT_THAT(apply_write(suspensions, {13, 13}).stale_indexes(), ElementsAre(0));
  EXPECT_EQ(get_rule().mode, pb::MERCHANT_MODE_PUBLIC);
  EXPECT_TRUE(machine_.get_summary().rules.has_mode(8));
}

TEST_F(RemovalVersionTest, FullTableAdmitsRemovalsAndNoOlderWriteUndoesThem) {
  fill_table();
  advance_hours(100);
  pb::Write product_deletion;
  product_deletion.mutable_delete_products()->add_ids(3);
  const std::vector<std::pair<pb::Write, pb::Write>> removals_and_reversals = {
      {make_listing_write(1, false), make_listing_write(1, true)},
      {make_delete_write(2), make_replacement(2, 1)},
      {product_deletion, make_replacement(3, 1)},
      {make_merchant_deletion(), make_replacement(4, 1)},
      {make_suspension(), make_rules_replacement()}};
  // The versions descend, so that only its own removal can exclude a reversal.
  for (std::uint64_t version = 60; const auto& writes : removals_and_reversals) {
    save_write(writes.first, {version -= 10});
    save_write(writes.first, {1});
  }
  advance_hours(100);
  ASSERT_EQ(machine_.get_summary().version_count, removals_and_reversals.size());
  for (std::uint64_t version = 59; const auto& writes : removals_and_reversals) {
    EXPECT_THAT(apply_write(writes.second, {version -= 10}).message(),
                HasSubstr("may precede a removal"));
  }
  save_write(make_listing_write(1, true), {51});
  save_write(make_listing_write(2, true), {1});
  advance_hours(71);
  save_write(make_replacement(2, 1), {1});
}

TEST_F(RemovalVersionTest, RelistingsFillTheTableWithoutExcludingARemoval) {
  for (ProductId id = 1; id <= kMaxCount; ++id) save_write(make_listing_write(id, true), {1});
  EXPECT_EQ(apply_write(make_listing_write(99, true), {1}).outcome(), pb::APPEND_OUTCOME_NO_SPACE);
  save_write(make_listing_write(99, false), {2});
}

// A documented limit: the older write is refused, because the table cannot tell that it is stale.
TEST_F(RemovalVersionTest, FullTableKeepsNoExactVersionOfARemoval) {
  fill_table();
  advance_hours(100);
  save_write(make_listing_write(1, false), {5});
  advance_hours(100);
  EXPECT_EQ(apply_write(make_listing_write(1, true), {4}).outcome(), pb::APPEND_OUTCOME_NO_SPACE);
}

TEST_F(RemovalVersionTest, RemovalsOfOneBucketTakeOneEntryWithTheHighestVersion) {
  fill_table();
  pb::Write delisting;
  for (ProductId index = 0; index < 3; ++index)
    delisting.mutable_delist_products()->add_ids(1 + index * 1'048'573);
  save_write(delisting, {5, 7, 6});
  EXPECT_EQ(machine_.get_summary().version_count, kMaxCount + 1);
  EXPECT_THAT(
      machine_.get_summary().versions.list_versions(pb::VERSION_KIND_OVERFLOW, 0, 9).versions(),
      ElementsAre(7));
}

TEST_F(RemovalVersionTest, Level3VersionSparesAnImageThatWasUploadedAgain) {
  save_write(make_replacement(1, 1), {13});
  save_write(make_upload_write(1, 1), {});
  EXPECT_TRUE(apply_write(make_delete_write(1), {12}).are_all_items_stale());
}

// No key is in the manifest, so every owner is a revoked one.
TEST_F(RemovalVersionTest, OnlyLevel3MatchesTheWriteOfARevokedKey) {
  const std::string key_hash(16, 'k');
  const pb::Write delisting = make_listing_write(1, false);
  apply_write(delisting, {}, key_hash, /*key_owner=*/1);
  const LogPosition position = apply_write(delisting, {}, key_hash, 2).last_position();
  EXPECT_EQ(position, records_.back().last_position());
  save_write(make_listing_write(1, true), {});
  EXPECT_THAT(apply_write(delisting, {}, key_hash, 3).message(),
              HasSubstr(fmt::format("log_position={};", position)));
  raise_feature_level(manifest::kKeyRotationLevel);
  EXPECT_GT(apply_write(delisting, {}, key_hash, 3).last_position(), position);
  EXPECT_TRUE(machine_.get_summary().delisted_products.contains(1));
}

class RemovalVersionUpgradeTest : public RemovalVersionTest {
 protected:
  RemovalVersionUpgradeTest() : RemovalVersionTest(manifest::kVersionLevel) {}
};

TEST_F(RemovalVersionUpgradeTest, DeletionThatMayPrecedeAnEarlierReplacementNeedsItsProducts) {
  save_write(make_replacement(1, 1), {13});
  save_write(make_listing_write(1, false), {20});
  raise_feature_level(manifest::kRemovalVersionLevel);
  EXPECT_EQ(apply_write(make_delete_write(1), {12}).outcome(), pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN);
  save_write(make_delete_write(1), {13});
}

TEST_F(RemovalVersionUpgradeTest, OutcomesAreThoseOfThePreviousRelease) {
  fill_table();
  EXPECT_EQ(apply_write(make_listing_write(1, false), {1}).outcome(), pb::APPEND_OUTCOME_NO_SPACE);
  for (pb::Write write : {make_delete_write(1), make_merchant_deletion(), make_suspension()}) {
    write.add_versions(1);
    EXPECT_FALSE(manifest::check_write_features(write, manifest::kVersionLevel).ok());
  }
}

}  // namespace
}  // namespace kestrel::log
