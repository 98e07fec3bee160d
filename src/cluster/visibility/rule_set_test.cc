#include "cluster/visibility/rule_set.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <atomic>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "cluster/visibility/filter_resolver.h"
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

bool is_visible(const Rules& rules, BuyerId buyer_id, const std::string& region = "DE") {
  FilterResolver resolver;
  resolver.add_version(0, rules);
  return resolver.resolve_filter(0, buyer_id, region).value().is_visible(1);
}

TEST(RuleSetTest, MerchantWithoutModeIsInvisible) {
  EXPECT_FALSE(is_visible(std::make_shared<RuleSet>(), 5));
  const Rules rules = apply_change("approve_buyers: 5");
  EXPECT_FALSE(is_visible(rules, 5));
  EXPECT_FALSE(rules->has_mode(1));
  EXPECT_TRUE(is_visible(apply_change("mode: MERCHANT_MODE_APPROVED_ONLY", rules), 5));
}

TEST(RuleSetTest, HistoryBeyondItsMemoryLimitExpiresEarly) {
  RuleHistory history(/*max_bytes=*/8 * sizeof(SetWord));
  Rules rules = apply_change("mode: MERCHANT_MODE_PUBLIC");
  history.add_version(0, rules);
  for (LogPosition position = 1; position <= 100; ++position) {
    rules = apply_change("block_buyers: " + std::to_string(position), rules);
    history.add_version(position, rules);
  }
  EXPECT_EQ(history.find_visibility(90, 1, 100, "DE"), std::nullopt);
  EXPECT_EQ(history.find_visibility(98, 1, 99, "DE"), true);
  EXPECT_EQ(history.find_visibility(99, 1, 99, "DE"), false);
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

TEST(RegionTest, KeepsTheNameAndItsOrder) {
  const std::vector<std::string> names = {"A", "A B", "ABCDEFGH", "ABCDEFGHI",
                                          std::string(32, '~')};
  for (std::size_t index = 0; index < names.size(); ++index) {
    EXPECT_EQ(Region(names[index]).get_name(), names[index]);
    EXPECT_TRUE(index == 0 || Region(names[index - 1]) < Region(names[index]));
  }
}

// Applies one change at a time to plain containers.
struct ModelRule {
  pb::MerchantMode mode = pb::MERCHANT_MODE_UNSPECIFIED;
  std::set<BuyerId> approved_ids;
  std::set<BuyerId> blocked_ids;
  std::set<std::string> regions;

  void apply_change(const pb::VisibilityChange& change) {
    if (change.mode() != pb::MERCHANT_MODE_UNSPECIFIED) mode = change.mode();
    if (change.replace()) *this = {mode, {}, {}, {}};
    approved_ids.insert(change.approve_buyers().begin(), change.approve_buyers().end());
    for (const BuyerId id : change.revoke_buyers()) approved_ids.erase(id);
    blocked_ids.insert(change.block_buyers().begin(), change.block_buyers().end());
    for (const BuyerId id : change.unblock_buyers()) blocked_ids.erase(id);
    for (const std::string& region : change.include_regions()) regions.erase(region);
    regions.insert(change.exclude_regions().begin(), change.exclude_regions().end());
  }

  bool is_visible(BuyerId buyer_id, const std::string& region) const {
    if (blocked_ids.contains(buyer_id)) return false;
    if (region.empty() ? !regions.empty() : regions.contains(region)) return false;
    return mode == pb::MERCHANT_MODE_PUBLIC ||
           (mode == pb::MERCHANT_MODE_APPROVED_ONLY && approved_ids.contains(buyer_id));
  }
};

class RandomRulesTest : public testing::Test {
 protected:
  static constexpr MerchantId kMerchantCount = 150;

  // Wraps around, so the IDs include 0 and the largest value.
  BuyerId draw_buyer() { return random_() % 6 - 3; }
  std::string draw_region() {
    return std::array{"DE", "DE1", "LONG PREFIX A", "LONG PREFIX B"}[random_() % 4];
  }

  pb::VisibilityChanges draw_changes() {
    pb::VisibilityChanges changes;
    for (auto count = random_() % (random_() % 4 == 0 ? 400 : 3); count > 0; --count) {
      pb::VisibilityChange& change = *changes.add_changes();
      change.set_merchant_id(random_() % kMerchantCount);
      change.set_mode(static_cast<pb::MerchantMode>(random_() % 4));
      change.set_replace(random_() % 8 == 0);
      for (auto* ids : {change.mutable_approve_buyers(), change.mutable_revoke_buyers(),
                        change.mutable_block_buyers(), change.mutable_unblock_buyers()}) {
        while (random_() % 2 == 0) ids->Add(draw_buyer());
      }
      while (random_() % 3 == 0) change.add_exclude_regions(draw_region());
      while (random_() % 2 == 0) change.add_include_regions(draw_region());
    }
    return changes;
  }

  std::mt19937_64 random_{1};
};

TEST_F(RandomRulesTest, ResolverAndHistoryMatchTheModelAtEveryRetainedPosition) {
  constexpr LogPosition kRetainedCount = 12;
  std::vector<std::map<MerchantId, ModelRule>> models(1);  // By position.
  Rules rules = std::make_shared<RuleSet>();
  FilterResolver resolver;
  RuleHistory history;
  for (LogPosition position = 1; position < 200; ++position) {
    const pb::VisibilityChanges changes = draw_changes();
    rules = rules->apply_changes(changes);
    models.push_back(models.back());
    for (const auto& change : changes.changes()) {
      models.back()[change.merchant_id()].apply_change(change);
    }
    if (position < 2 * kRetainedCount) continue;  // The first version is not empty.
    const LogPosition oldest_position = std::max(position - kRetainedCount, 2 * kRetainedCount);
    resolver.add_version(position, rules);
    resolver.expire_versions(position - kRetainedCount);
    history.add_version(position, rules);
    history.expire_versions(position - kRetainedCount);
    ASSERT_FALSE(resolver.resolve_filter(oldest_position - 1, 0, ""));
    ASSERT_FALSE(history.find_visibility(oldest_position - 1, 0, 0, ""));

    for (LogPosition read_position = oldest_position; read_position <= position; ++read_position) {
      const BuyerId buyer_id = draw_buyer();
      const std::string region = random_() % 4 == 0 ? "" : draw_region();
      const auto filter = resolver.resolve_filter(read_position, buyer_id, region).value();
      for (MerchantId id = 0; id <= kMerchantCount; ++id) {
        const bool is_expected = models[read_position][id].is_visible(buyer_id, region);
        ASSERT_EQ(filter.is_visible(id), is_expected) << read_position << " " << id;
        ASSERT_EQ(history.find_visibility(read_position, id, buyer_id, region), is_expected);
      }
    }
  }
}

TEST(FilterResolverTest, RegionIsExactWhileItsSetBecomesDenseAndSparseAgain) {
  constexpr MerchantId kMerchantCount = 4000;
  FilterResolver resolver;
  Rules rules = std::make_shared<RuleSet>();
  // At position i, one merchant in strides[i] excludes the region.
  const std::vector<MerchantId> strides = {1000, 2, 5, 2000, 1};
  for (LogPosition position = 0; position < strides.size(); ++position) {
    pb::VisibilityChanges changes;
    for (MerchantId id = 0; id < kMerchantCount; ++id) {
      pb::VisibilityChange& change = *changes.add_changes();
      change.set_merchant_id(id);
      change.set_mode(pb::MERCHANT_MODE_PUBLIC);
      id % strides[position] == 0 ? change.add_exclude_regions("DE")
                                  : change.add_include_regions("DE");
    }
    resolver.add_version(position, rules = rules->apply_changes(changes));
    for (LogPosition read_position = 0; read_position <= position; ++read_position) {
      const auto filter = resolver.resolve_filter(read_position, 1, "DE").value();
      for (MerchantId id = 0; id < kMerchantCount; ++id)
        ASSERT_EQ(filter.is_visible(id), id % strides[read_position] != 0) << position << " " << id;
    }
  }
}

TEST(FilterResolverTest, ReadDuringALargeWriteSeesNoneOfIt) {
  constexpr MerchantId kMerchantCount = 100;
  constexpr BuyerId kBuyerCount = 400;
  std::array<pb::VisibilityChanges, 2> writes;  // Revokes and approves every buyer.
  for (MerchantId id = 0; id < kMerchantCount; ++id) {
    pb::VisibilityChange& approval = *writes[1].add_changes();
    approval.set_merchant_id(id);
    approval.set_mode(pb::MERCHANT_MODE_APPROVED_ONLY);
    approval.set_replace(true);
    *writes[0].add_changes() = approval;
    for (BuyerId buyer_id = 0; buyer_id < kBuyerCount; ++buyer_id) {
      approval.add_approve_buyers(buyer_id);
    }
  }
  FilterResolver resolver;
  Rules rules = std::make_shared<RuleSet>();
  resolver.add_version(0, rules);
  std::atomic<LogPosition> applied_position = 0;
  const std::jthread writer([&] {
    for (LogPosition position = 1; position <= 20; ++position) {
      resolver.add_version(position, rules = rules->apply_changes(writes[position % 2]));
      applied_position = position;
    }
  });
  for (LogPosition position = 0, read_count = 0; position < 20; ++read_count) {
    position = applied_position;
    const auto filter = resolver.resolve_filter(position, read_count % kBuyerCount, "").value();
    ASSERT_EQ(filter.count_merchants(), position % 2 * kMerchantCount);
  }
}

TEST(RuleSetTest, PagesRecreateManyMerchantsAndLongLists) {
  pb::VisibilityChanges changes;
  for (MerchantId id = 0; id < 25'000; ++id) {
    pb::VisibilityChange& change = *changes.add_changes();
    change.set_merchant_id(id);
    change.set_mode(static_cast<pb::MerchantMode>(id % 4));
    // The lists of merchant 0 end exactly with a page.
    const std::size_t list_size = id == 0 ? 125'000 : id == 7 ? 150'000 : id % 3;
    for (BuyerId index = 0; index < list_size; ++index) {
      change.add_approve_buyers(2 * index);
      change.add_block_buyers(3 * index);
      if (id > 0) change.add_exclude_regions(std::to_string(index));
    }
  }
  const Rules rules = RuleSet().apply_changes(changes);
  Rules copy = std::make_shared<RuleSet>();
  std::uint64_t cursor = 0;
  do {
    pb::VisibilityChanges page;
    cursor = rules->export_page(cursor, page);
    EXPECT_LT(page.ByteSizeLong(), 3 << 20);
    copy = copy->apply_changes(page);
  } while (cursor != 0);
  EXPECT_EQ(copy->get_entries().get_size(), 25'000);
  EXPECT_THAT(compute_difference(*rules, *copy), testing::IsEmpty());
  EXPECT_EQ(copy->find_rule(7)->excluded_regions.get_size(), 150'000);
  EXPECT_EQ(copy->find_rule(3)->mode, pb::MERCHANT_MODE_SUSPENDED);
}

}  // namespace
}  // namespace kestrel::visibility
