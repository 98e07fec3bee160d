#include "tools/import/log_upload.h"

#include <thread>

#include "base/bytes.h"
#include "cluster/manifest/layout.h"
#include "tools/import/progress_printer.h"

namespace kestrel::bulk_import {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kBatchSize = 1000;
constexpr auto kAppendTimeout = 30s;
// 20,000 images per second. Hot nodes must index them without delaying live uploads.
constexpr auto kMinBatchInterval = 50ms;

Status append_write(log_client::LogClient& client, const pb::Write& write,
                    const std::string& idempotency_key) {
  for (bool has_waited = false;; has_waited = true) {
    ASSIGN_OR_RETURN(const pb::AppendResponse response,
                     client.append(write, {.idempotency_key = idempotency_key,
                                           .deadline = make_deadline(kAppendTimeout)}));
    if (response.outcome() == pb::APPEND_OUTCOME_ACCEPTED) return {};
    if (response.outcome() != pb::APPEND_OUTCOME_UPLOAD_LIMIT) {
      return absl::FailedPreconditionError(response.message());
    }
    if (!has_waited) fmt::print(stderr, "The hot tier is full. Waiting for a handoff.\n");
    std::this_thread::sleep_for(500ms);
  }
}

pb::Write make_upload(std::span<const ImageRow> rows) {
  pb::Write write;
  pb::ImageUpload& upload = *write.mutable_upload_images();
  for (const ImageRow& row : rows) {
    upload.add_image_ids(row.image_id);
    upload.add_product_ids(row.product_id);
    upload.add_merchant_ids(row.merchant_id);
    upload.mutable_vectors()->append(view_object_bytes(row.vector));
  }
  return write;
}

}  // namespace

Status append_merchant_rules(log_client::LogClient& client, const RowSource& source) {
  ASSIGN_OR_RETURN(const log_client::LogState state,
                   client.get_state(make_deadline(kAppendTimeout)));
  for (pb::Write& write : source.get_merchant_rules()) {
    auto& changes = *write.mutable_change_visibility()->mutable_changes();
    manifest::erase_matching(changes, [&](const pb::VisibilityChange& change) {
      return state.rules->has_mode(change.merchant_id());
    });
    if (!changes.empty()) RETURN_IF_ERROR(append_write(client, write, ""));
  }
  return {};
}

Status upload_rows(log_client::LogClient& client, const RowSource& source,
                   const ImportOptions& options) {
  std::vector<std::uint64_t> first_indexes;
  for (std::uint64_t index = options.shard_index * kBatchSize; index < source.get_row_count();
       index += options.shard_count * kBatchSize) {
    first_indexes.push_back(index);
  }
  std::vector<ImageRow> rows;
  const auto read_batch = [&](std::uint64_t first_index) {
    rows.resize(std::min(kBatchSize, source.get_row_count() - first_index));
    return source.read_rows(first_index, rows);
  };

  // The log would reject such a row only after earlier batches are committed.
  ASSIGN_OR_RETURN(const log_client::LogState state,
                   client.get_state(make_deadline(kAppendTimeout)));
  for (const std::uint64_t first_index : first_indexes) {
    RETURN_IF_ERROR(read_batch(first_index));
    for (const ImageRow& row : rows) {
      if (state.rules->has_mode(row.merchant_id)) continue;
      return make_error(StatusCode::kFailedPrecondition,
                        "image_id={}: merchant_id={} has no visibility mode; nothing was imported",
                        row.image_id, row.merchant_id);
    }
  }

  ProgressPrinter progress("Uploading batches", 0, first_indexes.size());
  for (const std::uint64_t first_index : first_indexes) {
    const Deadline next_batch_time = make_deadline(kMinBatchInterval * options.shard_count);
    RETURN_IF_ERROR(read_batch(first_index));
    RETURN_IF_ERROR(
        append_write(client, make_upload(rows),
                     fmt::format("import {} {}", source.get_fingerprint(), first_index)));
    progress.add_progress(1);
    std::this_thread::sleep_until(next_batch_time);
  }
  return {};
}

}  // namespace kestrel::bulk_import
