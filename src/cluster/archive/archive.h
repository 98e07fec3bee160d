// The log's records in an object store, as immutable chunks named by their position range.
// Successive leaders may cut chunks differently, so chunks can overlap.
#pragma once

#include <compare>
#include <deque>
#include <mutex>
#include <optional>
#include <set>

#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::archive {

inline constexpr const char* kChunkKeyPrefix = "log/chunks/";

// The positions (after_position, last_position].
struct ChunkRange {
  LogPosition last_position = 0;
  LogPosition after_position = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): reports the 0 in the generated comparison.
  auto operator<=>(const ChunkRange&) const = default;
  std::string get_key() const;
};

// Requires at least one record.
ChunkRange get_range(const pb::RecordList& chunk);

// Blocking and thread-safe.
class Archive {
 public:
  explicit Archive(std::shared_ptr<store::ObjectStore> store) : store_(std::move(store)) {}

  Result<pb::ObjectReference> write_chunk(const pb::RecordList& chunk);
  // Always reads the store. Returns kDataLoss unless the object holds exactly `range`.
  Result<pb::RecordList> read_chunk(ChunkRange range);
  Status delete_chunk(ChunkRange range);
  Status sync_chunk(ChunkRange range) { return store_->sync_object(range.get_key()); }

  // Returns a chunk that contains `position`, from a small cache if possible.
  Result<std::shared_ptr<const pb::RecordList>> load_chunk_at(LogPosition position);

  Status refresh_listing();
  // The remaining methods use the last listing, with this object's own changes.
  std::optional<ChunkRange> find_chunk_at(LogPosition position) const;
  std::optional<ChunkRange> find_next_chunk(ChunkRange previous) const;
  // The positions up to `last_position` that no chunk holds, in ascending order.
  std::vector<ChunkRange> list_gaps(LogPosition last_position) const;

 private:
  const std::shared_ptr<store::ObjectStore> store_;
  mutable std::mutex mutex_;  // Guards the fields below.
  std::set<ChunkRange> ranges_;
  std::deque<std::shared_ptr<const pb::RecordList>> cached_chunks_;
};

}  // namespace kestrel::archive
