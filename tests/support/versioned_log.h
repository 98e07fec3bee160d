// A fixture that applies versioned writes to one log state machine.
#pragma once

#include <gtest/gtest.h>

#include "cluster/manifest/update.h"
#include "roles/log/state/log_state_machine.h"
#include "support/log_writes.h"
#include "support/status_assertions.h"

namespace kestrel::log {

// The product has the ID of its first image.
inline pb::Write make_replacement(ImageId first_image_id, std::size_t image_count) {
  pb::Write write = make_upload_write(first_image_id, image_count);
  pb::ImageUpload& upload = *write.mutable_upload_images();
  upload.set_replaces_product(true);
  std::ranges::fill(*upload.mutable_product_ids(), first_image_id);
  upload.mutable_category_ids()->Add(upload.image_ids().begin(), upload.image_ids().end());
  return write;
}

inline pb::Write make_merchant_deletion() {
  pb::Write write;
  write.mutable_delete_merchants()->add_ids(kTestMerchantId);
  return write;
}

class VersionedLogTest : public testing::Test {
 protected:
  VersionedLogTest(std::uint32_t feature_level, std::size_t max_version_count)
      : machine_(
            [this](std::span<pb::Record> added, LogPosition) {
              records_.insert(records_.end(), added.begin(), added.end());
            },
            kMaxKeyCount, RecordIndex::kMaxBlockEntryCount, max_version_count) {
    pb::Write first = make_first_manifest_write();
    first.mutable_update_manifest()->mutable_manifest()->set_feature_level(feature_level);
    apply_write(first, {});
    apply_write(make_mode_write(), {});
  }

  // Readers get the records that the index derives from the stored commands.
  void TearDown() override {
    for (std::size_t index = 0; index < records_.size();) {
      const auto block =
          machine_.get_index().find_block_by_position(records_[index].first_position());
      const auto derived = derive_records(*block, std::span(entries_)
                                                      .first(block->last_entry_index())
                                                      .subspan(block->first_entry_index() - 1));
      for (const pb::Record& record : derived.value())
        ASSERT_EQ(record.SerializeAsString(), records_.at(index++).SerializeAsString());
    }
  }

  pb::AppendResponse apply_write(const pb::Write& write, const std::vector<std::uint64_t>& versions,
                                 const std::string& key_hash = {}, std::uint64_t key_owner = 0) {
    if (reloads_snapshots_) reload_snapshot();
    pb::LogCommand command;
    command.mutable_identity()->set_request_id(std::to_string(entries_.size()));
    command.mutable_identity()->set_deadline_ms(time_ms_);
    command.mutable_identity()->set_deadline_entry_index(entries_.size() + 1);
    command.mutable_identity()->set_key_hash(key_hash);
    command.mutable_identity()->set_key_owner(key_owner);
    *command.mutable_write() = write;
    command.mutable_write()->mutable_versions()->Add(versions.begin(), versions.end());
    entries_.push_back({entries_.size() + 1, time_ms_, command.SerializeAsString()});
    pb::AppendResponse response;
    EXPECT_TRUE(response.ParseFromString(machine_.apply_entry(entries_.back())));
    return response;
  }

  // Returns the write of the resulting record.
  pb::Write save_write(const pb::Write& write, const std::vector<std::uint64_t>& versions) {
    const std::size_t record_count = records_.size();
    const pb::AppendResponse response = apply_write(write, versions);
    EXPECT_EQ(records_.size(), record_count + 1) << response.DebugString();
    return records_.back().write();
  }

  void reload_snapshot() {
    std::vector<std::optional<std::string>> blocks;
    ASSERT_OK(machine_.capture_snapshot()([&](std::string_view block) {
      blocks.emplace_back(block);
      return Status();
    }));
    blocks.emplace_back();
    auto block = blocks.begin();
    ASSERT_OK(machine_.restore_snapshot(entries_.size(), [&] { return *block++; }));
  }

  // The write is checked up to the last record.
  pb::Write make_imported_version(pb::VersionKind kind, std::uint64_t id,
                                  std::uint64_t version) const {
    pb::Write write;
    write.mutable_import_origin()->set_checked_position(records_.back().last_position());
    pb::VersionList& list = *write.mutable_import_versions();
    list.set_kind(kind);
    list.add_ids(id);
    list.add_versions(version);
    list.add_ages_hours(0);
    return write;
  }

  void advance_hours(int hour_count) {
    for (int step = 0; step < 2 * hour_count; ++step) {
      time_ms_ += 1'800'000;
      apply_write(make_delete_write(0), {});
    }
  }

  void edit_manifest(const std::function<void(pb::Manifest&)>& edit) {
    const auto current = machine_.get_summary().state.manifest;
    pb::Manifest next = *current;
    edit(next);
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(*current, next);
    save_write(write, {});
  }

  void raise_feature_level(std::uint32_t feature_level) {
    edit_manifest([&](pb::Manifest& next) { next.set_feature_level(feature_level); });
  }

  std::vector<replica::CommittedEntry> entries_;
  std::vector<pb::Record> records_;
  TimeMs time_ms_ = 1'000'000;
  bool reloads_snapshots_ = true;  // Before each command.
  LogStateMachine machine_;
};

}  // namespace kestrel::log
