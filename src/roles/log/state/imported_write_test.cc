// Compares the log with a model that applies the import first, and then every other write.
#include <gmock/gmock.h>

#include <random>

#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/update.h"
#include "cluster/record/decoding.h"
#include "cluster/visibility/filter_resolver.h"
#include "cluster/visibility/rule_history.h"
#include "roles/log/state/log_state_machine.h"
#include "support/attribute_writes.h"
#include "support/log_writes.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

constexpr std::uint64_t kIdCount = 6;

struct Catalog {
  std::shared_ptr<const visibility::RuleSet> rules = std::make_shared<visibility::RuleSet>();
  std::set<ProductId> delisted_ids;

  void apply_write(const pb::Write& write) {
    rules = rules->apply_changes(write.change_visibility());
    for (const ProductId id : write.delist_products().ids()) delisted_ids.insert(id);
    for (const ProductId id : write.relist_products().ids()) delisted_ids.erase(id);
  }
};

std::string format_rules(const visibility::RuleSet& rules) {
  pb::VisibilityChanges page;
  rules.export_page(0, page);
  return page.ShortDebugString();
}

class LogFixture {
 public:
  explicit LogFixture(std::uint32_t seed = 0) : random(seed) {
    replace_machine();
    pb::Manifest first = manifest::make_initial_manifest();
    first.set_upload_limit(1'000'000);
    first.set_feature_level(manifest::kImportLevel);
    manifest::reserve_import_positions(first);
    update_manifest([&](pb::Manifest& next) { next = first; });
    apply_live_write(make_mode_write());
  }

  pb::AppendOutcome apply_write(const pb::Write& write) {
    pb::LogCommand command;
    command.mutable_identity()->set_request_id(std::to_string(entries.size()));
    command.mutable_identity()->set_deadline_ms(1000);
    command.mutable_identity()->set_deadline_entry_index(entries.size() + 10);
    *command.mutable_write() = write;
    entries.push_back({entries.size() + 1, 1, command.SerializeAsString()});
    pb::AppendResponse response;
    response.ParseFromString(machine->apply_entry(entries.back()));
    return response.outcome();
  }

  void apply_live_write(const pb::Write& write) {
    ASSERT_EQ(apply_write(write), pb::APPEND_OUTCOME_ACCEPTED);
    live_writes.push_back(write);
  }

  void update_manifest(const std::function<void(pb::Manifest&)>& edit) {
    pb::Manifest next = *follower.manifest;
    edit(next);
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(*follower.manifest, next);
    ASSERT_EQ(apply_write(write), pb::APPEND_OUTCOME_ACCEPTED);
  }

  std::uint64_t start_import() {
    update_manifest([](pb::Manifest& next) {
      pb::PendingImport& pending = *next.mutable_pending_import();
      pending.set_id(manifest::add_job(next, pb::JOB_KIND_IMPORT, 0).id());
      pending.set_first_position(next.reserved_position_count());
      pending.set_last_position(next.reserved_position_count());
    });
    return follower.manifest->pending_import().id();
  }

  void finish_import(bool commits) {
    update_manifest([&](pb::Manifest& next) {
      if (commits) next.set_import_id(next.pending_import().id());
      next.clear_pending_import();
      next.clear_jobs();
    });
  }

  // A change adds items only if it is imported. An imported mode depends only on its merchant.
  pb::Write draw_write(bool is_imported) {
    const auto draw_id = [&] { return random() % kIdCount; };
    if (random() % 3 == 0) return make_listing_write(draw_id(), !is_imported && random() % 2 == 0);
    pb::Write write;
    pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
    change.set_merchant_id(draw_id());
    if (random() % 4 == 0) {
      change.set_mode(
          static_cast<pb::MerchantMode>(1 + (is_imported ? change.merchant_id() : random()) % 3));
    }
    change.set_replace(!is_imported && random() % 20 == 0);
    for (int count = is_imported ? 4 : 1; count > 0; --count) {
      const std::string region = fmt::format("R{}", draw_id());
      const std::array<std::function<void()>, 6> add_item = {[&] { change.add_approve_buyers(draw_id()); },
                                                             [&] { change.add_block_buyers(draw_id()); },
                                                             [&] { change.add_exclude_regions(region); },
                                                             [&] { change.add_revoke_buyers(draw_id()); },
                                                             [&] { change.add_unblock_buyers(draw_id()); },
                                                             [&] { change.add_include_regions(region); }};
      add_item[random() % (is_imported ? 3 : 6)]();
    }
    return write;
  }

  void replace_machine() {
    machine = std::make_unique<LogStateMachine>([this](std::span<pb::Record> added, LogPosition) {
      for (const pb::Record& record : added) {
        ASSERT_OK(follower.apply_record(records.emplace_back(record)));
        resolver.add_version(follower.position, follower.rules, follower.staged_rules);
        history.add_version(follower.position, follower.rules, follower.staged_rules);
        rules_by_position[follower.position] = follower.rules;
      }
    });
  }

  void restart_machine() {
    std::deque<std::optional<std::string>> blocks;
    ASSERT_OK(machine->capture_snapshot()([&](std::string_view block) {
      blocks.emplace_back(block);
      return Status();
    }));
    blocks.emplace_back();
    replace_machine();
    std::size_t block_index = 0;
    ASSERT_OK(machine->restore_snapshot(entries.size(), [&] { return blocks[block_index++]; }));
  }

  Catalog compute_catalog(std::span<const pb::Write> imported_writes) const {
    Catalog catalog;
    for (const pb::Write& write : imported_writes) catalog.apply_write(write);
    for (const pb::Write& write : live_writes) catalog.apply_write(write);
    return catalog;
  }

  // `staged` is the catalog if the import with `import_id` commits.
  void expect_catalog(const Catalog& live, const Catalog& staged, std::uint64_t import_id) {
    EXPECT_EQ(format_rules(*follower.rules), format_rules(*live.rules));
    if (random() % 4 == 0) {
      EXPECT_EQ(format_rules(*machine->compute_state().rules), format_rules(*live.rules));
    }
    ASSERT_EQ(apply_write(make_upload_write(0, kIdCount)), pb::APPEND_OUTCOME_ACCEPTED);
    std::vector<ImageRow> rows = record::decode_rows(records.back()).value().rows;
    for (const Catalog* catalog : {&live, &staged}) {
      for (const ImageRow& row : rows) {
        EXPECT_EQ(row.is_delisted, catalog->delisted_ids.contains(row.product_id));
      }
      record::apply_staged_delistings(records.back(), import_id, rows);
    }
  }

  void run_import(bool commits) {
    const std::uint64_t import_id = start_import();
    std::vector<pb::Write> imported_writes;
    for (int step = 0; step < 40; ++step) {
      if (random() % 2 == 0) {
        apply_live_write(draw_write(false));
      } else {
        pb::Write& write = imported_writes.emplace_back(draw_write(true));
        write.mutable_import_origin()->set_import_id(import_id);
        write.mutable_import_origin()->set_checked_position(manifest::kReservedPositionCount + 1);
        ASSERT_EQ(apply_write(write), pb::APPEND_OUTCOME_ACCEPTED);
      }
      if (random() % 10 == 0) restart_machine();
      expect_catalog(compute_catalog({}), compute_catalog(imported_writes), import_id);
    }
    machine->compute_state();
    finish_import(commits);
    EXPECT_EQ(follower.manifest->import_commit_position(), commits ? follower.position : 0);
    if (!commits) imported_writes.clear();
    for (int step = 0; step < 5; ++step) {
      expect_catalog(compute_catalog(imported_writes), compute_catalog(imported_writes), 0);
      apply_live_write(draw_write(false));
    }
    EXPECT_EQ(format_rules(*machine->compute_state().rules), format_rules(*follower.rules));
  }

  void expect_visibility_at_every_position() const {
    for (const auto& [position, rules] : rules_by_position) {
      visibility::RuleHistory expected;
      expected.add_version(position, rules);
      for (BuyerId buyer_id = 0; buyer_id < kIdCount; ++buyer_id) {
        const MerchantFilter filter = resolver.resolve_filter(position, buyer_id, "R1").value();
        for (MerchantId id = 0; id < kIdCount; ++id) {
          const std::optional<bool> is_visible =
              expected.find_visibility(position, id, buyer_id, "R1");
          ASSERT_EQ(history.find_visibility(position, id, buyer_id, "R1"), is_visible);
          ASSERT_EQ(filter.is_visible(id), is_visible);
        }
      }
    }
  }

  void expect_derivable_records() const {
    const auto block = machine->get_index().find_block_by_position(1);
    const auto derived =
        derive_records(*block, std::span(entries).first(block->last_entry_index()));
    ASSERT_OK(derived);
    ASSERT_EQ(derived->size(), records.size());
    for (std::size_t index = 0; index < records.size(); ++index) {
      ASSERT_EQ((*derived)[index].SerializeAsString(), records[index].SerializeAsString());
    }
  }

  std::mt19937 random;
  std::unique_ptr<LogStateMachine> machine;
  std::vector<replica::CommittedEntry> entries;
  std::vector<pb::Record> records;
  std::vector<pb::Write> live_writes;
  LogState follower;
  visibility::FilterResolver resolver;
  visibility::RuleHistory history;
  std::map<LogPosition, std::shared_ptr<const visibility::RuleSet>> rules_by_position;
};

TEST(ImportedWriteTest, ImportIsOlderThanEveryWriteAndAppliesAtItsCommitOrNever) {
  for (std::uint32_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LogFixture log(seed);
    for (int step = 0; step < 10; ++step) log.apply_live_write(log.draw_write(false));
    log.run_import(/*commits=*/false);
    log.run_import(/*commits=*/true);
    log.expect_visibility_at_every_position();
    log.expect_derivable_records();
  }
}

TEST(ImportedWriteTest, WriteThatWasCheckedBeforeTheWindowIsRejected) {
  LogFixture log;
  pb::Write delisting = make_listing_write(1, false);
  delisting.mutable_import_origin()->set_checked_position(log.follower.position);
  log.apply_live_write(make_listing_write(1, true));
  const LogPosition relisted_position = log.follower.position;
  EXPECT_EQ(log.apply_write(delisting), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_EQ(log.follower.position, relisted_position);

  pb::Write relisting;
  for (std::size_t index = 0; index < OverrideWindow::kMaxBytes / 3; ++index) {
    relisting.mutable_relist_products()->add_ids(100'000 + index);
  }
  log.apply_live_write(relisting);
  log.restart_machine();
  EXPECT_EQ(log.apply_write(delisting), pb::APPEND_OUTCOME_IMPORT_OUTDATED);
  delisting.mutable_import_origin()->set_checked_position(log.follower.position);
  EXPECT_EQ(log.apply_write(delisting), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_TRUE(log.machine->get_summary().delisted_products.contains(1));
}

TEST(ImportedWriteTest, UploadIsRejectedIfAnUncheckedWriteOverridesARow) {
  std::vector<pb::Write> writes(3);
  writes[0].mutable_delete_images()->add_ids(2);
  writes[1].mutable_delete_products()->add_ids(2);
  writes[2].mutable_delete_merchants()->add_ids(kTestMerchantId);
  writes.push_back(make_upload_write(2, 1));
  writes.emplace_back(make_upload_write(2, 1)).mutable_import_origin()->set_start_position(6);
  pb::ImageUpload& upload = *writes.emplace_back(make_upload_write(9, 1)).mutable_upload_images();
  upload.set_replaces_product(true);
  upload.set_product_ids(0, 2);
  for (pb::Write& write : writes) {
    LogFixture log;
    log.update_manifest([](auto& next) { next.set_feature_level(manifest::kImportConflictLevel); });
    pb::Write imported = make_upload_write(1, 3);
    imported.mutable_import_origin()->set_start_position(5);
    for (pb::Write* item : {&imported, &write}) {
      if (!item->has_import_origin()) continue;
      item->mutable_import_origin()->set_checked_position(log.follower.position);
    }
    log.apply_live_write(write);
    log.restart_machine();
    EXPECT_EQ(log.apply_write(imported), pb::APPEND_OUTCOME_IMPORT_OUTDATED);
    imported.mutable_import_origin()->set_checked_position(log.follower.position);
    log.apply_live_write(make_delete_write(4));
    EXPECT_EQ(log.apply_write(imported), pb::APPEND_OUTCOME_ACCEPTED);
  }
}

TEST(ImportedWriteTest, UploadIsRejectedIfAnUncheckedWriteChangesItsAttributes) {
  using namespace attributes;
  LogFixture log;
  log.update_manifest([](auto& next) { next.set_feature_level(manifest::kAttributeLevel); });
  log.apply_live_write(
      make_declaration("price", pb::ATTRIBUTE_TYPE_INTEGER, pb::ATTRIBUTE_TARGET_PRODUCT));
  const auto change_price = [&](ProductId id) {
    log.apply_live_write(make_attribute_write(
        pb::ATTRIBUTE_TARGET_PRODUCT,
        {make_attribute_change(id, {make_integer_value(0, 5)}, std::nullopt)}));
  };
  pb::Write imported = make_upload_write(1, 3);
  imported.mutable_import_origin()->set_checked_position(log.follower.position);
  change_price(2);
  log.restart_machine();
  EXPECT_EQ(log.apply_write(imported), pb::APPEND_OUTCOME_IMPORT_OUTDATED);
  imported.mutable_import_origin()->set_checked_position(log.follower.position);
  change_price(4);
  EXPECT_EQ(log.apply_write(imported), pb::APPEND_OUTCOME_ACCEPTED);
}

TEST(ImportedWriteTest, DeletionIsRejectedIfAnUncheckedWriteNamesItsImage) {
  std::vector<pb::Write> writes(2, make_upload_write(2, 1));
  writes[1].mutable_import_origin()->set_start_position(6);
  for (pb::Write& write : writes) {
    LogFixture log;
    log.update_manifest([](auto& next) { next.set_feature_level(manifest::kImportConflictLevel); });
    pb::Write deletion = make_delete_write(2);
    deletion.mutable_import_origin()->set_start_position(5);
    EXPECT_FALSE(manifest::check_write_features(deletion, manifest::kImportLevel).ok());
    for (pb::Write* item : {&deletion, &write}) {
      if (!item->has_import_origin()) continue;
      item->mutable_import_origin()->set_checked_position(log.follower.position);
    }
    log.apply_live_write(write);
    log.restart_machine();
    EXPECT_EQ(log.apply_write(deletion), pb::APPEND_OUTCOME_IMPORT_OUTDATED);

    pb::Write earlier_upload = make_upload_write(2, 1);
    earlier_upload.mutable_import_origin()->set_start_position(4);
    for (pb::Write* item : {&deletion, &earlier_upload})
      item->mutable_import_origin()->set_checked_position(log.follower.position);
    log.apply_live_write(make_upload_write(4, 1));
    log.apply_live_write(earlier_upload);
    earlier_upload.mutable_import_origin()->set_checked_position(log.follower.position);
    EXPECT_EQ(log.apply_write(deletion), pb::APPEND_OUTCOME_ACCEPTED);
    EXPECT_EQ(log.apply_write(earlier_upload), pb::APPEND_OUTCOME_IMPORT_OUTDATED);
  }
}

pb::Write make_version_import(std::uint64_t import_id, std::initializer_list<ProductId> ids) {
  pb::Write write;
  write.mutable_import_origin()->set_import_id(import_id);
  pb::VersionList& list = *write.mutable_import_versions();
  list.set_kind(pb::VERSION_KIND_LISTING);
  list.mutable_ids()->Add(ids.begin(), ids.end());
  list.mutable_versions()->Resize(ids.size(), 7);
  list.mutable_ages_hours()->Resize(ids.size(), 0);
  return write;
}

TEST(ImportedWriteTest, VersionsApplyAtTheCommitOrNeverAndReplaceNone) {
  for (const bool commits : {false, true}) {
    LogFixture log;
    const auto is_applied = [&](ProductId product_id, std::uint64_t version) {
      pb::Write write = make_listing_write(product_id, true);
      write.add_versions(version);
      const LogPosition position = log.follower.position;
      log.apply_live_write(write);
      return log.follower.position > position;
    };
    EXPECT_TRUE(is_applied(1, 3));
    const std::uint64_t import_id = log.start_import();
    EXPECT_EQ(log.apply_write(make_version_import(import_id, {2, 2})), pb::APPEND_OUTCOME_INVALID);
    ASSERT_EQ(log.apply_write(make_version_import(import_id, {1, 2, 3})),
              pb::APPEND_OUTCOME_ACCEPTED);
    log.restart_machine();
    EXPECT_TRUE(is_applied(2, 3));
    log.finish_import(commits);
    // The state of these two is that of version 3, so version 7 must still apply.
    for (const ProductId product_id : {1, 2}) {
      EXPECT_FALSE(is_applied(product_id, 3));
      EXPECT_TRUE(is_applied(product_id, 7));
    }
    EXPECT_EQ(is_applied(3, 7), !commits);
    EXPECT_TRUE(is_applied(3, 8));
    log.expect_derivable_records();
  }
}

// The imported version would make the event stale that replaces the older change's value.
TEST(ImportedWriteTest, VersionIsRejectedAfterAnUncheckedOlderChangeOfAttributes) {
  using namespace attributes;
  constexpr int kImportedVersion = 7;
  for (const auto target : {pb::ATTRIBUTE_TARGET_PRODUCT, pb::ATTRIBUTE_TARGET_MERCHANT}) {
    SCOPED_TRACE(get_target_name(target));
    LogFixture log;
    log.update_manifest([](auto& next) { next.set_feature_level(manifest::kAttributeLevel); });
    log.apply_live_write(make_declaration("number", pb::ATTRIBUTE_TYPE_INTEGER, target));
    const auto make_change = [&](std::uint64_t id, std::optional<int> version) {
      return make_attribute_write(target,
                                  {make_attribute_change(id, {make_integer_value(0, 5)}, version)});
    };
    const auto import_after_change = [&](std::uint64_t id, const pb::Write& change) {
      pb::Write imported = make_change(id, kImportedVersion);
      if (target == pb::ATTRIBUTE_TARGET_PRODUCT) {
        imported = make_version_import(0, {id});
        imported.mutable_import_versions()->set_kind(pb::VERSION_KIND_IMAGES);
      }
      imported.mutable_import_origin()->set_checked_position(log.follower.position);
      log.apply_live_write(change);
      log.restart_machine();
      return log.apply_write(imported);
    };
    EXPECT_EQ(import_after_change(1, make_change(1, kImportedVersion - 1)),
              pb::APPEND_OUTCOME_IMPORT_OUTDATED);
    EXPECT_EQ(import_after_change(2, make_change(2, kImportedVersion)),
              pb::APPEND_OUTCOME_ACCEPTED);
    EXPECT_EQ(import_after_change(3, make_change(3, {})), pb::APPEND_OUTCOME_ACCEPTED);
    EXPECT_EQ(import_after_change(4, make_change(5, 1)), pb::APPEND_OUTCOME_ACCEPTED);
  }
}

TEST(ImportedWriteTest, OnlyAnImportThatWritesItsFilesStagesAndOnlyAdds) {
  LogFixture log;
  const auto apply_staged = [&](pb::Write write, std::uint64_t import_id) {
    write.mutable_import_origin()->set_import_id(import_id);
    write.mutable_import_origin()->set_checked_position(log.follower.position);
    return log.apply_write(write);
  };
  const std::uint64_t aborted_id = log.start_import();
  log.finish_import(/*commits=*/false);
  const std::uint64_t import_id = log.start_import();
  EXPECT_EQ(apply_staged(make_mode_write(1), aborted_id), pb::APPEND_OUTCOME_INVALID);
  EXPECT_EQ(apply_staged(make_listing_write(1, true), import_id), pb::APPEND_OUTCOME_INVALID);
  EXPECT_EQ(apply_staged(make_mode_write(1), import_id), pb::APPEND_OUTCOME_ACCEPTED);
  log.update_manifest([](pb::Manifest& next) {
    next.mutable_jobs(0)->mutable_import_plan()->set_are_files_written(true);
  });
  EXPECT_EQ(apply_staged(make_mode_write(2), import_id), pb::APPEND_OUTCOME_INVALID);
}

TEST(ImportedWriteTest, StagedMerchantAttributesApplyAtTheCommitAndYieldToOtherWrites) {
  using namespace attributes;
  LogFixture log;
  log.apply_live_write(
      make_declaration("rating", pb::ATTRIBUTE_TYPE_INTEGER, pb::ATTRIBUTE_TARGET_MERCHANT));
  const auto make_write = [](MerchantId id, std::int32_t rating, std::optional<int> version) {
    return make_attribute_write(
        pb::ATTRIBUTE_TARGET_MERCHANT,
        {make_attribute_change(id, {make_integer_value(0, rating)}, version)});
  };
  const auto format_merchant = [&](MerchantId id) {
    const pb::AttributeChange* stored = log.follower.merchant_values->find_merchant(id);
    return stored == nullptr ? "" : format_values(stored->values());
  };
  log.apply_live_write(make_write(1, 1, {}));
  for (const bool commits : {false, true}) {
    const std::uint64_t import_id = log.start_import();
    for (const MerchantId id : {1, 2, 3}) {
      pb::Write write = make_write(id, 9, 5);
      write.mutable_import_origin()->set_import_id(import_id);
      ASSERT_EQ(log.apply_write(write), pb::APPEND_OUTCOME_ACCEPTED);
    }
    log.restart_machine();
    EXPECT_EQ(log.apply_write(make_write(3, 3, 5)), pb::APPEND_OUTCOME_IMPORT_PENDING);
    log.apply_live_write(make_write(2, 2, {}));
    EXPECT_EQ(format_merchant(3), "");
    log.finish_import(commits);
    EXPECT_EQ(format_merchant(1), "0=1");
    EXPECT_EQ(format_merchant(2), "0=2");
    EXPECT_EQ(format_merchant(3), commits ? "0=9" : "");
    const auto values = log.machine->get_summary().state.merchant_values;
    EXPECT_EQ(values->get_entries().get_size(), commits ? 3 : 2);
  }
}

}  // namespace
}  // namespace kestrel::log
