#include "tools/import/input_scan.h"

#include <absl/container/flat_hash_set.h>

#include <set>

namespace kestrel::bulk_import {
namespace {

// An interrupted run repeats at most this much input.
constexpr std::uint64_t kBytesPerScanTask = std::uint64_t{7} << 30;
constexpr std::size_t kSampleRowCount = 1 << 20;
constexpr std::size_t kMinTaskSampleRowCount = 1 << 13;
constexpr std::size_t kRowsPerProductSampleRow = 8;

// The position stands for the row's attributes.
std::uint64_t compute_row_checksum(ImageRow row, std::uint64_t seed = 0) {
  row.attribute_id = 0;
  return compute_checksum(view_object_bytes(row), seed);
}

// Keeps the rows with the lowest priorities, so the result is independent of their order. A kept
// row's `position` is its priority. Not thread-safe.
class RowSampler {
 public:
  explicit RowSampler(std::size_t row_count) : row_count_(row_count) {
    rows_.reserve(row_count * 3 / 2 + 1);
  }

  void add_row(const ImageRow& row, std::uint64_t priority) {
    if (priority >= priority_limit_) return;
    rows_.emplace_back(row).position = priority;
    if (rows_.size() == rows_.capacity()) select_rows();
  }
  std::span<const ImageRow> select_rows() {
    if (rows_.size() <= row_count_) return rows_;
    std::ranges::nth_element(rows_, rows_.begin() + row_count_, {}, &ImageRow::position);
    priority_limit_ = rows_[row_count_].position;
    rows_.resize(row_count_);
    return rows_;
  }
  std::uint64_t get_priority_limit() const { return priority_limit_; }

 private:
  const std::size_t row_count_;
  std::uint64_t priority_limit_ = UINT64_MAX;
  std::vector<ImageRow> rows_;
};

// Task i gets the files whose middle lies in the i-th share of the input's bytes.
std::vector<FileSlice> list_task_files(const ImportContext& context, std::size_t task_index) {
  const std::vector<std::uint64_t> sizes = context.source.get_file_sizes();
  const std::uint64_t share_bytes =
      std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0}) / context.scan_task_count + 1;
  std::vector<FileSlice> slices;
  std::uint64_t offset = 0;
  for (std::size_t index = 0; index < sizes.size(); offset += sizes[index++]) {
    if ((offset + sizes[index] / 2) / share_bytes == task_index) slices.push_back({index});
  }
  return slices;
}

std::size_t count_task_sample_rows(const ImportContext& context) {
  return std::max(kSampleRowCount / context.scan_task_count, kMinTaskSampleRowCount);
}

class ScanTask {
 public:
  ScanTask(const ImportContext& context, std::size_t task_index, const std::string& key_prefix)
      : context_(context),
        key_prefix_(key_prefix),
        slices_(list_task_files(context, task_index)),
        key_writer_(context.store, key_prefix, kKeyBucketCount, context.options.max_keys_per_task,
                    [](const ImageKey& key) { return get_key_bucket(key.image_id); }),
        sampler_(count_task_sample_rows(context)),
        product_sampler_(count_task_sample_rows(context) / kRowsPerProductSampleRow) {
    result_.mutable_file_row_counts()->Resize(slices_.size(), 0);
  }

  Result<pb::ImportTaskResult> scan_files() {
    ParallelReader reader(context_.source, context_.start_time_ms, context_.options.thread_count);
    RETURN_IF_ERROR(reader.read_slices(slices_, std::bind_front(&ScanTask::add_rows, this)));
    ASSIGN_OR_RETURN(*result_.mutable_outputs(), key_writer_.finish_objects());
    ASSIGN_OR_RETURN(*result_.mutable_samples(), write_sample("-sample", sampler_));
    result_.set_sample_priority_limit(sampler_.get_priority_limit());
    ASSIGN_OR_RETURN(*result_.mutable_product_samples(),
                     write_sample("-product-sample", product_sampler_));
    result_.set_product_sample_priority_limit(product_sampler_.get_priority_limit());
    result_.mutable_merchant_ids()->Assign(merchant_ids_.begin(), merchant_ids_.end());
    for (const std::string& name : context_.source.list_ignored_fields()) {
      result_.add_ignored_fields(name);
    }
    *result_.mutable_new_tags() = context_.source.list_new_tags();
    return std::move(result_);
  }

 private:
  Result<BucketedObjects> write_sample(const std::string& key_suffix, RowSampler& sampler) {
    BucketWriter<ImageRow> writer(context_.store, key_prefix_ + key_suffix, 1, SIZE_MAX,
                                  [](const ImageRow&) { return 0; });
    RETURN_IF_ERROR(writer.add_entries(sampler.select_rows()));
    return writer.finish_objects();
  }

  Status add_rows(RowLocation first_location, std::span<const ImageRow> rows,
                  const AttributeTable& /*attributes*/) {
    std::vector<ImageKey> keys;
    keys.reserve(rows.size());
    std::uint64_t row_checksum = 0;
    for (const ImageRow& row : rows) {
      keys.push_back({row.image_id, row.uploaded_at_ms, first_location + keys.size(),
                      compute_row_checksum(row)});
      row_checksum += keys.back().row_checksum;
    }
    const std::uint64_t input_checksum = compute_input_checksum(first_location, rows);
    RETURN_IF_ERROR(key_writer_.add_entries(keys));

    const std::lock_guard lock(mutex_);
    result_.set_row_checksum(result_.row_checksum() + row_checksum);
    result_.set_input_checksum(result_.input_checksum() + input_checksum);
    (*result_
          .mutable_file_row_counts())[first_location / kMaxRowsPerFile - slices_[0].file_index] +=
        rows.size();
    RowLocation location = first_location;
    for (const ImageRow& row : rows) {
      merchant_ids_.insert(row.merchant_id);
      sampler_.add_row(row, mix_bits(location));
      product_sampler_.add_row(row, mix_bits(row.product_id));
      record_time_presence(row, location++);
    }
    return {};
  }

  void record_time_presence(const ImageRow& row, RowLocation location) {
    if (row.uploaded_at_ms != kMissingTime) {
      if (!result_.has_first_location_with_time() || location < result_.first_location_with_time())
        result_.set_first_location_with_time(location);
    } else if (!result_.has_first_location_without_time() ||
               location < result_.first_location_without_time()) {
      result_.set_first_location_without_time(location);
    }
  }

  const ImportContext& context_;
  const std::string key_prefix_;
  const std::vector<FileSlice> slices_;
  BucketWriter<ImageKey> key_writer_;
  std::mutex mutex_;  // Guards the fields below.
  RowSampler sampler_;
  RowSampler product_sampler_;
  absl::flat_hash_set<MerchantId> merchant_ids_;
  pb::ImportTaskResult result_;
};

Status check_time_presence(const RowSource& source, const TaskResults& results) {
  const auto with_time =
      std::ranges::find_if(results, &pb::ImportTaskResult::has_first_location_with_time);
  const auto without_time =
      std::ranges::find_if(results, &pb::ImportTaskResult::has_first_location_without_time);
  if (source.allows_missing_times() || with_time == results.end() ||
      without_time == results.end()) {
    return {};
  }
  const RowLocation present = with_time->first_location_with_time();
  const RowLocation missing = without_time->first_location_without_time();
  return make_error(StatusCode::kInvalidArgument,
                    "{}: uploaded_at: {}, unlike in the preceding rows; pass --allow-missing-times "
                    "to give rows without it the time of the import",
                    source.describe_row(std::max(present, missing)),
                    present > missing ? "present" : "missing");
}

Result<std::vector<ImageRow>> read_sampled_rows(const ImportContext& context,
                                                const BucketedObjects& objects,
                                                std::uint64_t priority_limit) {
  ASSIGN_OR_RETURN(auto buckets, read_buckets<ImageRow>(context.store, objects, 0, 1));
  std::vector<ImageRow> rows = std::move(buckets[0]);
  std::erase_if(rows, [&](const ImageRow& row) { return row.position >= priority_limit; });
  std::ranges::sort(rows, {}, &ImageRow::position);
  for (ImageRow& row : rows) {
    row.uploaded_at_ms = std::min(row.uploaded_at_ms, context.start_time_ms);
  }
  return rows;
}

}  // namespace

std::vector<FileSlice> InputScan::make_slices(std::uint64_t begin, std::uint64_t end) const {
  std::vector<FileSlice> slices;
  while (begin < end) {
    const auto next = std::ranges::upper_bound(first_ordinals, begin);
    const std::size_t file_index = next - first_ordinals.begin() - 1;
    const std::uint64_t slice_end = std::min(end, *next);
    slices.push_back(
        {file_index, begin - first_ordinals[file_index], slice_end - first_ordinals[file_index]});
    begin = slice_end;
  }
  return slices;
}

RowLocation InputScan::get_location(std::uint64_t ordinal) const {
  const std::size_t file_index =
      std::ranges::upper_bound(first_ordinals, ordinal) - first_ordinals.begin() - 1;
  return file_index * kMaxRowsPerFile + (ordinal - first_ordinals[file_index]);
}

Result<RowIds> read_row_ids(const ImportContext& context, const InputScan& scan,
                            std::uint64_t begin, std::uint64_t end) {
  RowIds ids;
  for (auto* column : {&ids.image_ids, &ids.product_ids, &ids.merchant_ids})
    column->resize(end - begin);
  std::atomic<std::uint64_t> input_checksum = 0;
  const auto add_rows = [&](RowLocation first_location, std::span<const ImageRow> rows,
                            const AttributeTable&) {
    input_checksum += compute_input_checksum(first_location, rows);
    for (std::size_t index = scan.get_ordinal(first_location) - begin; const ImageRow& row : rows) {
      ids.image_ids[index] = row.image_id;
      ids.product_ids[index] = row.product_id;
      ids.merchant_ids[index++] = row.merchant_id;
    }
    return Status();
  };
  ParallelReader reader(context.source, context.start_time_ms, context.options.thread_count);
  RETURN_IF_ERROR(reader.read_slices(scan.make_slices(begin, end), add_rows));
  ids.input_checksum = input_checksum;
  return ids;
}

Status check_input_unchanged(const InputScan& scan, std::uint64_t input_checksum) {
  if (input_checksum == scan.input_checksum) return {};
  return absl::InvalidArgumentError(
      "the input files changed after they were first read, or differ between shards; run the "
      "command again");
}

std::size_t count_scan_tasks(const RowSource& source, std::uint64_t shard_count) {
  const std::vector<std::uint64_t> sizes = source.get_file_sizes();
  const std::uint64_t total_bytes = std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
  return (total_bytes / kBytesPerScanTask / shard_count + 1) * shard_count;
}

Result<InputScan> scan_input(const ImportContext& context) {
  const auto run_task = [&](std::size_t task_index, const std::string& key_prefix) {
    return ScanTask(context, task_index, key_prefix).scan_files();
  };
  ASSIGN_OR_RETURN(const TaskResults results,
                   run_stage(context, {"scan", "Reading input", context.scan_task_count, run_task,
                                       /*verifies_input=*/true}));
  RETURN_IF_ERROR(check_time_presence(context.source, results));
  InputScan scan{.first_ordinals = {0}, .image_keys = collect_outputs(results)};
  std::uint64_t row_checksum = 0;
  absl::flat_hash_set<MerchantId> merchant_ids;
  std::set<std::string> ignored_fields;
  for (const pb::ImportTaskResult& result : results) {
    for (const std::uint64_t row_count : result.file_row_counts()) {
      scan.first_ordinals.push_back(scan.get_row_count() + row_count);
    }
    row_checksum += result.row_checksum();
    scan.input_checksum += result.input_checksum();
    merchant_ids.insert(result.merchant_ids().begin(), result.merchant_ids().end());
    ignored_fields.insert(result.ignored_fields().begin(), result.ignored_fields().end());
    if (!result.new_tags().attributes().empty()) scan.new_tags.push_back(result.new_tags());
    scan.samples.MergeFrom(result.samples());
    scan.sample_priority_limit =
        std::min(scan.sample_priority_limit, result.sample_priority_limit());
    scan.product_samples.MergeFrom(result.product_samples());
    scan.product_sample_priority_limit =
        std::min(scan.product_sample_priority_limit, result.product_sample_priority_limit());
  }
  if (scan.get_row_count() == 0) return absl::InvalidArgumentError("the input files have no rows");
  scan.fingerprint = context.source.get_fingerprint().value_or(
      format_fingerprint(scan.get_row_count(), row_checksum));
  scan.merchant_ids.assign(merchant_ids.begin(), merchant_ids.end());
  std::ranges::sort(scan.merchant_ids);
  scan.ignored_fields.assign(ignored_fields.begin(), ignored_fields.end());
  return scan;
}

Result<std::vector<ImageRow>> read_sample(const ImportContext& context, const InputScan& scan) {
  return read_sampled_rows(context, scan.samples, scan.sample_priority_limit);
}

Result<std::vector<ImageRow>> read_product_sample(const ImportContext& context,
                                                  const InputScan& scan) {
  return read_sampled_rows(context, scan.product_samples, scan.product_sample_priority_limit);
}

Result<std::string> compute_fingerprint(const RowSource& source, std::size_t thread_count) {
  if (const auto fingerprint = source.get_fingerprint()) return *fingerprint;
  std::vector<FileSlice> slices(source.get_file_sizes().size());
  for (std::size_t index = 0; index < slices.size(); ++index) slices[index].file_index = index;
  std::atomic<std::uint64_t> row_count = 0;
  std::atomic<std::uint64_t> row_checksum = 0;
  const auto add_rows = [&](RowLocation, std::span<const ImageRow> rows, const AttributeTable&) {
    row_count += rows.size();
    std::uint64_t sum = 0;
    for (const ImageRow& row : rows) sum += compute_row_checksum(row);
    row_checksum += sum;
    return Status();
  };
  RETURN_IF_ERROR(ParallelReader(source, 0, thread_count).read_slices(slices, add_rows));
  return format_fingerprint(row_count, row_checksum);
}

std::string format_fingerprint(std::uint64_t row_count, std::uint64_t row_checksum) {
  return fmt::format("files:{}:{:016x}", row_count, row_checksum);
}

std::uint64_t compute_input_checksum(RowLocation first_location, std::span<const ImageRow> rows) {
  std::uint64_t checksum = 0;
  for (const ImageRow& row : rows) {
    checksum += compute_row_checksum(row, first_location++);
  }
  return checksum;
}

}  // namespace kestrel::bulk_import
