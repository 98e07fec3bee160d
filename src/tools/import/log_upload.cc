#include "tools/import/log_upload.h"

#include <fmt/format.h>

#include <thread>

#include "base/bytes.h"
#include "base/mutex.h"
#include "cluster/record/attribute_words.h"
#include "tools/import/progress_printer.h"
#include "tools/import/upload_filter.h"

namespace kestrel::bulk_import {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kRowsPerWrite = 1000;
constexpr std::uint64_t kRowsPerBatch = 250 * kRowsPerWrite;
// An UploadFilter takes about 70 bytes per row, and reads the whole log.
constexpr std::uint64_t kBatchesPerFilter = 160;
constexpr auto kAppendTimeout = 30s;
// 20,000 images per second. Hot nodes must index them without delaying live uploads.
constexpr auto kMinWriteInterval = 50ms;

pb::Write make_upload(const RowBatch& batch) {
  const std::vector<ImageRow>& rows = batch.rows;
  const bool has_attributes = std::ranges::any_of(rows, &ImageRow::attribute_id);
  pb::Write write;
  pb::ImageUpload& upload = *write.mutable_upload_images();
  for (const ImageRow& row : rows) {
    upload.add_image_ids(row.image_id);
    upload.add_product_ids(row.product_id);
    upload.add_merchant_ids(row.merchant_id);
    upload.mutable_vectors()->append(view_object_bytes(row.vector));
    upload.add_category_ids(row.category_id);
    if (!has_attributes) continue;
    record::unpack_attributes(batch.attributes.get_values(row),
                              *upload.add_attributes()->mutable_values());
  }
  if (std::ranges::all_of(rows, [](const ImageRow& row) { return row.category_id == 0; })) {
    upload.clear_category_ids();
  }
  return write;
}

// An election can leave an attempt without an outcome. A second copy changes nothing: rules,
// delistings and versions only add, and the log rejects the later copy of rows as outdated.
Result<pb::AppendResponse> append_until_decided(log_client::LogClient& client,
                                                const pb::Write& write) {
  for (const Deadline deadline = make_deadline(kAppendTimeout);;
       std::this_thread::sleep_for(kMinWriteInterval)) {
    Result<pb::AppendResponse> response = client.append(write, {.deadline = deadline});
    if (!absl::IsUnavailable(response.status()) || Clock::now() >= deadline) return response;
  }
}

Status delete_replaced_images(log_client::LogClient& client, std::span<const ImageRow> rows,
                              const UploadFilter& filter, UploadCounts& counts) {
  pb::Write write;
  for (const ImageRow& row : rows) {
    if (filter.needs_deletion(row)) write.mutable_delete_images()->add_ids(row.image_id);
  }
  if (!write.has_delete_images()) return {};
  *write.mutable_import_origin() = filter.get_origin();
  RETURN_IF_ERROR(append_write(client, write));
  counts.deleted_count += write.delete_images().ids_size();
  return {};
}

Status upload_filtered_rows(log_client::LogClient& client, RowBatch batch, UploadFilter& filter,
                            UploadCounts& counts) {
  std::vector<ImageRow>& rows = batch.rows;
  Status status;
  do {
    RETURN_IF_ERROR(filter.read_new_records(client));
    status = delete_replaced_images(client, rows, filter, counts);
    if (!status.ok()) continue;
    counts.overridden_count +=
        std::erase_if(rows, std::bind_front(&UploadFilter::is_overridden, &filter));
    counts.saved_count += std::erase_if(rows, std::bind_front(&UploadFilter::is_saved, &filter));
    if (rows.empty()) return {};
    filter.apply_attribute_changes(batch);
    pb::Write write = make_upload(batch);
    *write.mutable_import_origin() = filter.get_origin();
    status = append_write(client, write);
  } while (absl::IsOutOfRange(status));
  counts.uploaded_count += rows.size();
  return status;
}

}  // namespace

Status append_write(log_client::LogClient& client, const pb::Write& write) {
  for (bool has_waited = false;; has_waited = true) {
    ASSIGN_OR_RETURN(const pb::AppendResponse response, append_until_decided(client, write));
    if (response.outcome() == pb::APPEND_OUTCOME_ACCEPTED) return {};
    if (response.outcome() == pb::APPEND_OUTCOME_IMPORT_OUTDATED) {
      return absl::OutOfRangeError(response.message());
    }
    if (response.outcome() != pb::APPEND_OUTCOME_UPLOAD_LIMIT) {
      return absl::FailedPreconditionError(response.message());
    }
    if (!has_waited && write.has_upload_images())
      fmt::print(stderr, "The hot tier is full. Waiting for a handoff.\n");
    std::this_thread::sleep_for(500ms);
  }
}

Result<UploadCounts> upload_rows(log_client::LogClient& client, const ImportContext& context,
                                 const InputScan& scan, const DistinctRows& rows,
                                 const ImportOptions& options, const UploadRun& run) {
  ASSIGN_OR_RETURN(const RowRanks ranks, rank_rows(context, scan, rows, {"rank", kRowsPerBatch}));
  RankedRowReader reader(context, scan, ranks);
  ProgressPrinter progress("Uploading", 0, rows.row_count);
  std::uint64_t input_checksum = 0;
  std::uint64_t write_index = 0;
  pb::ImportOrigin origin;
  origin.set_source_checksum(scan.compute_source_checksum());
  origin.set_start_position(run.start_position);
  origin.set_checked_position(options.base_position.value_or(0));
  std::optional<UploadFilter> filter;
  UploadCounts counts;
  for (std::size_t batch_index = 0; batch_index < ranks.batch_count; ++batch_index) {
    if (batch_index % kBatchesPerFilter == 0) filter.reset();
    if (!filter) {
      const std::uint64_t begin = batch_index * kRowsPerBatch;
      const std::uint64_t end =
          std::min(begin + kBatchesPerFilter * kRowsPerBatch, scan.get_row_count());
      ASSIGN_OR_RETURN(RowIds ids, read_row_ids(context, scan, begin, end));
      filter.emplace(std::move(ids), context.source.get_catalog_state(), origin,
                     run.min_saved_time_ms,
                     options.overwrites_earlier_writes ? run.start_position : 0);
    }
    std::vector<ImageRow> batch(reader.get_batch_size(batch_index));
    RETURN_IF_ERROR(reader.load_ranks(batch_index, batch_index + 1));
    AttributeTable attributes;
    Mutex table_mutex;
    const auto add_block = [&](std::size_t index, std::span<const ImageRow> block,
                               const AttributeTable& source) {
      const MutexLock lock(table_mutex);
      for (const ImageRow& row : block) batch[index++] = attributes.adopt_row(row, source);
    };
    ASSIGN_OR_RETURN(const std::uint64_t batch_checksum, reader.read_batch(batch_index, add_block));
    input_checksum += batch_checksum;
    std::erase_if(batch, [](const ImageRow& row) { return row.position == kNoRank; });
    if (run.product_ids != nullptr) {
      progress.add_progress(std::erase_if(
          batch, [&](const ImageRow& row) { return !run.product_ids->contains(row.product_id); }));
    }
    for (std::size_t begin = 0; begin < batch.size(); begin += kRowsPerWrite, ++write_index) {
      const auto part =
          std::span(batch).subspan(begin, std::min(kRowsPerWrite, batch.size() - begin));
      if (write_index % options.shard_count == options.shard_index) {
        const Deadline next_write_time = make_deadline(kMinWriteInterval * options.shard_count);
        const std::uint64_t previous_count = counts.uploaded_count + counts.deleted_count;
        RowBatch upload;
        upload.add_rows(part, attributes);
        RETURN_IF_ERROR(upload_filtered_rows(client, std::move(upload), *filter, counts));
        if (counts.uploaded_count + counts.deleted_count > previous_count) {
          std::this_thread::sleep_until(next_write_time);
        }
      }
      progress.add_progress(part.size());
    }
  }
  RETURN_IF_ERROR(check_input_unchanged(scan, input_checksum));
  return counts;
}

}  // namespace kestrel::bulk_import
