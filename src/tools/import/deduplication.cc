#include "tools/import/deduplication.h"

#include "tools/import/row_marks.h"

#include <absl/time/time.h>
#include <fmt/format.h>

namespace kestrel::bulk_import {
namespace {

// Returns the keys at which the time buckets after the first begin.
Result<std::vector<TimeKey>> select_bucket_bounds(const ImportContext& context,
                                                  const InputScan& scan) {
  ASSIGN_OR_RETURN(const std::vector<ImageRow> sample, read_sample(context, scan));
  std::vector<TimeKey> keys;
  keys.reserve(sample.size());
  for (const ImageRow& row : sample) keys.push_back({row.uploaded_at_ms, row.image_id, 0});
  std::sort(keys.begin(), keys.end());
  std::vector<TimeKey> bounds;
  for (std::size_t bucket = 1; bucket < kKeyBucketCount; ++bucket) {
    bounds.push_back(keys[bucket * keys.size() / kKeyBucketCount]);
  }
  return bounds;
}

Status remove_replaced_keys(const RowSource& source, std::vector<ImageKey>& keys) {
  std::ranges::sort(keys, [](const ImageKey& left, const ImageKey& right) {
    return std::tie(left.image_id, left.time_ms, left.location) <
           std::tie(right.image_id, right.time_ms, right.location);
  });
  std::size_t kept_count = 0;
  for (const ImageKey& key : keys) {
    if (kept_count > 0 && keys[kept_count - 1].image_id == key.image_id) {
      const ImageKey& older = keys[--kept_count];
      if (older.time_ms == key.time_ms && older.row_checksum != key.row_checksum) {
        return make_error(StatusCode::kInvalidArgument,
                          "{}: image_id: {} has other values in {}, and neither row is newer",
                          source.describe_row(key.location), key.image_id,
                          source.describe_row(older.location));
      }
    }
    keys[kept_count++] = key;
  }
  keys.resize(kept_count);
  return {};
}

void add_totals(const DistinctRows& part, DistinctRows& total) {
  total.row_count += part.row_count;
  total.aged_row_count += part.aged_row_count;
  total.existing_row_count += part.existing_row_count;
  total.removed_row_count += part.removed_row_count;
  total.row_checksum += part.row_checksum;
  total.first_time_ms = std::min(total.first_time_ms, part.first_time_ms);
  total.last_time_ms = std::max(total.last_time_ms, part.last_time_ms);
}

class Deduplicator {
 public:
  Deduplicator(const ImportContext& context, const InputScan& scan,
               const DeduplicationOptions& options)
      : context_(context),
        scan_(scan),
        options_(options),
        task_count_(count_key_tasks(context, scan.get_row_count(), kKeyBucketCount)) {}

  std::size_t get_task_count() const { return task_count_; }

  Result<pb::ImportTaskResult> run_task(std::size_t task_index, const std::string& key_prefix) {
    if (options_.stores_time_keys && bounds_.empty()) {
      ASSIGN_OR_RETURN(bounds_, select_bucket_bounds(context_, scan_));
    }
    const std::size_t begin = get_share_begin(kKeyBucketCount, task_index, task_count_);
    const std::size_t end = get_share_begin(kKeyBucketCount, task_index + 1, task_count_);
    ASSIGN_OR_RETURN(auto buckets,
                     read_buckets<ImageKey>(context_.store, scan_.image_keys, begin, end));
    ASSIGN_OR_RETURN(auto marks, read_buckets<RowMark>(context_.store, options_.marks, begin, end));
    BucketWriter<TimeKey> writer(
        context_.store, key_prefix, kKeyBucketCount, SIZE_MAX, [&](const TimeKey& key) {
          return std::upper_bound(bounds_.begin(), bounds_.end(), key) - bounds_.begin();
        });
    std::vector<DistinctRows> parts(buckets.size());
    RETURN_IF_ERROR(
        run_parallel_tasks(context_.options.thread_count, buckets.size(), [&](std::size_t index) {
          return write_bucket(std::move(buckets[index]), std::move(marks[index]), writer,
                              parts[index]);
        }));
    DistinctRows total;
    for (const DistinctRows& part : parts) add_totals(part, total);
    pb::ImportTaskResult result;
    result.set_row_count(total.row_count);
    result.set_aged_row_count(total.aged_row_count);
    result.set_existing_row_count(total.existing_row_count);
    result.set_removed_row_count(total.removed_row_count);
    result.set_row_checksum(total.row_checksum);
    result.set_first_time_ms(total.first_time_ms);
    result.set_last_time_ms(total.last_time_ms);
    ASSIGN_OR_RETURN(*result.mutable_outputs(), writer.finish_objects());
    return result;
  }

 private:
  Status write_bucket(std::vector<ImageKey> keys, std::vector<RowMark> marks,
                      BucketWriter<TimeKey>& writer, DistinctRows& totals) const {
    RETURN_IF_ERROR(remove_replaced_keys(context_.source, keys));
    std::vector<TimeKey> time_keys;
    time_keys.reserve(keys.size());
    std::ranges::sort(marks, {}, &RowMark::location);
    for (const ImageKey& key : keys) {
      const auto mark = std::ranges::lower_bound(marks, key.location, {}, &RowMark::location);
      const bool is_marked = mark != marks.end() && mark->location == key.location;
      if (is_marked && mark->kind != RowMark::kDelisted) {
        ++(mark->kind == RowMark::kExisting ? totals.existing_row_count : totals.removed_row_count);
        continue;
      }
      const TimeMs time_ms = std::min(key.time_ms, context_.start_time_ms);
      time_keys.push_back({time_ms, key.image_id,
                           scan_.get_ordinal(key.location) | (is_marked ? kDelistedRowFlag : 0)});
      totals.aged_row_count += time_ms < options_.cutoff_time_ms;
      totals.row_checksum += key.row_checksum;
      totals.first_time_ms = std::min(totals.first_time_ms, key.time_ms);
      totals.last_time_ms = std::max(totals.last_time_ms, key.time_ms);
    }
    totals.row_count = time_keys.size();
    return options_.stores_time_keys ? writer.add_entries(time_keys) : Status();
  }

  const ImportContext& context_;
  const InputScan& scan_;
  const DeduplicationOptions options_;
  const std::size_t task_count_;
  std::vector<TimeKey> bounds_;
};

std::string format_time(TimeMs time_ms) {
  if (time_ms == kMissingTime) return "now";
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
}

}  // namespace

Result<DistinctRows> deduplicate_rows(const ImportContext& context, const InputScan& scan,
                                      const DeduplicationOptions& options) {
  Deduplicator deduplicator(context, scan, options);
  ASSIGN_OR_RETURN(
      const TaskResults results,
      run_stage(context, {"deduplicate", "Resolving repeated IDs", deduplicator.get_task_count(),
                          std::bind_front(&Deduplicator::run_task, &deduplicator)}));
  DistinctRows rows{.time_keys = collect_outputs(results)};
  for (const pb::ImportTaskResult& result : results) {
    add_totals({result.row_count(),
                result.aged_row_count(),
                result.row_checksum(),
                result.first_time_ms(),
                result.last_time_ms(),
                {},
                result.existing_row_count(),
                result.removed_row_count()},
               rows);
  }
  return rows;
}

Result<TimeKey> find_key_by_rank(const ImportContext& context, const DistinctRows& rows,
                                 std::uint64_t rank) {
  std::size_t bucket = 0;
  for (std::uint64_t count = 0; (count = count_bucket_entries(rows.time_keys, bucket)) <= rank;
       ++bucket) {
    rank -= count;
  }
  ASSIGN_OR_RETURN(auto buckets,
                   read_buckets<TimeKey>(context.store, rows.time_keys, bucket, bucket + 1));
  std::vector<TimeKey>& keys = buckets[0];
  std::nth_element(keys.begin(), keys.begin() + rank, keys.end());
  return keys[rank];
}

std::string describe_rows(const InputScan& scan, const DistinctRows& rows) {
  return fmt::format(
      "Read {} images of {} merchants, uploaded from {} to {}. Skipped {} repeated or replaced "
      "rows.\nFingerprint: {}\n",
      rows.row_count, scan.merchant_ids.size(), format_time(rows.first_time_ms),
      format_time(rows.last_time_ms), scan.get_row_count() - rows.row_count,
      format_fingerprint(rows.row_count, rows.row_checksum));
}

}  // namespace kestrel::bulk_import
