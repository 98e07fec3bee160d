#include "roles/log/state/log_state_machine.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "base/file.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/update.h"
#include "support/log_writes.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kUploadLimit = 100'000;

class LogStateMachineTest : public testing::Test {
 protected:
  LogStateMachineTest() {
    replace_machine();
    apply_write(make_first_manifest_write(kUploadLimit));
    apply_write(make_mode_write());
  }

  void replace_machine() {
    machine = std::make_unique<LogStateMachine>([this](std::span<pb::Record> added, LogPosition) {
      records.insert(records.end(), added.begin(), added.end());
    });
  }

  pb::LogCommand make_command(pb::Write write, const std::string& key = "") {
    pb::LogCommand command;
    pb::AppendIdentity& identity = *command.mutable_identity();
    identity.set_request_id(std::to_string(++request_count));
    identity.set_deadline_ms(time_ms + 5000);
    identity.set_deadline_entry_index(entries.size() + 1000);
    identity.set_key_hash(key);
    identity.set_fingerprint(std::hash<std::string>()(write.SerializeAsString()));
    *command.mutable_write() = std::move(write);
    return command;
  }

  pb::AppendResponse apply_command(const pb::LogCommand& command) {
    entries.push_back({entries.size() + 1, time_ms, command.SerializeAsString()});
    pb::AppendResponse response;
    EXPECT_TRUE(response.ParseFromString(machine->apply_entry(entries.back())));
    return response;
  }

  pb::AppendResponse apply_write(pb::Write write, const std::string& key = "") {
    return apply_command(make_command(std::move(write), key));
  }

  pb::Write make_reservation_write(std::uint64_t position_count) {
    const auto current = machine->get_summary().state.manifest;
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(*current, *current);
    write.mutable_update_manifest()->set_reserved_position_count(position_count);
    return write;
  }

  void restore_from(const replica::SnapshotWriter& write_snapshot) {
    std::deque<std::optional<std::string>> blocks;
    ASSERT_OK(write_snapshot([&](std::string_view block) {
      blocks.emplace_back(block);
      return Status();
    }));
    blocks.emplace_back();
    replace_machine();
    std::size_t block_index = 0;
    ASSERT_OK(machine->restore_snapshot(entries.size(), [&] { return blocks[block_index++]; }));
  }

  std::unique_ptr<LogStateMachine> machine;
  std::vector<replica::CommittedEntry> entries;
  std::vector<pb::Record> records;
  TimeMs time_ms = 1'000'000;
  int request_count = 0;
};

TEST_F(LogStateMachineTest, EachItemTakesOnePosition) {
  EXPECT_EQ(apply_write(make_upload_write(1, 3)).last_position(), 5);
  EXPECT_EQ(records.back().first_position(), 3);
  EXPECT_EQ(records.back().uploaded_image_count(), 3);
  EXPECT_EQ(apply_write(make_upload_write(1, 0)).last_position(), 5);
  EXPECT_EQ(records.size(), 3);
}

TEST_F(LogStateMachineTest, MerchantWithoutModeRejectsTheWholeUploadAndLeavesItsKeyUnused) {
  pb::Write write = make_upload_write(1, 3);
  write.mutable_upload_images()->set_merchant_ids(2, 99);
  const pb::AppendResponse response = apply_write(write, "key");
  EXPECT_EQ(response.outcome(), pb::APPEND_OUTCOME_MERCHANT_WITHOUT_MODE);
  EXPECT_EQ(response.item_index(), 2);
  apply_write(make_mode_write(99));
  EXPECT_EQ(apply_write(write, "key").last_position(), 6);
}

TEST_F(LogStateMachineTest, UploadWithShortVectorIsInvalid) {
  pb::Write write = make_upload_write(1, 3);
  write.mutable_upload_images()->mutable_vectors()->pop_back();
  EXPECT_EQ(apply_write(write).outcome(), pb::APPEND_OUTCOME_INVALID);
}

TEST_F(LogStateMachineTest, UploadLimitStopsOnlyUploads) {
  EXPECT_EQ(apply_write(make_upload_write(1, kUploadLimit)).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_EQ(apply_write(make_upload_write(1, 1)).outcome(), pb::APPEND_OUTCOME_UPLOAD_LIMIT);
  EXPECT_EQ(apply_write(make_delete_write(1)).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
}

TEST_F(LogStateMachineTest, RepeatedKeyCannotUndoALaterDelisting) {
  const LogPosition first_position =
      apply_write(make_listing_write(2, true), "key").last_position();
  apply_write(make_listing_write(2, false));
  time_ms += 24 * kHourMs;
  EXPECT_EQ(apply_write(make_listing_write(2, true), "key").last_position(), first_position);
  apply_write(make_upload_write(1, 3));
  EXPECT_THAT(records.back().write().upload_images().delisted_indexes(), ElementsAre(1));
}

TEST_F(LogStateMachineTest, KeyConflictsWithAnotherBodyUntilItExpires) {
  apply_write(make_delete_write(1), "key");
  EXPECT_EQ(apply_write(make_delete_write(2), "key").outcome(), pb::APPEND_OUTCOME_KEY_CONFLICT);
  time_ms += 25 * kHourMs;
  EXPECT_EQ(apply_write(make_delete_write(2), "key").outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_EQ(machine->get_summary().key_count, 1);
}

// Release 0.1.0 counts every step, and a new controller records members while it still runs.
TEST_F(LogStateMachineTest, KeysAgeWithAJumpOfLogTimeBelowItsFeatureLevel) {
  const auto current = machine->get_summary().state.manifest;
  pb::Manifest next = *current;
  next.add_members()->set_name("controller-0");
  pb::Write update;
  *update.mutable_update_manifest() = manifest::make_update(*current, next);
  ASSERT_EQ(apply_write(update).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  const LogPosition position = apply_write(make_mode_write(), "key").last_position();
  time_ms += 25 * kHourMs;
  EXPECT_GT(apply_write(make_mode_write(), "key").last_position(), position);
}

TEST_F(LogStateMachineTest, KeysAgeWithSmallStepsOfLogTimeButNotWithAJump) {
  const auto current = machine->get_summary().state.manifest;
  pb::Manifest next = *current;
  next.set_feature_level(manifest::kTimeJumpLevel);
  pb::Write update;
  *update.mutable_update_manifest() = manifest::make_update(*current, next);
  ASSERT_EQ(apply_write(update).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  const auto stay_idle = [&](int minute_count) {
    pb::LogCommand idle_command;
    idle_command.mutable_open_log();
    for (int minute = 0; minute < minute_count; minute += 10) {
      time_ms += kHourMs / 6;
      apply_command(idle_command);
    }
  };
  const LogPosition position = apply_write(make_mode_write(), "key").last_position();

  stay_idle(12 * 60);
  time_ms += 347 * 24 * kHourMs;
  EXPECT_EQ(apply_write(make_mode_write(), "key").last_position(), position);
  restore_from(machine->capture_snapshot());
  stay_idle(12 * 60);
  EXPECT_EQ(apply_write(make_mode_write(), "key").last_position(), position);
  stay_idle(10);
  EXPECT_GT(apply_write(make_mode_write(), "key").last_position(), position);
}

TEST_F(LogStateMachineTest, DelayedAttemptOfARejectedAppendIsRejected) {
  pb::LogCommand command = make_command(make_upload_write(1, 1));
  command.mutable_write()->mutable_upload_images()->set_merchant_ids(0, 99);
  EXPECT_EQ(apply_command(command).outcome(), pb::APPEND_OUTCOME_MERCHANT_WITHOUT_MODE);
  apply_write(make_mode_write(99));
  EXPECT_EQ(apply_command(command).outcome(), pb::APPEND_OUTCOME_MERCHANT_WITHOUT_MODE);
}

TEST_F(LogStateMachineTest, RepeatedAttemptIsDeduplicatedBeforeItsDeadlineAndExpiredAfter) {
  const pb::LogCommand command = make_command(make_delete_write(1));
  EXPECT_EQ(apply_command(command).last_position(), 3);
  time_ms = command.identity().deadline_ms();
  EXPECT_EQ(apply_command(command).last_position(), 3);
  ++time_ms;
  EXPECT_EQ(apply_command(command).outcome(), pb::APPEND_OUTCOME_EXPIRED);
  EXPECT_EQ(records.size(), 3);
  EXPECT_EQ(machine->get_summary().request_count, 0);
}

TEST_F(LogStateMachineTest, RequestTableStaysBoundedWhileTheClockStandsStill) {
  const pb::LogCommand command = make_command(make_delete_write(1));
  apply_command(command);
  for (int index = 0; index < 3000; ++index) apply_write(make_delete_write(index));
  EXPECT_LE(machine->get_summary().request_count, 1000);
  EXPECT_EQ(apply_command(command).outcome(), pb::APPEND_OUTCOME_EXPIRED);
}

TEST_F(LogStateMachineTest, StaleManifestUpdateConflicts) {
  EXPECT_EQ(apply_write(make_first_manifest_write()).outcome(),
            pb::APPEND_OUTCOME_MANIFEST_CONFLICT);
}

TEST_F(LogStateMachineTest, ReservationTakesThePositionsBeforeItsManifest) {
  EXPECT_EQ(apply_write(make_reservation_write(1000)).last_position(), 1003);
  EXPECT_EQ(machine->get_summary().state.manifest->pending_import().last_position(), 1002);
}

TEST_F(LogStateMachineTest, WriteThatRequiresNoModeKeepsAnExistingMode) {
  pb::Write write;
  write.mutable_change_visibility()->set_requires_no_mode(true);
  pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
  change.set_merchant_id(777);
  change.set_mode(pb::MERCHANT_MODE_PUBLIC);
  EXPECT_EQ(apply_write(write).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_EQ(apply_write(write).outcome(), pb::APPEND_OUTCOME_INVALID);
}

TEST_F(LogStateMachineTest, ReservationAfterAnUploadNeedsItsFlag) {
  apply_write(make_upload_write(1, 1));
  pb::Write write = make_reservation_write(1000);
  EXPECT_EQ(apply_write(write).outcome(), pb::APPEND_OUTCOME_INVALID);
  write.mutable_update_manifest()->set_may_follow_uploads(true);
  EXPECT_EQ(apply_write(write).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
}

TEST_F(LogStateMachineTest, SnapshotHoldsTheStateAtCaptureAndNoLaterChange) {
  const pb::LogCommand delisting = make_command(make_listing_write(2, false));
  apply_command(delisting);
  apply_write(make_delete_write(1), "before");
  const replica::SnapshotWriter write_snapshot = machine->capture_snapshot();
  apply_write(make_listing_write(2, true), "after");
  apply_write(make_mode_write(99));

  restore_from(write_snapshot);
  EXPECT_EQ(machine->get_index().find_block_by_position(5), nullptr);
  EXPECT_FALSE(machine->compute_state().rules->has_mode(99));
  EXPECT_EQ(apply_command(delisting).last_position(), 3);
  EXPECT_EQ(apply_write(make_delete_write(1), "before").last_position(), 4);
  EXPECT_EQ(apply_write(make_upload_write(1, 3), "after").last_position(), 7);
  EXPECT_THAT(records.back().write().upload_images().delisted_indexes(), ElementsAre(1));
}

TEST_F(LogStateMachineTest, RestoresGoldenSnapshotBlock) {
  restore_from([](const replica::BlockSink& sink) {
    return sink(read_file(Path(KESTREL_TEST_DATA) / "log-state-block-v1.bin").value());
  });
  pb::LogCommand repeated = make_command(make_delete_write(1), "k");
  repeated.mutable_identity()->set_fingerprint(5);
  EXPECT_EQ(apply_command(repeated).last_position(), 8);
  EXPECT_EQ(apply_write(make_upload_write(1, 3)).last_position(), 12);
  EXPECT_THAT(records.back().write().upload_images().delisted_indexes(), ElementsAre(1));
}

TEST_F(LogStateMachineTest, IndexDerivesEveryRecordFromItsCommand) {
  std::mt19937 random(1);
  apply_write(make_reservation_write(5'000'000'000));
  for (int step = 0; step < 12'000; ++step) {
    time_ms += random() % 3;
    const std::string key = random() % 4 == 0 ? std::to_string(random() % 2000) : "";
    apply_write(step % 2 == 0 ? make_upload_write(random() % 40, random() % (step < 5000 ? 3 : 80))
                              : make_listing_write(random() % 40, random() % 2),
                key);
    if (step % 100 == 0) apply_command({});
    if (step % 2500 == 0) restore_from(machine->capture_snapshot());
  }
  std::vector<pb::Record> derived;
  int block_count = 0;
  for (auto block = machine->get_index().find_block_by_position(1); block; ++block_count) {
    const auto block_records =
        derive_records(*block, {entries.begin() + block->first_entry_index() - 1,
                                entries.begin() + block->last_entry_index()});
    ASSERT_OK(block_records);
    derived.insert(derived.end(), block_records->begin(), block_records->end());
    block = machine->get_index().find_block_by_position(block->last_position() + 1);
  }
  EXPECT_GT(block_count, 5);
  ASSERT_EQ(derived.size(), records.size());
  for (std::size_t index = 0; index < records.size(); ++index) {
    ASSERT_EQ(derived[index].SerializeAsString(), records[index].SerializeAsString()) << index;
  }
}

TEST_F(LogStateMachineTest, ListsAreAppliedOutsideApplyEntryAndModesAtOnce) {
  pb::Write write = make_mode_write(99, pb::MERCHANT_MODE_PUBLIC);
  write.mutable_change_visibility()->mutable_changes(0)->add_block_buyers(5);
  apply_write(write);
  EXPECT_TRUE(machine->get_summary().rules.has_mode(99));
  EXPECT_EQ(machine->get_summary().rules.get_applied_rules().find_rule(99), nullptr);
  EXPECT_TRUE(machine->compute_state().rules->find_rule(99)->blocked_buyers.contains(5));
  apply_write(make_delete_write(1));
  EXPECT_NE(machine->get_summary().rules.get_applied_rules().find_rule(99), nullptr);
}

TEST_F(LogStateMachineTest, ComputedRulesMatchTheirPositionDuringWrites) {
  constexpr LogPosition kLastPosition = 1000;
  const LogPosition first_position = machine->get_summary().state.position;
  const std::jthread reader([&] {
    for (LogState state; state.position < kLastPosition;) {
      state = machine->compute_state();
      const auto& blocked_ids = state.rules->find_rule(kTestMerchantId)->blocked_buyers;
      ASSERT_EQ(blocked_ids.get_size(), state.position - first_position);
    }
  });
  for (LogPosition position = first_position; position < kLastPosition; ++position) {
    pb::Write write = make_mode_write();
    write.mutable_change_visibility()->mutable_changes(0)->add_block_buyers(position);
    apply_write(write);
  }
}

TEST_F(LogStateMachineTest, RulesOfOneMerchantSpanStatePages) {
  for (BuyerId buyer_id = UINT64_MAX - 1'000'000; buyer_id < UINT64_MAX;) {
    pb::Write write = make_mode_write(99, pb::MERCHANT_MODE_APPROVED_ONLY);
    pb::VisibilityChange& change = *write.mutable_change_visibility()->mutable_changes(0);
    for (int index = 0; index < 200'000; ++index) change.add_approve_buyers(buyer_id++);
    for (int index = 0; index < 50'000; ++index) change.add_block_buyers(buyer_id++);
    change.add_exclude_regions(std::to_string(buyer_id));
    apply_write(write);
  }
  const LogState state = machine->compute_state();
  LogState imported;
  pb::StatePage page;
  do {
    page = state.export_page(page.next_cursor());
    EXPECT_LT(page.ByteSizeLong(), 4 << 20);
    imported.import_page(page);
  } while (page.next_cursor() != 0);
  const visibility::MerchantRule& expected = *state.rules->find_rule(99);
  const visibility::MerchantRule& actual = *imported.rules->find_rule(99);
  EXPECT_EQ(actual.mode, expected.mode);
  EXPECT_EQ(actual.approved_buyers.list_items(), expected.approved_buyers.list_items());
  EXPECT_EQ(actual.blocked_buyers.list_items(), expected.blocked_buyers.list_items());
  EXPECT_EQ(actual.excluded_regions.list_items(), expected.excluded_regions.list_items());
}

TEST_F(LogStateMachineTest, FullKeyTableRefusesOnlyUploadsWithNewKeysUntilKeysExpire) {
  machine = std::make_unique<LogStateMachine>(nullptr, /*max_key_count=*/1);
  apply_write(make_first_manifest_write(kUploadLimit));
  apply_write(make_mode_write());
  const pb::Write upload = make_upload_write(1, 1);
  EXPECT_EQ(apply_write(upload, "first").last_position(), 3);
  EXPECT_EQ(apply_write(upload, "second").outcome(), pb::APPEND_OUTCOME_UPLOAD_LIMIT);
  EXPECT_EQ(apply_write(upload, "first").last_position(), 3);
  EXPECT_EQ(apply_write(upload).last_position(), 4);
  EXPECT_EQ(apply_write(make_delete_write(1), "third").last_position(), 5);
  time_ms += 25 * kHourMs;
  EXPECT_EQ(apply_write(upload, "second").last_position(), 6);
}

pb::Write make_versioned_delisting(std::initializer_list<std::array<std::uint64_t, 2>> items) {
  pb::Write write;
  for (const auto& [product_id, version] : items) {
    write.mutable_delist_products()->add_ids(product_id);
    write.add_versions(version);
  }
  return write;
}

TEST_F(LogStateMachineTest, StaleItemsTakeNoPositionAndKeysRememberThemAcrossASnapshot) {
  ASSERT_EQ(apply_write(make_versioned_delisting({{1, 5}, {3, 5}})).last_position(), 4);
  const pb::Write partly_stale = make_versioned_delisting({{1, 5}, {2, 1}, {3, 4}, {3, 6}});
  const pb::Write stale = make_versioned_delisting({{2, 0}, {3, 6}});
  for (int attempt = 0; attempt < 2; ++attempt) {
    pb::AppendResponse response = apply_write(partly_stale, "partly stale");
    EXPECT_EQ(response.last_position(), 6);
    EXPECT_THAT(response.stale_indexes(), ElementsAre(0, 2));
    response = apply_write(stale, "stale");
    EXPECT_EQ(response.last_position(), 6);
    EXPECT_TRUE(response.are_all_items_stale());
    apply_write(make_delete_write(1));
    restore_from(machine->capture_snapshot());
  }
  EXPECT_TRUE(apply_write(stale).are_all_items_stale());
  EXPECT_THAT(records[3].write().delist_products().ids(), ElementsAre(2, 3));
  const auto derived = derive_records(*machine->get_index().find_block_by_position(1), entries);
  ASSERT_EQ(derived.value().size(), records.size());
  EXPECT_EQ((*derived)[3].SerializeAsString(), records[3].SerializeAsString());
}

TEST_F(LogStateMachineTest, RestoredRecordsKeepTheirVersionsAndAges) {
  apply_write(make_versioned_delisting({{1, 5}}));
  for (int step = 0; step < 2 * 171; ++step) {
    time_ms += kHourMs / 2;
    apply_write(make_versioned_delisting({{2, static_cast<std::uint64_t>(step)}}));
  }
  pb::LogCommand command;
  command.mutable_restored_records()->mutable_records()->Add(records.begin(), records.end());
  replace_machine();
  time_ms += 1000 * kHourMs;
  ASSERT_EQ(apply_command(command).outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_THAT(apply_write(make_versioned_delisting({{1, 5}, {2, 5}})).stale_indexes(),
              ElementsAre(1));
}

TEST_F(LogStateMachineTest, InconsistentCheckpointIsRejected) {
  machine = std::make_unique<LogStateMachine>();
  pb::LogCommand command;
  command.mutable_adopt_checkpoint()->mutable_history()->set_last_position(7);
  const pb::AppendResponse response = apply_command(command);
  EXPECT_EQ(response.outcome(), pb::APPEND_OUTCOME_INVALID);
  EXPECT_THAT(response.message(), testing::HasSubstr("inconsistent checkpoint"));
  EXPECT_EQ(machine->get_summary().state.position, 0);
}

TEST_F(LogStateMachineTest, FullVersionTableRefusesTheWholeWrite) {
  machine = std::make_unique<LogStateMachine>(
      nullptr, kMaxKeyCount, RecordIndex::kMaxBlockEntryCount, /*max_version_count=*/1);
  ASSERT_EQ(apply_write(make_versioned_delisting({{1, 5}})).last_position(), 1);
  const pb::AppendResponse response = apply_write(make_versioned_delisting({{1, 6}, {2, 6}}));
  EXPECT_EQ(response.outcome(), pb::APPEND_OUTCOME_NO_SPACE);
  EXPECT_THAT(response.message(), testing::HasSubstr("the version table is full"));
  EXPECT_EQ(apply_write(make_versioned_delisting({{1, 6}})).last_position(), 2);
}

}  // namespace
}  // namespace kestrel::log
