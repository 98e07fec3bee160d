#include "tools/import/file/row_spool.h"

#include "base/bytes.h"
#include "base/secrets.h"

namespace kestrel::import_file {

Result<RowSpool> RowSpool::create() {
  const Path path =
      std::filesystem::temp_directory_path() / ("kestrel-import-" + generate_random_token(8));
  RowSpool spool;
  ASSIGN_OR_RETURN(spool.file_, File::open(path, O_RDWR | O_CREAT | O_EXCL));
  std::filesystem::remove(path);
  return spool;
}

Status RowSpool::append_row(const ImageRow& row) {
  constexpr std::size_t kRowsPerWrite = 4096;
  pending_rows_.push_back(row);
  return pending_rows_.size() < kRowsPerWrite ? Status() : flush_rows();
}

Status RowSpool::flush_rows() {
  RETURN_IF_ERROR(
      file_.write_at(flushed_row_count_ * sizeof(ImageRow), view_array_bytes(pending_rows_)));
  flushed_row_count_ += pending_rows_.size();
  pending_rows_.clear();
  return {};
}

Status RowSpool::read_rows(std::uint64_t first_index, std::span<ImageRow> rows) const {
  return file_.read_at(first_index * sizeof(ImageRow), rows.data(), rows.size_bytes());
}

}  // namespace kestrel::import_file
