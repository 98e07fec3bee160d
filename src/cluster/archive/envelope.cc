#include "cluster/archive/envelope.h"

#include "base/bytes.h"

namespace kestrel::archive {
namespace {

constexpr std::uint32_t kVersion = 1;
constexpr std::size_t kHeaderBytes = 8;
constexpr std::size_t kChecksumBytes = 8;

}  // namespace

std::string encode_envelope(std::string_view magic, const google::protobuf::MessageLite& message) {
  std::string bytes(magic);
  bytes.reserve(kHeaderBytes + message.ByteSizeLong() + kChecksumBytes);
  bytes += view_object_bytes(kVersion);
  message.AppendToString(&bytes);
  bytes += view_object_bytes(compute_checksum(bytes));
  return bytes;
}

Status decode_envelope(std::string_view magic, const std::string& key, std::string_view bytes,
                       google::protobuf::MessageLite& message) {
  if (bytes.size() < kHeaderBytes + kChecksumBytes || !bytes.starts_with(magic)) {
    return make_error(StatusCode::kDataLoss, "wrong magic number: key={} expected={}", key, magic);
  }
  const std::string_view content = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (!bytes.ends_with(view_object_bytes(compute_checksum(content)))) {
    return make_error(StatusCode::kDataLoss, "checksum mismatch: key={} size={}", key,
                      bytes.size());
  }
  if (!content.substr(magic.size()).starts_with(view_object_bytes(kVersion))) {
    return make_error(StatusCode::kUnimplemented, "unknown format version: key={} expected={}", key,
                      kVersion);
  }
  const std::string_view payload = content.substr(kHeaderBytes);
  if (message.ParseFromArray(payload.data(), payload.size())) return {};
  return make_error(StatusCode::kDataLoss, "malformed message: key={}", key);
}

Status read_referenced_object(store::ObjectStore& store, std::string_view magic,
                              const pb::ObjectReference& reference,
                              google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const std::string bytes, store.get_object(reference.key()));
  if (compute_checksum(bytes) != reference.checksum()) {
    return make_error(StatusCode::kDataLoss, "checksum mismatch: key={} size={}", reference.key(),
                      bytes.size());
  }
  return decode_envelope(magic, reference.key(), bytes, message);
}

Status put_verified_object(store::ObjectStore& store, const std::string& key,
                           std::string_view bytes) {
  RETURN_IF_ERROR(store.put_object(key, bytes));
  ASSIGN_OR_RETURN(const std::string stored, store.get_object(key));
  if (stored == bytes) return {};
  return make_error(StatusCode::kDataLoss, "the store returns other bytes than were put: key={}",
                    key);
}

}  // namespace kestrel::archive
