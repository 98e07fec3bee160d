#include "simulation/site_checker.h"

#include <deque>

#include "cluster/archive/checkpoint_needs.h"
#include "cluster/archive/markers.h"
#include "cluster/manifest/expiry.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/ownership/log_permit.h"
#include "roles/log/initialization.h"

namespace kestrel::simulation {
namespace {

// Stated here too, so that a change to the writer's interval cannot weaken the check.
constexpr TimeMs kPromisedLossMs = 10'000;

void check_restore_step(const Status& status) {
  check_property(status.ok(), "the restore fails: {}", get_message(status));
}

// A log of one replica, without files.
class RestoredLog {
 public:
  const log::LogStateMachine& get_state_machine() const { return state_machine_; }

  std::string apply_command(std::string command) {
    return state_machine_.apply_entry({++index_, 1, std::move(command), 1});
  }

  void restart_from_snapshot() {
    std::deque<std::string> blocks;
    check_restore_step(state_machine_.capture_snapshot()([&](std::string_view block) {
      blocks.emplace_back(block);
      return Status();
    }));
    check_restore_step(state_machine_.restore_snapshot(index_, [&] {
      std::optional<std::string> block;
      if (blocks.empty()) return block;
      block = std::move(blocks.front());
      blocks.pop_front();
      return block;
    }));
  }

  // The state apart from the manifest and the position, which the end of a restore changes.
  std::string describe_state() const {
    log::LogState state = state_machine_.compute_state();
    state.manifest = log::LogState().manifest;
    state.position = state.term = 0;
    std::string text = state.export_page(0).ShortDebugString();
    const log::StateSummary summary = state_machine_.get_summary();
    for (const ProductId id : summary.delisted_products.list_ids(0, 10'000))
      text += fmt::format(" delisted={}", id);
    for (int kind = 1; kind <= pb::VersionKind_MAX; ++kind) {
      if (!pb::VersionKind_IsValid(kind)) continue;
      const auto list =
          summary.versions.list_versions(static_cast<pb::VersionKind>(kind), 0, 10'000);
      text += list.ShortDebugString();
    }
    return text;
  }

 private:
  log::LogStateMachine state_machine_;
  replica::EntryIndex index_ = 0;
};

}  // namespace

SiteChecker::SiteChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.log.store->on_change = [this](const std::string& key) {
    if (!key.starts_with("log/commit-") && !key.starts_with("log/marker-") &&
        cluster_.scheduler.draw_percent(15)) {
      check_store();
    }
  };
}

const ReplicaProcess* SiteChecker::find_current_leader() const {
  const int leader = cluster_.log.find_leader();
  if (leader < 0) return nullptr;
  const bool is_deposed =
      cluster_.log.get_consensus(leader).get_term() < cluster_.log.get_checker().get_leader_term();
  return is_deposed ? nullptr : cluster_.log.get_machine(leader).process.get();
}

std::optional<pb::CheckpointNeeds> SiteChecker::get_checkpoint_needs() const {
  const ReplicaProcess* leader = find_current_leader();
  return leader ? leader->get_checkpoint_writer().get_needs() : std::nullopt;
}

std::optional<pb::Manifest> SiteChecker::get_collection_manifest() const {
  const ReplicaProcess* leader = find_current_leader();
  if (leader == nullptr || !leader->get_status().is_leader) return std::nullopt;
  pb::ManifestResponse response;
  *response.mutable_manifest() = *leader->get_state_machine().get_summary().state.manifest;
  if (const auto needs = leader->get_checkpoint_writer().get_needs())
    *response.mutable_checkpoint_needs() = *needs;
  return archive::add_checkpoint_needs(std::move(response));
}

std::unique_ptr<backup::LostStore> SiteChecker::open_store() {
  if (const ReplicaProcess* leader = find_current_leader()) {
    min_position_ = std::max(
        min_position_, leader->get_tail_writer().get_stored_position(leader->get_status().term));
  }
  if (min_position_ == 0) return nullptr;
  const auto store = cluster_.log.store->copy_durable_objects(copy_scheduler_);
  auto lost = backup::LostStore::open(store);
  if (absl::IsDataLoss(lost.status()) && store->is_last_object_corrupt(archive::kTailKeyPrefix))
    lost = backup::LostStore::open(store, min_position_);
  check_restore_step(lost.status());
  check_property((*lost)->get_position() >= min_position_,
                 "the store has lost records: position={} expected={}", (*lost)->get_position(),
                 min_position_);
  return *std::move(lost);
}

void SiteChecker::check_store() {
  const std::unique_ptr<backup::LostStore> lost = open_store();
  const LogPosition checkpoint_position =
      lost ? lost->make_descriptor().checkpoint().history().last_position() : 0;
  check_property(
      cluster_.log.expired_position <= checkpoint_position,
      "records have expired that no checkpoint covers: expired_position={} checkpoint={}",
      cluster_.log.expired_position, checkpoint_position);
  if (lost == nullptr) return;
  ++cluster_.scheduler.counters["site_losses"];
  check_builds(*lost);
  if (cluster_.scheduler.draw_percent(15)) check_restore(*lost);
}

void SiteChecker::check_healthy_store() {
  const std::unique_ptr<backup::LostStore> lost = open_store();
  const LogPosition expected_position = cluster_.history.find_acknowledged_position(
      cluster_.scheduler.get_time_ms() - kPromisedLossMs);
  check_property(lost && lost->get_position() >= expected_position,
                 "the store lags by more than {} ms: expected_position={}", kPromisedLossMs,
                 expected_position);
  check_property(lost->make_descriptor().has_checkpoint(), "the store has no checkpoint");
  check_builds(*lost);
  check_restore(*lost);
}

std::string SiteChecker::find_kept_records(LogPosition position) const {
  archive::Archive archive(cluster_.log.store);
  check_restore_step(archive.refresh_listing());
  if (const auto range = archive.find_next_chunk({}); range && range->last_position <= position)
    return range->get_key();
  const std::set<archive::TailKey> tail_keys = archive::list_tail_keys(*cluster_.log.store).value();
  for (const archive::TailKey& key : tail_keys) {
    if (key.range.last_position <= position) return key.get_key();
  }
  const ReplicaProcess* leader = find_current_leader();
  if (leader == nullptr) return "the index";
  const auto block = leader->get_state_machine().get_index().find_block_by_position(0);
  return block->last_position() <= position ? "the index" : "";
}

void SiteChecker::check_builds(const backup::LostStore& lost) const {
  pb::Manifest expected = *cluster_.history.find_state(lost.get_position()).manifest;
  cluster_.scheduler.counters["site_losses_during_jobs"] += !expected.jobs().empty();
  expected.clear_jobs();
  check_property(expected.SerializeAsString() == lost.get_manifest().SerializeAsString(),
                 "the store yields another manifest: position={}", lost.get_position());
  for (const pb::Partition* partition : manifest::list_partitions(expected)) {
    for (const pb::Segment& segment : partition->segments()) {
      for (const pb::RowSet& row_set : segment.row_sets()) {
        check_property(cluster_.objects.contains(row_set.key_prefix()),
                       "a build that the restore needs was deleted: key={}", row_set.key_prefix());
      }
    }
  }
}

void SiteChecker::check_restore(const backup::LostStore& lost) {
  config::ClusterContext context;
  context.cluster.cluster_id = "restored";
  context.cluster.admin_key_sha256 = std::string(64, 'a');
  context.store = std::make_shared<ownership::OwnedStore>(
      std::make_shared<SimulatedStore>(copy_scheduler_), context.cluster.cluster_id);
  archive::Archive archive(context.store);
  const pb::BackupDescriptor descriptor = lost.make_descriptor();
  check_restore_step(ownership::issue_log_permit(*context.store));
  check_restore_step(lost.copy_checkpoint(*context.store));
  check_restore_step(lost.copy_recent_records(archive, 1, absl::OkStatus));
  check_restore_step(
      archive::write_descriptor(*context.store, archive::kRestoreMarkerKey, descriptor));
  check_records(archive,
                {lost.get_position(), manifest::find_replay_position(lost.get_manifest())});

  Scheduler& scheduler = cluster_.scheduler;
  RestoredLog restored;
  // A new leader resumes after an interruption, and a replica may restart after any entry.
  int interruption_count = scheduler.draw_between(0, 3);
  const auto commit_command = [&](std::string command) -> Result<std::string> {
    std::string response = restored.apply_command(std::move(command));
    if (scheduler.draw_percent(20)) restored.restart_from_snapshot();
    if (!scheduler.draw_percent(20) || interruption_count-- <= 0) return response;
    return absl::UnavailableError("leadership was lost");
  };
  while (!restored.get_state_machine().get_summary().is_open) {
    const Status status =
        log::initialize_log(context, restored.get_state_machine(), commit_command);
    if (!absl::IsUnavailable(status)) check_restore_step(status);
  }
  check_property(context.store->read_marker(archive::kCreationMarkerKey)->has_value(),
                 "the log opened before its restore ended");

  RestoredLog replayed;
  pb::LogCommand command;
  for (const pb::Record* record : cluster_.history.list_records({lost.get_position(), 0})) {
    *command.mutable_restored_records()->add_records() = *record;
    check_property(restored.get_state_machine().get_index().matches_record(*record),
                   "the restored log rejects its record: position={}", record->first_position());
  }
  replayed.apply_command(command.SerializeAsString());
  const log::LogState state = restored.get_state_machine().get_summary().state;
  check_property(state.position == lost.get_position() + 1 &&
                     state.manifest->watermark() == lost.get_manifest().watermark() &&
                     manifest::list_referenced_keys(*state.manifest) ==
                         manifest::list_referenced_keys(lost.get_manifest()) &&
                     restored.describe_state() == replayed.describe_state(),
                 "the restored state differs: position={}\n  actual: {}\n  expected: {}",
                 lost.get_position(), restored.describe_state(), replayed.describe_state());
  // The archiver has yet to replace a lost or corrupt chunk that no restore needs.
  const Status history_status = lost.copy_history(archive, 1);
  if (history_status.ok())
    check_records(archive, {lost.get_position(), lost.get_manifest().expired_position()});
  check_property(history_status.ok() || cluster_.log.store->has_had_faulty_put(),
                 "the history is incomplete: {}", get_message(history_status));
  ++scheduler.counters[descriptor.has_checkpoint() ? "restores_from_checkpoints" : "full_replays"];
}

void SiteChecker::check_records(archive::Archive& archive, archive::ChunkRange range) const {
  for (const pb::Record* expected : cluster_.history.list_records(range)) {
    const auto chunk = archive.load_chunk_at(expected->last_position(), [&](const auto& record) {
      return record.SerializeAsString() == expected->SerializeAsString();
    });
    check_property(chunk.ok(), "the restored archive lacks a record: {}",
                   get_message(chunk.status()));
  }
}

}  // namespace kestrel::simulation
