#include "cluster/archive/markers.h"

#include "cluster/archive/envelope.h"

namespace kestrel::archive {
namespace {

constexpr std::string_view kDescriptorMagic = "KBAK";

}  // namespace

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
