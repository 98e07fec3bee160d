#include "index/cold/search/cold_segment.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "index/cold/search/calibration.h"
#include "index/cold/search/segment_conversion.h"
#include "index/common/row_filter.h"

namespace kestrel::cold {

Result<std::unique_ptr<ColdSegment>> ColdSegment::open(const Path& path) {
  ASSIGN_OR_RETURN(SegmentFile file, SegmentFile::open(path));
  if (file.header.version < kSegmentVersion)
    RETURN_IF_ERROR(calibrate_file(file, kConversionThreadCount));
  file.pages.bypass_page_cache();
  return std::make_unique<ColdSegment>(std::move(file));
}

Status ColdSegment::calibrate_file(SegmentFile& file, std::size_t thread_count) {
  auto delisted_masks = std::exchange(file.resident.delisted_masks, {});
  ColdSegment listed_segment(std::move(file));
  const Result<ScanCalibration> calibration = calibrate_scan(listed_segment, thread_count);
  file = std::move(listed_segment.file_);
  file.resident.delisted_masks = std::move(delisted_masks);
  ASSIGN_OR_RETURN(file.header.calibration, calibration);
  return {};
}

ColdSegment::ColdSegment(SegmentFile file) : file_(std::move(file)), masks_(file_) {
  file_.resident.delisted_masks = {};
}

Status ColdSegment::apply_changes(RowChange change, std::span<const std::uint64_t> ids,
                                  LogPosition first_position) {
  const index::RowChangeRun run{change, ids, first_position};
  return apply_batch({&run, 1});
}

Status ColdSegment::apply_batch(std::span<const index::RowChangeRun> runs) {
  // A change cannot be skipped, so it waits for a shortage to end.
  Status status = masks_.apply_batch(runs);
  while (absl::IsUnavailable(status)) {
    spdlog::warn("retrying a read of a cold segment: {}", get_message(status));
    status = masks_.apply_batch(runs);
  }
  return status;
}

void ColdSegment::expire_history(LogPosition position) { masks_.expire_history(position); }

void ColdSegment::remove_masked_entries(std::vector<LookupEntry>& entries,
                                        LogPosition read_position,
                                        index::WorkBudget* budget) const {
  std::erase_if(entries, [&](const LookupEntry& entry) {
    return !index::charge_work(budget, index::kScannedDistanceCost) ||
           masks_.get_state(entry.row_index, read_position).is_masked;
  });
}

ImageRow ColdSegment::make_image_row(const StoredRow& row, std::uint32_t row_index,
                                     LogPosition read_position) const {
  const index::Hit& hit = row.hit;
  return {.image_id = hit.image_id,
          .product_id = hit.product_id,
          .merchant_id = hit.merchant_id,
          .position = hit.position,
          .uploaded_at_ms = hit.uploaded_at_ms,
          .is_delisted = masks_.get_state(row_index, read_position).is_delisted,
          .category_id = hit.category_id};
}

Result<std::optional<ImageRow>> ColdSegment::find_image(ImageId image_id,
                                                        index::ReadView view) const {
  const KeyRange range{image_id, image_id};
  ASSIGN_OR_RETURN(auto entries, file_.get_lookup_table(kByImage).find_entries({&range, 1}));
  remove_masked_entries(entries, view.read_position, nullptr);
  ASSIGN_OR_RETURN(const auto rows, file_.read_rows(entries));
  std::optional<ImageRow> newest;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const ImageRow image =
        make_image_row(rows[index], entries[index].row_index, view.read_position);
    if (contains_position(view, image.position) && (!newest || image.position > newest->position)) {
      newest = image;
      newest->vector = rows[index].vector;
    }
  }
  return newest;
}

std::uint64_t ColdSegment::count_images(index::ReadView view, index::WorkBudget* /*budget*/) const {
  const SegmentHeader& header = file_.header;
  if (view.after_position >= header.max_position || view.read_position < header.min_position)
    return 0;
  if (view.after_position < header.min_position && view.read_position >= header.max_position) {
    return header.image_count - masks_.count_masked(view.read_position);
  }
  // No manifest has a watermark inside a cold segment, so this scan is not on the serving path.
  const std::uint32_t rows_per_page = header.row_format.rows_per_page;
  std::vector<std::uint32_t> page_indexes(file_.get_row_count() / rows_per_page);
  std::iota(page_indexes.begin(), page_indexes.end(), header.row_format.get_page_index(0));
  std::uint64_t image_count = 0;
  const auto count_page = [&](std::size_t index, const RowPage& page) {
    for (std::uint32_t row = index * rows_per_page; row < (index + 1) * rows_per_page; ++row) {
      image_count += !file_.resident.is_padding(file_.resident.get_tag(row)) &&
                     contains_position(view, file_.make_hit(page, row, 0).position) &&
                     !masks_.get_state(row, view.read_position).is_masked;
    }
  };
  const Status status = visit_pages<RowPage>(file_.pages, page_indexes, count_page);
  KESTREL_CHECK(status.ok(), "cannot count part of a cold segment: {}", get_message(status));
  return image_count;
}

Result<std::vector<ImageRow>> ColdSegment::list_merchant_images(MerchantId merchant_id,
                                                                ImageId min_image_id,
                                                                std::size_t limit,
                                                                index::ReadView view,
                                                                index::WorkBudget* budget) const {
  return list_images(kByMerchant, merchant_id, min_image_id, limit, view, budget);
}

Result<std::vector<ImageRow>> ColdSegment::list_product_images(ProductId product_id,
                                                               ImageId min_image_id,
                                                               std::size_t limit,
                                                               index::ReadView view,
                                                               index::WorkBudget* budget) const {
  if (!file_.get_lookup_table(kByProduct).may_contain(product_id)) return std::vector<ImageRow>();
  return list_images(kByProduct, product_id, min_image_id, limit, view, budget);
}

Result<std::vector<ImageRow>> ColdSegment::list_images(LookupKind kind, std::uint64_t key,
                                                       ImageId min_image_id, std::size_t limit,
                                                       index::ReadView view,
                                                       index::WorkBudget* budget) const {
  // A key can have millions of entries, so this holds those of one lookup page at a time.
  const KeyRange range{key, key};
  const LookupTable table = file_.get_lookup_table(kind);
  const std::vector<std::uint32_t> pages = table.select_pages({&range, 1});
  std::vector<ImageRow> images;
  if (pages.empty()) return images;
  // The entries ascend by image ID, but only the row pages hold it.
  Status status;
  const auto precedes_min_image = [&](const LookupEntry& entry) {
    const auto rows = file_.read_rows({&entry, 1});
    status.Update(rows.status());
    return rows.ok() && rows->front().hit.image_id < min_image_id;
  };
  const auto ends_before_min_image = [&](std::uint32_t page) {
    const auto entries = table.find_entries({&range, 1}, {&page, 1});
    status.Update(entries.status());
    return entries.ok() && (entries->empty() || precedes_min_image(entries->back()));
  };
  const auto first_page = min_image_id == 0 ? pages.begin()
                                            : std::partition_point(pages.begin(), pages.end() - 1,
                                                                   ends_before_min_image);
  RETURN_IF_ERROR(status);
  for (auto page = first_page; page != pages.end() && images.size() < limit &&
                               index::charge_work(budget, index::kPageReadCost);
       ++page) {
    ASSIGN_OR_RETURN(auto entries, table.find_entries({&range, 1}, {page, 1}));
    remove_masked_entries(entries, view.read_position, budget);
    auto next = min_image_id == 0 || page != first_page
                    ? entries.begin()
                    : std::ranges::partition_point(entries, precedes_min_image);
    RETURN_IF_ERROR(status);
    while (next != entries.end() && images.size() < limit) {
      const auto row_count = std::min<std::size_t>(limit - images.size(), entries.end() - next);
      if (!index::charge_work(budget, row_count * index::kPageReadCost)) break;
      ASSIGN_OR_RETURN(const auto rows, file_.read_rows({next, row_count}));
      for (const StoredRow& row : rows) {
        const ImageRow image = make_image_row(row, next++->row_index, view.read_position);
        if (contains_position(view, image.position)) images.push_back(image);
      }
    }
  }
  return images;
}

index::IndexUsage ColdSegment::get_usage() const {
  return {
      .row_count = file_.header.image_count,
      .masked_row_count = masks_.count_masked(index::ReadView().read_position),
      .memory_bytes = sizeof(*this) + masks_.get_memory_bytes() + file_.resident.get_memory_bytes(),
      .disk_bytes = file_.header.page_count * kPageBytes};
}

}  // namespace kestrel::cold
