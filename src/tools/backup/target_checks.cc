#include "tools/backup/target_checks.h"

#include "cluster/archive/archive.h"
#include "cluster/archive/markers.h"
#include "cluster/manifest/retention.h"

namespace kestrel::backup {
namespace {

// Returns kFailedPrecondition with `message` if the object exists.
Status check_object_absent(store::ObjectStore& store, const char* key, const char* message) {
  const Status status = store.get_object(key).status();
  if (status.ok()) return absl::FailedPreconditionError(message);
  return absl::IsNotFound(status) ? Status() : status;
}

}  // namespace

Status check_store_unused(store::ObjectStore& store) {
  RETURN_IF_ERROR(check_object_absent(store, archive::kBackupDescriptorKey,
                                      "the target already holds a backup; use an empty location"));
  return check_object_absent(store, archive::kCreationMarkerKey,
                             "the target is the object store of a cluster that has already run; a "
                             "restore needs a new store and empty data directories");
}

Result<ObjectSizes> list_object_sizes(store::ObjectStore& store) {
  ObjectSizes sizes;
  for (const char* prefix :
       {manifest::kBuildKeyPrefix, archive::kChunkKeyPrefix, archive::kRestoredPartKeyPrefix}) {
    ASSIGN_OR_RETURN(const auto objects, store.list_objects(prefix));
    for (const store::ObjectInfo& object : objects) sizes[object.key] = object.size_bytes;
  }
  return sizes;
}

// An operator may have emptied the location while this run was stalled.
Status check_objects_exist(store::ObjectStore& store, const pb::BackupDescriptor& descriptor) {
  ASSIGN_OR_RETURN(const ObjectSizes sizes, list_object_sizes(store));
  for (const pb::ObjectReference& object : descriptor.objects()) {
    if (sizes.contains(object.key())) continue;
    return make_error(StatusCode::kAborted, "key={} was deleted from url={} after it was copied",
                      object.key(), store.get_url());
  }
  return {};
}

}  // namespace kestrel::backup
