#include "cluster/delta/hot_delta.h"

#include <spdlog/spdlog.h>

#include <array>
#include <numeric>
#include <optional>
#include <utility>

#include "cluster/delta/framed_file.h"

namespace kestrel::delta {
namespace {

constexpr FileFormat kFormat = {"hot delta", "KSTDELTA"};

struct Header {
  std::uint64_t index_checksum;
  LogPosition after_position;
  TimeMs after_time_ms;
  LogPosition through_position;
  TimeMs through_time_ms;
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

struct AttributeChangeHeader {
  ProductId product_id;
  LogPosition position;
};

// Returns no bytes if the delta has no attributes.
std::string encode_attributes(const HotDelta& delta) {
  if (delta.attributes.get_size() == 0 && delta.attribute_changes.empty()) return "";
  std::string bytes(view_object_bytes(std::uint64_t{delta.attribute_changes.size()}));
  for (const AttributeChange& change : delta.attribute_changes) {
    bytes.append(view_object_bytes(AttributeChangeHeader{change.product_id, change.position}));
    append_attribute_words(change.words, bytes);
  }
  return bytes + delta.attributes.encode();
}

// Returns false for invalid bytes. `delta` must have its rows.
bool decode_attributes(std::string_view bytes, HotDelta& delta) {
  for (auto count = take_array<std::uint64_t>(bytes, 1)[0]; count > 0; --count) {
    const auto header = take_array<AttributeChangeHeader>(bytes, 1)[0];
    std::optional<AttributeValues> words = take_attribute_words(bytes);
    if (!words) return false;
    delta.attribute_changes.push_back({header.product_id, header.position, *std::move(words)});
  }
  std::optional<AttributeTable> attributes = AttributeTable::decode(bytes, delta.rows);
  if (!attributes) return false;
  delta.attributes = *std::move(attributes);
  return true;
}

std::optional<HotDelta> find_delta(const pb::Segment& snapshot, const ChainSource& source,
                                   LogPosition after_position) {
  Result<HotDelta> delta = source.read_delta(after_position);
  if (!delta.ok() && !absl::IsNotFound(delta.status())) {
    spdlog::warn("ignoring key={}: {}", make_delta_key(snapshot, after_position),
                 get_message(delta.status()));
  }
  if (!delta.ok() || delta->index_checksum != snapshot.index_file().checksum() ||
      delta->after.position != after_position || delta->through.position > source.max_position) {
    return std::nullopt;
  }
  return *std::move(delta);
}

// Returns the ends of the deltas that continue each other, without verifying them against the log.
std::vector<RecordEnd> list_delta_ends(const pb::Segment& snapshot, const ChainSource& source) {
  std::vector<RecordEnd> ends;
  for (LogPosition position = snapshot.through_position();; position = ends.back().position) {
    const std::optional<HotDelta> delta = find_delta(snapshot, source, position);
    if (!delta || (!ends.empty() && delta->after != ends.back())) return ends;
    ends.push_back(delta->through);
  }
}

}  // namespace

std::string encode_delta(const HotDelta& delta) {
  const Header header{delta.index_checksum,
                      delta.after.position,
                      delta.after.time_ms,
                      delta.through.position,
                      delta.through.time_ms,
                      delta.evicted_position,
                      static_cast<std::uint32_t>(delta.rows.size()),
                      static_cast<std::uint32_t>(delta.changes.size())};
  std::string bytes(view_object_bytes(header));
  bytes.append(view_array_bytes(delta.rows)).append(view_array_bytes(delta.changes));
  return kFormat.add_frame(std::array{delta.after.term, delta.through.term}, bytes,
                           encode_attributes(delta));
}

Result<HotDelta> decode_delta(std::string_view bytes) {
  Header header{};
  std::array<std::uint64_t, 2> terms{};
  std::string_view attributes;
  ASSIGN_OR_RETURN(bytes, kFormat.remove_frame(bytes, terms, header, attributes));
  if (bytes.size() == header.row_count * sizeof(ImageRow) + header.change_count * sizeof(Change)) {
    HotDelta delta{header.index_checksum,
                   {header.after_position, header.after_time_ms, terms[0]},
                   {header.through_position, header.through_time_ms, terms[1]},
                   header.evicted_position,
                   take_array<ImageRow>(bytes, header.row_count),
                   take_array<Change>(bytes, header.change_count)};
    if (has_ordered_positions(delta) && decode_attributes(attributes, delta)) return delta;
  }
  return make_error(StatusCode::kDataLoss, "inconsistent hot delta: range=({}, {}] row_count={}",
                    header.after_position, header.through_position, header.row_count);
}

Result<ImageRow> decode_row(std::string_view bytes, LogPosition position) {
  Header header{};
  std::array<std::uint64_t, 2> terms{};
  std::string_view attributes;
  ASSIGN_OR_RETURN(bytes, kFormat.remove_frame(bytes, terms, header, attributes));
  std::size_t end = std::min<std::size_t>(header.row_count, bytes.size() / sizeof(ImageRow));
  for (std::size_t begin = 0; begin < end;) {
    const std::size_t index = std::midpoint(begin, end);
    ImageRow row{};
    bytes.copy(reinterpret_cast<char*>(&row), sizeof(row), index * sizeof(row));
    if (row.position == position) return row;
    if (row.position < position) {
      begin = index + 1;
    } else {
      end = index;
    }
  }
  return make_error(StatusCode::kNotFound, "the hot delta has no row with position={}", position);
}

std::string make_delta_key(const pb::Segment& snapshot, LogPosition after_position) {
  return fmt::format("{}.{}.delta", snapshot.index_file().key(), after_position);
}

Status verify_record(const RecordReader& read_records, RecordEnd end) {
  bool is_in_log = false;
  RETURN_IF_ERROR(read_records(
      {end.position - 1, end.position, /*with_vectors=*/false}, [&](const pb::Record& record) {
        is_in_log = RecordEnd{record.last_position(), record.time_ms(), record.term()} == end;
        return Status();
      }));
  if (is_in_log) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the log has no record with position={} time_ms={} term={}", end.position,
                    end.time_ms, end.term);
}

Status read_chain(const pb::Segment& snapshot, const ChainSource& source,
                  const std::function<Status(const HotDelta&)>& visit) {
  if (!snapshot.has_index_file()) return {};
  const std::vector<RecordEnd> ends = list_delta_ends(snapshot, source);
  if (ends.empty()) return {};
  // The last record vouches for the earlier ones, which may be trimmed and so need the store.
  if (const Status status = verify_record(source.read_records, ends.back()); !status.ok()) {
    spdlog::warn("ignoring the deltas of segment_id={}: {}", snapshot.id(), get_message(status));
    return {};
  }
  LogPosition position = snapshot.through_position();
  for (const RecordEnd& end : ends) {
    // Another replica may have replaced the delta meanwhile.
    const std::optional<HotDelta> delta = find_delta(snapshot, source, position);
    if (!delta || delta->through != end) break;
    RETURN_IF_ERROR(visit(*delta));
    position = end.position;
  }
  return {};
}

}  // namespace kestrel::delta
