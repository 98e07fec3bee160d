#include "roles/search_node/vector_reader.h"

#include <fcntl.h>

#include "base/bytes.h"
#include "base/lease.h"
#include "cluster/manifest/retention.h"
#include "cluster/record/decoding.h"
#include "cluster/row_file/row_set.h"
#include "index/hot/index_data.h"

namespace kestrel::search_node {
namespace {

// These threads mostly wait. At 20 ms for each request, a node reads 1,600 rows per second.
constexpr std::size_t kStoreVectorThreadCount = 32;
constexpr std::size_t kLocalVectorThreadCount = 2;
constexpr std::size_t kVectorQueueLimit = 1024;
// The row files of a billion rows.
constexpr std::size_t kMaxCachedSectionCount = 4096;

// `rows` ascend by position.
Result<ImageRow> find_row_by_position(std::span<const ImageRow> rows, LogPosition position) {
  const auto row = std::ranges::lower_bound(rows, position, {}, &ImageRow::position);
  if (row != rows.end() && row->position == position) return *row;
  return make_error(StatusCode::kNotFound, "no row has position={}", position);
}

// Returns the newest segment whose index has a row at `position`, or null. An older one may be that
// of an aborted import, whose positions were used again.
std::shared_ptr<const HotSegment> find_segment_with_row(const SegmentMap& segments,
                                                        LogPosition position) {
  std::shared_ptr<const HotSegment> newest;
  for (const auto& [id, served] : segments) {
    auto segment = std::static_pointer_cast<const HotSegment>(served);
    const hot::IndexData& data = segment->get_hot_index().get_data();
    const auto guard = data.epochs.enter_read();
    if (data.find_rows({.after_position = position - 1, .read_position = position}).size() > 0 &&
        (newest == nullptr || id > newest->get_descriptor().id())) {
      newest = std::move(segment);
    }
  }
  return newest;
}

struct IndexedRow {
  std::uint64_t ordinal;  // In the snapshot's row set.
  simd::FineVector code;
};

// The index and the row set have the snapshot's rows in the same order.
Result<IndexedRow> find_indexed_row(const HotSegment& segment, LogPosition position) {
  const hot::IndexData& data = segment.get_hot_index().get_data();
  const auto guard = data.epochs.enter_read();
  const pb::Segment& snapshot = segment.get_descriptor();
  const hot::RowRange range = data.find_rows(
      {.after_position = position - 1, .read_position = snapshot.through_position()});
  if (range.size() == 0 || data.rows.read_field(range.begin, hot::kPosition) != position)
    return make_error(StatusCode::kNotFound, "the index has no row with position={}", position);
  return IndexedRow{snapshot.row_count() - range.size(),
                    data.get_fine_vector(data.rows.read_row(range.begin))};
}

}  // namespace

VectorReader::VectorReader(const NodeOptions& options, const SegmentCache& cache,
                           const SegmentTable& table)
    : options_(options),
      cache_(cache),
      table_(table),
      store_workers_("vector-store", kStoreVectorThreadCount, kVectorQueueLimit),
      local_workers_("vector-local", kLocalVectorThreadCount, kVectorQueueLimit) {}

void VectorReader::submit_read(const pb::VectorRequest& request,
                               const rpc::Callback<pb::VectorResponse>& respond) {
  const LogPosition position = request.position();
  const auto segment = find_segment_with_row(*table_.get_state().segments, position);
  if (segment == nullptr)
    return respond(
        make_error(StatusCode::kNotFound, "no served segment has position={}", position));
  const Deadline deadline = make_deadline(std::chrono::microseconds(request.timeout_us()));
  WorkerPool& workers =
      position <= segment->get_descriptor().through_position() ? store_workers_ : local_workers_;
  // A queued request does not keep the memory of an unloaded segment.
  const auto read_vector = [this, weak_segment = std::weak_ptr(segment), position, deadline,
                            respond] {
    const auto served_segment = weak_segment.lock();
    if (served_segment == nullptr || Clock::now() >= deadline)
      return respond(absl::UnavailableError("the request has waited too long for a thread"));
    const Result<ImageRow> row = read_row(*served_segment, position, deadline);
    if (!row.ok()) return respond(row.status());
    pb::VectorResponse response;
    response.set_vector(std::string(view_object_bytes(row->vector)));
    respond(std::move(response));
  };
  if (!workers.try_submit(read_vector))
    respond(absl::UnavailableError("the node has too many queued reads of vectors"));
}

Result<ImageRow> VectorReader::read_row(const HotSegment& segment, LogPosition position,
                                        Deadline deadline) {
  const bool is_in_snapshot = position <= segment.get_descriptor().through_position();
  const bool reads_log_first = is_in_snapshot && options_.has_store_error();
  Result<ImageRow> log_row;
  if (reads_log_first) log_row = read_log_row(position, deadline);
  if (log_row.ok()) return log_row;
  Result<ImageRow> file_row =
      is_in_snapshot ? read_snapshot_row(segment, position) : read_delta_row(segment, position);
  if (file_row.ok()) return file_row;
  if (!reads_log_first) log_row = read_log_row(position, deadline);
  if (log_row.ok()) return log_row;
  // The row was imported, or its record has expired.
  const bool is_absent_from_log =
      absl::IsNotFound(log_row.status()) || absl::IsOutOfRange(log_row.status());
  const bool is_lost = is_in_snapshot && absl::IsDataLoss(file_row.status()) && is_absent_from_log;
  return make_error(is_lost ? StatusCode::kDataLoss : StatusCode::kUnavailable,
                    "cannot read the vector at position={} from a file ({}) or from the log ({})",
                    position, get_message(file_row.status()), get_message(log_row.status()));
}

Result<ImageRow> VectorReader::read_snapshot_row(const HotSegment& segment, LogPosition position) {
  ASSIGN_OR_RETURN(const IndexedRow indexed, find_indexed_row(segment, position));
  const row_file::RowSets& row_sets = segment.get_descriptor().row_sets();
  if (row_sets.size() != 1) return absl::NotFoundError("the snapshot has no row set of its own");
  const pb::RowSet& row_set = row_sets[0];
  // Only the last file has fewer rows than the first.
  ASSIGN_OR_RETURN(const row_file::Section first_section, get_section(row_set, 0));
  const std::uint64_t file_index = indexed.ordinal / first_section.row_count;
  if (file_index >= row_set.file_count()) return absl::NotFoundError("the row set is too short");
  ASSIGN_OR_RETURN(const row_file::Section section, get_section(row_set, file_index));
  ASSIGN_OR_RETURN(const ImageRow row,
                   row_file::read_unverified_row(*options_.store, row_set, file_index, section,
                                                 indexed.ordinal % first_section.row_count));
  // The checksum covers the whole section, so the index verifies the row instead.
  if (row.position == position && simd::quantize_finely(row.vector) == indexed.code) return row;
  const MutexLock lock(whole_file_mutex_);
  ASSIGN_OR_RETURN(const RowBatch batch,
                   row_file::read_file_rows(*options_.store, row_set, file_index));
  return find_row_by_position(batch.rows, position);
}

Result<row_file::Section> VectorReader::get_section(const pb::RowSet& row_set,
                                                    std::uint64_t file_index) {
  const std::string key = manifest::make_row_file_key(row_set.key_prefix(), file_index);
  {
    const MutexLock lock(section_mutex_);
    if (const auto entry = sections_.find(key); entry != sections_.end()) return entry->second;
  }
  ASSIGN_OR_RETURN(const row_file::Section section,
                   row_file::find_section(*options_.store, row_set, file_index));
  const MutexLock lock(section_mutex_);
  if (sections_.size() >= kMaxCachedSectionCount) sections_.clear();
  return sections_[key] = section;
}

Result<ImageRow> VectorReader::read_delta_row(const HotSegment& segment,
                                              LogPosition position) const {
  if (const DeltaRecorder* recorder = segment.get_recorder()) {
    if (const std::optional<ImageRow> row = recorder->find_row(position)) return *row;
  }
  const Path path = cache_.find_delta_path(segment.get_descriptor(), position);
  if (path.empty()) return absl::NotFoundError("the snapshot has no delta");
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  // The page faults of a new buffer would cost more than the read.
  const Lease<std::string> buffer;
  if (buffer->size() < size) buffer->resize(size);
  RETURN_IF_ERROR(file.read_at(0, buffer->data(), size));
  return delta::decode_row(std::string_view(*buffer).substr(0, size), position);
}

Result<ImageRow> VectorReader::read_log_row(LogPosition position, Deadline deadline) const {
  RowBatch batch;
  RETURN_IF_ERROR(options_.read_records(
      {position - 1, position, /*with_vectors=*/true, deadline - Clock::now()},
      [&](const pb::Record& record) -> Status {
        ASSIGN_OR_RETURN(batch, record::decode_rows(record));
        return {};
      }));
  return find_row_by_position(batch.rows, position);
}

}  // namespace kestrel::search_node
