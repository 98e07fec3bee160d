#include "roles/search_node/served_segment.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "cluster/record/decoding.h"
#include "index/cold/cold_segment.h"

namespace kestrel::search_node {
namespace {

constexpr std::size_t kLinkBatchSize = 32;

}  // namespace

std::vector<ImageRow> RoutedRecord::select_rows(const routing::Router& router,
                                                PartitionId partition_id,
                                                LogPosition after_position) {
  if (rows_.empty()) {
    Result<std::vector<ImageRow>> decoded = record::decode_rows(record_);
    KESTREL_CHECK(decoded.ok(), "{}", get_message(decoded.status()));
    rows_ = *std::move(decoded);
  }
  std::vector<PartitionId>& partition_ids = partition_ids_by_router_[&router];
  for (std::size_t index = partition_ids.size(); index < rows_.size(); ++index) {
    partition_ids.push_back(router.assign_partition(rows_[index].vector));
  }
  std::vector<ImageRow> rows;
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    if (partition_ids[index] == partition_id && rows_[index].position > after_position) {
      rows.push_back(rows_[index]);
    }
  }
  return rows;
}

Result<std::shared_ptr<ServedSegment>> ServedSegment::open(
    Tier tier, const SegmentAssignment& assignment, std::shared_ptr<const routing::Router> router,
    const Path& path) {
  std::unique_ptr<index::SegmentIndex> index;
  if (!assignment.segment.has_index_file()) {
    if (tier == Tier::kHot) index = hot::HotIndex::create_empty();
  } else if (tier == Tier::kHot) {
    ASSIGN_OR_RETURN(index, hot::HotIndex::load_snapshot(path));
  } else {
    ASSIGN_OR_RETURN(index, cold::ColdSegment::open(path));
  }
  return std::make_shared<ServedSegment>(assignment, std::move(router), std::move(index));
}

ServedSegment::ServedSegment(const SegmentAssignment& assignment,
                             std::shared_ptr<const routing::Router> router,
                             std::unique_ptr<index::SegmentIndex> index)
    : descriptor_(assignment.segment),
      partition_id_(assignment.partition_id),
      router_(std::move(router)),
      index_(std::move(index)),
      hot_index_(dynamic_cast<hot::HotIndex*>(index_.get())),
      initial_position_(descriptor_.reflected_position()),
      applied_position_(initial_position_) {}

void ServedSegment::apply_record(RoutedRecord& routed_record, bool is_memory_full) {
  const pb::Record& record = routed_record.get_record();
  const LogPosition next_position = applied_position_ + 1;
  if (record.last_position() < next_position) return;
  KESTREL_CHECK(record.first_position() <= next_position,
                "segment_id={} first_position={} expected={}", descriptor_.id(),
                record.first_position(), next_position);

  const std::optional<record::RowChanges> changes = record::get_row_changes(record.write());
  if (changes && index_ && !is_corrupt_) {
    // Appending precedes masking, so a later copy in the record masks an earlier one.
    if (hot_index_ && record.write().has_upload_images()) {
      append_rows(routed_record, is_memory_full);
    }
    const auto ids = changes->ids.subspan(next_position - record.first_position());
    const Status status = index_->apply_changes(changes->change, ids, next_position);
    if (!status.ok()) mark_corrupt(status);
  }
  applied_position_ = record.last_position();
}

void ServedSegment::append_rows(RoutedRecord& routed_record, bool is_memory_full) {
  if (has_stopped_indexing()) return;
  const auto rows = routed_record.select_rows(*router_, partition_id_, applied_position_);
  if (rows.empty()) return;
  const Status status = is_memory_full ? absl::ResourceExhaustedError("node.memory_mb is reached")
                                       : hot_index_->append_rows(rows);
  if (status.ok()) return;
  index_limit_ = rows.front().position - 1;
  spdlog::error("stopped indexing: segment_id={} position={}: {}", descriptor_.id(),
                rows.front().position, get_message(status));
}

void ServedSegment::expire_history(LogPosition position) {
  if (index_) index_->expire_history(position);
}

MaskCheckpoint ServedSegment::make_checkpoint(LogPosition position, TimeMs time_ms) const {
  const auto& segment = dynamic_cast<const cold::ColdSegment&>(*index_);
  return {.index_checksum = descriptor_.index_file().checksum(),
          .position = position,
          .time_ms = time_ms,
          .encoded_flags = segment.get_masks().encode_flags(position)};
}

Status ServedSegment::restore_checkpoint(const MaskCheckpoint& checkpoint) {
  auto& segment = dynamic_cast<cold::ColdSegment&>(*index_);
  const std::size_t expected_size =
      index::RowStates::get_encoded_size(segment.get_file().get_row_count());
  if (checkpoint.index_checksum != descriptor_.index_file().checksum() ||
      checkpoint.encoded_flags.size() != expected_size || checkpoint.position < initial_position_) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the checkpoint does not match the segment: index_checksum={:#x} position={}",
                      checkpoint.index_checksum, checkpoint.position);
  }
  segment.get_masks().restore_flags(checkpoint.encoded_flags);
  initial_position_ = checkpoint.position;
  applied_position_ = checkpoint.position;
  return {};
}

std::size_t ServedSegment::get_unlinked_row_count() const {
  return hot_index_ ? hot_index_->get_pending_row_count() : 0;
}

void ServedSegment::link_rows() {
  while (hot_index_ && hot_index_->link_pending_rows(kLinkBatchSize) > 0) {
  }
}

void ServedSegment::mark_corrupt(const Status& error) {
  if (is_corrupt_.exchange(true)) return;
  spdlog::error("segment is corrupt and will be fetched again: segment_id={}: {}", descriptor_.id(),
                get_message(error));
}

}  // namespace kestrel::search_node
