#include "roles/builder/row_recovery.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cluster/manifest/retention.h"
#include "cluster/row_file/row_set.h"
#include "index/attributes/cold_attributes.h"
#include "index/attributes/hot_attributes.h"
#include "index/columns/store_file.h"
#include "io/store/directory_store.h"
#include "io/store/pending_request.h"

namespace kestrel::builder {
namespace {

struct OpenIndex {
  std::unique_ptr<index::SegmentIndex> index;
  std::vector<MerchantId> merchant_ids;
  std::unique_ptr<columns::AttributeStore> attributes;
  std::function<Result<AttributeValues>(const ImageRow&, LogPosition)> find_attributes;
};

Result<OpenIndex> open_index(Tier tier, const Path& path) {
  OpenIndex open;
  if (tier == Tier::kCold) {
    ASSIGN_OR_RETURN(auto segment, cold::ColdSegment::open(path));
    const auto& stored_ids = segment->get_file().resident.merchant_ids;
    open.merchant_ids.assign(stored_ids.begin(), stored_ids.end());
    open.attributes = cold::create_attribute_store(*segment);
    open.find_attributes =
        std::bind_front(cold::find_attributes, std::cref(*segment), std::cref(*open.attributes));
    open.index = std::move(segment);
    return open;
  }
  ASSIGN_OR_RETURN(auto snapshot, hot::HotIndex::load_snapshot(path));
  open.merchant_ids = snapshot->list_merchants();
  open.attributes = hot::create_attribute_store();
  open.find_attributes =
      std::bind_front(hot::find_attributes, std::cref(*snapshot), std::cref(*open.attributes));
  open.index = std::move(snapshot);
  return open;
}

Result<RowBatch> read_rows_with_retries(const TaskContext& context, const pb::RowSet& row_set,
                                        std::uint64_t file_index) {
  const Deadline deadline = make_deadline(context.read_error_timeout);
  const store::PendingRequest request;
  while (true) {
    RETURN_IF_ERROR(context.check_assignment());
    auto rows = row_file::read_file_rows(context.store, row_set, file_index);
    if (!store::is_read_error(rows.status()) || Clock::now() >= deadline) return rows;
    request.set_error(get_message(rows.status()));
  }
}

// Returns the sorted positions of the copied rows.
Result<std::vector<LogPosition>> copy_intact_rows(const TaskContext& context,
                                                  const pb::Segment& segment,
                                                  row_file::RowSetWriter& writer) {
  std::vector<LogPosition> positions;
  for (const pb::RowSet& row_set : segment.row_sets()) {
    for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
      const Result<RowBatch> batch = read_rows_with_retries(context, row_set, index);
      if (absl::IsDataLoss(batch.status())) continue;
      RETURN_IF_ERROR(batch.status());
      for (const ImageRow& row : batch->rows) {
        positions.push_back(row.position);
        RETURN_IF_ERROR(writer.add_row(row, 0, batch->attributes.get_values(row)));
      }
    }
  }
  std::ranges::sort(positions);
  return positions;
}

Status copy_lost_rows(const OpenIndex& source, index::ReadView view,
                      std::span<const LogPosition> intact_positions,
                      row_file::RowSetWriter& writer) {
  for (const MerchantId merchant_id : source.merchant_ids) {
    ASSIGN_OR_RETURN(const std::vector<ImageRow> images,
                     source.index->list_merchant_images(merchant_id, 0, UINT32_MAX, view));
    for (const ImageRow& image : images) {
      if (std::ranges::binary_search(intact_positions, image.position)) continue;
      ASSIGN_OR_RETURN(const auto row, source.index->find_image(image.image_id, view));
      if (!row) {
        return make_error(StatusCode::kInternal, "the index lists image_id={} but cannot find it",
                          image.image_id);
      }
      ASSIGN_OR_RETURN(const AttributeValues values,
                       source.find_attributes(*row, view.read_position));
      RETURN_IF_ERROR(writer.add_row(*row, 0, values));
    }
  }
  return {};
}

}  // namespace

Result<pb::RowSet> recover_segment_rows(const TaskContext& context, Tier tier,
                                        const pb::Segment& segment) {
  spdlog::warn("recovering rows from the index file: segment_id={}", segment.id());
  const std::string key_prefix = fmt::format(
      "{}recovered-{}", manifest::make_build_prefix(context.task.attempt_id()), segment.id());
  const Path path = context.temporary_directory / Path(key_prefix).filename();
  const absl::Cleanup remove_file = [&] { ::unlink(path.c_str()); };
  RETURN_IF_ERROR(create_directories_durably(context.temporary_directory));
  const pb::ObjectReference& object = segment.index_file();
  RETURN_IF_ERROR(
      context.store.download_file(object.key(), {object.size_bytes(), object.checksum()}, path));
  ASSIGN_OR_RETURN(const OpenIndex source, open_index(tier, path));
  if (segment.has_attribute_file()) {
    ASSIGN_OR_RETURN(const std::string bytes,
                     context.store.get_object(segment.attribute_file().key()));
    RETURN_IF_ERROR(
        columns::load_store(bytes, segment.attribute_file().checksum(), *source.attributes));
  }

  row_file::RowSetWriter writer(context.store, key_prefix, context.get_rows_per_file());
  ASSIGN_OR_RETURN(const auto intact_positions, copy_intact_rows(context, segment, writer));
  RETURN_IF_ERROR(copy_lost_rows(source, {.read_position = segment.reflected_position()},
                                 intact_positions, writer));
  ASSIGN_OR_RETURN(pb::RowSet row_set, writer.finish_files());
  row_set.set_after_position(segment.after_position());
  row_set.set_through_position(segment.through_position());
  row_set.set_reflected_position(
      std::ranges::min_element(segment.row_sets(), {}, &pb::RowSet::reflected_position)
          ->reflected_position());
  return row_set;
}

}  // namespace kestrel::builder
