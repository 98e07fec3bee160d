// The log's state at one position, in an object store. See docs/formats/checkpoint.md.
#pragma once

#include <functional>
#include <optional>

#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::archive {

// A part's key is its checkpoint's key, a dot and its index.
inline constexpr const char* kCheckpointKeyPrefix = "log/checkpoints/";
inline constexpr std::size_t kCheckpointPartBytes = 8 << 20;

// Keys sort by the term of the leader that wrote them, and then by `sequence`.
std::string format_checkpoint_key(std::uint64_t term, std::uint64_t sequence);
// Ascending, without the parts.
Result<std::vector<std::string>> list_checkpoint_keys(store::ObjectStore& store);

using StateBlockSink = std::function<Status(std::string_view block)>;

// A part holds whole blocks, so that an erasure can redact it by itself.
void append_state_block(std::string_view block, pb::CheckpointPart& part);

// Stores the blocks that `write_state` produces, and then `checkpoint` with their parts. Reads each
// object back. Returns the stored checkpoint.
Result<pb::Checkpoint> write_checkpoint(
    store::ObjectStore& store, const std::string& key, pb::Checkpoint checkpoint,
    const std::function<Status(const StateBlockSink&)>& write_state,
    std::size_t part_bytes = kCheckpointPartBytes);
Result<pb::Checkpoint> read_checkpoint(store::ObjectStore& store, const std::string& key);
// Returns the last checkpoint that is not damaged itself, or an empty one. Reads none of its parts.
// Returns kNotFound if a later one replaces it during the call.
Result<pb::Checkpoint> read_last_checkpoint(store::ObjectStore& store);
// Returns kDataLoss for any other bytes than those of `reference`.
Result<pb::CheckpointPart> read_checkpoint_part(store::ObjectStore& store,
                                                const pb::ObjectReference& reference);
// Reads the part back.
Result<pb::ObjectReference> write_checkpoint_part(store::ObjectStore& store, const std::string& key,
                                                  const pb::CheckpointPart& part);
Status delete_checkpoint(store::ObjectStore& store, const std::string& key);
// Deletes the checkpoints that precede `key`, complete or not.
Status delete_earlier_checkpoints(store::ObjectStore& store, const std::string& key);

// Yields the blocks in the data of a checkpoint's parts.
class StateBlockReader {
 public:
  using Parts = std::vector<std::shared_ptr<const std::string>>;

  explicit StateBlockReader(Parts parts) : parts_(std::move(parts)) {}

  // Returns std::nullopt after the last block, and kDataLoss if the data ends within one.
  Result<std::optional<std::string>> read_block();

 private:
  Result<std::string> read_bytes(std::uint64_t size);

  Parts parts_;
  std::size_t part_index_ = 0;
  std::size_t offset_ = 0;
};

}  // namespace kestrel::archive
