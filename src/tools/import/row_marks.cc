#include "tools/import/row_marks.h"

#include "base/parallel.h"
#include "cluster/record/row_overrides.h"
#include "tools/import/catalog_import.h"
#include "tools/import/repeated_append.h"
#include "tools/import/stored_images.h"

namespace kestrel::bulk_import {
namespace {

constexpr auto kMarkLogTimeout = std::chrono::seconds(60);
constexpr std::size_t kRowsPerMarkBlock = 1 << 16;

void flag_products(const pb::IdList& list, record::IdFlags& flags) {
  flags.set_flags({list.ids().data(), static_cast<std::size_t>(list.ids_size())}, true);
}

// Each flag is as of some position from `min_position` on.
Result<record::IdFlags> find_delisted_products(log_client::LogClient& client,
                                               std::vector<ProductId> product_ids,
                                               LogPosition min_position) {
  record::IdFlags flags(std::move(product_ids));
  ProductId min_id = 0;
  do {
    ASSIGN_OR_RETURN(
        const pb::IdList page,
        client.list_delisted_products(min_id, min_position, make_deadline(kMarkLogTimeout)));
    if (page.ids().empty()) break;
    flag_products(page, flags);
    min_id = *page.ids().rbegin() + 1;
  } while (min_id != 0);
  return flags;
}

}  // namespace

Result<BucketedObjects> mark_rows(log_client::LogClient& client,
                                  const rpc::Credentials& credentials, const ImportContext& context,
                                  const InputScan& scan, LogPosition base_position) {
  const std::size_t thread_count = context.options.thread_count;
  const std::size_t task_count = count_key_tasks(context, scan.get_row_count(), SIZE_MAX);
  const auto run_task = [&](std::size_t task_index,
                            const std::string& key_prefix) -> Result<pb::ImportTaskResult> {
    const std::uint64_t begin = get_share_begin(scan.get_row_count(), task_index, task_count);
    const std::uint64_t end = get_share_begin(scan.get_row_count(), task_index + 1, task_count);
    pb::ImportTaskResult result;
    if (begin == end) return result;
    ASSIGN_OR_RETURN(const RowIds rows, read_row_ids(context, scan, begin, end));
    result.set_input_checksum(rows.input_checksum);

    std::vector<ImageId> distinct_ids = rows.image_ids;
    sort_in_parallel(thread_count, std::span(distinct_ids), std::identity());
    distinct_ids.erase(std::unique(distinct_ids.begin(), distinct_ids.end()), distinct_ids.end());
    ASSIGN_OR_RETURN(
        const std::vector<StoredState> states,
        find_stored_images(client, credentials, distinct_ids, base_position, context.check_active));

    ASSIGN_OR_RETURN(const auto commit, client.confirm_commit(make_deadline(kMarkLogTimeout)));
    record::RowOverrides overrides(distinct_ids, rows.product_ids, rows.merchant_ids, 0);
    RepetitionDetector repetition(scan, base_position);
    RETURN_IF_ERROR(
        client.read_records({base_position, commit.commit_position(), /*with_vectors=*/false},
                            [&](const pb::Record& record) {
                              overrides.add_write(record.write());
                              repetition.add_write(record.write());
                              if (!record.write().has_scan_page()) return Status();
                              // Builders apply the pages of a late deletion, also of one that never
                              // finishes.
                              pb::Write deletion;
                              *deletion.mutable_delete_images() = record.write().delete_images();
                              overrides.add_write(deletion);
                              return Status();
                            }));
    ASSIGN_OR_RETURN(const auto latest, client.get_manifest(make_deadline(kMarkLogTimeout)));
    const bool is_repetition = repetition.is_repetition(latest.manifest());
    // A build replays every later change of a listing.
    ASSIGN_OR_RETURN(record::IdFlags delisted,
                     find_delisted_products(client, rows.product_ids, commit.commit_position()));
    for (const pb::Write& write : context.source.get_catalog_state().writes)
      flag_products(write.delist_products(), delisted);

    const auto find_kind = [&](std::size_t index) -> std::optional<RowMark::Kind> {
      const ImageId id = rows.image_ids[index];
      const StoredState state =
          states[std::ranges::lower_bound(distinct_ids, id) - distinct_ids.begin()];
      if (state == StoredState::kExisting) return RowMark::kExisting;
      if (state == StoredState::kRemoved || is_repetition ||
          overrides.contains(id, rows.product_ids[index], rows.merchant_ids[index]))
        return RowMark::kRemoved;
      if (delisted.get_flag(rows.product_ids[index])) return RowMark::kDelisted;
      return std::nullopt;
    };
    BucketWriter<RowMark> writer(context.store, key_prefix, kKeyBucketCount, SIZE_MAX,
                                 [](const RowMark& mark) { return get_key_bucket(mark.image_id); });
    const auto mark_block = [&](std::size_t block_index) {
      std::vector<RowMark> marks;
      const std::size_t block_end = std::min((block_index + 1) * kRowsPerMarkBlock, end - begin);
      for (std::size_t index = block_index * kRowsPerMarkBlock; index < block_end; ++index) {
        if (const std::optional<RowMark::Kind> kind = find_kind(index))
          marks.push_back({rows.image_ids[index], scan.get_location(begin + index), *kind});
      }
      return writer.add_entries(marks);
    };
    RETURN_IF_ERROR(
        run_parallel_tasks(thread_count, (end - begin - 1) / kRowsPerMarkBlock + 1, mark_block));
    ASSIGN_OR_RETURN(*result.mutable_outputs(), writer.finish_objects());
    return result;
  };
  ASSIGN_OR_RETURN(
      const TaskResults results,
      run_stage(context, {"mark", "Comparing with the cluster", task_count, run_task}));
  std::uint64_t input_checksum = 0;
  for (const pb::ImportTaskResult& result : results) input_checksum += result.input_checksum();
  RETURN_IF_ERROR(check_input_unchanged(scan, input_checksum));
  return collect_outputs(results);
}

Status delist_stored_images(log_client::LogClient& client, const CatalogState& state) {
  std::vector<ProductId> product_ids;
  for (const pb::Write& write : state.writes)
    std::ranges::copy(write.delist_products().ids(), std::back_inserter(product_ids));
  if (product_ids.empty()) return {};
  // The log's set omits what clients have relisted, in records that may have expired by now.
  ASSIGN_OR_RETURN(const auto commit, client.confirm_commit(make_deadline(kMarkLogTimeout)));
  ASSIGN_OR_RETURN(
      const record::IdFlags delisted,
      find_delisted_products(client, std::move(product_ids), commit.commit_position()));
  CatalogState delistings;
  for (const pb::Write& write : state.writes) {
    pb::Write delisting;
    for (const ProductId id : write.delist_products().ids()) {
      if (delisted.get_flag(id)) delisting.mutable_delist_products()->add_ids(id);
    }
    if (delisting.has_delist_products()) delistings.writes.push_back(std::move(delisting));
  }
  return append_catalog_state(client, delistings, {}, {.base_position = commit.commit_position()});
}

}  // namespace kestrel::bulk_import
