#include "roles/search_node/delta_recorder.h"

#include <utility>

namespace kestrel::search_node {

DeltaRecorder::DeltaRecorder(std::uint64_t index_checksum, delta::RecordEnd start,
                             LogPosition interval, DeltaSink save_delta)
    : interval_(std::max<LogPosition>(interval, 1)),
      save_delta_(std::move(save_delta)),
      open_delta_{.index_checksum = index_checksum, .after = start, .through = start} {}

void DeltaRecorder::add_record(delta::RecordEnd end, const RowBatch& uploaded,
                               std::span<const delta::Change> changes, LogPosition evicted_position,
                               std::span<const AttributeChange> attribute_changes) {
  const MutexLock lock(mutex_);
  if (end.position <= open_delta_.through.position) return;
  open_delta_.through = end;
  open_delta_.evicted_position = std::max(open_delta_.evicted_position, evicted_position);
  for (const ImageRow& row : uploaded.rows)
    open_delta_.rows.push_back(open_delta_.attributes.adopt_row(row, uploaded.attributes));
  open_delta_.attribute_changes.insert(open_delta_.attribute_changes.end(),
                                       attribute_changes.begin(), attribute_changes.end());
  open_delta_.changes.insert(open_delta_.changes.end(), changes.begin(), changes.end());
  if (end.position / interval_ == open_delta_.after.position / interval_ &&
      open_delta_.rows.size() < kMaxRowCount) {
    return;
  }
  delta::HotDelta next{.index_checksum = open_delta_.index_checksum, .after = end, .through = end};
  save_delta_(std::exchange(open_delta_, std::move(next)));
}

std::optional<ImageRow> DeltaRecorder::find_row(LogPosition position) const {
  const MutexLock lock(mutex_);
  const auto row = std::ranges::lower_bound(open_delta_.rows, position, {}, &ImageRow::position);
  if (row == open_delta_.rows.end() || row->position != position) return std::nullopt;
  return *row;
}

}  // namespace kestrel::search_node
