#include "cluster/row_file/row_set.h"

#include <algorithm>

#include "cluster/manifest/retention.h"

namespace kestrel::row_file {
namespace {

constexpr std::size_t kMaxDownloadCount = 6;
constexpr std::size_t kMaxUploadCount = 3;

}  // namespace

Result<std::vector<ImageRow>> read_file_rows(store::ObjectStore& store, const std::string& key,
                                             std::uint64_t section_id,
                                             const SectionFilter& should_read) {
  const Result<std::vector<Section>> sections = read_directory(store, key);
  if (absl::IsNotFound(sections.status())) {
    return make_error(StatusCode::kDataLoss, "row file is missing: key={}", key);
  }
  RETURN_IF_ERROR(sections.status());
  const auto section = std::ranges::find(*sections, section_id, &Section::id);
  if (section == sections->end() || !should_read(*section)) return std::vector<ImageRow>();
  return read_section(store, key, *section);
}

Status read_row_set(store::ObjectStore& store, const pb::RowSet& row_set,
                    const SectionFilter& should_read, const RowVisitor& visit) {
  std::deque<std::future<Result<std::vector<ImageRow>>>> downloads;
  for (std::uint64_t index = 0; index < row_set.file_count() || !downloads.empty();) {
    if (index < row_set.file_count() && downloads.size() < kMaxDownloadCount) {
      const std::string key = manifest::make_row_file_key(row_set.key_prefix(), index++);
      downloads.push_back(std::async(std::launch::async, [&, key] {
        return read_file_rows(store, key, row_set.section_id(), should_read);
      }));
      continue;
    }
    ASSIGN_OR_RETURN(const std::vector<ImageRow> rows, downloads.front().get());
    downloads.pop_front();
    RETURN_IF_ERROR(visit(rows));
  }
  return {};
}

Status RowSetWriter::add_row(const ImageRow& row, std::uint64_t section_id) {
  rows_.push_back(row);
  section_ids_.push_back(section_id);
  if (rows_.size() < rows_per_file_) return {};
  RETURN_IF_ERROR(wait_for_uploads(kMaxUploadCount - 1));
  start_upload();
  return {};
}

Result<pb::RowSet> RowSetWriter::finish_files() {
  if (!rows_.empty()) start_upload();
  RETURN_IF_ERROR(wait_for_uploads(0));
  pb::RowSet row_set;
  row_set.set_key_prefix(key_prefix_);
  row_set.set_file_count(file_count_);
  return row_set;
}

void RowSetWriter::start_upload() {
  uploads_.push_back(std::async(
      std::launch::async,
      [this, key = manifest::make_row_file_key(key_prefix_, file_count_++),
       bytes = encode_row_file(rows_, section_ids_)] { return store_.put_object(key, bytes); }));
  rows_.clear();
  section_ids_.clear();
}

Status RowSetWriter::wait_for_uploads(std::size_t max_running_count) {
  while (uploads_.size() > max_running_count) {
    const Status status = uploads_.front().get();
    uploads_.pop_front();
    RETURN_IF_ERROR(status);
  }
  return {};
}

}  // namespace kestrel::row_file
