#include "tools/import/file/file_source.h"

#include <algorithm>

#include "base/bytes.h"
#include "tools/import/file/csv_file.h"
#include "tools/import/file/json_lines_file.h"

namespace kestrel::import_file {
namespace {

constexpr std::uint64_t kLocationsPerFile = 1ULL << 40;
constexpr int kMerchantsPerWrite = 1000;

std::uint64_t hash_row(ImageRow row) {
  row.position = 0;
  return compute_checksum(view_object_bytes(row));
}

std::string format_time(TimeMs time_ms) {
  if (time_ms == kMissingTime) return "now";
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
}

}  // namespace

Result<std::unique_ptr<FileSource>> FileSource::open(FileSourceOptions options) {
  if (options.csv_paths.size() != options.vector_paths.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "each --vectors file needs one --csv file, got {} and {}",
                      options.vector_paths.size(), options.csv_paths.size());
  }
  const std::size_t file_count = options.csv_paths.size() + options.json_lines_paths.size();
  auto source = std::make_unique<FileSource>();
  source->options_ = std::move(options);
  ASSIGN_OR_RETURN(source->spool_, RowSpool::create());
  for (std::size_t index = 0; index < file_count; ++index)
    RETURN_IF_ERROR(source->read_input_file(index));
  if (source->keys_.empty()) return absl::InvalidArgumentError("the input files have no rows");
  RETURN_IF_ERROR(source->spool_.flush_rows());
  RETURN_IF_ERROR(source->remove_replaced_rows());
  std::ranges::sort(source->keys_);
  return source;
}

const std::string& FileSource::get_path(std::size_t file_index) const {
  const std::size_t csv_count = options_.csv_paths.size();
  return file_index < csv_count ? options_.csv_paths[file_index]
                                : options_.json_lines_paths[file_index - csv_count];
}

std::string FileSource::describe_location(std::uint64_t location) const {
  return fmt::format("{}: row {}", get_path(location / kLocationsPerFile),
                     location % kLocationsPerFile);
}

Status FileSource::read_input_file(std::size_t file_index) {
  const RowVisitor visit = [&](const RawRow& raw, std::uint64_t row_number) {
    return add_row(raw, file_index * kLocationsPerFile + row_number);
  };
  const std::string& path = get_path(file_index);
  Status status;
  if (file_index < options_.csv_paths.size()) {
    ASSIGN_OR_RETURN(VectorFile vectors, VectorFile::open(options_.vector_paths[file_index]));
    status = read_csv_file(path, vectors, visit);
  } else {
    status = read_json_lines_file(path, visit);
  }
  return status.ok() ? status : make_error(status.code(), "{}: {}", path, get_message(status));
}

Status FileSource::add_row(const RawRow& raw, std::uint64_t location) {
  ASSIGN_OR_RETURN(ImageRow row, parse_row(raw, options_.parsing));
  const bool has_time = row.uploaded_at_ms != kMissingTime;
  if (!options_.parsing.allows_missing_times && !keys_.empty() &&
      has_time != (keys_[0].time_ms != kMissingTime)) {
    return make_error(
        StatusCode::kInvalidArgument,
        "uploaded_at: {}, unlike in the preceding rows; pass --allow-missing-times to "
        "give rows without it the time of the import",
        has_time ? "present" : "missing");
  }
  keys_.push_back({row.uploaded_at_ms, row.image_id, keys_.size()});
  merchant_ids_.insert(row.merchant_id);
  row_hash_sum_ += hash_row(row);
  row.position = location;
  return spool_.append_row(row);
}

Status FileSource::remove_replaced_rows() {
  std::ranges::sort(keys_, {}, [](const RowKey& key) {
    return std::tuple(key.image_id, key.time_ms, key.spool_index);
  });
  auto kept = keys_.begin();
  for (auto next = kept + 1; next != keys_.end(); *kept = *next++) {
    if (next->image_id != kept->image_id) {
      ++kept;
      continue;
    }
    ImageRow older;
    ImageRow newer;
    RETURN_IF_ERROR(spool_.read_rows(kept->spool_index, {&older, 1}));
    RETURN_IF_ERROR(spool_.read_rows(next->spool_index, {&newer, 1}));
    if (older.uploaded_at_ms == newer.uploaded_at_ms && hash_row(older) != hash_row(newer)) {
      return make_error(StatusCode::kInvalidArgument,
                        "{}: image_id: {} has other values in {}, and neither row is newer",
                        describe_location(newer.position), newer.image_id,
                        describe_location(older.position));
    }
    row_hash_sum_ -= hash_row(older);
    ++replaced_row_count_;
  }
  keys_.erase(kept + 1, keys_.end());
  return {};
}

std::string FileSource::get_fingerprint() const {
  return fmt::format("files:{}:{:016x}", keys_.size(), row_hash_sum_);
}

Status FileSource::read_rows(std::uint64_t first_index, std::span<ImageRow> rows) const {
  const auto keys = keys_.begin() + first_index;
  // Rows that are adjacent in the input share a read.
  for (std::size_t begin = 0, end = 1; begin < rows.size(); begin = end++) {
    while (end < rows.size() && keys[end].spool_index == keys[end - 1].spool_index + 1) ++end;
    RETURN_IF_ERROR(spool_.read_rows(keys[begin].spool_index, rows.subspan(begin, end - begin)));
  }
  for (ImageRow& row : rows) {
    row.position = 0;
    row.uploaded_at_ms = std::min(row.uploaded_at_ms, start_time_ms_);
  }
  return {};
}

std::vector<pb::Write> FileSource::get_merchant_rules() const {
  std::vector<pb::Write> writes;
  if (options_.merchant_mode == pb::MERCHANT_MODE_UNSPECIFIED) return writes;
  for (const MerchantId merchant_id : merchant_ids_) {
    if (writes.empty() || writes.back().change_visibility().changes_size() == kMerchantsPerWrite) {
      writes.emplace_back();
    }
    pb::VisibilityChange& change = *writes.back().mutable_change_visibility()->add_changes();
    change.set_merchant_id(merchant_id);
    change.set_mode(options_.merchant_mode);
  }
  return writes;
}

std::string FileSource::describe_rows() const {
  return fmt::format(
      "Read {} images of {} merchants, uploaded from {} to {}. Skipped {} repeated or replaced "
      "rows.",
      keys_.size(), merchant_ids_.size(), format_time(keys_.front().time_ms),
      format_time(keys_.back().time_ms), replaced_row_count_);
}

}  // namespace kestrel::import_file
