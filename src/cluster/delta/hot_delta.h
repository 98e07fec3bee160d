// The effect of a range of the log on one hot partition (docs/formats/hot-delta.md). Hot nodes
// write a chain of deltas after each snapshot. Restarts and builds read it instead of the log,
// whose size is that of all partitions together. A delta is never the only copy of anything.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/row_batch.h"
#include "base/row_change.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::delta {

// The end of a log record.
struct RecordEnd {
  LogPosition position = 0;
  TimeMs time_ms = 0;
  std::uint64_t term = 0;

  bool operator==(const RecordEnd&) const = default;
};

struct Change {
  std::uint64_t id;
  LogPosition position;
  RowChange change;
  std::uint32_t reserved = 0;

  bool operator==(const Change&) const = default;
};
static_assert(sizeof(Change) == 24);

struct HotDelta {
  std::uint64_t index_checksum = 0;  // Of the snapshot.
  RecordEnd after;                   // The first delta of a chain has only the position here.
  RecordEnd through;
  // Changes that affect only rows up to this watermark may be missing.
  LogPosition evicted_position = 0;
  std::vector<ImageRow> rows;  // By position, each as it was uploaded.
  // The changes that matched a row, in log order. Each applies to the rows with lower positions.
  std::vector<Change> changes;
  AttributeTable attributes;                       // Of `rows`.
  std::vector<AttributeChange> attribute_changes;  // Those that matched a row, in log order.

  bool operator==(const HotDelta&) const = default;
};

std::string encode_delta(const HotDelta& delta);
// Returns kDataLoss for damaged bytes, and kUnimplemented for an unknown version.
Result<HotDelta> decode_delta(std::string_view bytes);
// Decodes only the row at `position`. Also returns kNotFound.
Result<ImageRow> decode_row(std::string_view bytes, LogPosition position);

// Garbage collection removes this key together with the snapshot's file. Replicas overwrite each
// other's deltas, which are interchangeable.
std::string make_delta_key(const pb::Segment& snapshot, LogPosition after_position);

using RecordReader = std::function<Status(const log_client::RecordRange&,
                                          const log_client::LogClient::RecordVisitor&)>;

// Returns kFailedPrecondition unless the log has the record. A forced log recovery can discard
// records and reuse their positions, which invalidates whatever was derived from them.
Status verify_record(const RecordReader& read_records, RecordEnd end);

struct ChainSource {
  std::function<Result<HotDelta>(LogPosition after_position)> read_delta;
  RecordReader read_records;
  LogPosition max_position = 0;  // A committed position.
};

// Visits the snapshot's consecutive deltas, and ends at the first that is missing, damaged or
// beyond max_position. Visits none unless the log has the last one's record. Returns only the
// errors of `visit`.
Status read_chain(const pb::Segment& snapshot, const ChainSource& source,
                  const std::function<Status(const HotDelta&)>& visit);

}  // namespace kestrel::delta
