// The second stage of an import: keeps the newest row of each image ID, and stores its key by
// upload time.
#pragma once

#include <tuple>

#include "tools/import/input_scan.h"

namespace kestrel::bulk_import {

// Set in TimeKey::ordinal, and in the rank that it gets, if a RowMark delists the row.
inline constexpr std::uint64_t kDelistedRowFlag = std::uint64_t{1} << 62;

// Its order is that of the imported positions.
struct TimeKey {
  TimeMs time_ms;
  ImageId image_id;
  std::uint64_t ordinal;

  bool operator<(const TimeKey& other) const {
    return std::tie(time_ms, image_id) < std::tie(other.time_ms, other.image_id);
  }
};

struct DistinctRows {
  std::uint64_t row_count = 0;
  std::uint64_t aged_row_count = 0;
  std::uint64_t row_checksum = 0;
  TimeMs first_time_ms = kMissingTime;
  TimeMs last_time_ms = 0;
  // Every key of a bucket precedes those of the next.
  BucketedObjects time_keys;
  // The rows that a RowMark skips. The fields above omit them.
  std::uint64_t existing_row_count = 0;
  std::uint64_t removed_row_count = 0;
};

struct DeduplicationOptions {
  // Rows before this time count as aged.
  TimeMs cutoff_time_ms = 0;
  bool stores_time_keys = true;
  BucketedObjects marks = {};  // See mark_rows.
};

// Returns kInvalidArgument if two rows have one image ID and time but differ.
Result<DistinctRows> deduplicate_rows(const ImportContext& context, const InputScan& scan,
                                      const DeduplicationOptions& options);

// Returns the key that `rank` others precede. Requires rank < rows.row_count.
Result<TimeKey> find_key_by_rank(const ImportContext& context, const DistinctRows& rows,
                                 std::uint64_t rank);

// Lines for the user.
std::string describe_rows(const InputScan& scan, const DistinctRows& rows);

}  // namespace kestrel::bulk_import
