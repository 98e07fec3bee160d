#include "tools/import/file/csv_file.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::uint64_t kMaxHeaderLineNumber = 100;
constexpr std::size_t kMaxRecordBytes = 1 << 20;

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

// What spreadsheets, pandas and R write into a column without a name. A Unix time is longer.
bool is_blank_or_row_index(std::string_view cell) {
  constexpr std::size_t kMaxDigitCount = 9;
  cell = trim_whitespace(cell);
  return cell.size() <= kMaxDigitCount && std::ranges::all_of(cell, absl::ascii_isdigit);
}

class CsvReader final : public bulk_import::BlockReader {
 public:
  CsvReader(LineReader lines, VectorFile vectors, const ParseOptions& options,
            IgnoredFields& ignored_fields)
      : lines_(std::move(lines)),
        vectors_(std::move(vectors)),
        options_(options),
        ignored_fields_(ignored_fields) {}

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

  Result<bulk_import::RowBlock> read_block(std::size_t max_row_count) override {
    const std::uint64_t first_row_index = row_count_;
    TextRecords records;
    while (!records.is_full(max_row_count)) {
      ASSIGN_OR_RETURN(const auto text, read_data_record());
      if (text) RETURN_IF_ERROR(check_record_complete(*text));
      if (text && ++row_count_ <= vectors_.get_row_count()) {
        records.add_record(*text, record_line_number_);
      } else if (!text || records.get_count() > 0) {
        break;
      }
    }
    if (records.get_count() == 0 && row_count_ != vectors_.get_row_count()) {
      return make_error(StatusCode::kInvalidArgument, "has {} data rows, but {} has {} vectors",
                        row_count_, vectors_.get_path().string(), vectors_.get_row_count());
    }
    bulk_import::RowBlock block{records.get_count(), {}, records.get_last_line_number()};
    block.parse_rows =
        std::bind_front(&CsvReader::parse_rows, this, std::move(records), first_row_index);
    return block;
  }

 private:
  Status map_columns() {
    for (std::size_t column = 0; column < header_.size(); ++column) {
      const std::optional<Field> field = find_field(header_[column]);
      if (!field || field == kVector) {
        if (header_[column].empty()) {
          unnamed_columns_.emplace(
              column, make_unknown_field(fmt::format("column {}", column + 1), options_));
          continue;
        }
        unknown_columns_.emplace(column, make_unknown_field(header_[column], options_));
        ignored_fields_.add_name(header_[column]);
        continue;
      }
      if (!columns_.emplace(*field, column).second) {
        return make_error(StatusCode::kInvalidArgument, "{}: appears twice", kFieldNames[*field]);
      }
      if (field != kCategoryId) min_cell_count_ = column + 1;
    }
    for (const Field field : {kProductId, kMerchantId}) {
      if (columns_.contains(field)) continue;
      return make_error(StatusCode::kInvalidArgument, "{}: the header has no such column",
                        kFieldNames[field]);
    }
    return {};
  }

  // Returns the text of the next record that is neither blank nor a repeated header, or nothing at
  // the end of the file. It is valid until the next call.
  Result<std::optional<std::string_view>> read_data_record() {
    while (true) {
      ASSIGN_OR_RETURN(const auto line, lines_.read_line());
      if (!line) return line;
      record_line_number_ = lines_.get_line_number();
      // One thread at a time runs this, so most rows are not split here.
      if (!line->empty() && absl::ascii_isdigit(line->front()) &&
          !header_[0].starts_with(line->front()) && line->find('"') == std::string_view::npos) {
        return line;
      }
      RETURN_IF_ERROR(read_continued_record(*line));
      if (count_used_cells(cells_) > 0 && cells_ != header_) return record_;
    }
  }

  // The last row needs no line terminator, so only missing cells show that the file ends within it.
  Status check_record_complete(std::string_view text) {
    // read_data_record has split a record with quotes.
    const std::size_t cell_count = text.find('"') == std::string_view::npos
                                       ? std::ranges::count(text, delimiter_) + 1
                                       : cells_.size();
    const std::size_t expected_count = std::min(fewest_cell_count_, count_used_cells(header_));
    fewest_cell_count_ = std::min(fewest_cell_count_, cell_count);
    if (lines_.is_line_terminated() || row_count_ == 0 || cell_count >= expected_count) return {};
    return make_error(
        StatusCode::kInvalidArgument,
        "row {}: the file seems truncated: it ends without a line terminator after {} "
        "cells, and every other row has at least {}",
        record_line_number_, cell_count, expected_count);
  }

  // Sets record_ and cells_.
  Status read_continued_record(std::string_view first_line) {
    record_ = first_line;
    cells_.clear();
    bool is_quoted = false;
    split_line(first_line, delimiter_, cells_, is_quoted);
    while (is_quoted && record_.size() < kMaxRecordBytes) {
      ASSIGN_OR_RETURN(const auto line, lines_.read_line());
      if (!line) break;
      (record_ += '\n') += *line;
      split_line(*line, delimiter_, cells_, is_quoted);
    }
    if (!is_quoted) return {};
    return make_error(StatusCode::kInvalidArgument, "row {}: cell {} has no closing quote",
                      record_line_number_, cells_.size());
  }

  // `cells` is a buffer.
  Result<ImageRow> parse_record(std::string_view text, std::span<const double> vector, Cells& cells,
                                BlockValueKinds& value_kinds) const {
    bool is_quoted = false;
    cells.clear();
    split_line(text, delimiter_, cells, is_quoted);
    if (count_used_cells(cells) > header_.size() || cells.size() < min_cell_count_) {
      return make_error(StatusCode::kInvalidArgument, "has {} cells, but the header has {}",
                        cells.size(), header_.size());
    }
    cells.resize(header_.size());
    RawRow raw{.vector = vector};
    for (const auto& [field, column] : columns_) raw.texts[field] = cells[column];
    for (const auto& [column, field] : unknown_columns_) {
      value_kinds.add_value(field, cells[column]);
      raw.unknown_texts.emplace_back(&field, cells[column]);
    }
    for (const auto& [column, field] : unnamed_columns_) {
      value_kinds.add_value(field, cells[column]);
      if (is_blank_or_row_index(cells[column])) continue;
      raw.unknown_texts.emplace_back(&field, cells[column]);
      ignored_fields_.add_name(field.name);
    }
    return parse_row(raw, options_);
  }

  Status parse_rows(const TextRecords& records, std::uint64_t first_row_index,
                    std::span<ImageRow> rows) const {
    ASSIGN_OR_RETURN(VectorBlock vectors, vectors_.read_block(first_row_index, rows.size()));
    Cells cells;
    BlockValueKinds value_kinds;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::span<const double> vector = vectors.get_vector(index);
      const Result<ImageRow> row =
          parse_record(records.get_text(index), vector, cells, value_kinds);
      if (row.ok()) {
        rows[index] = *row;
        continue;
      }
      Status status = add_row_context(row.status(), records.get_line_number(index));
      if (normalize_vector(vector).ok()) return status;
      return make_error(status.code(), "{} (index {} of {})", get_message(status),
                        first_row_index + index, vectors_.get_path().string());
    }
    ignored_fields_.add_value_kinds(value_kinds);
    return {};
  }

  LineReader lines_;
  const VectorFile vectors_;
  const ParseOptions& options_;
  IgnoredFields& ignored_fields_;
  // Constant after read_header.
  char delimiter_ = ',';
  Cells header_;
  std::map<Field, std::size_t> columns_;
  std::map<std::size_t, UnknownField> unknown_columns_;
  std::map<std::size_t, UnknownField> unnamed_columns_;
  std::size_t min_cell_count_ = 0;

  std::string record_;
  Cells cells_;
  std::uint64_t record_line_number_ = 0;
  std::uint64_t row_count_ = 0;
  std::size_t fewest_cell_count_ = SIZE_MAX;  // Of the rows so far.
};

}  // namespace

Result<std::unique_ptr<bulk_import::BlockReader>> open_csv_file(const Path& path,
                                                                VectorFile vectors,
                                                                const ParseOptions& options,
                                                                IgnoredFields& ignored_fields) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::open(path));
  auto reader =
      std::make_unique<CsvReader>(std::move(lines), std::move(vectors), options, ignored_fields);
  RETURN_IF_ERROR(reader->read_header());
  return reader;
}

}  // namespace kestrel::import_file
