#include "cluster/archive/markers.h"

#include <cinttypes>
#include <cstdio>

#include "base/bytes.h"
#include "cluster/archive/envelope.h"
#include "io/store/content_claim.h"

namespace kestrel::archive {
namespace {

constexpr std::string_view kDescriptorMagic = "KBAK";

}  // namespace

std::string format_origin(const pb::BackupDescriptor& backup) {
  return fmt::format("position={} checksum={:016x}", backup.position(),
                     compute_checksum(backup.SerializeAsString()));
}

Result<LogPosition> read_origin_position(store::ObjectStore& store) {
  const Result<std::string> origin = store.get_object(kOriginMarkerKey);
  if (absl::IsNotFound(origin.status())) return 0;
  RETURN_IF_ERROR(origin.status());
  LogPosition position = 0;
  if (std::sscanf(origin->c_str(), "position=%" SCNu64, &position) == 1) return position;
  return make_error(StatusCode::kDataLoss, "key={} has no position", kOriginMarkerKey);
}

Status claim_origin(store::ObjectStore& store, const pb::BackupDescriptor& backup) {
  Status status = store::claim_contents(store, kOriginMarkerKey, format_origin(backup));
  if (!absl::IsAlreadyExists(status)) return status;
  return make_error(
      StatusCode::kFailedPrecondition,
      "the restore of another backup or a new log has begun in the object store at url={}; finish "
      "that restore, or create a cluster with a new store.url and empty data directories",
      store.get_url());
}

Status create_descriptor(store::ObjectStore& store, const std::string& key,
                         const pb::BackupDescriptor& descriptor) {
  return store::claim_contents(store, key, encode_envelope(kDescriptorMagic, descriptor));
}

Status write_descriptor(store::ObjectStore& store, const std::string& key,
                        const pb::BackupDescriptor& descriptor) {
  return store.put_object(key, encode_envelope(kDescriptorMagic, descriptor));
}

Result<pb::BackupDescriptor> read_descriptor(store::ObjectStore& store, const std::string& key) {
  ASSIGN_OR_RETURN(const std::string bytes, store.get_object(key));
  pb::BackupDescriptor descriptor;
  RETURN_IF_ERROR(decode_envelope(kDescriptorMagic, key, bytes, descriptor));
  return descriptor;
}

}  // namespace kestrel::archive
