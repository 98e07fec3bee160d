#include "roles/search_node/served_segment.h"

#include <spdlog/spdlog.h>

#include "index/columns/store_file.h"

namespace kestrel::search_node {

ServedSegment::ServedSegment(pb::Segment descriptor, std::shared_ptr<index::SegmentIndex> index,
                             std::unique_ptr<columns::AttributeStore> attributes)
    : descriptor_(std::move(descriptor)),
      index_(std::move(index)),
      attributes_(std::move(attributes)),
      initial_position_(descriptor_.reflected_position()),
      after_position_(descriptor_.after_position()),
      applied_position_(initial_position_) {}

void ServedSegment::apply_batch(const RecordBatch& records, bool is_memory_full) {
  if (records.empty() || records.back()->get_last_position() <= applied_position_) return;
  KESTREL_CHECK(records.front()->get_first_position() <= applied_position_ + 1,
                "segment_id={} first_position={} expected={}", descriptor_.id(),
                records.front()->get_first_position(), applied_position_ + 1);
  if (!is_corrupt_) {
    const Status status = update_index(records, is_memory_full);
    if (!status.ok()) mark_corrupt(status);
  }
  applied_position_ = records.back()->get_last_position();
}

void ServedSegment::expire_history(LogPosition position) {
  if (index_) index_->expire_history(position);
  if (attributes_) attributes_->expire_history(position);
}

Status ServedSegment::load_attribute_file(std::string_view bytes) {
  return columns::load_store(bytes, descriptor_.attribute_file().checksum(), *attributes_);
}

index::IndexUsage ServedSegment::get_usage() const {
  index::IndexUsage usage = index_ ? index_->get_usage() : index::IndexUsage();
  if (attributes_) usage.memory_bytes += attributes_->get_memory_bytes();
  return usage;
}

void ServedSegment::mark_corrupt(const Status& error) {
  if (is_corrupt_.exchange(true)) return;
  spdlog::error("segment is corrupt and will be fetched again: segment_id={}: {}", descriptor_.id(),
                get_message(error));
}

void ServedSegment::stop_indexing(LogPosition refused_position, const Status& error) {
  index_limit_ = refused_position - 1;
  spdlog::error("stopped indexing: segment_id={} position={}: {}", descriptor_.id(),
                refused_position, get_message(error));
}

void ServedSegment::set_initial_position(LogPosition position) {
  initial_position_ = position;
  applied_position_ = position;
}

void ServedSegment::raise_after_position(LogPosition position) {
  after_position_ = std::max(after_position_.load(), position);
}

}  // namespace kestrel::search_node
