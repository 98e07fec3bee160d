// Objects that record how a store's log began.
#pragma once

#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::archive {

// Holds the ID of the cluster or backup that claimed the store; see ownership::OwnedStore.
inline constexpr const char* kOwnerMarkerKey = "log/owner";
// A backup's descriptor. Written last, so a backup without it is incomplete.
inline constexpr const char* kBackupDescriptorKey = "backup";
// Holds the time in ms until which empty replicas may create a log; see ownership/log_permit.h.
inline constexpr const char* kLogPermitKey = "log/permit";
// Holds the cluster ID. Written before the log accepts its first write, so replicas that all lost
// their disks do not start an empty cluster.
inline constexpr const char* kCreationMarkerKey = "log/created";
// A descriptor of the backup that a new log must replay. Its position is 0 while `kestrel restore`
// is copying objects. Has no effect once the creation marker exists.
inline constexpr const char* kRestoreMarkerKey = "log/restore";
// One empty object for each run of `kestrel restore` that has not rejected its input. No empty log
// starts while one exists.
inline constexpr const char* kRestoreRunKeyPrefix = "log/restore-runs/";
// The parts of the checkpoint in that descriptor, if it has one.
inline constexpr const char* kRestoredPartKeyPrefix = "log/restored-parts/";
// Identifies the only backup that the store may receive, or its absence. Never replaced.
inline constexpr const char* kOriginMarkerKey = "log/origin";

// The contents of the origin marker.
std::string format_origin(const pb::BackupDescriptor& backup);
// Returns the position at which the store's log was restored, or 0 if it has no such origin.
Result<LogPosition> read_origin_position(store::ObjectStore& store);
// Decides that the store's log begins with `backup`, or empty if its position is 0. Idempotent.
// Returns kFailedPrecondition if another origin was claimed.
Status claim_origin(store::ObjectStore& store, const pb::BackupDescriptor& backup);

// Like write_descriptor, but returns kAlreadyExists instead of replacing another descriptor.
Status create_descriptor(store::ObjectStore& store, const std::string& key,
                         const pb::BackupDescriptor& descriptor);
Status write_descriptor(store::ObjectStore& store, const std::string& key,
                        const pb::BackupDescriptor& descriptor);
Result<pb::BackupDescriptor> read_descriptor(store::ObjectStore& store, const std::string& key);

}  // namespace kestrel::archive
