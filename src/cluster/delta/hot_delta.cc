#include "cluster/delta/hot_delta.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/delta/framed_file.h"

namespace kestrel::delta {
namespace {

constexpr FileFormat kFormat = {"hot delta", "KSTDELTA", 1};
// One read of the log verifies a batch of deltas, which ends after this many rows and changes.
constexpr std::size_t kItemsPerBatch = 16'384;

struct Header {
  std::uint64_t index_checksum;
  RecordEnd after;
  RecordEnd through;
  LogPosition evicted_position;
  std::uint32_t row_count;
  std::uint32_t change_count;
};

template <typename T>
std::vector<T> take_array(std::string_view& bytes, std::size_t count) {
  std::vector<T> elements(count);
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(elements.data()), count * sizeof(T)));
  return elements;
}

bool has_ordered_positions(const HotDelta& delta) {
  LogPosition position = delta.after.position;
  for (const ImageRow& row : delta.rows) {
    if (row.position <= std::exchange(position, row.position)) return false;
  }
  return position <= delta.through.position && delta.after.position < delta.through.position;
}

// Returns the next deltas that continue each other, without verifying them against the log.
std::vector<HotDelta> read_batch(const pb::Segment& snapshot, const ChainSource& source,
                                 LogPosition after_position, bool& has_ended) {
  std::vector<HotDelta> batch;
  for (std::size_t item_count = 0; item_count < kItemsPerBatch;) {
    Result<HotDelta> delta = source.read_delta(after_position);
    if (!delta.ok() && !absl::IsNotFound(delta.status())) {
      spdlog::warn("ignoring key={}: {}", make_delta_key(snapshot, after_position),
                   get_message(delta.status()));
    }
    has_ended = !delta.ok() || delta->index_checksum != snapshot.index_file().checksum() ||
                delta->after.position != after_position ||
                delta->through.position > source.max_position ||
                (!batch.empty() && delta->after != batch.back().through);
    if (has_ended) break;
    after_position = delta->through.position;
    item_count += delta->rows.size() + delta->changes.size();
    batch.push_back(*std::move(delta));
  }
  return batch;
}

}  // namespace

std::string encode_delta(const HotDelta& delta) {
  const Header header{delta.index_checksum,
                      delta.after,
                      delta.through,
                      delta.evicted_position,
                      static_cast<std::uint32_t>(delta.rows.size()),
                      static_cast<std::uint32_t>(delta.changes.size())};
  std::string bytes(view_object_bytes(header));
  bytes.append(view_array_bytes(delta.rows)).append(view_array_bytes(delta.changes));
  return kFormat.add_frame(bytes);
}

Result<HotDelta> decode_delta(std::string_view bytes) {
  Header header{};
  ASSIGN_OR_RETURN(bytes, kFormat.remove_frame(bytes, header));
  if (bytes.size() == header.row_count * sizeof(ImageRow) + header.change_count * sizeof(Change)) {
    HotDelta delta{header.index_checksum,
                   header.after,
                   header.through,
                   header.evicted_position,
                   take_array<ImageRow>(bytes, header.row_count),
                   take_array<Change>(bytes, header.change_count)};
    if (has_ordered_positions(delta)) return delta;
  }
  return make_error(StatusCode::kDataLoss, "inconsistent hot delta: range=({}, {}] row_count={}",
                    header.after.position, header.through.position, header.row_count);
}

std::string make_delta_key(const pb::Segment& snapshot, LogPosition after_position) {
  return fmt::format("{}.{}.delta", snapshot.index_file().key(), after_position);
}

Status verify_record(const RecordReader& read_records, RecordEnd end) {
  bool is_in_log = false;
  RETURN_IF_ERROR(read_records(
      {end.position - 1, end.position, /*with_vectors=*/false}, [&](const pb::Record& record) {
        is_in_log = RecordEnd{record.last_position(), record.time_ms()} == end;
        return Status();
      }));
  if (is_in_log) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the log has no record with position={} time_ms={}", end.position, end.time_ms);
}

Status read_chain(const pb::Segment& snapshot, const ChainSource& source,
                  const std::function<Status(const HotDelta&)>& visit) {
  LogPosition position = snapshot.through_position();
  for (bool has_ended = !snapshot.has_index_file(); !has_ended;) {
    const std::vector<HotDelta> batch = read_batch(snapshot, source, position, has_ended);
    if (batch.empty()) break;
    if (const Status status = verify_record(source.read_records, batch.back().through);
        !status.ok()) {
      spdlog::warn("ignoring the deltas of segment_id={} after position={}: {}", snapshot.id(),
                   position, get_message(status));
      break;
    }
    for (const HotDelta& delta : batch) RETURN_IF_ERROR(visit(delta));
    position = batch.back().through.position;
  }
  return {};
}

}  // namespace kestrel::delta
