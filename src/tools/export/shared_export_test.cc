#include "tools/export/shared_export.h"

#include <gmock/gmock.h>

#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::catalog_export {
namespace {

class SharedExportTest : public testing::Test {
 protected:
  SharedExportTest() { log.start_and_allow_uploads(); }

  // Returns the position of the export that shard `shard_index` of 2 joins or starts.
  Result<LogPosition> run_shard(std::uint64_t shard_index, const std::string& output_id,
                                bool should_finish, bool should_resume = false) {
    const ExportOptions options{.shard_index = shard_index,
                                .shard_count = 2,
                                .export_name = export_name,
                                .should_resume = should_resume};
    SharedExport shared(log.get_client(), *log.context.store, options, output_id);
    const auto create_plan = [](backup::ManifestPin& pin) -> Result<pb::ExportPlan> {
      ASSIGN_OR_RETURN(const pb::ManifestResponse pinned, pin.pin_manifest());
      pb::ExportPlan plan;
      plan.set_position(pinned.commit_position());
      return plan;
    };
    ASSIGN_OR_RETURN(const pb::ExportPlan plan, shared.open_plan(create_plan, {}));
    if (should_finish) RETURN_IF_ERROR(shared.finish_shard());
    return plan.position();
  }

  LogCluster log;
  std::string export_name;
};

TEST_F(SharedExportTest, ShardDoesNotJoinAnExpiredExportThatNoControllerHasRemoved) {
  ASSERT_OK(run_shard(0, "first", /*should_finish=*/true));
  const auto expire_pin = [](pb::ManifestUpdate& update) {
    update.mutable_manifest()->mutable_pins(0)->set_expires_at_ms(1);
    return Status();
  };
  ASSERT_OK(log.get_client().update_manifest(expire_pin, LogCluster::get_deadline()));
  const LogPosition write_position = log.commit_write(make_delete_write(1));
  EXPECT_FALSE(run_shard(1, "second", /*should_finish=*/false, /*should_resume=*/true).ok());
  const LogPosition position = run_shard(1, "second", /*should_finish=*/true).value();
  EXPECT_GE(position, write_position);
  EXPECT_EQ(run_shard(0, "second", /*should_finish=*/true).value(), position);
}

TEST_F(SharedExportTest, InterruptedShardInAnotherDirectoryJoinsAFinishedOneOnlyIfResumed) {
  const LogPosition position = run_shard(0, "lost", /*should_finish=*/false).value();
  EXPECT_EQ(run_shard(1, "first", /*should_finish=*/true).value(), position);
  EXPECT_THAT(get_message(run_shard(0, "second", /*should_finish=*/true).status()),
              testing::HasSubstr("--export-id"));
  EXPECT_EQ(run_shard(0, "second", /*should_finish=*/true, /*should_resume=*/true).value(),
            position);
}

TEST_F(SharedExportTest, NewExportThatStartsWithAnInterruptedShardHasOnePosition) {
  // The second name must not pass for the first, followed by the number of its pin.
  for (const char* name : {"", "a", "a:1"}) {
    export_name = name;
    ASSERT_OK(run_shard(0, "abandoned", /*should_finish=*/true));
    ASSERT_OK(run_shard(1, "abandoned", /*should_finish=*/false));
    const LogPosition write_position = log.commit_write(make_delete_write(1));
    export_name = "1";
    const LogPosition position = run_shard(1, "new", /*should_finish=*/true).value();
    EXPECT_GE(position, write_position);
    EXPECT_EQ(run_shard(0, "new", /*should_finish=*/true).value(), position);
  }
}

TEST_F(SharedExportTest, ShardOfANamedExportCanBeRepeatedInAnyDirectory) {
  export_name = "monday";
  const LogPosition position = run_shard(0, "lost", /*should_finish=*/false).value();
  EXPECT_EQ(run_shard(0, "also lost", /*should_finish=*/true).value(), position);
  EXPECT_EQ(run_shard(0, "kept", /*should_finish=*/true).value(), position);
  EXPECT_EQ(run_shard(1, "kept", /*should_finish=*/true).value(), position);
  EXPECT_EQ(log.get_client().get_manifest(LogCluster::get_deadline())->manifest().pins_size(), 0);
}

}  // namespace
}  // namespace kestrel::catalog_export
