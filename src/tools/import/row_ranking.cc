#include "tools/import/row_ranking.h"

namespace kestrel::bulk_import {
namespace {

struct RankEntry {
  std::uint64_t ordinal;
  std::uint64_t rank;
};

// A bucket per tier lets later stages count each batch's rows without reading them.
std::size_t get_bucket(std::size_t batch_index, Tier tier) {
  return 2 * batch_index + (tier == Tier::kHot ? 1 : 0);
}

}  // namespace

std::uint64_t RowRanks::count_batch_rows(std::size_t batch_index, Tier tier) const {
  return count_bucket_entries(objects, get_bucket(batch_index, tier));
}

Result<RowRanks> rank_rows(const ImportContext& context, const InputScan& scan,
                           const DistinctRows& rows, const RankingOptions& options) {
  RowRanks ranks{.rows_per_batch = options.rows_per_batch,
                 .batch_count = (scan.get_row_count() - 1) / options.rows_per_batch + 1};
  std::vector<std::uint64_t> first_ranks = {0};
  for (std::size_t bucket = 0; bucket < kKeyBucketCount; ++bucket) {
    first_ranks.push_back(first_ranks.back() + count_bucket_entries(rows.time_keys, bucket));
  }
  const std::size_t task_count = count_key_tasks(context, rows.row_count, kKeyBucketCount);
  // Divides by rows, because repeated IDs distort the sample that chose the buckets.
  const auto get_first_bucket = [&](std::size_t task_index) -> std::size_t {
    return std::ranges::lower_bound(first_ranks,
                                    get_share_begin(rows.row_count, task_index, task_count)) -
           first_ranks.begin();
  };
  const auto run_task = [&](std::size_t task_index,
                            const std::string& key_prefix) -> Result<pb::ImportTaskResult> {
    const std::size_t first_bucket = get_first_bucket(task_index);
    ASSIGN_OR_RETURN(auto buckets,
                     read_buckets<TimeKey>(context.store, rows.time_keys, first_bucket,
                                           get_first_bucket(task_index + 1)));
    BucketWriter<RankEntry> writer(
        context.store, key_prefix, 2 * ranks.batch_count, SIZE_MAX, [&](const RankEntry& entry) {
          const bool is_cold = (entry.rank & ~kDelistedRowFlag) < options.cold_row_count;
          return get_bucket(entry.ordinal / options.rows_per_batch,
                            is_cold ? Tier::kCold : Tier::kHot);
        });
    RETURN_IF_ERROR(
        run_parallel_tasks(context.options.thread_count, buckets.size(), [&](std::size_t index) {
          std::vector<TimeKey> keys = std::move(buckets[index]);
          std::sort(keys.begin(), keys.end());
          std::vector<RankEntry> entries;
          entries.reserve(keys.size());
          std::uint64_t rank = first_ranks[first_bucket + index];
          for (const TimeKey& key : keys) {
            entries.push_back(
                {key.ordinal & ~kDelistedRowFlag, rank++ | (key.ordinal & kDelistedRowFlag)});
          }
          return writer.add_entries(entries);
        }));
    pb::ImportTaskResult result;
    ASSIGN_OR_RETURN(*result.mutable_outputs(), writer.finish_objects());
    return result;
  };
  ASSIGN_OR_RETURN(
      const TaskResults results,
      run_stage(context, {options.stage_name, "Ordering by upload time", task_count, run_task}));
  ranks.objects = collect_outputs(results);
  return ranks;
}

Status RankedRowReader::load_ranks(std::size_t begin, std::size_t end) {
  ASSIGN_OR_RETURN(const auto buckets, read_buckets<RankEntry>(context_.store, ranks_.objects,
                                                               get_bucket(begin, Tier::kCold),
                                                               get_bucket(end, Tier::kCold)));
  first_ordinal_ = begin * ranks_.rows_per_batch;
  ranks_by_ordinal_.assign((end - begin) * ranks_.rows_per_batch, kNoRank);
  for (const std::vector<RankEntry>& entries : buckets) {
    for (const RankEntry& entry : entries) {
      ranks_by_ordinal_[entry.ordinal - first_ordinal_] = entry.rank;
    }
  }
  return {};
}

std::size_t RankedRowReader::get_batch_size(std::size_t batch_index) const {
  return std::min(ranks_.rows_per_batch,
                  scan_.get_row_count() - batch_index * ranks_.rows_per_batch);
}

Result<std::uint64_t> RankedRowReader::read_batch(std::size_t batch_index, const Visitor& visit) {
  const std::uint64_t begin = batch_index * ranks_.rows_per_batch;
  std::atomic<std::uint64_t> input_checksum = 0;
  const auto add_ranks = [&](RowLocation first_location, std::span<ImageRow> rows,
                             const AttributeTable& attributes) {
    input_checksum += compute_input_checksum(first_location, rows);
    const std::uint64_t first_ordinal = scan_.get_ordinal(first_location);
    std::size_t rank_index = first_ordinal - first_ordinal_;
    for (ImageRow& row : rows) {
      const std::uint64_t rank = ranks_by_ordinal_[rank_index++];
      row.position = rank == kNoRank ? kNoRank : rank & ~kDelistedRowFlag;
      row.is_delisted = row.position != rank;
      row.uploaded_at_ms = std::min(row.uploaded_at_ms, context_.start_time_ms);
    }
    visit(first_ordinal - begin, rows, attributes);
    return Status();
  };
  RETURN_IF_ERROR(reader_.read_slices(scan_.make_slices(begin, begin + get_batch_size(batch_index)),
                                      add_ranks));
  return input_checksum.load();
}

}  // namespace kestrel::bulk_import
