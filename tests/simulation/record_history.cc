#include "simulation/record_history.h"

#include <algorithm>
#include <cstring>

namespace kestrel::simulation {
namespace {

// Stated here too, so that a change to the gateway's constant cannot weaken the check.
constexpr TimeMs kPromisedFreshnessMs = 4000;

}  // namespace

void RecordHistory::add_record(const pb::Record& record) {
  if (record.first_position() <= get_latest_state().position) {
    const pb::Record& expected = records_.lower_bound(record.first_position())->second;
    check_property(record.SerializeAsString() == expected.SerializeAsString(),
                   "replicas produced different records: position={}", record.first_position());
    return;
  }
  const Status status = states_.emplace_back(get_latest_state()).apply_record(record);
  check_property(status.ok(), "a follower rejects a record: {}", status.ToString());
  records_[record.last_position()] = record;

  LogPosition position = record.first_position();
  for (const ImageId id : record.write().delete_images().ids())
    mask_positions_[id].insert(position++);
  for (const ProductId id : record.write().delete_products().ids())
    product_mask_positions_[id].insert(position++);
  if (!record.write().has_upload_images()) return;
  const pb::ImageUpload& upload = record.write().upload_images();
  std::set<LogPosition>& product_masks = product_mask_positions_[upload.product_ids(0)];
  if (upload.replaces_product()) product_masks.insert(position);
  check_property(upload.replaces_product() || upload_tags_.insert(upload.product_ids(0)).second,
                 "a retried upload was applied twice: position={}", position);
  for (int index = 0; index < upload.image_ids_size(); ++index, ++position) {
    Row& row = rows_[position] = {upload.image_ids(index), upload.product_ids(index)};
    std::memcpy(&row.vector, &upload.vectors()[index * sizeof(HalfVector)], sizeof(HalfVector));
    mask_positions_[row.image_id].insert(position);
  }
}

void RecordHistory::add_appended_row(LogPosition position, const Row& row) {
  appended_rows_[position] = row;
  mask_positions_[row.image_id];
  product_mask_positions_[row.product_id];
}

const RecordHistory::Row& RecordHistory::get_row(LogPosition position) const {
  const auto row = rows_.find(position);
  return row != rows_.end() ? row->second : appended_rows_.at(position);
}

std::uint64_t RecordHistory::count_rows(LogPosition after_position, LogPosition through_position,
                                        LogPosition read_position) const {
  Rows rows = list_uploaded_rows(after_position, through_position);
  const LogPosition unused_count = find_state(read_position).manifest->unused_position_count();
  for (auto row = appended_rows_.upper_bound(std::max(after_position, unused_count));
       row != appended_rows_.end() && row->first <= through_position; ++row) {
    rows.push_back(row->first);
  }
  return std::ranges::count_if(rows,
                               [&](LogPosition row) { return !is_masked(row, 0, read_position); });
}

void RecordHistory::add_acknowledgement(LogPosition position, TimeMs time_ms) {
  if (position > acknowledged_positions_.rbegin()->second)
    acknowledged_positions_[time_ms] = position;
}

const log_client::LogState& RecordHistory::find_state(LogPosition position) const {
  return *std::ranges::lower_bound(states_, position, {}, &log_client::LogState::position);
}

std::vector<const pb::Record*> RecordHistory::list_records(archive::ChunkRange range) const {
  std::vector<const pb::Record*> records;
  for (auto record = records_.upper_bound(range.after_position);
       record != records_.end() && record->first <= range.last_position; ++record) {
    records.push_back(&record->second);
  }
  return records;
}

LogPosition RecordHistory::find_acknowledged_position(TimeMs time_ms) const {
  return std::prev(acknowledged_positions_.lower_bound(time_ms))->second;
}

TimeMs RecordHistory::get_time_ms(LogPosition position) const {
  return records_.lower_bound(position)->second.time_ms();
}

Rows RecordHistory::list_uploaded_rows(LogPosition after_position,
                                       LogPosition through_position) const {
  Rows rows;
  for (auto row = rows_.upper_bound(after_position);
       row != rows_.end() && row->first <= through_position; ++row) {
    rows.push_back(row->first);
  }
  return rows;
}

bool RecordHistory::is_masked(LogPosition row, LogPosition after_position,
                              LogPosition through_position) const {
  const auto has_mask = [&](const std::set<LogPosition>& positions) {
    const auto mask = positions.upper_bound(std::max(row, after_position));
    return mask != positions.end() && *mask <= through_position;
  };
  const Row& stored_row = get_row(row);
  return has_mask(mask_positions_.at(stored_row.image_id)) ||
         has_mask(product_mask_positions_.at(stored_row.product_id));
}

void RecordHistory::check_read(const query::ReadResult& result, bool is_count,
                               TimeMs request_time_ms) const {
  const LogPosition read_position = result.coverage.read_position;
  const LogPosition required_position =
      find_acknowledged_position(request_time_ms - kPromisedFreshnessMs);
  check_property(read_position >= required_position, "stale answer: position={} expected={}",
                 read_position, required_position);

  std::set<ImageId> image_ids;
  for (const query::Image& image : result.images) {
    check_property(!is_masked(image.position, 0, read_position),
                   "a masked row is shown: position={}", image.position);
    check_property(image_ids.insert(image.image_id).second, "an image is shown twice: image_id={}",
                   image.image_id);
  }

  LogPosition covered_position = 0;
  for (const query::CoverageRange& range : result.coverage.ranges) {
    check_property(range.from_position == covered_position + 1, "coverage skips position={}",
                   covered_position + 1);
    const std::uint64_t expected_count =
        count_rows(covered_position, range.to_position, read_position);
    const std::uint64_t actual_count =
        is_count ? result.image_counts[range.tier]
                 : std::ranges::count(result.images, range.tier, &query::Image::tier);
    const bool is_covered = range.outcome.status == query::RangeStatus::kCovered;
    check_property(is_covered ? actual_count == expected_count : actual_count <= expected_count,
                   "wrong row count: tier={} is_covered={} expected={} actual={}",
                   get_tier_name(range.tier), is_covered, expected_count, actual_count);
    covered_position = range.to_position;
  }
  check_property(covered_position == read_position, "coverage ends at position={}",
                 covered_position);
}

}  // namespace kestrel::simulation
