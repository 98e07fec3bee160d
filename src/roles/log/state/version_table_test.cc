#include "roles/log/state/version_table.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "cluster/record/versions.h"
#include "roles/log/state/deduplication.h"
#include "support/log_writes.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

constexpr TimeMs kStepMs = 600'000;
constexpr TimeMs kWeekMs = kHourMs * 24 * 7;

pb::Write make_delisting(ProductId product_id, std::uint64_t version) {
  pb::Write write = make_listing_write(product_id, false);
  write.add_versions(version);
  return write;
}

bool is_stale(const VersionTable& table, ProductId product_id, std::uint64_t version) {
  return !table.find_stale_items(make_delisting(product_id, version)).value().empty();
}

VersionTable restore_table(const SnapshotPart& write_snapshot) {
  VersionTable table;
  EXPECT_OK(write_snapshot([&](const pb::LogSnapshotBlock& block) {
    table.restore_block(block.version_block());
    return Status();
  }));
  return table;
}

TEST(VersionTableTest, ListedVersionsKeepTheirAgeInAnotherTable) {
  TimeMs time_ms = 0;
  const auto advance_hours = [&](VersionTable& table, int hour_count) {
    for (int step = 0; step < 6 * hour_count; ++step) table.advance_time(time_ms += kStepMs);
  };
  VersionTable source;
  for (const ProductId product_id : {1, 2, 3}) {
    source.add_versions(make_delisting(product_id, 7));
    advance_hours(source, 60);
  }
  const VersionTable::View view = source.get_view();
  EXPECT_THAT(view.list_versions(pb::VERSION_KIND_IMAGES, 0, 9).ids(), testing::IsEmpty());
  EXPECT_THAT(view.list_versions(pb::VERSION_KIND_LISTING, 0, 1).ids(), testing::ElementsAre(2));
  EXPECT_THAT(view.list_versions(pb::VERSION_KIND_LISTING, 3, 9).ids(), testing::ElementsAre(3));

  pb::Write write;
  *write.mutable_import_versions() = view.list_versions(pb::VERSION_KIND_LISTING, 0, 9);
  EXPECT_EQ(VersionTable(1).check_import(write.import_versions()).code(),
            StatusCode::kResourceExhausted);
  VersionTable target(2);
  target.add_versions(write);
  EXPECT_OK(target.check_import(write.import_versions()));
  advance_hours(target, 48);
  EXPECT_TRUE(is_stale(target, 2, 7));
  advance_hours(target, 2);
  EXPECT_FALSE(is_stale(target, 2, 7));
  EXPECT_TRUE(is_stale(target, 3, 7));
}

// Runs for 830 days, in which the stored hours wrap.
TEST(VersionTableTest, MatchesAModelAcrossExpiryAndSnapshots) {
  struct Stored {
    std::uint64_t version;
    TimeMs hour;
  };
  std::map<ProductId, Stored> model;
  VersionTable table;
  std::mt19937_64 random(1);
  for (TimeMs step = 0; step < 40'000; ++step) {
    const TimeMs time_ms = step * 3 * kStepMs;
    table.advance_time(time_ms);
    if (step % 997 == 0) {
      std::erase_if(model, [&](auto& item) { return time_ms / kHourMs - item.second.hour >= 170; });
      const SnapshotPart snapshot = table.capture_snapshot();
      table.add_versions(make_delisting(0, UINT64_MAX));  // Not part of the snapshot.
      if (step > 0) table = restore_table(snapshot);
      if (step == 0) model[0] = {UINT64_MAX, 0};
      ASSERT_EQ(table.get_size(), model.size()) << step;
    }
    pb::Write write;
    std::vector<std::uint32_t> expected_indexes;
    for (std::uint32_t index = 0; index < 4; ++index) {
      const ProductId id = random() % (index < 2 ? 8 : 3000);
      const std::uint64_t version = random() % 100;
      write.mutable_delist_products()->add_ids(id);
      write.add_versions(version);
      const auto stored = model.find(id);
      if (stored != model.end() && time_ms / kHourMs - stored->second.hour < 170 &&
          version <= stored->second.version) {
        expected_indexes.push_back(index);
      } else {
        model[id] = {version, time_ms / kHourMs};
      }
    }
    ASSERT_EQ(table.find_stale_items(write).value(), expected_indexes) << step;
    record::remove_stale_items(expected_indexes, write);
    table.add_versions(write);
  }
}

TEST(VersionTableTest, ClockStepsDoNotShortenTheRetention) {
  VersionTable table;
  table.advance_time(kWeekMs);
  table.add_versions(make_delisting(1, 5));
  table.advance_time(100 * kWeekMs);
  table.advance_time(0);  // A restored cluster.
  TimeMs time_ms = 0;
  while (is_stale(table, 1, 5)) table.advance_time(time_ms += kStepMs);
  EXPECT_GE(time_ms, kWeekMs);
  EXPECT_LE(time_ms, kWeekMs + 2 * kHourMs);
  EXPECT_EQ(table.get_size(), 0);
}

TEST(VersionTableTest, FullTableRefusesNewVersionsUntilOthersExpire) {
  VersionTable table(/*max_count=*/16);
  const auto check_write = [&](const pb::Write& write) {
    return table.find_stale_items(write).status();
  };
  pb::Write upload = make_upload_write(1, 1);
  upload.mutable_upload_images()->set_replaces_product(true);
  upload.add_versions(1);
  for (ProductId id = 0; id < 16; ++id) {
    EXPECT_EQ(check_write(upload).ok(), id < 15);
    ASSERT_OK(check_write(make_delisting(id, 5)));
    table.add_versions(make_delisting(id, 5));
  }
  EXPECT_TRUE(absl::IsResourceExhausted(check_write(make_delisting(16, 5))));
  EXPECT_OK(check_write(make_listing_write(16, false)));
  EXPECT_TRUE(is_stale(table, 0, 5));
  EXPECT_FALSE(is_stale(table, 0, 6));
  for (TimeMs time_ms = 0; time_ms <= kWeekMs + 2 * kHourMs; time_ms += kStepMs)
    table.advance_time(time_ms);
  EXPECT_OK(check_write(make_delisting(16, 5)));
}

TEST(VersionTableTest, VersionsMustMatchTheItems) {
  pb::Write deletion = make_delete_write(1);
  deletion.mutable_delete_images()->add_ids(2);
  pb::Write block = make_mode_write();
  block.mutable_change_visibility()->mutable_changes(0)->add_block_buyers(1);
  for (pb::Write write : {make_upload_write(1, 1), deletion, block, make_delisting(1, 1)}) {
    write.add_versions(1);
    EXPECT_TRUE(absl::IsInvalidArgument(VersionTable().find_stale_items(write).status()));
  }
}

}  // namespace
}  // namespace kestrel::log
