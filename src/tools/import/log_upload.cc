#include "tools/import/log_upload.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <thread>

#include "base/bytes.h"
#include "cluster/manifest/layout.h"
#include "tools/import/progress_printer.h"

namespace kestrel::bulk_import {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kRowsPerWrite = 1000;
constexpr std::uint64_t kRowsPerBatch = 250 * kRowsPerWrite;
constexpr auto kAppendTimeout = 30s;
// 20,000 images per second. Hot nodes must index them without delaying live uploads.
constexpr auto kMinWriteInterval = 50ms;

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
    if (!has_waited && write.has_upload_images())
      fmt::print(stderr, "The hot tier is full. Waiting for a handoff.\n");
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
    upload.add_category_ids(row.category_id);
  }
  if (std::ranges::all_of(rows, [](const ImageRow& row) { return row.category_id == 0; })) {
    upload.clear_category_ids();
  }
  return write;
}

// Returns false if the write has no change left.
bool remove_merchants_with_mode(const visibility::RuleSet& rules, pb::Write& write) {
  auto& changes = *write.mutable_change_visibility()->mutable_changes();
  manifest::erase_matching(changes, [&](const pb::VisibilityChange& change) {
    return rules.has_mode(change.merchant_id());
  });
  return !changes.empty();
}

Status check_merchant_modes(const visibility::RuleSet& rules, std::vector<MerchantId> ids) {
  constexpr std::size_t kMaxListedCount = 5;
  std::erase_if(ids, [&](MerchantId id) { return rules.has_mode(id); });
  if (ids.empty()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} merchants have no visibility mode, so no buyer could find their images "
                    "(merchant_id={}{}). Set their modes, or pass --merchant-mode; nothing was "
                    "imported",
                    ids.size(),
                    fmt::join(std::span(ids).first(std::min(ids.size(), kMaxListedCount)), ", "),
                    ids.size() > kMaxListedCount ? ", ..." : "");
}

// Leaves out the products that a client has relisted after `start_position`.
Status delist_products(log_client::LogClient& client, std::span<const ProductId> product_ids,
                       LogPosition start_position) {
  absl::flat_hash_set<ProductId> relisted_ids;
  const auto add_relistings = [&](const pb::Record& record) {
    const auto& ids = record.write().relist_products().ids();
    relisted_ids.insert(ids.begin(), ids.end());
    return Status();
  };
  for (LogPosition position = start_position; !product_ids.empty();) {
    ASSIGN_OR_RETURN(const auto confirmation, client.confirm_commit(make_deadline(kAppendTimeout)));
    const LogPosition after_position = std::exchange(position, confirmation.commit_position());
    RETURN_IF_ERROR(
        client.read_records({after_position, position, /*with_vectors=*/false}, add_relistings));
    const auto batch = product_ids.first(std::min(kRowsPerWrite, product_ids.size()));
    product_ids = product_ids.subspan(batch.size());
    pb::Write write;
    for (const ProductId id : batch) {
      if (!relisted_ids.contains(id)) write.mutable_delist_products()->add_ids(id);
    }
    if (write.has_delist_products()) RETURN_IF_ERROR(append_write(client, write, ""));
  }
  return {};
}

}  // namespace

Status apply_catalog_state(log_client::LogClient& client, const RowSource& source,
                           const InputScan& scan) {
  const auto get_state = [&] { return client.get_state(make_deadline(kAppendTimeout)); };
  ASSIGN_OR_RETURN(log_client::LogState state, get_state());
  RETURN_IF_ERROR(source.check_existing_rules(*state.rules));
  const pb::Manifest& manifest = *state.manifest;
  const bool is_bulk_import =
      manifest.has_import_start_position() && manifest.imported_through_position() == 0;
  RETURN_IF_ERROR(
      delist_products(client, source.get_delisted_products(),
                      is_bulk_import ? manifest.import_start_position() : state.position));
  for (pb::Write& write : source.make_merchant_rules(scan.merchant_ids)) {
    write.mutable_change_visibility()->set_requires_no_mode(true);
    while (remove_merchants_with_mode(*state.rules, write)) {
      Status status = append_write(client, write, "");
      if (status.ok()) break;
      // The write is repeated if a client or another shard has set one of its modes.
      ASSIGN_OR_RETURN(state, get_state());
      const int change_count = write.change_visibility().changes_size();
      remove_merchants_with_mode(*state.rules, write);
      if (write.change_visibility().changes_size() == change_count) return status;
    }
  }
  ASSIGN_OR_RETURN(state, get_state());
  return check_merchant_modes(*state.rules, scan.merchant_ids);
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
