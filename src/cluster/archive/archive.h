// The log's records in an object store, as immutable chunks named by their position range.
// Successive leaders may cut chunks differently, so chunks can overlap.
#pragma once

#include <compare>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::archive {

inline constexpr const char* kChunkKeyPrefix = "log/chunks/";
// The copies of Archive::rewrite_chunk.
inline constexpr const char* kRewrittenChunkKeyPrefix = "log/rewritten-chunks/";

// The positions (after_position, last_position].
struct ChunkRange {
  LogPosition last_position = 0;
  LogPosition after_position = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): reports the 0 in the generated comparison.
  auto operator<=>(const ChunkRange&) const = default;
  std::string get_key() const;
};

std::optional<ChunkRange> parse_chunk_key(const std::string& key);

struct RecordConflict {
  LogPosition first_position = 0;
  Status error;  // kDataLoss. Names both chunks.
};

using Records = google::protobuf::RepeatedPtrField<pb::Record>;

// Whether `records` are consecutive, and have exactly the positions of `range`.
bool holds_range(const Records& records, ChunkRange range);
// Requires at least one record.
ChunkRange get_range(const pb::RecordList& chunk);

Result<pb::ObjectReference> write_referenced_chunk(store::ObjectStore& store,
                                                   const std::string& key,
                                                   const pb::RecordList& chunk);
// Returns kDataLoss unless the object is a chunk with the checksum of `reference`.
Result<pb::RecordList> read_referenced_chunk(store::ObjectStore& store,
                                             const pb::ObjectReference& reference);

// Blocking and thread-safe.
class Archive {
 public:
  explicit Archive(std::shared_ptr<store::ObjectStore> store) : store_(std::move(store)) {}

  store::ObjectStore& get_store() { return *store_; }

  Result<pb::ObjectReference> write_chunk(const pb::RecordList& chunk);
  // Returns kAlreadyExists instead of replacing a chunk.
  Status create_chunk(const pb::RecordList& chunk);
  // Replaces a chunk that may be the only copy of its records. A copy of `chunk` is read back
  // first, and is deleted once the replacement was read back too.
  Status rewrite_chunk(const pb::RecordList& chunk);
  // Deletes the copies that interrupted rewrites have left, after repairing their chunks.
  Status finish_rewrites();
  // Always reads the store. Returns kDataLoss unless the object holds exactly `range`.
  Result<pb::RecordList> read_chunk(ChunkRange range);
  Status delete_chunk(ChunkRange range);
  Status sync_chunk(ChunkRange range) { return store_->sync_object(range.get_key()); }

  // Returns kFailedPrecondition if the store is not that of the open log with `log_id`.
  Status check_log_id(std::int64_t log_id, bool is_upgraded_log);

  // Returns a chunk whose record at `position` satisfies `is_valid`, from a small cache if
  // possible. Returns kNotFound if no chunk has the position, and kDataLoss if none is usable.
  using RecordPredicate = std::function<bool(const pb::Record&)>;
  Result<std::shared_ptr<const pb::RecordList>> load_chunk_at(LogPosition position,
                                                              const RecordPredicate& is_valid = {});
  // Returns the first record of `chunk` in `range` that differs from that of another listed chunk,
  // although both satisfy `is_valid`. Both chunks then count as unusable.
  Result<std::optional<RecordConflict>> find_conflict(const pb::RecordList& chunk, ChunkRange range,
                                                      const RecordPredicate& is_valid);
  void reject_chunk(ChunkRange range);
  // Returns and forgets the chunks that were found unusable.
  std::set<ChunkRange> take_rejected_chunks();

  Status refresh_listing();
  // The remaining methods use the last listing, with this object's own changes.
  std::vector<ChunkRange> list_chunks_at(LogPosition position) const;
  std::vector<ChunkRange> list_overlapping_chunks(ChunkRange range) const;
  bool has_chunk(ChunkRange range) const;
  std::optional<ChunkRange> find_next_chunk(ChunkRange previous) const;
  // The positions in (after_position, last_position] that no chunk holds, in ascending order.
  std::vector<ChunkRange> list_gaps(LogPosition last_position,
                                    LogPosition after_position = 0) const;

 private:
  const std::shared_ptr<store::ObjectStore> store_;
  mutable std::mutex mutex_;  // Guards the fields below.
  std::set<ChunkRange> ranges_;
  std::set<ChunkRange> rejected_ranges_;
  std::deque<std::shared_ptr<const pb::RecordList>> cached_chunks_;
};

}  // namespace kestrel::archive
