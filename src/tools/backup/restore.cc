#include "tools/backup/restore.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/secrets.h"
#include "cluster/archive/markers.h"
#include "cluster/config/embedding_model.h"
#include "cluster/manifest/retention.h"
#include "cluster/ownership/log_permit.h"
#include "tools/backup/backup_series.h"
#include "tools/backup/build_objects.h"
#include "tools/backup/log_objects.h"
#include "tools/backup/lost_store.h"
#include "tools/backup/object_copy.h"
#include "tools/backup/target_checks.h"

namespace kestrel::backup {
namespace {

using ownership::OwnedStore;

constexpr std::size_t kRecordCopyThreadCount = 4;

// Releases up to 0.3.0 claimed no origin, so their restore of another backup may have left chunks.
Status check_no_other_chunks(store::ObjectStore& store, const pb::BackupDescriptor& descriptor) {
  ASSIGN_OR_RETURN(const auto chunks, store.list_objects(archive::kChunkKeyPrefix));
  std::set<std::string_view> expected_keys;
  for (const pb::ObjectReference& object : descriptor.objects()) expected_keys.insert(object.key());
  for (const store::ObjectInfo& chunk : chunks) {
    if (expected_keys.contains(chunk.key)) continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "url={} holds key={} from the restore of another backup; finish that restore, or create a "
        "cluster with a new store.url and empty data directories",
        store.get_url(), chunk.key);
  }
  return {};
}

// The owner marker tells an outage from a missing object.
std::shared_ptr<OwnedStore> open_input(store::ObjectStore& input, const std::string& owner) {
  return std::make_shared<OwnedStore>(
      std::shared_ptr<store::ObjectStore>(std::shared_ptr<void>(), &input), owner,
      OwnedStore::Writes::kRequired, store::kLongRetryTimeout);
}

// Returns the ID of the cluster that has run on `input`, if any.
Result<std::optional<std::string>> read_cluster_id(store::ObjectStore& input) {
  return open_input(input, "")->read_marker(archive::kCreationMarkerKey);
}

// Every run that passes this writes the same bytes, and none deletes.
Status claim_target(OwnedStore& target, const pb::BackupDescriptor& descriptor) {
  RETURN_IF_ERROR(check_store_unused(target));
  return archive::claim_origin(target, descriptor);
}

Status mark_restore_begun(OwnedStore& target) {
  const Status status = archive::create_descriptor(target, archive::kRestoreMarkerKey, {});
  return absl::IsAlreadyExists(status) ? Status() : status;
}

// `copied` is `descriptor` with every object that was copied.
Status permit_start(OwnedStore& target, const pb::BackupDescriptor& descriptor,
                    const pb::BackupDescriptor& copied) {
  RETURN_IF_ERROR(claim_target(target, descriptor));
  RETURN_IF_ERROR(check_objects_exist(target, copied));
  // The log waits for the descriptor, so it cannot use the store before the permit is written.
  RETURN_IF_ERROR(ownership::issue_log_permit(target));
  return archive::write_descriptor(target, archive::kRestoreMarkerKey, descriptor);
}

// Once an origin is claimed, the chunks in the target are those of that restore.
Status check_no_unclaimed_chunks(OwnedStore& target, const pb::BackupDescriptor& descriptor) {
  ASSIGN_OR_RETURN(const auto origin, target.read_marker(archive::kOriginMarkerKey));
  return origin ? Status() : check_no_other_chunks(target, descriptor);
}

// Returns the keys of the input's descriptors, newest first.
Result<std::vector<std::string>> list_descriptor_keys(store::ObjectStore& input) {
  const Status status = input.get_object(archive::kBackupDescriptorKey).status();
  if (status.ok()) return std::vector<std::string>{archive::kBackupDescriptorKey};
  if (!absl::IsNotFound(status)) return status;
  ASSIGN_OR_RETURN(const std::vector<LogPosition> positions, list_series_positions(input));
  std::vector<std::string> keys(positions.size());
  std::ranges::transform(positions, keys.rbegin(), format_series_key);
  return keys;
}

Status make_input_error(const Status& cause) {
  return make_error(cause.code(),
                    "cannot read the backup, and the cluster waits until a restore succeeds: {}",
                    get_message(cause));
}

Result<pb::BackupDescriptor> select_backup(store::ObjectStore& input,
                                           const std::vector<std::string>& keys,
                                           const RestoreOptions& options) {
  const RestorePoint& point = options.point;
  const LogPosition max_key_position = point.max_position.value_or(UINT64_MAX);
  std::vector<LogPosition> positions;
  for (const std::string& key : keys) {
    Result<pb::BackupDescriptor> descriptor = archive::read_descriptor(input, key);
    // A backup restores also if the descriptor of a later one is damaged.
    if (is_damage(descriptor.status()) && key > format_series_key(max_key_position)) continue;
    if (!descriptor.ok()) return make_input_error(descriptor.status());
    const LogPosition position = positions.emplace_back(descriptor->position());
    const LogPosition max_position = point.max_position.value_or(position);
    if ((options.archive ? position <= max_position : position == max_position) &&
        descriptor->time_ms() <= point.max_time_ms.value_or(INT64_MAX)) {
      return descriptor;
    }
  }
  return make_error(
      StatusCode::kOutOfRange, "the input has backups at the positions {}, and none {}",
      fmt::join(positions, ", "),
      options.archive ? "precedes that point" : "at that one; --archive reaches later ones");
}

Result<std::unique_ptr<BackupContinuation>> open_continuation(store::ObjectStore& source,
                                                              const pb::BackupDescriptor& backup,
                                                              const RestoreOptions& options) {
  ASSIGN_OR_RETURN(const auto cluster_id, read_cluster_id(*options.archive));
  if (cluster_id == backup.cluster_id()) {
    return BackupContinuation::open(source, backup, open_input(*options.archive, *cluster_id),
                                    options.point);
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "url={} is not the object store of the backup's cluster {}",
                    options.archive->get_url(), backup.cluster_id());
}

Result<pb::BackupDescriptor> copy_backup(const std::shared_ptr<OwnedStore>& target,
                                         store::ObjectStore& input,
                                         const pb::BackupDescriptor& backup,
                                         const RestoreOptions& options) {
  // Release 0.1.0 wrote no owner marker.
  const auto owned_input = open_input(input, ownership::format_backup_owner(backup.cluster_id()));
  store::ObjectStore& source = owned_input->check_owner().ok() ? *owned_input : input;
  std::unique_ptr<BackupContinuation> continuation;
  if (options.archive) {
    ASSIGN_OR_RETURN(continuation, open_continuation(source, backup, options));
  }
  pb::BackupDescriptor descriptor = continuation ? continuation->get_descriptor() : backup;
  for (pb::ObjectReference& object : *descriptor.mutable_objects())
    object.set_key(format_restored_key(object.key()));
  RETURN_IF_ERROR(mark_restore_begun(*target));
  RETURN_IF_ERROR(continuation ? check_no_unclaimed_chunks(*target, descriptor)
                               : check_no_other_chunks(*target, descriptor));
  const auto check_target = [&] { return claim_target(*target, descriptor); };
  RETURN_IF_ERROR(check_target());
  archive::Archive archive(target);
  if (continuation) RETURN_IF_ERROR(continuation->copy_records(archive, check_target));
  std::vector objects(backup.objects().begin(), backup.objects().end());
  RETURN_IF_ERROR(
      copy_objects(source, *target, objects,
                   {.check_target = check_target, .format_target_key = format_restored_key}));
  RETURN_IF_ERROR(permit_start(*target, descriptor, descriptor));
  options.on_ready(descriptor);
  return descriptor;
}

// A restore from the object store of a lost cluster.
class StoreRestore {
 public:
  StoreRestore(std::shared_ptr<OwnedStore> target, store::ObjectStore& input,
               std::string cluster_id)
      : target_(std::move(target)),
        source_(open_input(input, cluster_id)),
        cluster_id_(std::move(cluster_id)),
        archive_(target_) {}

  Status select_state(std::optional<LogPosition> max_position) {
    ASSIGN_OR_RETURN(lost_, LostStore::open(source_, max_position));
    descriptor_ = lost_->make_descriptor();
    descriptor_.set_cluster_id(cluster_id_);
    return {};
  }

  const pb::BackupDescriptor& get_descriptor() const { return descriptor_; }

  // Copies what the cluster needs to start. Returns the descriptor with the copied builds.
  Result<pb::BackupDescriptor> copy_state() {
    std::vector<pb::ObjectReference> objects = list_build_objects(lost_->get_manifest());
    // The target stays free for another position.
    RETURN_IF_ERROR(check_builds_listed(objects));
    RETURN_IF_ERROR(mark_restore_begun(*target_));
    RETURN_IF_ERROR(check_no_unclaimed_chunks(*target_, {}));
    const auto check_target = [this] { return claim_target(*target_, descriptor_); };
    RETURN_IF_ERROR(check_target());
    RETURN_IF_ERROR(lost_->copy_checkpoint(*target_));
    RETURN_IF_ERROR(lost_->copy_recent_records(archive_, kRecordCopyThreadCount, check_target));
    RETURN_IF_ERROR(copy_objects(
        *source_, *target_, objects,
        {.verify_row_file = std::bind_front(verify_used_sections, std::cref(lost_->get_manifest())),
         .check_target = check_target}));
    pb::BackupDescriptor copied = descriptor_;
    copied.mutable_objects()->Add(objects.begin(), objects.end());
    RETURN_IF_ERROR(permit_start(*target_, descriptor_, copied));
    return copied;
  }

  Status copy_history() {
    spdlog::info("the cluster may start now, while this command copies the older records");
    const Status status = lost_->copy_history(archive_, kRecordCopyThreadCount);
    return make_error(status.code(),
                      "the cluster may run, but backups and imports need the older records too; "
                      "keep the input, and repeat this command: {}",
                      get_message(status));
  }

 private:
  Status check_builds_listed(const std::vector<pb::ObjectReference>& objects) {
    ASSIGN_OR_RETURN(const auto listed, source_->list_objects(manifest::kBuildKeyPrefix));
    for (const pb::ObjectReference& object : objects) {
      if (std::ranges::binary_search(listed, object.key(), {}, &store::ObjectInfo::key)) continue;
      return make_error(StatusCode::kDataLoss,
                        "the state at position={} needs key={}, which the input lacks; the files "
                        "of a state before the last checkpoint are deleted once they are replaced",
                        descriptor_.position(), object.key());
    }
    return {};
  }

  const std::shared_ptr<OwnedStore> target_;
  const std::shared_ptr<OwnedStore> source_;
  const std::string cluster_id_;
  archive::Archive archive_;
  std::unique_ptr<LostStore> lost_;
  pb::BackupDescriptor descriptor_;
};

// For a cluster that has started. Returns `refusal` unless it was restored from `input`.
Result<pb::BackupDescriptor> resume_history_copy(const config::ClusterContext& cluster,
                                                 store::ObjectStore& input,
                                                 const RestoreOptions& options,
                                                 const Status& refusal) {
  ASSIGN_OR_RETURN(const auto origin, cluster.store->read_marker(archive::kOriginMarkerKey));
  if (!origin || *origin == archive::format_origin({})) return refusal;
  ASSIGN_OR_RETURN(const auto cluster_id, read_cluster_id(input));
  if (!cluster_id) return refusal;
  StoreRestore restore(cluster.store, input, *cluster_id);
  RETURN_IF_ERROR(restore.select_state(options.point.max_position));
  if (*origin != archive::format_origin(restore.get_descriptor())) return refusal;
  options.on_ready(restore.get_descriptor());
  RETURN_IF_ERROR(restore.copy_history());
  return restore.get_descriptor();
}

}  // namespace

Result<pb::BackupDescriptor> restore_backup(const config::ClusterContext& cluster,
                                            store::ObjectStore& input,
                                            const RestoreOptions& options) {
  OwnedStore& target = *cluster.store;
  RETURN_IF_ERROR(target.claim_store());
  const Status usage = check_store_unused(target);
  if (absl::IsFailedPrecondition(usage)) return resume_history_copy(cluster, input, options, usage);
  RETURN_IF_ERROR(usage);
  // A cluster that starts from here on waits, also while `input` is unavailable.
  const std::string run_key = archive::kRestoreRunKeyPrefix + generate_random_token(8);
  RETURN_IF_ERROR(target.put_object(run_key, ""));
  const Result<std::vector<std::string>> keys = list_descriptor_keys(input);
  if (!keys.ok()) return make_input_error(keys.status());
  const auto check_model = [&](std::string_view input_name,
                               const pb::BackupDescriptor& input_state) {
    Status status = config::check_embedding_model(input_name, input_state.embedding_model(),
                                                  cluster.cluster.settings.embedding_model);
    if (status.ok() || options.allows_other_model) return Status();
    RETURN_IF_ERROR(target.delete_object(run_key));
    return status;
  };
  if (!keys->empty()) {
    ASSIGN_OR_RETURN(const pb::BackupDescriptor backup, select_backup(input, *keys, options));
    RETURN_IF_ERROR(check_model("backup", backup));
    return copy_backup(cluster.store, input, backup, options);
  }
  const Result<std::optional<std::string>> cluster_id = read_cluster_id(input);
  if (!cluster_id.ok()) return make_input_error(cluster_id.status());
  if (!*cluster_id) {
    RETURN_IF_ERROR(target.delete_object(run_key));
    return make_error(StatusCode::kNotFound,
                      "the input is not a complete backup, nor a cluster's object store: url={}",
                      input.get_url());
  }
  if (options.archive)
    return absl::InvalidArgumentError(
        "--archive continues a backup, but the input is a cluster's store");
  StoreRestore restore(cluster.store, input, **cluster_id);
  RETURN_IF_ERROR(restore.select_state(options.point.max_position));
  RETURN_IF_ERROR(check_model("store", restore.get_descriptor()));
  ASSIGN_OR_RETURN(pb::BackupDescriptor copied, restore.copy_state());
  options.on_ready(copied);
  RETURN_IF_ERROR(restore.copy_history());
  return copied;
}

}  // namespace kestrel::backup
