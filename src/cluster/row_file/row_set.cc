#include "cluster/row_file/row_set.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "cluster/manifest/retention.h"

namespace kestrel::row_file {
namespace {

// A single-section file has up to 46 MB, and a section of a shuffle's file about 6 MB.
constexpr std::size_t kMaxFileDownloadCount = 6;
constexpr std::size_t kMaxSectionDownloadCount = 24;
constexpr std::size_t kMaxUploadCount = 3;

Status make_missing_file_error(const std::string& key) {
  return make_error(StatusCode::kDataLoss, "row file is missing: key={}", key);
}

Result<RowBatch> read_verified_rows(const store::RangeReader& read_range, const pb::RowSet& row_set,
                                    std::uint64_t file_index, const SectionFilter& select_section) {
  const std::string key = manifest::make_row_file_key(row_set.key_prefix(), file_index);
  const auto sections = read_directory(read_range, key, row_set.max_section_count());
  if (absl::IsNotFound(sections.status())) return make_missing_file_error(key);
  RETURN_IF_ERROR(sections.status());
  if (std::cmp_less(file_index, row_set.file_checksums_size())) {
    const std::uint32_t expected = row_set.file_checksums(file_index);
    if (const std::uint32_t actual = compute_file_checksum(*sections); actual != expected) {
      return make_error(StatusCode::kDataLoss,
                        "row file differs from the manifest: key={} expected={:#x} actual={:#x}",
                        key, expected, actual);
    }
  }
  const auto section = std::ranges::find(*sections, row_set.section_id(), &Section::id);
  if (section == sections->end() ||
      (select_section && select_section(*section) != SectionChoice::kRead)) {
    return RowBatch();
  }
  return read_section(read_range, key, *section);
}

}  // namespace

Result<RowBatch> read_file_rows(store::ObjectStore& store, const pb::RowSet& row_set,
                                std::uint64_t file_index, const SectionFilter& select_section) {
  const std::string key = manifest::make_row_file_key(row_set.key_prefix(), file_index);
  return read_verified_rows(std::bind_front(&store::ObjectStore::get_object_range, &store, key),
                            row_set, file_index, select_section);
}

Result<Section> find_section(store::ObjectStore& store, const pb::RowSet& row_set,
                             std::uint64_t file_index) {
  Result<Section> result = absl::NotFoundError("the row file lacks the row set's section");
  RETURN_IF_ERROR(read_file_rows(store, row_set, file_index, [&](const Section& section) {
                    result = section;
                    return SectionChoice::kSkip;
                  }).status());
  return result;
}

Result<ImageRow> read_unverified_row(store::ObjectStore& store, const pb::RowSet& row_set,
                                     std::uint64_t file_index, const Section& section,
                                     std::uint64_t row_index) {
  const std::string key = manifest::make_row_file_key(row_set.key_prefix(), file_index);
  const Result<std::string> bytes =
      store.get_object_range(key, section.offset + row_index * sizeof(ImageRow), sizeof(ImageRow));
  if (absl::IsNotFound(bytes.status())) return make_missing_file_error(key);
  RETURN_IF_ERROR(bytes.status());
  ImageRow row{};
  bytes->copy(reinterpret_cast<char*>(&row), sizeof(row));
  return row;
}

Status verify_file_rows(std::string_view bytes, const pb::RowSet& row_set,
                        std::uint64_t file_index) {
  const auto read_range = [&](std::uint64_t offset, std::uint64_t size) -> Result<std::string> {
    if (offset <= bytes.size() && size <= bytes.size() - offset) {
      return std::string(bytes.substr(offset, size));
    }
    return make_error(StatusCode::kDataLoss, "row file is truncated: size_bytes={}", bytes.size());
  };
  return read_verified_rows(read_range, row_set, file_index, {}).status();
}

Status read_row_sets(store::ObjectStore& store, const RowSets& row_sets, const RowVisitor& visit,
                     const SectionFilter& select_section) {
  std::vector<std::atomic<bool>> are_finished(row_sets.size());
  std::deque<std::future<Result<RowBatch>>> downloads;
  const auto visit_downloads = [&](std::size_t max_running_count) -> Status {
    for (; downloads.size() > max_running_count; downloads.pop_front()) {
      ASSIGN_OR_RETURN(const RowBatch batch, downloads.front().get());
      RETURN_IF_ERROR(visit(batch.rows, batch.attributes));
    }
    return {};
  };
  for (int set_index = 0; set_index < row_sets.size(); ++set_index) {
    const pb::RowSet& row_set = row_sets[set_index];
    std::atomic<bool>& is_finished = are_finished[set_index];
    const SectionFilter record_choice = [&](const Section& section) {
      const SectionChoice choice = select_section ? select_section(section) : SectionChoice::kRead;
      if (choice == SectionChoice::kSkipRest && row_set.is_sorted()) is_finished = true;
      return choice;
    };
    const std::size_t max_count =
        row_set.max_section_count() > 1 ? kMaxSectionDownloadCount : kMaxFileDownloadCount;
    for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
      RETURN_IF_ERROR(visit_downloads(max_count - 1));
      if (is_finished) break;
      downloads.push_back(std::async(std::launch::async, [&store, &row_set, index, record_choice] {
        return read_file_rows(store, row_set, index, record_choice);
      }));
    }
  }
  return visit_downloads(0);
}

Status RowSetWriter::add_row(const ImageRow& row, std::uint64_t section_id,
                             AttributeSpan attributes) {
  rows_.emplace_back(row).attribute_id = attributes_.add_values(attributes);
  section_ids_.push_back(section_id);
  if (rows_.size() < rows_per_file_) return {};
  RETURN_IF_ERROR(uploads_.wait_for_uploads(kMaxUploadCount - 1));
  start_upload();
  return {};
}

Result<pb::RowSet> RowSetWriter::finish_files() {
  if (!rows_.empty()) start_upload();
  RETURN_IF_ERROR(uploads_.wait_for_uploads(0));
  return row_set_;
}

void RowSetWriter::start_upload() {
  std::string key = manifest::make_row_file_key(row_set_.key_prefix(), row_set_.file_count());
  std::string bytes = encode_row_file(rows_, section_ids_, std::exchange(attributes_, {}));
  row_set_.set_file_count(row_set_.file_count() + 1);
  row_set_.add_file_checksums(get_file_checksum(bytes));
  uploads_.start_upload([this, key = std::move(key), bytes = std::move(bytes)] {
    return store_.put_object(key, bytes);
  });
  rows_.clear();
  section_ids_.clear();
}

Status UploadQueue::wait_for_uploads(std::size_t max_running_count) {
  while (uploads_.size() > max_running_count) {
    const Status status = uploads_.front().get();
    uploads_.pop_front();
    RETURN_IF_ERROR(status);
  }
  return {};
}

}  // namespace kestrel::row_file
