// A log replica whose entries and status a test sets, with the production state machine and
// archiver.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "base/version.h"
#include "roles/log/archive/archiver.h"
#include "support/log_writes.h"
#include "support/status_assertions.h"

namespace kestrel::log {

inline constexpr std::uint64_t kBlockEntryCount = 4;

// Every entry has `time_ms`, as while log time stands still.
class ScriptedReplica final : public replica::Replica {
 public:
  using EntryIndex = replica::EntryIndex;

  explicit ScriptedReplica(std::shared_ptr<store::ObjectStore> store,
                           std::uint32_t feature_level = kFeatureLevel)
      : archive(std::move(store)) {
    status = {.is_recovering = false, .is_leader = true, .term = 1, .log_id = 1};
    pb::Write write = make_first_manifest_write();
    write.mutable_update_manifest()->mutable_manifest()->set_feature_level(feature_level);
    apply_write(std::move(write));
    apply_write(make_mode_write());
    restart_archiver();
  }

  void apply_write(pb::Write write) {
    pb::LogCommand command;
    command.mutable_identity()->set_request_id(fmt::format("{:016}", status.applied_index));
    command.mutable_identity()->set_deadline_ms(2000);
    command.mutable_identity()->set_deadline_entry_index(UINT32_MAX);
    *command.mutable_write() = std::move(write);
    apply_command(command);
  }

  void apply_command(const pb::LogCommand& command) {
    entries_.push_back({++status.applied_index, time_ms, command.SerializeAsString(), status.term});
    state_machine_.apply_entry(entries_.back());
  }

  // Each write takes 3 positions, and 3 writes fill a chunk.
  void upload_images(ImageId image_id, int write_count) {
    for (int count = 0; count < write_count; ++count) apply_write(make_upload_write(image_id, 3));
  }

  void restart_archiver(bool should_trim = true) {
    config::Settings settings;
    settings.log_trim = should_trim;
    settings.log_chunk_kb = 1;
    archiver.emplace(settings, state_machine_, *this, archive);
  }

  // Begins a scrub interval, and runs until the archiver is idle.
  Status run_archiver() {
    now += std::chrono::hours(1);
    Result<bool> has_work = true;
    while (has_work.value_or(false)) has_work = archiver->run_step(now);
    return has_work.status();
  }

  Result<ImageId> read_image_id(LogPosition position) {
    const RecordReader reader(state_machine_.get_index(), *this, archive);
    ASSIGN_OR_RETURN(const auto records, reader.read_records(position - 1));
    return records.at(0).write().upload_images().image_ids(0);
  }

  // Leaves the index as a release before 0.4.0 stored it.
  void remove_record_checksums() {
    std::deque<std::string> blocks;
    ASSERT_OK(state_machine_.capture_snapshot()([&](std::string_view bytes) {
      pb::LogSnapshotBlock block;
      block.ParseFromString(std::string(bytes));
      for (pb::IndexBlock& index_block : *block.mutable_index_blocks()) {
        index_block.clear_record_checksums();
        index_block.clear_checksummed_after_position();
        index_block.clear_checksummed_last_position();
        index_block.clear_restored_time_ms();
      }
      blocks.push_back(block.SerializeAsString());
      return Status();
    }));
    ASSERT_OK(state_machine_.restore_snapshot(status.applied_index, [&] {
      std::optional<std::string> block;
      if (blocks.empty()) return block;
      block = std::move(blocks.front());
      blocks.pop_front();
      return block;
    }));
  }

  const LogStateMachine& get_state_machine() const { return state_machine_; }

  void trim_prefix(EntryIndex index) override { trim_index = index; }
  void abandon_prefix(EntryIndex index) override {
    status.first_index = status.max_first_index = index + 1;
    status.unreadable_entry = {};
  }
  Result<std::vector<replica::CommittedEntry>> read_entries(EntryIndex index,
                                                            std::size_t) override {
    if (index < status.first_index) return absl::OutOfRangeError("the entry is trimmed");
    if (are_entries_corrupt || index == unreadable_index)
      return absl::DataLossError("the entry is corrupt");
    return std::vector{entries_.at(index - 1)};
  }
  replica::ReplicaStatus get_status() const override { return status; }
  bool is_current() const override { return has_leader; }

  MOCK_METHOD(void, propose, (std::string, rpc::Callback<std::string>), (override));
  MOCK_METHOD(void, confirm_read, (rpc::Callback<replica::ReadConfirmation>, bool), (override));
  MOCK_METHOD(void, add_member, (std::string, std::string, StatusCallback), (override));
  MOCK_METHOD(void, remove_member, (std::string, StatusCallback), (override));
  MOCK_METHOD(void, accept_time, (StatusCallback), (override));
  MOCK_METHOD(void, force_recovery, (), (override));
  MOCK_METHOD(void, observe_commit_marker, (std::int64_t, raft::MarkerObservation), (override));
  MOCK_METHOD(void, report_unreachable_leader, (), (override));
  MOCK_METHOD(void, resign_leadership, (std::uint64_t), (override));
  MOCK_METHOD(void, report_waiting_client, (), (override));

  replica::ReplicaStatus status;
  TimeMs time_ms = 1000;
  bool has_leader = true;
  bool are_entries_corrupt = false;
  EntryIndex trim_index = 0;
  EntryIndex unreadable_index = 0;
  Clock::time_point now;
  archive::Archive archive;
  std::optional<Archiver> archiver;

 private:
  std::vector<replica::CommittedEntry> entries_;
  LogStateMachine state_machine_{{}, kMaxKeyCount, kBlockEntryCount};
};

}  // namespace kestrel::log
