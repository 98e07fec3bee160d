#include "roles/search_node/hot_segment.h"

#include "index/attributes/hot_attributes.h"

namespace kestrel::search_node {
namespace {

constexpr std::size_t kLinkBatchSize = 32;
// An index learns which photos to group from the first nodes that it links. Until then each photo
// is a node, which takes half as much memory again, and up to four times as long to link.
constexpr std::uint64_t kFirstLinkedRowCount = 12'288;

}  // namespace

HotSegment::HotSegment(pb::Segment descriptor, PartitionId partition_id,
                       std::shared_ptr<const routing::Router> router,
                       const std::shared_ptr<hot::HotIndex>& index)
    : ServedSegment(std::move(descriptor), index, hot::create_attribute_store()),
      partition_id_(partition_id),
      router_(std::move(router)),
      index_(*index) {}

Status HotSegment::restore_delta(const delta::HotDelta& delta) {
  std::span<const ImageRow> rows = delta.rows;
  for (const delta::Change& change : delta.changes) {
    const auto end = std::ranges::upper_bound(rows, change.position, {}, &ImageRow::position);
    RETURN_IF_ERROR(index_.append_rows({rows.begin(), end}));
    rows = {end, rows.end()};
    RETURN_IF_ERROR(index_.apply_changes(change.change, {&change.id, 1}, change.position));
    index_.expire_history(change.position);
  }
  RETURN_IF_ERROR(index_.append_rows(rows));
  restore_attributes(delta);
  link_first_rows();
  expire_history(delta.through.position);
  set_initial_position(delta.through.position);
  raise_after_position(delta.evicted_position);
  return {};
}

void HotSegment::restore_attributes(const delta::HotDelta& delta) {
  columns::AttributeStore& store = get_mutable_attributes();
  std::span<const ImageRow> rows = delta.rows;
  for (const AttributeChange& change : delta.attribute_changes) {
    const auto end = std::ranges::upper_bound(rows, change.position, {}, &ImageRow::position);
    hot::append_attributes(index_, {rows.begin(), end}, delta.attributes, store);
    rows = {end, rows.end()};
    hot::apply_change(index_, change, store);
    store.expire_history(change.position);
  }
  hot::append_attributes(index_, rows, delta.attributes, store);
}

void HotSegment::summarize_attributes() {
  hot::summarize_attributes(index_, get_applied_position(), get_mutable_attributes());
}

Result<AttributeValues> HotSegment::find_attributes(const ImageRow& row,
                                                    LogPosition read_position) const {
  return hot::find_attributes(index_, *get_attributes(), row, read_position);
}

bool HotSegment::evict_rows(LogPosition watermark, std::size_t thread_count,
                            const std::stop_token& stop_token) {
  raise_after_position(watermark);
  if (!index_.evict_rows(watermark, thread_count, stop_token)) return false;
  hot::release_attributes(index_, get_mutable_attributes());
  return true;
}

void HotSegment::link_rows(const std::stop_token& stop_token, std::size_t max_row_count) {
  for (std::size_t row_count = 0; row_count < max_row_count; row_count += kLinkBatchSize) {
    if (stop_token.stop_requested() || index_.link_pending_rows(kLinkBatchSize) == 0) return;
  }
}

void HotSegment::link_first_rows() {
  if (index_.get_usage().row_count <= kFirstLinkedRowCount) link_rows({}, SIZE_MAX);
}

Status HotSegment::update_index(const RecordBatch& records, bool is_memory_full) {
  std::vector<index::RowChangeRun> runs;
  std::vector<delta::Change> changes;
  for (const auto& record : records) {
    // Appending precedes masking, so a later copy in the record masks an earlier one.
    const RowBatch uploaded = append_rows(*record, is_memory_full);
    runs.clear();
    changes.clear();
    record->append_runs(get_applied_position(), runs);
    for (const index::RowChangeRun& run : runs) {
      for (const auto& [change, id, position] : index_.apply_and_match(run)) {
        changes.push_back({id, position, change});
      }
    }
    std::vector<AttributeChange> attribute_changes;
    for (const AttributeChange& change : record->get_attribute_changes(get_applied_position())) {
      if (hot::apply_change(index_, change, get_mutable_attributes()))
        attribute_changes.push_back(change);
    }
    if (recorder_ == nullptr || has_stopped_indexing()) continue;
    recorder_->add_record({record->get_last_position(), record->get_time_ms(), record->get_term()},
                          uploaded, changes, get_after_position(), attribute_changes);
  }
  hot::summarize_attributes(index_, records.back()->get_last_position(), get_mutable_attributes());
  return {};
}

RowBatch HotSegment::append_rows(const DecodedRecord& record, bool is_memory_full) {
  if (!record.is_upload() || has_stopped_indexing()) return {};
  RowBatch batch = record.select_rows(router_, partition_id_, get_applied_position(),
                                      get_descriptor().import_id());
  if (batch.rows.empty()) return {};
  const Status status = is_memory_full ? absl::ResourceExhaustedError("node.memory_mb is reached")
                                       : index_.append_rows(batch.rows);
  if (!status.ok()) {
    stop_indexing(batch.rows.front().position, status);
    return {};
  }
  hot::append_attributes(index_, batch.rows, batch.attributes, get_mutable_attributes());
  return batch;
}

}  // namespace kestrel::search_node
