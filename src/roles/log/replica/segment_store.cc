#include "roles/log/replica/segment_store.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <limits>
#include <span>
#include <utility>

#include "roles/log/raft/log.h"
#include "roles/log/replica/entry_chain.h"

namespace kestrel::replica {
namespace {

using raft::Index;

constexpr std::uint64_t kCheckpointIntervalBytes = 256 << 10;
constexpr std::uint64_t kTailSearchBytes = 16 << 10;
constexpr std::uint64_t kRewriteStepBytes = 1 << 20;
constexpr std::uint64_t kSectorBytes = 512;

Result<raft::wire::Entry> parse_entry(const Frame& frame) {
  raft::wire::Entry entry;
  if (entry.ParseFromArray(frame.payload.data(), frame.payload.size()) &&
      entry.index() == frame.sequence) {
    return entry;
  }
  return make_error(StatusCode::kDataLoss, "malformed log entry: index={}", frame.sequence);
}

std::optional<Frame> find_frame(FrameReader& reader, Index first_index, Index last_index) {
  while (!reader.is_at_end()) {
    const Result<Frame> frame = reader.read_frame();
    if (frame.ok() && frame->sequence >= first_index && frame->sequence <= last_index)
      return *frame;
    if (!frame.ok()) reader.skip_to_next_magic().IgnoreError();
  }
  return std::nullopt;
}

bool has_only_zeros(std::string_view bytes) {
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

Path get_preserved_path(const IndexedFiles& files, Index segment) {
  return files.get_path(segment).replace_extension(".damaged");
}

// A failed sync may have dropped dirty pages, so it must not look like a retryable full disk.
Status forbid_retry(const Status& status) {
  return status.ok() ? status : Status(StatusCode::kDataLoss, status.message());
}

}  // namespace

SegmentStore::SegmentStore(IndexedFiles files, std::uint64_t checksum_seed,
                           std::uint64_t segment_bytes, Path reserve_path, Path sync_marker_path)
    : files_(std::move(files)),
      format_{"KLOG", checksum_seed},
      segment_bytes_(segment_bytes),
      reserve_path_(std::move(reserve_path)),
      sync_marker_(files_.file_system, std::move(sync_marker_path)) {}

Result<std::optional<LogGap>> SegmentStore::scan_entries(raft::wire::LogSummary& summary,
                                                         Index first_required_index) {
  const raft::EntryId snapshot_entry = raft::get_last_entry_id(summary);
  ASSIGN_OR_RETURN(std::set<Index> segments, files_.list_indexes());
  if (segments.empty() || *segments.begin() > snapshot_entry.index + 1) {
    RETURN_IF_ERROR(create_segment(snapshot_entry.index + 1));
    segments.insert(snapshot_entry.index + 1);
  }
  {
    const std::lock_guard lock(mutex_);
    for (const Index segment : segments) segments_[segment] = files_.get_size(segment);
    // Offsets after a gap are provisional, so those of an earlier scan are dropped.
    ++truncation_count_;
    checkpoints_.clear();
    unchecked_term_starts_.clear();
    // While the log has a gap, peers may still fetch the entries after it.
    end_.index = std::numeric_limits<Index>::max();
  }

  // The previous process may have ended between repairing entries and syncing them.
  for (const Index segment : segments) {
    ASSIGN_OR_RETURN(const FilePointer file, files_.open_file(segment, O_WRONLY));
    RETURN_IF_ERROR(file->sync());
  }

  // The snapshot makes earlier segments unnecessary for the state, but not for readers.
  auto segment = segments.begin();
  for (auto next = std::next(segment); next != segments.end() && *next <= snapshot_entry.index;
       segment = next++) {
    ASSIGN_OR_RETURN(const bool is_complete, ends_with_entry(*segment, *next - 1));
    if (!is_complete) break;
  }
  Scan scan{snapshot_entry, summary, {*segment, *segment, 0}};
  scan.previous_term = raft::find_term(summary, *segment - 1);
  for (; segment != segments.end(); ++segment) RETURN_IF_ERROR(scan_segment(*segment, scan));
  set_terms(summary);
  const bool is_replaced = scan.contradicts_snapshot && !scan.reaches_snapshot;
  const bool precedes_snapshot = scan.end.index <= snapshot_entry.index;
  if (is_replaced || (precedes_snapshot && scan.end.index <= first_required_index)) {
    RETURN_IF_ERROR(reset_entries(snapshot_entry.index + 1));
    return std::nullopt;
  }
  auto& ranges = scan.damaged_ranges;
  if (precedes_snapshot) ranges.push_back({scan.end.index, snapshot_entry});
  if (!ranges.empty()) {
    ASSIGN_OR_RETURN(const Index first_unsynced_index, sync_marker_.read_index());
    const bool may_be_torn =
        scan.has_only_torn_ranges &&
        ranges[0].first_index >= std::max(first_unsynced_index, snapshot_entry.index + 1);
    return LogGap{ranges[0], {ranges.begin() + 1, ranges.end()}, scan.last_entry, may_be_torn};
  }
  if (const std::uint64_t size = files_.get_size(scan.end.segment); size > scan.end.offset) {
    spdlog::warn("truncating the log's torn tail: index={} size_bytes={}", scan.end.index,
                 size - scan.end.offset);
  }
  RETURN_IF_ERROR(rewrite_segment(scan.end));
  RETURN_IF_ERROR(set_end(scan.end));
  return std::nullopt;
}

// Reads only the end of the file, so that a start does not read the whole log.
Result<bool> SegmentStore::ends_with_entry(Index segment, Index index) const {
  const std::uint64_t size = files_.get_size(segment);
  for (std::uint64_t tail_bytes = kTailSearchBytes;; tail_bytes *= 2) {
    ASSIGN_OR_RETURN(FrameReader reader, open_reader(segment, size - std::min(size, tail_bytes)));
    while (!reader.is_at_end()) {
      const Result<Frame> frame = reader.read_frame();
      if (frame.ok() && frame->sequence == index) return true;
      RETURN_IF_ERROR(absl::IsDataLoss(frame.status()) ? reader.skip_to_next_magic()
                                                       : frame.status());
    }
    if (tail_bytes >= size) return false;
  }
}

Status SegmentStore::scan_segment(Index segment, Scan& scan) {
  const auto next_segment = segments_.upper_bound(segment);
  ASSIGN_OR_RETURN(FrameReader reader, open_reader(segment, 0));
  while (!reader.is_at_end()) {
    const std::uint64_t offset = reader.get_offset();
    const Result<Frame> frame = reader.read_frame();
    if (absl::IsDataLoss(frame.status())) {
      RETURN_IF_ERROR(reader.skip_to_next_magic());
      continue;
    }
    RETURN_IF_ERROR(frame.status());
    if (frame->sequence < std::max(scan.end.index, segment)) continue;
    // Reads use the next segment's frame, so this one is stale or a copy.
    if (next_segment != segments_.end() && frame->sequence >= next_segment->first) continue;
    ASSIGN_OR_RETURN(const raft::wire::Entry entry, parse_entry(*frame));
    const raft::EntryId id = raft::get_entry_id(entry);
    if (id.index <= scan.snapshot_entry.index &&
        id.term != raft::find_term(scan.summary, id.index)) {
      scan.contradicts_snapshot = true;
      continue;
    }
    scan.reaches_snapshot |=
        id.index >= scan.snapshot_entry.index && id.term == scan.snapshot_entry.term;
    if (entry.has_command()) has_seen_command_ = true;
    // A misplaced block can hold the next entry at the wrong offset.
    const bool follows_gap = id.index > scan.end.index ||
                             offset != (segment == scan.end.segment ? scan.end.offset : 0) ||
                             !follows_term(entry, scan.previous_term);
    auto& ranges = scan.damaged_ranges;
    if (follows_gap) {
      ranges.push_back({scan.end.index, id, scan.previous_term});
      // An append syncs a segment before it creates the next one.
      scan.has_only_torn_ranges &= scan.end.segment == segments_.rbegin()->first;
      if (scan.has_only_torn_ranges) {
        ASSIGN_OR_RETURN(scan.has_only_torn_ranges,
                         has_unwritten_sector(segment, scan.end.offset, offset));
      }
    }
    const bool is_unchecked = id.index > scan.snapshot_entry.index + 1 &&
                              id.term != scan.previous_term && entry.previous_term() == 0;
    scan.previous_term = id.term;
    if (id.index > scan.snapshot_entry.index && ranges.empty()) {
      raft::extend_summary(scan.summary, entry);
    }
    scan.last_entry = std::max(scan.last_entry, id);
    scan.end = {id.index + 1, segment, reader.get_offset()};
    if (!ranges.empty() && ranges[0].first_index == id.index) continue;
    const std::lock_guard lock(mutex_);
    if (is_unchecked) unchecked_term_starts_.push_back(id.index);
    if (follows_gap) checkpoints_[id.index] = offset;
    add_checkpoint({id.index, segment, offset});
  }
  return {};
}

Result<bool> SegmentStore::has_unwritten_sector(Index segment, std::uint64_t first_offset,
                                                std::uint64_t end_offset) const {
  ASSIGN_OR_RETURN(const FilePointer file, files_.open_file(segment, O_RDONLY));
  std::string bytes;
  for (std::uint64_t offset = first_offset;; offset += bytes.size()) {
    bytes.resize(kSectorBytes - offset % kSectorBytes);
    if (offset + bytes.size() > end_offset) return false;
    RETURN_IF_ERROR(file->read_at(offset, bytes.data(), bytes.size()));
    if (has_only_zeros(bytes)) return true;
  }
}

Status SegmentStore::append_entries(const raft::Entries& entries) {
  const Index first_index = entries.front()->index();
  KESTREL_CHECK(first_index <= end_.index, "first_index={} next_index={}", first_index, end_.index);
  if (first_index < end_.index) RETURN_IF_ERROR(forbid_retry(truncate_suffix(first_index)));
  // Segments end at the same entries however these are batched, which bounds their size.
  for (auto entry = entries.begin(); entry != entries.end();) {
    const auto next_entry = append_to_segment(entry, entries.end());
    if (absl::IsResourceExhausted(next_entry.status())) {
      ASSIGN_OR_RETURN(const bool has_space, create_segment_from_reserve());
      if (has_space) continue;
    }
    ASSIGN_OR_RETURN(entry, next_entry);
  }
  return {};
}

Result<raft::Entries::const_iterator> SegmentStore::append_to_segment(
    raft::Entries::const_iterator first_entry, raft::Entries::const_iterator end) {
  if (end_.offset >= std::max(segment_bytes_, reserved_bytes_))
    RETURN_IF_ERROR(create_segment(end_.index));
  std::string bytes;
  auto entry = first_entry;
  do {
    append_frame(format_, {(*entry)->index(), (*entry)->SerializeAsString()}, bytes);
  } while (++entry != end &&
           end_.offset + bytes.size() < std::max(segment_bytes_, reserved_bytes_));
  RETURN_IF_ERROR(active_file_->write_at(end_.offset, bytes));
  RETURN_IF_ERROR(forbid_retry(active_file_->sync()));
  RETURN_IF_ERROR(sync_marker_.write_index(end_.index + (entry - first_entry)));

  const std::lock_guard lock(mutex_);
  add_checkpoint(end_);
  terms_.erase(terms_.lower_bound(end_.index), terms_.end());
  for (const raft::EntryPointer& written : std::span(first_entry, entry)) {
    if (written->has_command()) has_seen_command_ = true;
    if (written->term() != find_term(written->index())) terms_[written->index()] = written->term();
  }
  end_.index += entry - first_entry;
  end_.offset += bytes.size();
  segments_[end_.segment] = end_.offset;
  return entry;
}

// Deleting the file instead would give its space to the process that filled the disk.
Result<bool> SegmentStore::create_segment_from_reserve() {
  const Result<std::uint64_t> size = files_.file_system.get_file_size(reserve_path_);
  if (!size.ok()) return false;
  spdlog::warn("the log's disk is full, and its reserve is now in use: size_bytes={}", *size);
  // The failed write may have stored a part of its frames.
  RETURN_IF_ERROR(forbid_retry(set_end(end_)));
  RETURN_IF_ERROR(
      forbid_retry(files_.file_system.rename_durably(reserve_path_, files_.get_path(end_.index))));
  Result<FilePointer> file = files_.open_file(end_.index, O_WRONLY);
  RETURN_IF_ERROR(forbid_retry(file.status()));
  active_file_ = *std::move(file);
  reserved_bytes_ = *size;
  const std::lock_guard lock(mutex_);
  segments_[end_.index] = 0;
  end_ = {end_.index, end_.index, 0};
  return true;
}

Status SegmentStore::overwrite_entries(const raft::Entries& entries) {
  const Index index = entries.front()->index();
  const Result<Location> location = locate_entry(index);
  if (location.ok()) return overwrite_entries_at(*location, entries);
  if (!absl::IsDataLoss(location.status())) return location.status();
  // An earlier entry stays damaged if every peer has trimmed it.
  const Index segment = find_segment(index);
  ASSIGN_OR_RETURN(FrameReader reader, open_reader(segment, 0));
  if (find_entry(reader, segment, index - 1).ok())
    return overwrite_entries_at({index, segment, reader.get_offset()}, entries);
  ASSIGN_OR_RETURN(const Location derived_location, locate_from_successor(entries));
  return overwrite_entries_at(derived_location, entries);
}

Result<SegmentStore::Location> SegmentStore::locate_from_successor(
    const raft::Entries& entries) const {
  const Index index = entries.front()->index();
  const Index segment = find_segment(index);
  const auto next_segment = segments_.upper_bound(segment);
  Location successor = next_segment == segments_.end()
                           ? end_
                           : Location{next_segment->first, segment, segments_.at(segment)};
  ASSIGN_OR_RETURN(FrameReader reader, open_reader(segment, 0));
  if (const std::optional<Frame> frame = find_frame(reader, index + 1, successor.index - 1)) {
    successor = {frame->sequence, segment,
                 reader.get_offset() - get_frame_size(frame->payload.size())};
    ASSIGN_OR_RETURN(reader, open_reader(segment, successor.offset));
    RETURN_IF_ERROR(find_entry(reader, segment, successor.index).status());
  }
  std::uint64_t size_bytes = 0;
  for (const raft::EntryPointer& entry : entries) {
    if (entry->index() < successor.index) size_bytes += get_frame_size(entry->ByteSizeLong());
  }
  if (successor.index <= index + entries.size() && size_bytes <= successor.offset)
    return Location{index, segment, successor.offset - size_bytes};
  return make_error(StatusCode::kDataLoss, "cannot locate log entry index={} from index={}", index,
                    successor.index);
}

// Checkpoints after a gap may be those of a misplaced block, so locations are verified by reading.
Status SegmentStore::fill_later_ranges(
    const LogGap& gap, absl::FunctionRef<Result<raft::Entries>(const DamagedRange&)> fetch) {
  Result<Location> location = locate_entry(gap.first_index);
  for (const DamagedRange& range : gap.later_ranges) {
    const Index segment = find_segment(range.first_index);
    if (!location.ok() || location->segment != segment) location = Location{segment, segment, 0};
    location = skip_entries(*location, range.first_index);
    // A misplaced block can also hide intact entries from the scan.
    if (!location.ok() || skip_entries(*location, range.first_index + 1).ok()) break;
    const Result<raft::Entries> entries = fetch(range);
    if (!entries.ok()) break;
    RETURN_IF_ERROR(overwrite_entries_at(*location, *entries));
  }
  return {};
}

Status SegmentStore::overwrite_entries_at(Location location, const raft::Entries& entries) {
  const absl::Cleanup record_change = [this, index = location.index] {
    record_fetched_entries(index);
  };
  for (auto entry = entries.begin(); entry != entries.end();) {
    if (entry != entries.begin()) location = {(*entry)->index(), (*entry)->index(), 0};
    std::string bytes;
    do {
      append_frame(format_, {(*entry)->index(), (*entry)->SerializeAsString()}, bytes);
    } while (++entry != entries.end() && !segments_.contains((*entry)->index()));
    ASSIGN_OR_RETURN(const FilePointer file,
                     files_.open_file(location.segment, O_WRONLY | O_CREAT));
    RETURN_IF_ERROR(file->write_at(location.offset, bytes));
    RETURN_IF_ERROR(file->sync());
  }
  return files_.sync_directory();
}

Status SegmentStore::truncate_suffix(Index first_index) {
  ASSIGN_OR_RETURN(const Location location, locate_entry(first_index));
  return set_end(location);
}

Status SegmentStore::split_segment(Index first_index) {
  const Index segment = find_segment(first_index);
  Result<Location> location = locate_entry(first_index);
  if (absl::IsDataLoss(location.status())) {
    ASSIGN_OR_RETURN(FrameReader reader, open_reader(segment, 0));
    const std::optional<Frame> frame = find_frame(reader, first_index, first_index);
    // Without its frame, the whole file is copied. A scan ignores the earlier entries.
    const auto offset = frame ? reader.get_offset() - get_frame_size(frame->payload.size()) : 0;
    location = Location{first_index, segment, offset};
  }
  RETURN_IF_ERROR(location.status());
  const Path path = files_.get_path(first_index).replace_extension(".tmp");
  ASSIGN_OR_RETURN(const FilePointer source, files_.open_file(segment, O_RDONLY));
  ASSIGN_OR_RETURN(const FilePointer target,
                   files_.file_system.open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  ASSIGN_OR_RETURN(const std::uint64_t size, source->get_size());
  std::string bytes;
  for (std::uint64_t offset = location->offset; offset < size; offset += bytes.size()) {
    bytes.resize(std::min(kRewriteStepBytes, size - offset));
    RETURN_IF_ERROR(source->read_at(offset, bytes.data(), bytes.size()));
    RETURN_IF_ERROR(target->write_at(offset - location->offset, bytes));
  }
  RETURN_IF_ERROR(target->sync());
  return files_.file_system.rename_durably(path, files_.get_path(first_index));
}

Status SegmentStore::reset_entries(Index next_index) {
  {
    const std::lock_guard lock(mutex_);
    ++truncation_count_;
    checkpoints_.clear();
    end_.index = next_index;
  }
  while (!segments_.empty()) RETURN_IF_ERROR(remove_segment(segments_.rbegin()->first));
  RETURN_IF_ERROR(forbid_retry(sync_marker_.write_index_durably(next_index)));
  return create_segment(next_index);
}

Status SegmentStore::trim_prefix(Index last_index) {
  while (segments_.size() > 1 && std::next(segments_.begin())->first <= last_index + 1) {
    RETURN_IF_ERROR(remove_segment(segments_.begin()->first));
  }
  const std::lock_guard lock(mutex_);
  checkpoints_.erase(checkpoints_.begin(), checkpoints_.lower_bound(segments_.begin()->first));
  return {};
}

// The empty file records the decision.
Status SegmentStore::preserve_segment(Index index) {
  const Path path = get_preserved_path(files_, find_segment(index));
  RETURN_IF_ERROR(files_.file_system.open_file(path, O_WRONLY | O_CREAT).status());
  return files_.sync_directory();
}

Status SegmentStore::prepend_segments(SegmentStore& source) {
  KESTREL_CHECK(source.end_.index == get_first_index(), "source_end={} first_index={}",
                source.end_.index, get_first_index());
  {
    const std::lock_guard lock(mutex_);
    const Index end_index = source.end_.index;
    terms_.try_emplace(end_index, find_term(end_index));
    terms_.erase(terms_.begin(), terms_.find(end_index));
    terms_.insert(source.terms_.begin(), source.terms_.lower_bound(end_index));
  }
  for (auto item = source.segments_.rbegin(); item != source.segments_.rend(); ++item) {
    const auto [segment, size] = *item;
    if (size == 0) continue;
    RETURN_IF_ERROR(forbid_retry(files_.file_system.rename_durably(source.files_.get_path(segment),
                                                                   files_.get_path(segment))));
    const std::lock_guard lock(mutex_);
    segments_[segment] = size;
  }
  record_fetched_entries(get_first_index());
  return forbid_retry(source.remove_files());
}

Status SegmentStore::remove_files() {
  active_file_.reset();
  {
    const std::lock_guard lock(mutex_);
    segments_.clear();
  }
  ASSIGN_OR_RETURN(const std::set<Index> segments, files_.list_indexes());
  for (const Index segment : segments) RETURN_IF_ERROR(files_.remove_file(segment));
  return {};
}

Result<raft::Entries> SegmentStore::read_entries(Index first_index, Index last_index,
                                                 std::size_t max_bytes) {
  Location location;
  Result<raft::Entries> entries;
  // A concurrent truncation or trim can fail one attempt without any damage.
  for (int attempt = 0; attempt < 2 && !entries.ok(); ++attempt) {
    entries = read_from_checkpoint(first_index, last_index, max_bytes, location);
  }
  if (entries.ok() || absl::IsOutOfRange(entries.status())) return entries;
  const std::lock_guard lock(mutex_);
  damaged_index_ = location.index;
  requested_index_ = first_index;
  return Status(StatusCode::kDataLoss, entries.status().message());
}

Index SegmentStore::take_damaged_index(Index min_index) {
  const std::lock_guard lock(mutex_);
  const Index index = std::exchange(damaged_index_, 0);
  return index > 0 && index < min_index ? requested_index_ : index;
}

std::vector<Index> SegmentStore::list_unchecked_term_starts() const {
  const std::lock_guard lock(mutex_);
  return unchecked_term_starts_;
}

Index SegmentStore::get_first_index() const {
  const std::lock_guard lock(mutex_);
  return segments_.empty() ? end_.index : segments_.begin()->first;
}

Index SegmentStore::find_segment(Index index) const {
  const std::lock_guard lock(mutex_);
  const auto next = segments_.upper_bound(index);
  return (next == segments_.begin() ? next : std::prev(next))->first;
}

Status SegmentStore::check_files_exist() const {
  std::unique_lock lock(mutex_);
  const auto expected_segments = segments_;
  const std::uint64_t truncation_count = truncation_count_;
  lock.unlock();
  ASSIGN_OR_RETURN(const std::set<Index> listed_segments, files_.list_indexes());
  lock.lock();
  // This store unregisters a segment before deleting it, and recreates one only after a truncation.
  if (truncation_count != truncation_count_) return {};
  for (const auto& [segment, size] : expected_segments) {
    if (listed_segments.contains(segment) || !segments_.contains(segment)) continue;
    return make_error(StatusCode::kDataLoss,
                      "a log segment was deleted, and a restart fetches it again: path={}",
                      files_.get_path(segment).string());
  }
  return {};
}

std::uint64_t SegmentStore::get_total_bytes() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t total_bytes = 0;
  for (const auto& [first_index, size] : segments_) total_bytes += size;
  return total_bytes;
}

SegmentStore::Location SegmentStore::find_checkpoint(Index index) const {
  const Index segment = std::prev(segments_.upper_bound(index))->first;
  auto checkpoint = checkpoints_.upper_bound(index);
  if (checkpoint == checkpoints_.begin() || (--checkpoint)->first <= segment) {
    return {segment, segment, 0};
  }
  return {checkpoint->first, segment, checkpoint->second};
}

raft::Term SegmentStore::find_term(Index index) const {
  const auto next = terms_.upper_bound(index);
  return next == terms_.begin() ? 0 : std::prev(next)->second;
}

void SegmentStore::set_terms(const raft::wire::LogSummary& summary) {
  const std::lock_guard lock(mutex_);
  terms_ = {{summary.last_index() + 1, 0}};
  for (const raft::wire::TermStart& start : summary.term_starts())
    terms_[start.index()] = start.term();
}

Result<raft::wire::Entry> SegmentStore::parse_expected_entry(const Result<Frame>& frame,
                                                             Index index) const {
  RETURN_IF_ERROR(frame.status());
  ASSIGN_OR_RETURN(raft::wire::Entry entry, parse_entry(*frame));
  const std::lock_guard lock(mutex_);
  const raft::Term term = find_term(index);
  if (entry.index() == index && (term == 0 || entry.term() == term)) return entry;
  return make_error(StatusCode::kDataLoss,
                    "misplaced log entry: index={} term={} expected_index={} expected_term={}",
                    entry.index(), entry.term(), index, term);
}

Result<raft::wire::Entry> SegmentStore::find_entry(FrameReader& reader, Index segment,
                                                   Index index) const {
  if (const std::optional<Frame> frame = find_frame(reader, index, index)) {
    // Of two frames with one index, either may be a misplaced one.
    ASSIGN_OR_RETURN(FrameReader suffix, open_reader(segment, reader.get_offset()));
    if (!find_frame(suffix, index, index)) return parse_expected_entry(*frame, index);
  }
  return make_error(StatusCode::kDataLoss, "no unique valid frame: index={} path={}", index,
                    files_.get_path(segment).string());
}

void SegmentStore::add_checkpoint(const Location& location) {
  if (location.offset >= find_checkpoint(location.index).offset + kCheckpointIntervalBytes) {
    checkpoints_[location.index] = location.offset;
  }
}

Result<SegmentStore::Location> SegmentStore::locate_entry(Index index) {
  if (index < get_first_index()) {
    return make_error(StatusCode::kOutOfRange, "log entry is trimmed: index={}", index);
  }
  std::unique_lock lock(mutex_);
  const Location location = find_checkpoint(index);
  lock.unlock();
  return skip_entries(location, index);
}

Result<SegmentStore::Location> SegmentStore::skip_entries(Location location, Index index) const {
  if (location.index == index) return location;
  ASSIGN_OR_RETURN(FrameReader reader, open_reader(location.segment, location.offset));
  for (; location.index < index; ++location.index) {
    RETURN_IF_ERROR(parse_expected_entry(reader.read_frame(), location.index).status());
  }
  location.offset = reader.get_offset();
  return location;
}

// On failure, `location` is that of the unreadable entry.
Result<raft::Entries> SegmentStore::read_from_checkpoint(Index first_index, Index last_index,
                                                         std::size_t max_bytes,
                                                         Location& location) {
  std::unique_lock lock(mutex_);
  const auto next_segment = segments_.upper_bound(first_index);
  if (next_segment != segments_.end()) last_index = std::min(last_index, next_segment->first - 1);
  last_index = std::min(last_index, end_.index - 1);
  if (next_segment == segments_.begin() || first_index > last_index) {
    return make_error(StatusCode::kOutOfRange, "log entry is not stored: index={}", first_index);
  }
  location = find_checkpoint(first_index);
  const std::uint64_t truncation_count = truncation_count_;
  lock.unlock();

  ASSIGN_OR_RETURN(FrameReader reader, open_reader(location.segment, location.offset));
  raft::Entries entries;
  for (std::size_t total_bytes = 0;
       location.index <= last_index && (entries.empty() || total_bytes < max_bytes);
       ++location.index) {
    if (reader.get_offset() >= location.offset + kCheckpointIntervalBytes) {
      location.offset = reader.get_offset();
      const std::lock_guard checkpoint_lock(mutex_);
      if (truncation_count == truncation_count_) checkpoints_[location.index] = location.offset;
    }
    Result<raft::wire::Entry> entry = parse_expected_entry(reader.read_frame(), location.index);
    // An entry before `first_index` is never repaired if every peer has trimmed it.
    if (!entry.ok() && location.index < first_index) {
      ASSIGN_OR_RETURN(entry, find_entry(reader, location.segment, first_index));
      location.index = first_index;
    }
    if (!entry.ok() && !entries.empty()) break;
    RETURN_IF_ERROR(entry.status());
    if (location.index < first_index) continue;
    total_bytes += raft::get_entry_bytes(*entry);
    entries.push_back(std::make_shared<const raft::wire::Entry>(*std::move(entry)));
  }
  return entries;
}

Result<FrameReader> SegmentStore::open_reader(Index segment, std::uint64_t offset) const {
  return FrameReader::open(files_.file_system, files_.get_path(segment), format_, offset);
}

// Linux marks pages clean when their writeback fails. They stay readable, and no later sync writes
// them. Only the last segment can hold such an append, because a failed sync ends the process.
Status SegmentStore::rewrite_segment(const Location& end) const {
  ASSIGN_OR_RETURN(const FilePointer file, files_.open_file(end.segment, O_RDWR));
  std::string bytes;
  for (std::uint64_t offset = 0; offset < end.offset; offset += bytes.size()) {
    bytes.resize(std::min(kRewriteStepBytes, end.offset - offset));
    RETURN_IF_ERROR(file->read_at(offset, bytes.data(), bytes.size()));
    RETURN_IF_ERROR(file->write_at(offset, bytes));
  }
  return file->sync();
}

Status SegmentStore::create_segment(Index first_index) {
  ASSIGN_OR_RETURN(active_file_, files_.open_file(first_index, O_WRONLY | O_CREAT | O_TRUNC));
  reserved_bytes_ = 0;
  RETURN_IF_ERROR(forbid_retry(files_.sync_directory()));
  const std::lock_guard lock(mutex_);
  segments_[first_index] = 0;
  end_ = {first_index, first_index, 0};
  return {};
}

Status SegmentStore::remove_segment(Index segment) {
  {
    const std::lock_guard lock(mutex_);
    segments_.erase(segment);
  }
  const Path preserved_path = get_preserved_path(files_, segment);
  const bool is_preserved = files_.file_system.get_file_size(preserved_path).value_or(1) == 0;
  return forbid_retry(
      is_preserved ? files_.file_system.rename_durably(files_.get_path(segment), preserved_path)
                   : files_.remove_file(segment));
}

Status SegmentStore::set_end(const Location& end) {
  {
    const std::lock_guard lock(mutex_);
    ++truncation_count_;
    checkpoints_.erase(checkpoints_.upper_bound(end.index), checkpoints_.end());
    segments_[end.segment] = end.offset;
    end_ = end;
  }
  while (segments_.rbegin()->first > end.segment) {
    RETURN_IF_ERROR(remove_segment(segments_.rbegin()->first));
  }
  RETURN_IF_ERROR(sync_marker_.write_index_durably(end.index));
  ASSIGN_OR_RETURN(active_file_, files_.open_file(end.segment, O_RDWR));
  ASSIGN_OR_RETURN(reserved_bytes_, measure_active_reserve());
  if (reserved_bytes_ > 0) {
    Status status =
        active_file_->write_at(end.offset, std::string(reserved_bytes_ - end.offset, '\0'));
    if (!status.ok() && !absl::IsResourceExhausted(status)) return status;
    // A copy-on-write file system needs free space to overwrite.
    if (!status.ok()) reserved_bytes_ = 0;
  }
  if (reserved_bytes_ == 0) RETURN_IF_ERROR(active_file_->truncate(end.offset));
  RETURN_IF_ERROR(active_file_->sync());
  return files_.sync_directory();
}

Result<std::uint64_t> SegmentStore::measure_active_reserve() const {
  if (reserve_path_.empty() || files_.file_system.get_file_size(reserve_path_).ok()) return 0;
  ASSIGN_OR_RETURN(const std::uint64_t size, active_file_->get_size());
  if (size < end_.offset + kSectorBytes) return 0;
  std::string bytes(kSectorBytes, '\0');
  RETURN_IF_ERROR(active_file_->read_at(size - bytes.size(), bytes.data(), bytes.size()));
  return has_only_zeros(bytes) ? size : 0;
}

}  // namespace kestrel::replica
