// Turns replicated commands (pb::LogCommand) into records. Deterministic and free of I/O, threads
// and clocks. Replicas store commands forever, so a release must not change their outcomes.
#pragma once

#include "cluster/archive/checkpoint.h"
#include "cluster/log_client/log_state.h"
#include "roles/log/replica/state_machine.h"
#include "roles/log/state/attribute_versions.h"
#include "roles/log/state/deduplication.h"
#include "roles/log/state/deferred_rules.h"
#include "roles/log/state/merchant_scans.h"
#include "roles/log/state/override_window.h"
#include "roles/log/state/product_set.h"
#include "roles/log/state/record_index.h"
#include "roles/log/state/version_table.h"

namespace kestrel::log {

using log_client::LogState;

// About 1.9 GB, or twice an evening peak of single-image uploads that each have a key.
inline constexpr std::size_t kMaxKeyCount = 64'000'000;

struct StateSummary {
  LogState state;  // With empty rules. See LogStateMachine::compute_state.
  DeferredRules rules;
  bool is_open = false;
  std::size_t request_count = 0;
  std::size_t key_count = 0;
  ProductSet delisted_products;
  std::optional<DeferredRules> staged_rules = std::nullopt;
  std::size_t version_count = 0;
  VersionTable::View versions = {};
  std::size_t key_charge = 0;  // See KeyTable::get_charge.
  std::size_t attribute_version_bytes = 0;
  TimeMs oldest_attribute_version_age_ms = 0;
};

// The state that the records up to state.position determine, without the index.
struct CapturedCheckpoint {
  LogState state;  // With empty rules.
  replica::SnapshotWriter write_state;
};

// Returns the rejection, if any.
std::optional<pb::AppendResponse> check_upload_limit(const LogState& state,
                                                     const pb::ImageUpload& upload);
pb::AppendResponse make_rejection(pb::AppendOutcome outcome, std::string message);

// Used by one thread, except where noted.
class LogStateMachine final : public replica::StateMachine {
 public:
  // Receives an entry's records after get_summary reflects them. After restore_snapshot it receives
  // no records, and the position may have jumped. It may modify only uploads.
  using RecordListener = std::function<void(std::span<pb::Record> records, LogPosition position)>;

  // The last three arguments must be equal on every replica.
  explicit LogStateMachine(RecordListener listener = {}, std::size_t max_key_count = kMaxKeyCount,
                           std::uint64_t max_block_entry_count = RecordIndex::kMaxBlockEntryCount,
                           std::size_t max_version_count = kMaxVersionCount)
      : listener_(std::move(listener)),
        max_key_count_(max_key_count),
        versions_(max_version_count),
        index_(max_block_entry_count) {}

  // Returns a serialized pb::AppendResponse.
  std::string apply_entry(const replica::CommittedEntry& entry) override;
  replica::SnapshotWriter capture_snapshot() override;
  Status restore_snapshot(replica::EntryIndex index, const replica::BlockSource& source) override;
  // Quick, like capture_snapshot.
  CapturedCheckpoint capture_checkpoint() const;
  std::uint32_t get_required_feature_level() const override {
    return state_.manifest->feature_level();
  }
  TimeMs get_identifying_time_ms() const override { return state_.term == 0 ? state_.time_ms : 0; }
  replica::Redaction get_redaction() const override;

  // Returns the response that a repeated request ID or idempotency key determines, if any.
  std::optional<pb::AppendResponse> find_earlier_response(const pb::AppendIdentity& identity) const;

  // The next three methods are thread-safe.
  StateSummary get_summary() const;
  // Applies the queued rule changes on the calling thread, and returns the state with its rules.
  // Call it periodically to keep that queue short.
  LogState compute_state() const;
  const RecordIndex& get_index() const { return index_; }

 private:
  pb::AppendResponse apply_command(pb::LogCommand& command, const replica::CommittedEntry& entry);
  pb::AppendResponse apply_new_request(pb::LogCommand& command, TimeMs time_ms);
  pb::AppendResponse apply_versioned_write(pb::Write write, TimeMs time_ms);
  pb::AppendResponse apply_attribute_changes(pb::Write write, TimeMs time_ms);
  pb::AppendResponse apply_write(pb::Write write, TimeMs time_ms);
  pb::AppendResponse apply_restored_records(pb::RecordList& list);
  pb::AppendResponse add_restored_part(pb::CheckpointPart& part);
  pb::AppendResponse adopt_checkpoint(const pb::CheckpointAdoption& adoption,
                                      replica::EntryIndex index);
  // Requires a versioned deletion of merchants without stale items.
  pb::AppendResponse apply_merchant_deletion(pb::Write write, TimeMs time_ms);
  pb::AppendResponse apply_scan_page(pb::Write write, TimeMs time_ms);
  pb::AppendResponse apply_erasure(const pb::Erasure& erasure, TimeMs time_ms);
  // Each returns the rejection, if any.
  std::optional<pb::AppendResponse> check_product_owners(const pb::Write& write) const;
  std::optional<pb::AppendResponse> check_revoked_keys(const pb::LogCommand& command) const;
  std::optional<pb::AppendResponse> check_upload(const pb::ImageUpload& upload) const;
  std::optional<pb::AppendResponse> check_manifest_update(const pb::ManifestUpdate& update) const;
  std::optional<pb::AppendResponse> remove_overridden_items(pb::Write& write);
  // Returns the version that a change of the attributes of a product or merchant must exceed.
  std::optional<std::uint64_t> find_attribute_version(const pb::Write& write,
                                                      std::uint64_t id) const;
  void stamp_delisted_images(pb::ImageUpload& upload);
  bool checks_import_conflicts() const;
  bool scans_merchants() const;
  // Returns the argument of VersionTable::add_versions for a record that has been applied.
  LogPosition get_max_saved_position(const pb::Record& record) const;
  void advance_version_time(TimeMs time_ms);
  Status commit_record(pb::Record record);
  void add_erasure(const pb::Record& record);
  void publish_changes();
  // Whatever a record changes must be among these parts, or a checkpoint would lack it.
  std::vector<SnapshotPart> capture_record_state() const;

  const RecordListener listener_;
  const std::size_t max_key_count_;
  LogState state_;  // With empty rules.
  DeferredRules rules_;
  bool is_open_ = false;
  ProductSet delisted_products_;
  // See log_client/staged_copy.h.
  std::optional<DeferredRules> staged_rules_;
  std::optional<ProductSet> staged_delisted_products_;
  std::optional<VersionTable> staged_versions_;
  OverrideWindow overrides_;
  RequestTable requests_;
  KeyTable keys_;
  VersionTable versions_;
  AttributeVersions attribute_versions_;
  MerchantScans scans_;
  record::ErasureSet erasures_;
  RecordIndex index_;
  archive::StateBlockReader::Parts restored_parts_;
  // Produced by the entry that is being applied. Shared with rules_, which queues their changes.
  std::shared_ptr<std::vector<pb::Record>> entry_records_ =
      std::make_shared<std::vector<pb::Record>>();
  pb::EntryEdit entry_edit_;
  std::uint64_t entry_term_ = 0;
  replica::EntryIndex entry_index_ = 0;

  mutable std::mutex compute_mutex_;  // Serializes compute_state. Locked before mutex_.
  mutable std::mutex mutex_;          // Guards the fields below.
  mutable StateSummary summary_;
  // A result of compute_state that rules_ does not reflect yet.
  mutable std::optional<LogState> computed_state_;
  // Holds replaced rules, which compute_state frees so that apply_entry does not.
  mutable StateSummary retired_summary_;
};

}  // namespace kestrel::log
