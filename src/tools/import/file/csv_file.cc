#include "tools/import/file/csv_file.h"

#include <algorithm>
#include <map>

#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::uint64_t kMaxHeaderLineNumber = 100;
constexpr std::size_t kMaxCellBytes = 1 << 20;

using Cells = std::vector<std::string>;

// Appends a line's cells (RFC 4180). `is_quoted` is true while a quoted cell continues on the next
// line. A quote inside an unquoted cell is an ordinary character.
void split_line(std::string_view line, char delimiter, Cells& cells, bool& is_quoted) {
  if (!is_quoted) cells.emplace_back();
  while (true) {
    std::string& cell = cells.back();
    if (!is_quoted && cell.empty()) {
      line.remove_prefix(std::min(line.find_first_not_of(' '), line.size()));
      is_quoted = line.starts_with('"');
      if (is_quoted) line.remove_prefix(1);
    }
    const std::size_t end = line.find(is_quoted ? '"' : delimiter);
    cell += line.substr(0, end);
    if (end == std::string_view::npos) break;
    line.remove_prefix(end + 1);
    if (!is_quoted) {
      cells.emplace_back();
    } else if (line.starts_with('"')) {
      cell += '"';
      line.remove_prefix(1);
    } else {
      is_quoted = false;
    }
  }
  if (is_quoted) cells.back() += '\n';
}

// Ignores trailing blank cells.
std::size_t count_used_cells(const Cells& cells) {
  std::size_t count = cells.size();
  while (count > 0 && trim_whitespace(cells[count - 1]).empty()) --count;
  return count;
}

class CsvReader {
 public:
  explicit CsvReader(LineReader lines) : lines_(std::move(lines)) {}

  Status read_header() {
    while (lines_.get_line_number() < kMaxHeaderLineNumber) {
      ASSIGN_OR_RETURN(const auto line, lines_.read_line());
      if (!line) break;
      for (const char delimiter : kDelimiters) {
        bool is_quoted = false;
        header_.clear();
        split_line(*line, delimiter, header_, is_quoted);
        delimiter_ = delimiter;
        if (std::ranges::count(header_, kImageId, find_field) > 0) {
          return add_row_context(map_columns(), lines_.get_line_number());
        }
      }
    }
    return absl::InvalidArgumentError(
        "no header row with an image_id column; expected image_id, product_id, merchant_id and "
        "uploaded_at");
  }

  // Returns the next data row, which is valid until the next call, or nothing at the end.
  Result<std::optional<RawRow>> read_row() {
    do {
      RETURN_IF_ERROR(read_cells());
      if (cells_.empty()) return std::nullopt;
    } while (count_used_cells(cells_) == 0 || cells_ == header_);
    if (count_used_cells(cells_) > header_.size() || cells_.size() < min_cell_count_) {
      return make_error(StatusCode::kInvalidArgument, "row {}: has {} cells, but the header has {}",
                        row_number_, cells_.size(), header_.size());
    }
    RawRow row;
    row.unknown_field = unknown_column_;
    for (const auto& [field, column] : columns_) row.texts[field] = cells_[column];
    return row;
  }

  std::uint64_t get_row_number() const { return row_number_; }

 private:
  Status map_columns() {
    for (std::size_t column = 0; column < header_.size(); ++column) {
      const std::optional<Field> field = find_field(header_[column]);
      if (!field || field == kVector) {
        if (!header_[column].empty()) unknown_column_ = header_[column];
        continue;
      }
      if (!columns_.emplace(*field, column).second) {
        return make_error(StatusCode::kInvalidArgument, "{}: appears twice", kFieldNames[*field]);
      }
      min_cell_count_ = column + 1;
    }
    for (const Field field : {kProductId, kMerchantId}) {
      if (columns_.contains(field)) continue;
      return make_error(StatusCode::kInvalidArgument, "{}: the header has no such column",
                        kFieldNames[field]);
    }
    return {};
  }

  // Leaves cells_ empty at the end of the file.
  Status read_cells() {
    cells_.clear();
    row_number_ = lines_.get_line_number() + 1;
    bool is_quoted = false;
    do {
      ASSIGN_OR_RETURN(const auto line, lines_.read_line());
      if (!line) break;
      split_line(*line, delimiter_, cells_, is_quoted);
    } while (is_quoted && cells_.back().size() < kMaxCellBytes);
    if (!is_quoted) return {};
    return make_error(StatusCode::kInvalidArgument, "row {}: cell {} has no closing quote",
                      row_number_, cells_.size());
  }

  LineReader lines_;
  char delimiter_ = ',';
  Cells header_;
  std::map<Field, std::size_t> columns_;
  std::size_t min_cell_count_ = 0;
  std::string unknown_column_;
  Cells cells_;
  std::uint64_t row_number_ = 0;
};

}  // namespace

Status read_csv_file(const Path& path, VectorFile& vectors, const RowVisitor& visit) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::open(path));
  CsvReader reader(std::move(lines));
  RETURN_IF_ERROR(reader.read_header());
  std::uint64_t row_count = 0;
  for (;; ++row_count) {
    ASSIGN_OR_RETURN(std::optional<RawRow> row, reader.read_row());
    if (!row) break;
    if (row_count >= vectors.get_row_count()) continue;
    ASSIGN_OR_RETURN(row->vector, vectors.read_vector(row_count));
    Status status = add_row_context(visit(*row, reader.get_row_number()), reader.get_row_number());
    if (status.ok()) continue;
    if (normalize_vector(row->vector).ok()) return status;
    return make_error(status.code(), "{} (index {} of {})", get_message(status), row_count,
                      vectors.get_path().string());
  }
  if (row_count == vectors.get_row_count()) return {};
  return make_error(StatusCode::kInvalidArgument, "has {} data rows, but {} has {} vectors",
                    row_count, vectors.get_path().string(), vectors.get_row_count());
}

}  // namespace kestrel::import_file
