#include "index/columns/attribute_store.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/file.h"
#include "index/columns/attribute_matcher.h"
#include "index/columns/store_file.h"

namespace kestrel::columns {
namespace {

constexpr std::uint8_t kPrice = 0;
constexpr std::uint8_t kStock = 3;
constexpr std::uint8_t kColors = 31;

AttributeWord make_price(std::int32_t value) {
  return {kPrice, AttributeKind::kInteger, 0, static_cast<std::uint32_t>(value)};
}

class RandomAttributes {
 public:
  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  std::int32_t draw_integer() {
    constexpr std::array<std::int32_t, 6> kEdges = {INT32_MIN, INT32_MAX, -1, 0, 255, 256};
    if (draw_below(4) == 0) return kEdges[draw_below(kEdges.size())];
    return static_cast<std::int32_t>(draw_below(600)) - 100;
  }

  TagSet draw_tags(std::uint32_t max_count) {
    constexpr std::array<std::uint32_t, 6> kTags = {0, 1, 31, 32, 70, 255};
    TagSet tags{};
    for (std::uint32_t count = draw_below(max_count + 1); count > 0; --count) {
      const std::uint32_t tag = kTags[draw_below(kTags.size())];
      tags[tag / kTagsPerWord] |= 1U << tag % kTagsPerWord;
    }
    return tags;
  }

  AttributeValues draw_change() {
    AttributeValues words;
    for (const std::uint8_t attribute : {kPrice, kStock, kColors}) {
      const std::uint32_t choice = draw_below(4);
      if (choice == 0) words.push_back({attribute, AttributeKind::kUnset});
      if (choice <= 1) continue;
      if (attribute == kPrice) words.push_back(make_price(draw_integer()));
      if (attribute == kStock) words.push_back({kStock, AttributeKind::kBoolean, 0, choice - 2});
      if (attribute != kColors) continue;
      for (std::uint16_t index = 0; const std::uint32_t bits : draw_tags(4)) {
        if (bits != 0) words.push_back({kColors, AttributeKind::kTags, index, bits});
        ++index;
      }
    }
    return words;
  }

  std::vector<Condition> draw_conditions() {
    std::vector<Condition> conditions;
    if (draw_below(3) != 0) {
      Condition& price = conditions.emplace_back(Condition{.attribute = kPrice});
      if (draw_below(2) == 0) price.min = draw_integer();
      if (draw_below(2) == 0) price.max = draw_integer();
      price.values.resize(draw_below(2) * draw_below(20));
      std::ranges::generate(price.values, [&] { return draw_integer(); });
      std::ranges::sort(price.values);
    }
    if (const auto choice = static_cast<std::int32_t>(draw_below(5)); choice < 2)
      conditions.push_back({.attribute = kStock, .min = choice, .max = choice});
    if (draw_below(2) == 0) {
      conditions.push_back({.attribute = draw_below(10) == 0 ? 7U : kColors,
                            .tests_tags = true,
                            .any_tags = draw_tags(2),
                            .all_tags = draw_tags(1),
                            .excluded_tags = draw_tags(1)});
    }
    return conditions;
  }

 private:
  std::mt19937 random_{7};
};

TEST(AttributeStoreTest, MatchesAReferenceAtEveryPosition) {
  constexpr std::uint32_t kRowCount = 700;
  RandomAttributes random;
  AttributeStore store(kRowCount);
  std::vector<std::uint32_t> products;
  std::vector<std::vector<AttributeValues>> values_by_position(1);
  for (LogPosition position = 1; position <= 30; ++position) {
    std::vector<AttributeValues> values = values_by_position.back();
    for (int count = 0; count < 20; ++count) {
      const bool continues_product = !products.empty() && random.draw_below(3) != 0;
      products.push_back(continues_product ? products.back() : random.draw_below(100));
      values.push_back(continues_product && random.draw_below(4) != 0
                           ? values.back()
                           : apply_attribute_change({}, random.draw_change()));
      store.append_row(continues_product, values.back());
    }
    for (const std::uint32_t product : {random.draw_below(100), products.back()}) {
      const AttributeValues change = random.draw_change();
      for (std::uint32_t row = 0; row < products.size(); ++row) {
        if (products[row] != product) continue;
        values[row] = apply_attribute_change(values[row], change);
        store.change_rows({&row, 1}, change, position);
      }
    }
    values_by_position.push_back(std::move(values));
  }
  values_by_position.back().resize(kRowCount);  // The store does not cover these rows.
  for (LogPosition position = 1; position <= 30; ++position) {
    store.expire_history(position);
    const std::vector<AttributeValues>& values = values_by_position[position];
    for (std::uint32_t row = 0; row < values.size(); ++row)
      ASSERT_EQ(store.get_values(row, position), values[row]) << position << " " << row;
    AttributeStore loaded(kRowCount);
    ASSERT_TRUE(load_store(encode_store(store, position), loaded).ok());
    for (std::uint32_t row = 0; row < values.size(); ++row)
      ASSERT_EQ(loaded.get_values(row, 0), values[row]) << position << " " << row;
    for (int count = 0; count < 30; ++count) {
      const std::vector<Condition> conditions = random.draw_conditions();
      const AttributeMatcher matcher(&store, conditions, position);
      const std::uint32_t begin = random.draw_below(values.size());
      const RowRange range{begin, begin + random.draw_below(values.size() - begin + 1)};
      std::vector<std::uint32_t> expected;
      for (std::uint32_t row = range.begin; row < range.end; ++row) {
        const bool is_match = satisfies_conditions(values[row], conditions);
        ASSERT_EQ(matcher.matches_row(row), is_match) << position << " " << row;
        if (is_match) expected.push_back(row);
      }
      std::vector<std::uint32_t> listed;
      matcher.append_rows(range, listed);
      ASSERT_EQ(listed, expected) << position;
    }
  }
}

TEST(AttributeStoreTest, MatchesTheGoldenFileAndDetectsEveryDamage) {
  const AttributeValues first = {make_price(-3), {kStock, AttributeKind::kBoolean, 0, 1}};
  const AttributeValues second = {make_price(2), {kColors, AttributeKind::kTags, 7, 1U << 31}};
  AttributeStore store(3);
  store.append_row(false, first);
  store.append_row(true, first);
  store.append_row(false, second);
  std::string bytes = read_file(KESTREL_TEST_DATA "/attribute_file_v1.bin").value();
  EXPECT_EQ(encode_store(store, 0), bytes);

  AttributeStore loaded(3);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string corrupt_bytes = bytes;
    corrupt_bytes[offset] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(load_store(corrupt_bytes, loaded))) << offset;
    EXPECT_TRUE(absl::IsDataLoss(load_store(bytes.substr(0, offset), loaded))) << offset;
  }
  ASSERT_TRUE(load_store(bytes, loaded).ok());
  EXPECT_EQ(loaded.get_values(1, 0), first);
  EXPECT_EQ(loaded.get_values(2, 0), second);
  AttributeStore smaller(2);
  EXPECT_TRUE(absl::IsDataLoss(load_store(bytes, smaller)));
  bytes[16] = 99;
  bytes.replace(8, 8, view_object_bytes(compute_checksum(bytes.substr(16))));
  EXPECT_TRUE(absl::IsUnimplemented(load_store(bytes, loaded)));
}

TEST(AttributeStoreTest, ReadersSeeTheirPositionDuringChanges) {
  constexpr LogPosition kLastPosition = 3000;
  AttributeStore store(100);
  for (int row = 0; row < 100; ++row) store.append_row(false, {{make_price(0)}});
  std::atomic<LogPosition> applied_position = 0;
  const auto get_price = [](LogPosition position) {
    return static_cast<std::int32_t>(position * position * (position % 2 == 0 ? 1 : -1));
  };
  const std::jthread writer([&] {
    for (LogPosition position = 1; position <= kLastPosition; ++position) {
      store.change_rows({{70}}, {{make_price(get_price(position))}}, position);
      applied_position = position;
    }
  });
  for (LogPosition position = 0; position < kLastPosition;) {
    position = applied_position;
    const Condition condition{.min = get_price(position), .max = get_price(position)};
    ASSERT_TRUE(AttributeMatcher(&store, {&condition, 1}, position).matches_row(70));
    ASSERT_EQ(store.get_values(70, position), AttributeValues{make_price(get_price(position))});
  }
}

TEST(AttributeStoreTest, TakesLittleMemoryAndEstimatesShares) {
  constexpr std::uint32_t kProductCount = 40'000;
  constexpr std::uint32_t kRowCount = 4 * kProductCount;
  RandomAttributes random;
  AttributeStore store(kRowCount);
  EXPECT_EQ(store.get_memory_bytes(), 0);
  for (std::uint32_t product = 0; product < kProductCount; ++product) {
    const AttributeValues values = {make_price(static_cast<int>(random.draw_below(1'000'000))),
                                    {1, AttributeKind::kInteger, 0, random.draw_below(10'000)},
                                    {kStock, AttributeKind::kBoolean, 0, product % 2},
                                    {kColors, AttributeKind::kTags, 0, 1U << product % 16}};
    for (int photo = 0; photo < 4; ++photo) store.append_row(photo > 0, values);
  }
  const std::uint64_t memory_bytes = store.get_memory_bytes();
  EXPECT_LT(memory_bytes, 9 * kProductCount);
  for (const float share : {0.5F, 0.05F, 0.002F}) {
    const Condition condition{.max = static_cast<std::int32_t>(share * 1'000'000)};
    const AttributeMatcher matcher(&store, {&condition, 1}, 0);
    EXPECT_NEAR(matcher.estimate_share({0, kRowCount}), share, share / 2);
  }

  const RowRange remaining{kRowCount / 4 * 3 + 1, kRowCount};
  const Condition condition{.attribute = kStock, .min = 1};
  std::vector<std::uint32_t> expected;
  AttributeMatcher(&store, {&condition, 1}, 0).append_rows(remaining, expected);
  store.release_rows(remaining.begin);
  EXPECT_LT(store.get_memory_bytes(), memory_bytes / 3);
  // A search can still hold a hit of an evicted row.
  EXPECT_LE(store.get_values(0, 0).size(), 4);
  std::vector<std::uint32_t> listed;
  AttributeMatcher(&store, {&condition, 1}, 0).append_rows(remaining, listed);
  EXPECT_EQ(listed, expected);
}

}  // namespace
}  // namespace kestrel::columns
