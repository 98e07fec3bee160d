#include "tools/import/log_upload.h"

#include <fmt/format.h>

#include <thread>

#include "base/bytes.h"
#include "tools/import/progress_printer.h"

namespace kestrel::bulk_import {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kRowsPerWrite = 1000;
constexpr std::uint64_t kRowsPerBatch = 250 * kRowsPerWrite;
constexpr auto kAppendTimeout = 30s;
// 20,000 images per second. Hot nodes must index them without delaying live uploads.
constexpr auto kMinWriteInterval = 50ms;

pb::Write make_upload(std::span<const ImageRow> rows) {
  pb::Write write;
  pb::ImageUpload& upload = *write.mutable_upload_images();
  for (const ImageRow& row : rows) {
    upload.add_image_ids(row.image_id);
    upload.add_product_ids(row.product_id);
    upload.add_merchant_ids(row.merchant_id);
    upload.mutable_vectors()->append(view_object_bytes(row.vector));
    upload.add_category_ids(row.category_id);
  }
  if (std::ranges::all_of(rows, [](const ImageRow& row) { return row.category_id == 0; })) {
    upload.clear_category_ids();
  }
  return write;
}

}  // namespace

Status append_write(log_client::LogClient& client, const pb::Write& write,
                    const std::string& idempotency_key) {
  for (bool has_waited = false;; has_waited = true) {
    ASSIGN_OR_RETURN(const pb::AppendResponse response,
                     client.append(write, {.idempotency_key = idempotency_key,
                                           .deadline = make_deadline(kAppendTimeout)}));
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

Status upload_rows(log_client::LogClient& client, const ImportContext& context,
                   const InputScan& scan, const DistinctRows& rows, const ImportOptions& options) {
  ASSIGN_OR_RETURN(const RowRanks ranks, rank_rows(context, scan, rows, {"rank", kRowsPerBatch}));
  RankedRowReader reader(context, scan, ranks);
  ProgressPrinter progress("Uploading", 0, rows.row_count);
  std::uint64_t input_checksum = 0;
  std::uint64_t write_index = 0;
  for (std::size_t batch_index = 0; batch_index < ranks.batch_count; ++batch_index) {
    std::vector<ImageRow> batch(reader.get_batch_size(batch_index));
    RETURN_IF_ERROR(reader.load_ranks(batch_index, batch_index + 1));
    ASSIGN_OR_RETURN(const std::uint64_t batch_checksum,
                     reader.read_batch(batch_index, [&](std::size_t first_index, auto block) {
                       std::ranges::copy(block, batch.begin() + first_index);
                     }));
    input_checksum += batch_checksum;
    std::erase_if(batch, [](const ImageRow& row) { return row.position == kNoRank; });
    for (std::size_t begin = 0; begin < batch.size(); begin += kRowsPerWrite, ++write_index) {
      const auto part =
          std::span(batch).subspan(begin, std::min(kRowsPerWrite, batch.size() - begin));
      if (write_index % options.shard_count == options.shard_index) {
        const Deadline next_write_time = make_deadline(kMinWriteInterval * options.shard_count);
        RETURN_IF_ERROR(append_write(client, make_upload(part),
                                     fmt::format("import {} {:x} {}", scan.fingerprint,
                                                 context.source.get_signature(), write_index)));
        std::this_thread::sleep_until(next_write_time);
      }
      progress.add_progress(part.size());
    }
  }
  return check_input_unchanged(scan, input_checksum);
}

}  // namespace kestrel::bulk_import
