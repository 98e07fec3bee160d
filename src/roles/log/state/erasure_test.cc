#include <gmock/gmock.h>

#include "base/version.h"
#include "roles/log/state/command_redaction.h"
#include "support/attribute_writes.h"
#include "support/versioned_log.h"

namespace kestrel::log {
namespace {

using testing::HasSubstr;
using testing::Not;

class ErasureTest : public VersionedLogTest {
 protected:
  static constexpr ProductId kProductId = 10;
  static constexpr std::int32_t kPrice = 1'234'567'890;
  static constexpr BuyerId kBuyerId = 0x1122334455667788;

  ErasureTest() : VersionedLogTest(kFeatureLevel, kMaxVersionCount) {
    reloads_snapshots_ = false;
    pb::LogCommand opening;
    opening.mutable_open_log();
    machine_.apply_entry(entries_.emplace_back(
        replica::CommittedEntry{entries_.size() + 1, time_ms_, opening.SerializeAsString()}));
    save_write(attributes::make_declaration("price", pb::ATTRIBUTE_TYPE_INTEGER), {});
    change_price(kPrice, /*version=*/9);
    save_write(make_replacement(kProductId, 2), {5});
    pb::Write rules = make_mode_write();
    pb::VisibilityChange& change = *rules.mutable_change_visibility()->mutable_changes(0);
    change.add_approve_buyers(kBuyerId);
    change.add_unblock_buyers(kBuyerId);
    save_write(rules, {});
  }

  void change_price(std::int32_t price, std::uint64_t version) {
    const auto value = attributes::make_integer_value(0, price);
    save_write(attributes::make_attribute_write(
                   pb::ATTRIBUTE_TARGET_PRODUCT,
                   {attributes::make_attribute_change(kProductId, {value}, version)}),
               {});
  }

  LogPosition request_erasure() {
    pb::Write write;
    write.mutable_erase()->add_product_ids(kProductId);
    write.mutable_erase()->add_merchant_ids(kTestMerchantId);
    return apply_write(write, {}).last_position();
  }

  void activate_erasure(LogPosition position) {
    edit_manifest(
        [&](pb::Manifest& next) { next.mutable_erasure()->set_rebuilt_position(position); });
  }

  static std::string write_blocks(const replica::SnapshotWriter& writer) {
    pb::CheckpointPart part;
    EXPECT_OK(writer([&](std::string_view block) {
      archive::append_state_block(block, part);
      return Status();
    }));
    return part.data();
  }

  static std::string encode_price() {
    return attributes::make_integer_value(0, kPrice).SerializeAsString();
  }
  static std::string encode_buyer() {
    pb::VisibilityChange change;
    change.set_merchant_id(kBuyerId);
    return change.SerializeAsString().substr(1);
  }
};

TEST_F(ErasureTest, LateReplacementKeepsOnlyTheValuesAfterTheErasure) {
  request_erasure();
  EXPECT_TRUE(
      save_write(make_replacement(kProductId, 1), {6}).upload_images().attributes().empty());
  change_price(kPrice + 1, /*version=*/10);
  reload_snapshot();
  const pb::Write write = save_write(make_replacement(kProductId, 1), {7});
  EXPECT_EQ(write.upload_images().attributes(0).values(0).integer(), kPrice + 1);
}

TEST_F(ErasureTest, SnapshotLosesTheValuesAndBuyers) {
  const std::string before = write_blocks(machine_.capture_snapshot());
  ASSERT_THAT(before, testing::AllOf(HasSubstr(encode_price()), HasSubstr(encode_buyer())));
  activate_erasure(request_erasure());
  const std::string after = write_blocks(machine_.capture_snapshot());
  EXPECT_THAT(after, Not(HasSubstr(encode_price())));
  EXPECT_THAT(after, Not(HasSubstr(encode_buyer())));
}

TEST_F(ErasureTest, ReplayOfRedactedCommandsReachesTheSameState) {
  activate_erasure(request_erasure());
  save_write(make_replacement(kProductId, 1), {6});
  LogStateMachine replayed;
  for (replica::CommittedEntry entry : entries_) {
    ASSERT_OK(machine_.get_redaction().redact_command(entry.index, entry.command));
    EXPECT_THAT(entry.command, Not(HasSubstr(encode_price())));
    EXPECT_THAT(entry.command, Not(HasSubstr(encode_buyer())));
    replayed.apply_entry(entry);
  }
  EXPECT_EQ(write_blocks(replayed.capture_checkpoint().write_state),
            write_blocks(machine_.capture_checkpoint().write_state));
}

TEST_F(ErasureTest, RestoredCheckpointIsRedactedOnlyByLaterErasures) {
  const auto capture_part = [&] {
    pb::LogCommand command;
    command.mutable_restored_part()->set_data(
        write_blocks(machine_.capture_checkpoint().write_state));
    return command.SerializeAsString();
  };
  std::string earlier_part = capture_part();
  ASSERT_THAT(earlier_part, testing::AllOf(HasSubstr(encode_price()), HasSubstr(encode_buyer())));
  activate_erasure(request_erasure());
  change_price(kPrice, /*version=*/10);
  std::string later_part = capture_part();
  const std::string expected = later_part;

  ASSERT_OK(machine_.get_redaction().redact_command(1, earlier_part));
  ASSERT_OK(machine_.get_redaction().redact_command(1, later_part));
  EXPECT_THAT(earlier_part, Not(HasSubstr(encode_price())));
  EXPECT_THAT(earlier_part, Not(HasSubstr(encode_buyer())));
  EXPECT_EQ(later_part, expected);
}

// The new log's entry indexes begin at 1 again.
TEST_F(ErasureTest, ErasureOfACheckpointSparesTheWritesOfTheRestoredLog) {
  activate_erasure(request_erasure());
  archive::StateBlockReader reader(
      {std::make_shared<std::string>(write_blocks(machine_.capture_checkpoint().write_state))});
  LogStateMachine restored;
  ASSERT_OK(restored.restore_snapshot(2, [&] { return reader.read_block(); }));
  pb::LogCommand command;
  *command.mutable_write() = make_replacement(kProductId, 1);
  std::string bytes = command.SerializeAsString();
  ASSERT_GT(restored.get_redaction().id, 0);
  ASSERT_OK(restored.get_redaction().redact_command(4, bytes));
  EXPECT_EQ(bytes, command.SerializeAsString());
}

TEST(StoredErasureTest, RestoresGoldenSnapshotBlock) {
  std::optional<std::string> block =
      read_file(KESTREL_TEST_DATA "/log-state-erasure-v1.bin").value();
  LogStateMachine machine;
  ASSERT_OK(machine.restore_snapshot(12, [&] { return std::exchange(block, std::nullopt); }));
  EXPECT_EQ(machine.get_summary().state.erasures->at(0).position(), 20);
  const record::ErasureSet erasures = machine.get_index().get_erasures();
  using Kind = record::ErasureSet::Kind;
  EXPECT_TRUE(erasures.is_erased(Kind::kImage, 1, {.position = 19}));
  EXPECT_TRUE(erasures.is_erased(Kind::kProduct, 2, {.entry_index = 8}));
  EXPECT_TRUE(erasures.is_erased(Kind::kMerchant, 3, {.position = 1}));
  EXPECT_FALSE(erasures.is_erased(Kind::kMerchant, 3, {.entry_index = 10}));
}

}  // namespace
}  // namespace kestrel::log
