// Attribute writes in the state machine. The fixture reloads a snapshot before each command.
#include <gmock/gmock.h>

#include "base/file.h"
#include "cluster/manifest/feature_level.h"
#include "support/attribute_writes.h"
#include "support/versioned_log.h"

namespace kestrel::log {
namespace {

using attributes::format_values;
using attributes::make_attribute_change;
using attributes::make_attribute_write;
using attributes::make_declaration;
using attributes::make_integer_value;
using attributes::make_unset_value;
using testing::ElementsAre;

constexpr attributes::AttributeIndex kPrice = 0;
constexpr attributes::AttributeIndex kStock = 1;
constexpr attributes::AttributeIndex kRating = 2;
constexpr attributes::AttributeIndex kCountries = 3;

class AttributeWriteTest : public VersionedLogTest {
 protected:
  AttributeWriteTest() : VersionedLogTest(manifest::kAttributeLevel, /*max_version_count=*/16) {
    save_write(make_declaration("price", pb::ATTRIBUTE_TYPE_INTEGER), {});
    save_write(make_declaration("stock", pb::ATTRIBUTE_TYPE_INTEGER), {});
    save_write(
        make_declaration("rating", pb::ATTRIBUTE_TYPE_INTEGER, pb::ATTRIBUTE_TARGET_MERCHANT), {});
    save_write(
        make_declaration("countries", pb::ATTRIBUTE_TYPE_TAGS, pb::ATTRIBUTE_TARGET_MERCHANT), {});
  }

  pb::AppendResponse change_product(ProductId id, const pb::AttributeValue& value,
                                    std::optional<std::uint64_t> version) {
    return apply_write(make_attribute_write(pb::ATTRIBUTE_TARGET_PRODUCT,
                                            {make_attribute_change(id, {value}, version)}),
                       {});
  }

  // Returns the values of the record's last image.
  std::string replace_product(ProductId id, std::uint64_t version) {
    pb::Write write = make_replacement(id, 2);
    for (int index = 0; index < 2; ++index) {
      pb::AttributeValues& list = *write.mutable_upload_images()->add_attributes();
      *list.add_values() = make_integer_value(kPrice, 100);
      *list.add_values() = make_integer_value(kStock, 5);
    }
    return format_values(
        save_write(write, {version}).upload_images().attributes().rbegin()->values());
  }

  static pb::Write make_rating_write(std::int32_t rating, std::optional<std::uint64_t> version,
                                     MerchantId id = 1) {
    return make_attribute_write(
        pb::ATTRIBUTE_TARGET_MERCHANT,
        {make_attribute_change(id, {make_integer_value(kRating, rating)}, version)});
  }
};

TEST_F(AttributeWriteTest, StaleChangesAreOmittedAndOthersApply) {
  for (const auto target : {pb::ATTRIBUTE_TARGET_PRODUCT, pb::ATTRIBUTE_TARGET_MERCHANT}) {
    const auto make_change = [&](std::uint64_t id, std::optional<std::uint64_t> version) {
      const auto attribute = target == pb::ATTRIBUTE_TARGET_PRODUCT ? kPrice : kRating;
      return make_attribute_change(id, {make_integer_value(attribute, 1)}, version);
    };
    save_write(make_attribute_write(target, {make_change(1, 5), make_change(2, 0)}), {});
    const pb::Write write =
        make_attribute_write(target, {make_change(1, 5), make_change(1, {}), make_change(1, 7),
                                      make_change(1, 6), make_change(2, 0), make_change(3, 0)});
    const std::string key_hash(16, static_cast<char>(target));
    const pb::AppendResponse response = apply_write(write, {}, key_hash);
    EXPECT_THAT(response.stale_indexes(), ElementsAre(0, 3, 4));
    EXPECT_EQ(records_.back().last_position() - records_.back().first_position(), 2);
    EXPECT_THAT(apply_write(write, {}, key_hash).stale_indexes(), ElementsAre(0, 3, 4));
    EXPECT_EQ(records_.back().last_position(), response.last_position());
    EXPECT_TRUE(
        apply_write(make_attribute_write(target, {make_change(1, 7)}), {}).are_all_items_stale());
  }
}

TEST_F(AttributeWriteTest, LateReplacementKeepsOnlyTheNewerValues) {
  change_product(1, make_unset_value(kStock), 12);
  change_product(1, make_integer_value(kPrice, 90), 14);
  EXPECT_EQ(replace_product(1, 11), "0=90");
  EXPECT_EQ(replace_product(1, 12), "0=90 1=5");
  change_product(1, make_integer_value(kPrice, 80), {});
  EXPECT_EQ(replace_product(1, 13), "0=80 1=5");
  EXPECT_EQ(replace_product(1, 14), "0=100 1=5");
}

TEST_F(AttributeWriteTest, LateReplacementWithoutAttributesGetsTheNewerValues) {
  change_product(1, make_integer_value(kPrice, 90), 14);
  save_write(make_delete_write(2), {12});
  const pb::ImageUpload upload = save_write(make_replacement(1, 3), {11}).upload_images();
  ASSERT_EQ(upload.attributes_size(), 2);
  EXPECT_EQ(format_values(upload.attributes(1).values()), "0=90");
}

TEST_F(AttributeWriteTest, ChangeUpToTheVersionOfAReplacementIsStale) {
  replace_product(1, 10);
  EXPECT_TRUE(change_product(1, make_integer_value(kPrice, 1), 10).are_all_items_stale());
  EXPECT_FALSE(change_product(1, make_integer_value(kPrice, 1), 11).are_all_items_stale());
}

TEST_F(AttributeWriteTest, ChangesLeaveTheVersionTableToUploads) {
  for (ProductId id = 100; id < 140; ++id) change_product(id, make_integer_value(kPrice, 1), 5);
  EXPECT_EQ(machine_.get_summary().version_count, 0);
  EXPECT_EQ(replace_product(1, 1), "0=100 1=5");
}

TEST_F(AttributeWriteTest, ProductVersionsLastSevenDaysAndMerchantVersionsForGood) {
  change_product(1, make_integer_value(kPrice, 1), 5);
  save_write(make_rating_write(1, 5), {});
  time_ms_ += 1000 * 3'600'000LL;  // A corrected clock.
  reloads_snapshots_ = false;
  advance_hours(7 * 24);
  reloads_snapshots_ = true;
  EXPECT_TRUE(change_product(1, make_integer_value(kPrice, 1), 4).are_all_items_stale());
  advance_hours(3);
  EXPECT_EQ(machine_.get_summary().attribute_version_bytes, 0);
  EXPECT_TRUE(apply_write(make_rating_write(1, 4), {}).are_all_items_stale());
}

TEST_F(AttributeWriteTest, RejectedWriteAddsNoTag) {
  const auto make_tag_write = [](const std::string& tag) {
    pb::Write write = make_attribute_write(
        pb::ATTRIBUTE_TARGET_MERCHANT,
        {make_attribute_change(1, {attributes::make_tag_value(kCountries, {0})})});
    write.add_new_tags()->set_attribute(kCountries);
    write.mutable_new_tags(0)->set_name(tag);
    return write;
  };
  pb::Write upload = make_upload_write(1, 1);
  upload.mutable_upload_images()->set_merchant_ids(0, kTestMerchantId + 1);
  *upload.mutable_new_tags() = make_tag_write("CN").new_tags();
  EXPECT_EQ(apply_write(upload, {}).outcome(), pb::APPEND_OUTCOME_MERCHANT_WITHOUT_MODE);
  save_write(make_tag_write("TR"), {});
  const pb::AppendResponse response = apply_write(make_tag_write("DE"), {});
  EXPECT_EQ(response.outcome(), pb::APPEND_OUTCOME_SCHEMA_OUTDATED);
  EXPECT_EQ(response.last_position(), records_.back().last_position());
  EXPECT_THAT(machine_.get_summary().state.schema->get_attribute(kCountries).tags(),
              ElementsAre("TR"));
  EXPECT_EQ(apply_write(make_declaration("price", pb::ATTRIBUTE_TYPE_TAGS), {}).outcome(),
            pb::APPEND_OUTCOME_SCHEMA_CONFLICT);
}

TEST_F(AttributeWriteTest, RestoresGoldenSnapshotBlock) {
  const Path path = Path(KESTREL_TEST_DATA) / "log-state-attributes-v1.bin";
  std::optional<std::string> block = read_file(path).value();
  LogStateMachine machine;
  ASSERT_OK(machine.restore_snapshot(1, [&] { return std::exchange(block, std::nullopt); }));
  const LogState state = machine.get_summary().state;
  EXPECT_EQ(state.schema->find_attribute("countries"), kCountries);
  EXPECT_EQ(format_values(state.merchant_values->find_merchant(1)->values()), "2=4");
  EXPECT_EQ(state.merchant_values->find_merchant(1)->version(), 9);

  pb::LogSnapshotBlock parsed;
  ASSERT_TRUE(parsed.ParseFromString(read_file(path).value()));
  AttributeVersions versions;
  versions.restore_block(parsed.attribute_versions());
  EXPECT_EQ(versions.find_version(1), 300);
  EXPECT_EQ(format_values(versions.list_newer_values(1, 11)), "0=-90 1=unset");
  EXPECT_EQ(format_values(versions.list_newer_values(1, 12)), "0=-90");
}

TEST(AttributeVersionsTest, FullTableDropsTheOldestChanges) {
  constexpr std::size_t kMaxBytes = 32 << 10;
  AttributeVersions versions(kMaxBytes);
  AttributeVersions restored(kMaxBytes);
  for (ProductId id = 0; id < 3000; ++id) {
    if (id == 2500) {
      ASSERT_OK(versions.capture_snapshot()([&](const pb::LogSnapshotBlock& block) {
        restored.restore_block(block.attribute_versions());
        return Status();
      }));
    }
    const pb::AttributeChange change =
        make_attribute_change(id, {make_integer_value(kPrice, 990)}, id + 1);
    versions.add_change(change, {});
    if (id >= 2500) restored.add_change(change, {});
    ASSERT_LE(versions.get_memory_bytes(), kMaxBytes);
  }
  EXPECT_EQ(versions.find_version(2000), std::nullopt);
  EXPECT_EQ(versions.find_version(2200), 2201);
  for (ProductId id = 0; id < 3000; ++id)
    ASSERT_EQ(restored.find_version(id), versions.find_version(id)) << id;
}

}  // namespace
}  // namespace kestrel::log
