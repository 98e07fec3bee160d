// A protobuf message with a magic number, a version and a checksum. See
// docs/formats/log-archive.md.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

#include "base/status.h"
#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::archive {

// `magic` has four characters.
std::string encode_envelope(std::string_view magic, const google::protobuf::MessageLite& message);

// Returns kDataLoss for damaged bytes and kUnimplemented for an unknown version. Errors name `key`.
Status decode_envelope(std::string_view magic, const std::string& key, std::string_view bytes,
                       google::protobuf::MessageLite& message);

// Also returns kDataLoss for other bytes than those of `reference`.
Status read_referenced_object(store::ObjectStore& store, std::string_view magic,
                              const pb::ObjectReference& reference,
                              google::protobuf::MessageLite& message);

// Puts an object, and returns kDataLoss unless the store then has these bytes.
Status put_verified_object(store::ObjectStore& store, const std::string& key,
                           std::string_view bytes);

}  // namespace kestrel::archive
