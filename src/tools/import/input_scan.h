// The first stage of an import: validates every row, and stores its key by a hash of its image ID.
#pragma once

#include "tools/import/parallel_reader.h"
#include "tools/import/stage_runner.h"

namespace kestrel::bulk_import {

// The buckets of the shuffles by image ID and by upload time. One bucket must fit in memory.
inline constexpr std::size_t kKeyBucketCount = 1024;

inline std::size_t get_key_bucket(ImageId image_id) { return mix_bits(image_id) % kKeyBucketCount; }

struct ImageKey {
  ImageId image_id;
  TimeMs time_ms;  // As in the input: it may be kMissingTime.
  RowLocation location;
  std::uint64_t row_checksum;
};

struct InputScan {
  // Of each file, the number of rows in the files before it. The total follows.
  std::vector<std::uint64_t> first_ordinals;
  // Identifies the rows, in any order and format.
  std::string fingerprint;
  std::uint64_t input_checksum = 0;
  std::vector<MerchantId> merchant_ids;
  std::vector<std::string> ignored_fields;
  std::vector<pb::AttributeSchema> new_tags;  // Of each task that has any.
  BucketedObjects image_keys;
  BucketedObjects samples;
  std::uint64_t sample_priority_limit = UINT64_MAX;
  BucketedObjects product_samples;
  std::uint64_t product_sample_priority_limit = UINT64_MAX;

  std::uint64_t compute_source_checksum() const { return compute_checksum(fingerprint); }
  std::uint64_t get_row_count() const { return first_ordinals.back(); }
  // A row's index in the concatenation of all files.
  std::uint64_t get_ordinal(RowLocation location) const {
    return first_ordinals[location / kMaxRowsPerFile] + location % kMaxRowsPerFile;
  }
  RowLocation get_location(std::uint64_t ordinal) const;
  // The rows with ordinals [begin, end).
  std::vector<FileSlice> make_slices(std::uint64_t begin, std::uint64_t end) const;
};

// Parallel arrays of consecutive rows.
struct RowIds {
  std::vector<ImageId> image_ids;
  std::vector<ProductId> product_ids;
  std::vector<MerchantId> merchant_ids;
  std::uint64_t input_checksum = 0;  // Their term of InputScan::input_checksum.
};

// Returns the value for ImportContext::scan_task_count.
std::size_t count_scan_tasks(const RowSource& source, std::uint64_t shard_count);

// Returns kInvalidArgument, with the file, row and field, for invalid input.
Result<InputScan> scan_input(const ImportContext& context);

// Reads the rows with ordinals [begin, end) again.
Result<RowIds> read_row_ids(const ImportContext& context, const InputScan& scan,
                            std::uint64_t begin, std::uint64_t end);
// Returns kInvalidArgument unless `input_checksum`, the sum over all rows, is that of `scan`.
Status check_input_unchanged(const InputScan& scan, std::uint64_t input_checksum);

// Returns a uniform sample of up to about a million rows, which is the same in every shard. Their
// times are at most the import's start time.
Result<std::vector<ImageRow>> read_sample(const ImportContext& context, const InputScan& scan);

// Likewise, but returns every row of the products in a uniform sample of products.
Result<std::vector<ImageRow>> read_product_sample(const ImportContext& context,
                                                  const InputScan& scan);

// Returns InputScan::fingerprint by reading every file in this process. Stores nothing.
Result<std::string> compute_fingerprint(const RowSource& source, std::size_t thread_count);

std::string format_fingerprint(std::uint64_t row_count, std::uint64_t row_checksum);
// The term of InputScan::input_checksum for the rows that start at `first_location`.
std::uint64_t compute_input_checksum(RowLocation first_location, std::span<const ImageRow> rows);

}  // namespace kestrel::bulk_import
