#include "cluster/archive/archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "cluster/archive/envelope.h"

namespace kestrel::archive {
namespace {

constexpr std::string_view kChunkMagic = "KLCH";
constexpr std::size_t kMaxCachedChunkCount = 8;

std::optional<ChunkRange> parse_chunk_key(const std::string& key) {
  const std::pair<std::string, std::string> bounds =
      absl::StrSplit(key.substr(std::strlen(kChunkKeyPrefix)), '-');
  ChunkRange range;
  if (!absl::SimpleAtoi(bounds.first, &range.after_position) ||
      !absl::SimpleAtoi(bounds.second, &range.last_position)) {
    return std::nullopt;
  }
  --range.after_position;
  return range;
}

bool holds_range(const pb::RecordList& chunk, ChunkRange range) {
  LogPosition position = range.after_position;
  for (const pb::Record& record : chunk.records()) {
    if (record.first_position() != position + 1) return false;
    position = record.last_position();
  }
  return !chunk.records().empty() && position == range.last_position;
}

}  // namespace

std::string ChunkRange::get_key() const {
  return fmt::format("{}{:020}-{:020}", kChunkKeyPrefix, after_position + 1, last_position);
}

ChunkRange get_range(const pb::RecordList& chunk) {
  return {.last_position = chunk.records().rbegin()->last_position(),
          .after_position = chunk.records(0).first_position() - 1};
}

Result<pb::ObjectReference> Archive::write_chunk(const pb::RecordList& chunk) {
  const ChunkRange range = get_range(chunk);
  const std::string bytes = encode_envelope(kChunkMagic, chunk);
  RETURN_IF_ERROR(store_->put_object(range.get_key(), bytes));
  pb::ObjectReference reference;
  reference.set_key(range.get_key());
  reference.set_size_bytes(bytes.size());
  reference.set_checksum(compute_checksum(bytes));
  const std::lock_guard lock(mutex_);
  ranges_.insert(range);
  return reference;
}

Result<pb::RecordList> Archive::read_chunk(ChunkRange range) {
  const std::string key = range.get_key();
  ASSIGN_OR_RETURN(const std::string bytes, store_->get_object(key));
  pb::RecordList chunk;
  RETURN_IF_ERROR(decode_envelope(kChunkMagic, key, bytes, chunk));
  if (holds_range(chunk, range)) return chunk;
  return make_error(StatusCode::kDataLoss, "the records do not match their key={}", key);
}

Status Archive::delete_chunk(ChunkRange range) {
  RETURN_IF_ERROR(store_->delete_object(range.get_key()));
  const std::lock_guard lock(mutex_);
  ranges_.erase(range);
  return {};
}

Result<std::shared_ptr<const pb::RecordList>> Archive::load_chunk_at(LogPosition position) {
  {
    const std::lock_guard lock(mutex_);
    for (const auto& chunk : cached_chunks_) {
      const ChunkRange range = get_range(*chunk);
      if (range.after_position < position && position <= range.last_position) return chunk;
    }
  }
  const auto read_listed_chunk = [&]() -> Result<pb::RecordList> {
    if (const auto range = find_chunk_at(position)) return read_chunk(*range);
    return make_error(StatusCode::kNotFound, "the archive has no chunk with position={}", position);
  };
  Result<pb::RecordList> chunk = read_listed_chunk();
  if (absl::IsNotFound(chunk.status())) {
    RETURN_IF_ERROR(refresh_listing());
    chunk = read_listed_chunk();
  }
  RETURN_IF_ERROR(chunk.status());
  const std::lock_guard lock(mutex_);
  if (cached_chunks_.size() == kMaxCachedChunkCount) cached_chunks_.pop_front();
  return cached_chunks_.emplace_back(std::make_shared<pb::RecordList>(*std::move(chunk)));
}

Status Archive::refresh_listing() {
  ASSIGN_OR_RETURN(const auto objects, store_->list_objects(kChunkKeyPrefix));
  std::set<ChunkRange> ranges;
  for (const store::ObjectInfo& object : objects) {
    if (const auto range = parse_chunk_key(object.key)) ranges.insert(*range);
  }
  const std::lock_guard lock(mutex_);
  ranges_ = std::move(ranges);
  return {};
}

std::optional<ChunkRange> Archive::find_chunk_at(LogPosition position) const {
  const std::lock_guard lock(mutex_);
  const auto range =
      std::find_if(ranges_.lower_bound({.last_position = position}), ranges_.end(),
                   [&](ChunkRange other) { return other.after_position < position; });
  return range == ranges_.end() ? std::nullopt : std::optional(*range);
}

std::optional<ChunkRange> Archive::find_next_chunk(ChunkRange previous) const {
  const std::lock_guard lock(mutex_);
  const auto range = ranges_.upper_bound(previous);
  return range == ranges_.end() ? std::nullopt : std::optional(*range);
}

std::vector<ChunkRange> Archive::list_gaps(LogPosition last_position) const {
  const std::lock_guard lock(mutex_);
  std::vector<ChunkRange> gaps;
  for (auto range = ranges_.rbegin(); range != ranges_.rend(); ++range) {
    if (range->last_position < last_position) gaps.push_back({last_position, range->last_position});
    last_position = std::min(last_position, range->after_position);
  }
  if (last_position > 0) gaps.push_back({last_position, 0});
  std::ranges::reverse(gaps);
  return gaps;
}

}  // namespace kestrel::archive
