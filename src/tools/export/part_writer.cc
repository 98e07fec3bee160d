#include "tools/export/part_writer.h"

#include <absl/time/civil_time.h>
#include <fmt/compile.h>

#include "base/bytes.h"
#include "base/secrets.h"
#include "tools/import/file/file_format.h"

namespace kestrel::catalog_export {
namespace {

constexpr std::size_t kBufferBytes = 4 << 20;
constexpr std::size_t kMaxCsvRowBytes = 128;
constexpr std::size_t kNpyHeaderBytes = 128;
constexpr std::string_view kCsvHeader = "image_id,product_id,merchant_id,category_id,uploaded_at";

// Format version 1.0. The size does not depend on `row_count`, so it can be rewritten in place.
std::string make_npy_header(std::uint64_t row_count) {
  std::string header(import_file::kNpyMagic);
  const std::size_t text_bytes = kNpyHeaderBytes - header.size() - 4;
  header += {'\1', '\0', static_cast<char>(text_bytes), '\0'};
  header += fmt::format("{{'descr': '<f2', 'fortran_order': False, 'shape': ({}, {}), }}",
                        row_count, kDimension);
  header.resize(kNpyHeaderBytes - 1, ' ');
  return header + '\n';
}

void append_csv_row(const ImageRow& row, std::string& text) {
  const absl::CivilSecond time = absl::CivilSecond(1970) + row.uploaded_at_ms / 1000;
  std::array<char, kMaxCsvRowBytes> line;
  text.append(line.data(),
              fmt::format_to(line.data(),
                             FMT_COMPILE("{},{},{},{},{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z"),
                             row.image_id, row.product_id, row.merchant_id, row.category_id,
                             time.year(), time.month(), time.day(), time.hour(), time.minute(),
                             time.second(), row.uploaded_at_ms % 1000));
}

Status write_buffer(const File& file, std::string& buffer, std::uint64_t& offset) {
  RETURN_IF_ERROR(file.write_back_at(offset, buffer));
  offset += buffer.size();
  buffer.clear();
  return {};
}

Result<File> create_file(const Path& stem, const char* extension) {
  return File::open(make_temporary_path(stem.string() + extension), O_WRONLY | O_CREAT | O_TRUNC);
}

}  // namespace

Path make_temporary_path(const Path& path) {
  static const std::string kRunId = generate_random_token(8);
  return path.parent_path() /
         fmt::format("{}.{}{}", kRunId, path.filename().string(), kTemporaryFileSuffix);
}

Status PartWriter::add_rows(const RowBatch& batch) {
  const std::vector<ImageRow>& rows = batch.rows;
  if (row_count_ == 0 && !rows.empty()) {
    ASSIGN_OR_RETURN(vector_file_, create_file(stem_, ".npy"));
    ASSIGN_OR_RETURN(csv_file_, create_file(stem_, ".csv"));
    vector_offset_ = kNpyHeaderBytes;
    csv_buffer_ = fmt::format("{}{}\n", kCsvHeader, columns_.get_header());
  }
  row_count_ += rows.size();
  for (const ImageRow& row : rows) {
    vector_buffer_ += view_array_bytes(row.vector);
    append_csv_row(row, csv_buffer_);
    columns_.append_cells(batch.attributes.get_values(row), csv_buffer_);
    csv_buffer_ += '\n';
    if (vector_buffer_.size() >= kBufferBytes) RETURN_IF_ERROR(write_buffers());
  }
  return {};
}

Status PartWriter::write_buffers() {
  RETURN_IF_ERROR(write_buffer(vector_file_, vector_buffer_, vector_offset_));
  return write_buffer(csv_file_, csv_buffer_, csv_offset_);
}

Result<std::uint64_t> PartWriter::finish_files() {
  if (row_count_ == 0) return 0;
  RETURN_IF_ERROR(write_buffers());
  RETURN_IF_ERROR(vector_file_.write_at(0, make_npy_header(row_count_)));
  RETURN_IF_ERROR(vector_file_.sync());
  RETURN_IF_ERROR(csv_file_.sync());
  return row_count_;
}

}  // namespace kestrel::catalog_export
