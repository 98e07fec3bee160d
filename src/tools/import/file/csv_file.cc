#include "tools/import/file/csv_file.h"

#include <algorithm>
#include <map>
#include <set>

#include "tools/import/file/csv_record_reader.h"

namespace kestrel::import_file {
namespace {

// pandas and R write the row's index or number into a column without a name. It hides no row.
bool is_blank_or_row_index(std::string_view cell, std::uint64_t row_index) {
  cell = trim_whitespace(cell);
  return cell.empty() || cell == std::to_string(row_index) || cell == std::to_string(row_index + 1);
}

class CsvReader final : public bulk_import::BlockReader {
 public:
  CsvReader(LineReader lines, VectorFile vectors, const FileContext& context)
      : reader_(std::move(lines)), vectors_(std::move(vectors)), context_(context) {}

  Status read_header() {
    ASSIGN_OR_RETURN(const bool has_header, reader_.read_header([](const Cells& cells) {
      return std::ranges::count(cells, kImageId, find_field) > 0;
    }));
    if (!has_header) {
      return absl::InvalidArgumentError(
          "no header row with an image_id column; expected image_id, product_id, merchant_id and "
          "uploaded_at");
    }
    header_ = reader_.get_header();
    dialect_.delimiter = reader_.get_delimiter();
    return add_row_context(map_columns(), reader_.get_line_number());
  }

  Result<bulk_import::RowBlock> read_block(std::size_t max_row_count) override {
    const std::uint64_t first_row_index = row_count_;
    TextRecords records;
    while (!records.is_full(max_row_count)) {
      ASSIGN_OR_RETURN(const auto text, reader_.read_record());
      if (text) {
        RETURN_IF_ERROR(add_row_context(check_cell_count(*text), reader_.get_line_number()));
        RETURN_IF_ERROR(add_row_context(check_record_complete(*text), reader_.get_line_number()));
      }
      if (text && ++row_count_ <= vectors_.get_row_count()) {
        records.add_record(*text, reader_.get_line_number());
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
    bool has_unknown_column = false;
    for (std::size_t column = 0; column < header_.size(); ++column) {
      const std::optional<Field> field = context_.find_imported_field(header_[column]);
      if (trim_whitespace(header_[column]).empty()) {
        unnamed_columns_.push_back(column);
        has_unknown_column = true;
      } else if (!field || field == kVector) {
        context_.add_unknown_field(header_[column], reader_.get_line_number());
        has_unknown_column = true;
      } else if (columns_.emplace(*field, column).second) {
        if (field < kCategoryId) min_cell_count_ = column + 1;
        has_field_after_text_ = has_unknown_column;
      } else {
        return make_error(StatusCode::kInvalidArgument, "{}: appears twice",
                          context_.schema.get_field_name(*field));
      }
    }
    for (const Field field : {kProductId, kMerchantId}) {
      if (columns_.contains(field) || context_.path_values[field]) continue;
      return make_error(StatusCode::kInvalidArgument, "{}: the header has no such column",
                        kFieldNames[field]);
    }
    return {};
  }

  // Some writers end every row with a delimiter. If only some rows have a surplus cell, an unquoted
  // delimiter in a text may have moved the later values into other columns.
  Status check_cell_count(std::string_view text) {
    if (!has_field_after_text_) return {};
    const std::size_t cell_count = reader_.count_cells(text);
    const std::size_t previous_count = std::exchange(previous_cell_count_, cell_count);
    if (previous_count == 0 || cell_count == previous_count ||
        std::max(cell_count, previous_count) <= header_.size()) {
      return {};
    }
    return make_error(StatusCode::kInvalidArgument,
                      "has {} cells, but the header has {} and the preceding row {}; put quotes "
                      "around each cell that contains the delimiter",
                      cell_count, header_.size(), previous_count);
  }

  bool may_cell_be_truncated(Field field, std::string_view text) const {
    if (field < kFieldCount) return may_be_truncated(field, text, context_.options);
    return trim_whitespace(text).empty() ||
           context_.schema.get_attribute(field).type() == pb::ATTRIBUTE_TYPE_INTEGER;
  }

  // Many complete files lack the last line terminator, so that is an error only if more text could
  // change an imported value.
  Status check_record_complete(std::string_view text) const {
    if (reader_.is_record_terminated() || context_.options.allows_unterminated_row) return {};
    CsvRecord record;
    record.split_text(text, dialect_);
    const Cells& cells = record.get_cells();
    for (const auto& [field, column] : columns_) {
      const bool is_last_cell = column + 1 == cells.size() && !text.ends_with('"');
      if (column < cells.size() && !(is_last_cell && may_cell_be_truncated(field, cells.back()))) {
        continue;
      }
      return make_error(StatusCode::kInvalidArgument,
                        "the file may be truncated: it ends without a line terminator, {} {}. If "
                        "it is complete, append a line terminator or pass --allow-unterminated-row",
                        is_last_cell ? "in" : "before", context_.schema.get_field_name(field));
    }
    return {};
  }

  // Adds the unnamed columns that hold data to `reported_columns` and to the unknown fields.
  void report_unnamed_columns(const Cells& cells, std::uint64_t row_index,
                              std::uint64_t line_number,
                              std::set<std::size_t>& reported_columns) const {
    for (const std::size_t column : unnamed_columns_) {
      if (column < cells.size() && !is_blank_or_row_index(cells[column], row_index) &&
          reported_columns.insert(column).second) {
        context_.add_unknown_field(fmt::format("column {}", column + 1), line_number);
      }
    }
  }

  Result<ImageRow> parse_cells(const Cells& cells, std::span<const double> vector,
                               AttributeParser& attribute_parser) const {
    if (count_used_cells(cells) > header_.size() || cells.size() < min_cell_count_) {
      return make_error(StatusCode::kInvalidArgument, "has {} cells, but the header has {}",
                        cells.size(), header_.size());
    }
    RawRow raw{.vector = vector};
    for (const auto& [field, column] : columns_) {
      if (column < cells.size()) raw.texts[field] = cells[column];
    }
    return context_.parse_row(raw, attribute_parser);
  }

  Status parse_rows(const TextRecords& records, std::uint64_t first_row_index,
                    std::span<ImageRow> rows, AttributeTable& attributes) const {
    AttributeParser attribute_parser(context_.schema, context_.path_values, attributes);
    ASSIGN_OR_RETURN(VectorBlock vectors, vectors_.read_block(first_row_index, rows.size()));
    CsvRecord record;
    std::set<std::size_t> reported_columns;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::span<const double> vector = vectors.get_vector(index);
      record.split_text(records.get_text(index), dialect_);
      const Cells& cells = record.get_cells();
      report_unnamed_columns(cells, first_row_index + index, records.get_line_number(index),
                             reported_columns);
      const Result<ImageRow> row = parse_cells(cells, vector, attribute_parser);
      if (row.ok()) {
        rows[index] = *row;
        continue;
      }
      Status status = add_row_context(row.status(), records.get_line_number(index));
      if (normalize_vector(vector).ok()) return status;
      return make_error(status.code(), "{} (index {} of {})", get_message(status),
                        first_row_index + index, vectors_.get_path().string());
    }
    return {};
  }

  CsvRecordReader reader_;
  const VectorFile vectors_;
  const FileContext context_;
  // Constant after read_header.
  CsvDialect dialect_;  // Of the texts that reader_ returns.
  Cells header_;
  std::map<Field, std::size_t> columns_;
  std::vector<std::size_t> unnamed_columns_;
  std::size_t min_cell_count_ = 0;
  // An imported column follows an unknown one, which may hold any text.
  bool has_field_after_text_ = false;

  std::uint64_t row_count_ = 0;
  std::size_t previous_cell_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<bulk_import::BlockReader>> open_csv_file(const Path& path,
                                                                VectorFile vectors,
                                                                const FileContext& context) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::open(path));
  auto reader = std::make_unique<CsvReader>(std::move(lines), std::move(vectors), context);
  RETURN_IF_ERROR(reader->read_header());
  return reader;
}

}  // namespace kestrel::import_file
