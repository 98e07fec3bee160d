#include "cluster/visibility/rule_set.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <random>
#include <set>

#include "cluster/visibility/rule_history.h"

namespace kestrel::visibility {
namespace {

using Rules = std::shared_ptr<const RuleSet>;

// Applies a change to merchant 1, given in the protobuf text format.
Rules apply_change(const std::string& text, const Rules& rules = std::make_shared<RuleSet>()) {
  pb::VisibilityChanges changes;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString("merchant_id: 1 " + text,
                                                            changes.add_changes()));
  return rules->apply_changes(changes);
}

bool is_visible(const Rules& rules, BuyerId buyer_id, std::string_view region = "DE") {
  return BuyerFilter(*rules, buyer_id, region).is_visible(1);
}

TEST(RuleSetTest, MerchantWithoutModeIsInvisible) {
  EXPECT_FALSE(is_visible(std::make_shared<RuleSet>(), 5));
  const Rules rules = apply_change("approve_buyers: 5");
  EXPECT_FALSE(is_visible(rules, 5));
  EXPECT_FALSE(rules->has_mode(1));
  EXPECT_TRUE(is_visible(apply_change("mode: MERCHANT_MODE_APPROVED_ONLY", rules), 5));
}

TEST(RuleSetTest, SuspensionBlockAndRegionEachOverrideApproval) {
  const Rules rules = apply_change("mode: MERCHANT_MODE_APPROVED_ONLY approve_buyers: 5");
  EXPECT_FALSE(is_visible(rules, 6));
  for (const char* change : {"mode: MERCHANT_MODE_SUSPENDED", "block_buyers: 5",
                             "exclude_regions: 'DE'", "revoke_buyers: 5", "replace: true"}) {
    EXPECT_FALSE(is_visible(apply_change(change, rules), 5)) << change;
  }
  EXPECT_TRUE(is_visible(rules, 5));
}

TEST(RuleSetTest, BuyerWithoutRegionSeesNoMerchantThatExcludesAny) {
  const Rules rules = apply_change("mode: MERCHANT_MODE_PUBLIC exclude_regions: 'FR'");
  EXPECT_FALSE(is_visible(rules, 5, ""));
  EXPECT_TRUE(is_visible(apply_change("include_regions: 'FR'", rules), 5, ""));
}

TEST(RuleSetTest, BloomFilterCollisionsHideNothing) {
  const Rules rules =
      apply_change("mode: MERCHANT_MODE_PUBLIC exclude_regions: 'R9' block_buyers: 5");
  for (BuyerId id = 0; id < 1000; ++id) {
    EXPECT_EQ(is_visible(rules, id, fmt::format("R{}", id)), id != 5 && id != 9) << id;
  }
}

TEST(RuleSetTest, ListsOfEverySizeAreExactForManyMerchants) {
  constexpr MerchantId kMerchantCount = 20'000;
  const auto get_list_size = [](MerchantId id) { return id < 4 ? 20'000 : id % 50; };
  pb::VisibilityChanges changes;
  for (MerchantId id = 0; id < kMerchantCount; ++id) {
    pb::VisibilityChange& change = *changes.add_changes();
    change.set_merchant_id(id);
    for (BuyerId index = 0; index < get_list_size(id); ++index) {
      (id % 2 == 0 ? change.mutable_block_buyers() : change.mutable_approve_buyers())
          ->Add(2 * index);
    }
  }
  const Rules lists_only = RuleSet().apply_changes(changes);
  for (pb::VisibilityChange& change : *changes.mutable_changes()) {
    change.clear_block_buyers();
    change.clear_approve_buyers();
    change.set_mode(change.merchant_id() % 2 == 0 ? pb::MERCHANT_MODE_PUBLIC
                                                  : pb::MERCHANT_MODE_APPROVED_ONLY);
  }
  const Rules rules = lists_only->apply_changes(changes);
  for (BuyerId buyer_id = 0; buyer_id < 100; ++buyer_id) {
    const BuyerFilter filter(*rules, buyer_id, "");
    for (MerchantId id = 0; id < kMerchantCount + 1000; ++id) {
      const bool is_listed = buyer_id % 2 == 0 && buyer_id / 2 < get_list_size(id);
      ASSERT_EQ(filter.is_visible(id), id < kMerchantCount && is_listed == (id % 2 == 1)) << id;
      ASSERT_FALSE(lists_only->has_mode(id));
    }
  }
}

TEST(RuleSetTest, ExportedShardsRecreateTheRule) {
  const Rules rules = apply_change(
      "mode: MERCHANT_MODE_SUSPENDED approve_buyers: [9, 5] block_buyers: 6 exclude_regions: 'FR'");
  pb::VisibilityChanges exported;
  for (std::size_t index = 0; index < RuleSet::kShardCount; ++index)
    rules->export_shard(index, exported);
  const Rules copy = RuleSet().apply_changes(exported);
  const MerchantRule* rule = copy->find_rule(1);
  ASSERT_NE(rule, nullptr);
  EXPECT_EQ(rule->mode, pb::MERCHANT_MODE_SUSPENDED);
  EXPECT_THAT(rule->approved_buyers.list_buyers(), testing::ElementsAre(5, 9));
  EXPECT_THAT(rule->blocked_buyers.list_buyers(), testing::ElementsAre(6));
  EXPECT_THAT(rule->excluded_regions, testing::ElementsAre("FR"));
}

TEST(BuyerSetTest, RandomUpdatesMatchStdSetAndLeaveCopiesUnchanged) {
  std::mt19937_64 random(1);
  // Wraps around, so the IDs include 0 and the largest value.
  const auto draw_ids = [&] {
    std::vector<BuyerId> ids(random() % (random() % 8 == 0 ? 5000 : 4));
    for (BuyerId& id : ids) id = random() % 4000 - 2000;
    return ids;
  };
  BuyerSet actual;
  std::set<BuyerId> expected;
  for (int step = 0; step < 300; ++step) {
    const BuyerSet previous = actual;
    const std::vector<BuyerId> added_ids = draw_ids();
    const std::vector<BuyerId> removed_ids = draw_ids();
    actual.update_buyers(added_ids, removed_ids);
    ASSERT_EQ(previous.list_buyers(), std::vector(expected.begin(), expected.end()));
    expected.insert(added_ids.begin(), added_ids.end());
    for (const BuyerId id : removed_ids) expected.erase(id);
    for (const BuyerId id : draw_ids()) ASSERT_EQ(actual.contains(id), expected.contains(id));
  }
}

TEST(RuleHistoryTest, ReturnsTheVersionAtExactlyTheReadPosition) {
  const Rules first = apply_change("mode: MERCHANT_MODE_PUBLIC");
  const Rules second = apply_change("block_buyers: 5", first);
  RuleHistory history;
  history.add_version(10, first);
  history.add_version(20, second);
  EXPECT_EQ(history.find_rules(9), nullptr);
  history.expire_versions(19);
  EXPECT_EQ(history.find_rules(19), first);
  EXPECT_EQ(history.find_rules(20), second);
  history.expire_versions(30);
  EXPECT_EQ(history.find_rules(19), nullptr);
  EXPECT_EQ(history.find_rules(30), second);
}

}  // namespace
}  // namespace kestrel::visibility
