#include "cluster/archive/checkpoint.h"

#include <cstring>

#include "base/bytes.h"
#include "cluster/archive/envelope.h"

namespace kestrel::archive {
namespace {

constexpr std::string_view kCheckpointMagic = "KCKP";
constexpr std::string_view kPartMagic = "KCKS";

}  // namespace

std::string format_checkpoint_key(std::uint64_t term, std::uint64_t sequence) {
  return fmt::format("{}{:020}-{:020}", kCheckpointKeyPrefix, term, sequence);
}

Result<std::vector<std::string>> list_checkpoint_keys(store::ObjectStore& store) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(kCheckpointKeyPrefix));
  std::vector<std::string> keys;
  for (const store::ObjectInfo& object : objects) {
    if (object.key.find('.') == std::string::npos) keys.push_back(object.key);
  }
  return keys;
}

void append_state_block(std::string_view block, pb::CheckpointPart& part) {
  const std::uint64_t size = block.size();
  part.mutable_data()->append(view_object_bytes(size)).append(block);
}

Result<pb::Checkpoint> write_checkpoint(
    store::ObjectStore& store, const std::string& key, pb::Checkpoint checkpoint,
    const std::function<Status(const StateBlockSink&)>& write_state, std::size_t part_bytes) {
  pb::CheckpointPart part;
  const auto finish_part = [&]() -> Status {
    ASSIGN_OR_RETURN(
        *checkpoint.add_parts(),
        write_checkpoint_part(store, fmt::format("{}.{:06}", key, part.index()), part));
    part.set_index(part.index() + 1);
    part.clear_data();
    return {};
  };
  RETURN_IF_ERROR(write_state([&](std::string_view block) -> Status {
    if (!part.data().empty() && part.data().size() + block.size() > part_bytes)
      RETURN_IF_ERROR(finish_part());
    append_state_block(block, part);
    return {};
  }));
  RETURN_IF_ERROR(finish_part());
  RETURN_IF_ERROR(put_verified_object(store, key, encode_envelope(kCheckpointMagic, checkpoint)));
  return checkpoint;
}

Result<pb::Checkpoint> read_checkpoint(store::ObjectStore& store, const std::string& key) {
  ASSIGN_OR_RETURN(const std::string bytes, store.get_object(key));
  pb::Checkpoint checkpoint;
  RETURN_IF_ERROR(decode_envelope(kCheckpointMagic, key, bytes, checkpoint));
  return checkpoint;
}

Result<pb::Checkpoint> read_last_checkpoint(store::ObjectStore& store) {
  ASSIGN_OR_RETURN(const std::vector<std::string> keys, list_checkpoint_keys(store));
  for (auto key = keys.rbegin(); key != keys.rend(); ++key) {
    Result<pb::Checkpoint> checkpoint = read_checkpoint(store, *key);
    if (!absl::IsDataLoss(checkpoint.status())) return checkpoint;
  }
  return pb::Checkpoint();
}

Result<pb::CheckpointPart> read_checkpoint_part(store::ObjectStore& store,
                                                const pb::ObjectReference& reference) {
  pb::CheckpointPart part;
  RETURN_IF_ERROR(read_referenced_object(store, kPartMagic, reference, part));
  return part;
}

Result<pb::ObjectReference> write_checkpoint_part(store::ObjectStore& store, const std::string& key,
                                                  const pb::CheckpointPart& part) {
  const std::string bytes = encode_envelope(kPartMagic, part);
  RETURN_IF_ERROR(put_verified_object(store, key, bytes));
  pb::ObjectReference reference;
  reference.set_key(key);
  reference.set_size_bytes(bytes.size());
  reference.set_checksum(compute_checksum(bytes));
  return reference;
}

Status delete_checkpoint(store::ObjectStore& store, const std::string& key) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(key));
  for (const store::ObjectInfo& object : objects) RETURN_IF_ERROR(store.delete_object(object.key));
  return {};
}

// A checkpoint's key precedes those of its parts, so none is left without them.
Status delete_earlier_checkpoints(store::ObjectStore& store, const std::string& key) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(kCheckpointKeyPrefix));
  for (const store::ObjectInfo& object : objects) {
    if (object.key < key) RETURN_IF_ERROR(store.delete_object(object.key));
  }
  return {};
}

Result<std::optional<std::string>> StateBlockReader::read_block() {
  if (part_index_ == parts_.size()) return std::nullopt;
  std::uint64_t size = 0;
  ASSIGN_OR_RETURN(const std::string header, read_bytes(sizeof(size)));
  std::memcpy(&size, header.data(), sizeof(size));
  ASSIGN_OR_RETURN(std::string block, read_bytes(size));
  return block;
}

Result<std::string> StateBlockReader::read_bytes(std::uint64_t size) {
  std::string bytes;
  while (bytes.size() < size) {
    if (part_index_ == parts_.size()) {
      return make_error(StatusCode::kDataLoss, "the checkpoint ends within a block: part_count={}",
                        parts_.size());
    }
    const std::string_view data =
        std::string_view(*parts_[part_index_]).substr(offset_, size - bytes.size());
    bytes += data;
    offset_ += data.size();
    if (offset_ < parts_[part_index_]->size()) continue;
    parts_[part_index_++].reset();
    offset_ = 0;
  }
  return bytes;
}

}  // namespace kestrel::archive
