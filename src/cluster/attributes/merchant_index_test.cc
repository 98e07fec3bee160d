#include "cluster/attributes/merchant_index.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>
#include <thread>

#include "support/attribute_writes.h"

namespace kestrel::attributes {
namespace {

constexpr MerchantId kMerchantCount = 150;
constexpr std::array<std::int32_t, 6> kNumbers = {INT32_MIN, -1, 0, 7, 7 + (1 << 16), INT32_MAX};
constexpr std::array<TagIndex, 4> kTags = {0, 7, 8, 255};

// Attribute 0 is an integer, and attribute 3 has tags.
struct ModelMerchant {
  std::optional<std::int32_t> number;
  std::set<TagIndex> tags;
};
using MerchantModel = std::map<MerchantId, ModelMerchant>;

SharedMerchantValues add_changes(const MerchantValues& values,
                                 const std::vector<pb::AttributeChange>& changes,
                                 bool are_imported = false) {
  return values.apply_changes(
      make_attribute_write(pb::ATTRIBUTE_TARGET_MERCHANT, changes).change_merchant_attributes(),
      are_imported);
}

class MerchantIndexTest : public testing::Test {
 protected:
  std::int32_t draw_number() { return kNumbers[random_() % kNumbers.size()]; }

  std::vector<TagIndex> draw_tags() {
    std::vector<TagIndex> tags;
    std::ranges::copy_if(kTags, std::back_inserter(tags), [&](auto) { return random_() % 4 == 0; });
    return tags;
  }

  pb::AttributeChange draw_change(MerchantModel& model) {
    const MerchantId id = random_() % kMerchantCount;
    ModelMerchant& merchant = model[id];
    if (random_() % 2 == 0) {
      const std::vector<TagIndex> tags = draw_tags();
      merchant.tags = {tags.begin(), tags.end()};
      return make_attribute_change(id, {make_tag_value(3, tags)});
    }
    merchant.number = random_() % 5 == 0 ? std::nullopt : std::optional(draw_number());
    return make_attribute_change(
        id, {merchant.number ? make_integer_value(0, *merchant.number) : make_unset_value(0)});
  }

  void check_random_filter(const MerchantIndex& index, LogPosition position, MerchantModel model) {
    pb::AttributeFilter filter;
    pb::RangeCondition range;
    range.set_min(draw_number());
    range.set_max(draw_number());
    if (random_() % 3 == 0) range.add_values(draw_number());
    const bool has_range = random_() % 2 == 0;
    if (has_range) *filter.add_conditions()->mutable_range() = range;
    const std::vector<TagIndex> any = draw_tags();
    const std::vector<TagIndex> all = draw_tags();
    const std::vector<TagIndex> none = draw_tags();
    pb::AttributeCondition& condition = *filter.add_conditions();
    condition.set_attribute(3);
    condition.mutable_tags()->set_any(make_tag_value(3, any).tags());
    condition.mutable_tags()->set_all(make_tag_value(3, all).tags());
    condition.mutable_tags()->set_none(make_tag_value(3, none).tags());

    MerchantFilter merchants = MerchantFilter::make_unrestricted();
    merchants.remove_merchant(0);
    index.apply_filter(position, filter, merchants);
    for (MerchantId id = 0; id <= kMerchantCount; ++id) {
      const auto& [number, tags] = model[id];
      const auto has_tag = [&tags = tags](TagIndex tag) { return tags.contains(tag); };
      const bool is_in_range = number >= range.min() && number <= range.max() &&
                               (range.values().empty() || number == range.values(0));
      ASSERT_EQ(merchants.is_visible(id), id != 0 && (!has_range || is_in_range) &&
                                              (any.empty() || std::ranges::any_of(any, has_tag)) &&
                                              std::ranges::all_of(all, has_tag) &&
                                              std::ranges::none_of(none, has_tag))
          << "position=" << position << " id=" << id << " " << filter.ShortDebugString();
    }
  }

  std::mt19937 random_{1};
};

TEST_F(MerchantIndexTest, MatchesAModelAtEveryRetainedPosition) {
  MerchantIndex index;
  SharedMerchantValues values = std::make_shared<MerchantValues>();
  std::vector<MerchantModel> models;
  MerchantModel model;
  for (LogPosition position = 0; position < 60; ++position) {
    std::vector<pb::AttributeChange> changes;
    while (changes.size() < 10) changes.push_back(draw_change(model));
    values = add_changes(*values, changes);
    models.push_back(model);
    index.add_version(position, values);
    const LogPosition oldest_position = position / 10 * 10;
    index.expire_versions(oldest_position);
    for (LogPosition read_position = oldest_position; read_position <= position; ++read_position)
      check_random_filter(index, read_position, models[read_position]);
  }
}

TEST_F(MerchantIndexTest, ReadIsStableDuringLaterChangesAndEmptyOnceExpired) {
  const SharedMerchantValues first =
      add_changes(MerchantValues(), {make_attribute_change(1, {make_integer_value(0, 0)})});
  MerchantIndex index;
  index.add_version(1, first);
  pb::AttributeFilter filter;
  filter.add_conditions()->mutable_range();
  const auto count_merchants = [&] {
    MerchantFilter merchants = MerchantFilter::make_unrestricted();
    index.apply_filter(1, filter, merchants);
    return merchants.count_merchants();
  };
  std::thread writer([&] {
    SharedMerchantValues values = first;
    for (LogPosition position = 2; position < 200; ++position) {
      values = add_changes(*values, {make_attribute_change(position, {make_integer_value(0, 0)})});
      index.add_version(position, values);
    }
  });
  for (int read = 0; read < 200; ++read) EXPECT_EQ(count_merchants(), 1);
  writer.join();
  EXPECT_EQ(index.find_expiry_position(1 << 20), 0);
  const LogPosition expiry_position = index.find_expiry_position(1000);
  EXPECT_THAT(expiry_position, testing::AllOf(testing::Gt(150), testing::Lt(199)));
  index.expire_versions(expiry_position);
  EXPECT_EQ(index.find_expiry_position(1000), 0);
  EXPECT_EQ(count_merchants(), 0);
}

TEST(MerchantValuesTest, ImportSetsOnlyWhatNoChangeHasNamed) {
  const SharedMerchantValues live =
      add_changes(MerchantValues(),
                  {make_attribute_change(1, {make_integer_value(1, 5), make_unset_value(2)})});
  const SharedMerchantValues values = add_changes(
      *live,
      {make_attribute_change(
          1, {make_integer_value(0, 9), make_integer_value(1, 9), make_integer_value(2, 9)}, 4)},
      /*are_imported=*/true);
  EXPECT_EQ(format_values(values->find_merchant(1)->values()), "0=9 1=5 2=unset");
  EXPECT_EQ(values->find_merchant(1)->version(), 4);
}

TEST(MerchantValuesTest, PagesRecreateTheValues) {
  std::vector<pb::AttributeChange> changes;
  for (MerchantId id = 0; id < 8000; ++id)
    changes.push_back(make_attribute_change(id, {make_integer_value(0, 1)}, id));
  const SharedMerchantValues values = add_changes(MerchantValues(), changes);
  SharedMerchantValues copy = std::make_shared<MerchantValues>();
  int page_count = 0;
  for (std::uint64_t cursor = 0; page_count == 0 || cursor != 0; ++page_count) {
    pb::AttributeChanges page;
    cursor = values->export_page(cursor, page);
    copy = copy->apply_changes(page);
  }
  EXPECT_EQ(page_count, 2);
  EXPECT_EQ(copy->estimate_memory_bytes(), values->estimate_memory_bytes());
  EXPECT_EQ(copy->find_merchant(7999)->SerializeAsString(), changes.back().SerializeAsString());
}

}  // namespace
}  // namespace kestrel::attributes
