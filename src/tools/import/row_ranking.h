// The third stage of an import: finds each row's rank by upload time, which determines its position
// and tier, and stores the ranks in input order. The input can then be read again with its ranks.
#pragma once

#include "base/tier.h"
#include "tools/import/deduplication.h"

namespace kestrel::bulk_import {

// Batch i holds the rows with ordinals [i * rows_per_batch, (i + 1) * rows_per_batch).
struct RowRanks {
  std::uint64_t rows_per_batch = 0;
  std::size_t batch_count = 0;
  BucketedObjects objects;

  std::uint64_t count_batch_rows(std::size_t batch_index, Tier tier) const;
};

struct RankingOptions {
  std::string stage_name;
  std::uint64_t rows_per_batch = 0;
  std::uint64_t cold_row_count = 0;
};

Result<RowRanks> rank_rows(const ImportContext& context, const InputScan& scan,
                           const DistinctRows& rows, const RankingOptions& options);

inline constexpr std::uint64_t kNoRank = UINT64_MAX;

// Reads batches of the input again. Not thread-safe. Its arguments must outlive it.
class RankedRowReader {
 public:
  // Runs concurrently. rows[i] is row first_index + i of the batch. Its `position` is its rank, or
  // kNoRank if it is replaced or skipped, and its time is at most the import's start time.
  using Visitor = std::function<void(std::size_t first_index, std::span<const ImageRow> rows,
                                     const AttributeTable&)>;

  RankedRowReader(const ImportContext& context, const InputScan& scan, const RowRanks& ranks)
      : context_(context),
        scan_(scan),
        ranks_(ranks),
        reader_(context.source, context.start_time_ms, context.options.thread_count) {}

  // Prepares reading the batches [begin, end).
  Status load_ranks(std::size_t begin, std::size_t end);
  std::size_t get_batch_size(std::size_t batch_index) const;
  // Returns the batch's term of InputScan::input_checksum.
  Result<std::uint64_t> read_batch(std::size_t batch_index, const Visitor& visit);

 private:
  const ImportContext& context_;
  const InputScan& scan_;
  const RowRanks& ranks_;
  ParallelReader reader_;
  std::uint64_t first_ordinal_ = 0;
  std::vector<std::uint64_t> ranks_by_ordinal_;
};

}  // namespace kestrel::bulk_import
