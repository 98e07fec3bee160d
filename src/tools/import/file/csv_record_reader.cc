#include "tools/import/file/csv_record_reader.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace kestrel::import_file {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::uint64_t kMaxHeaderLineNumber = 100;
constexpr std::size_t kMaxRecordBytes = 1 << 20;

bool contains_quote(std::string_view text) { return text.find('"') != std::string_view::npos; }

}  // namespace

Result<bool> CsvRecordReader::read_header(absl::FunctionRef<bool(const Cells&)> is_header) {
  while (record_line_number_ < kMaxHeaderLineNumber) {
    ASSIGN_OR_RETURN(const bool has_line, fill_lookahead(1));
    if (!has_line) break;
    for (const char delimiter : kDelimiters) {
      dialect_ = {delimiter};
      RETURN_IF_ERROR(split_next_record());
      const CsvRecord& record = attempt_.record;
      // An unmatched quote in a title joins it with the following lines.
      if ((attempt_.line_count > 1 && !is_well_formed(record)) || !is_header(record.get_cells()))
        continue;
      header_ = record.get_cells();
      consume_lines(attempt_.line_count);
      return true;
    }
    consume_lines(1);
  }
  return false;
}

Result<std::optional<std::string_view>> CsvRecordReader::read_record() {
  while (true) {
    if (lookahead_.empty()) {
      ASSIGN_OR_RETURN(const auto line, lines_.read_line());
      if (!line) return line;
      record_line_number_ = lines_.get_line_number();
      // One thread at a time runs this, so most rows are not split here.
      if (!line->empty() && absl::ascii_isdigit(line->front()) &&
          !header_[0].starts_with(line->front()) && !contains_quote(*line)) {
        return line;
      }
      lookahead_.emplace_back(*line);
    }
    RETURN_IF_ERROR(split_next_record());
    const CsvRecord& record = attempt_.record;
    const Cells& cells = record.get_cells();
    consume_lines(attempt_.line_count);
    if (record.needs_line()) {
      return make_error(StatusCode::kInvalidArgument, "row {}: cell {} has no closing quote",
                        record_line_number_, cells.size());
    }
    if (record.find_stray_quote() > 0 &&
        (attempt_.has_backslash_quote || cells.size() != header_.size())) {
      return make_error(StatusCode::kInvalidArgument,
                        "row {}: cell {} has a stray quote; in a quoted cell, double each quote or "
                        "put a backslash before each",
                        record_line_number_, record.find_stray_quote());
    }
    if (count_used_cells(cells) == 0 || cells == header_) continue;
    if (dialect_.uses_backslash) text_ = record.format_text();
    return text_;
  }
}

std::size_t CsvRecordReader::count_cells(std::string_view text) const {
  return contains_quote(text) ? attempt_.record.get_cells().size()
                              : std::ranges::count(text, dialect_.delimiter) + 1;
}

Result<bool> CsvRecordReader::fill_lookahead(std::size_t line_count) {
  while (lookahead_.size() < line_count) {
    ASSIGN_OR_RETURN(const auto line, lines_.read_line());
    if (!line) return false;
    lookahead_.emplace_back(*line);
  }
  return true;
}

Status CsvRecordReader::split_lookahead(CsvDialect dialect, Attempt& attempt) {
  attempt.record.split_text(lookahead_[0], dialect);
  attempt.line_count = 0;
  attempt.has_backslash_quote = false;
  for (std::size_t byte_count = 0;; attempt.record.add_line(lookahead_[attempt.line_count])) {
    const std::string& line = lookahead_[attempt.line_count++];
    attempt.has_backslash_quote |= line.find(R"(\")") != std::string::npos;
    byte_count += line.size() + 1;
    if (!attempt.record.needs_line() || byte_count >= kMaxRecordBytes) return {};
    ASSIGN_OR_RETURN(const bool has_line, fill_lookahead(attempt.line_count + 1));
    if (!has_line) return {};
  }
}

bool CsvRecordReader::is_well_formed(const CsvRecord& record) const {
  return !record.needs_line() && record.find_stray_quote() == 0 &&
         record.get_cells().size() >= count_used_cells(header_);
}

Status CsvRecordReader::split_next_record() {
  RETURN_IF_ERROR(split_lookahead(dialect_, attempt_));
  if (!attempt_.has_backslash_quote || is_well_formed(attempt_.record)) return {};
  const CsvDialect other_dialect{dialect_.delimiter, !dialect_.uses_backslash};
  Attempt other;
  RETURN_IF_ERROR(split_lookahead(other_dialect, other));
  if (is_well_formed(other.record)) {
    dialect_ = other_dialect;
    attempt_ = std::move(other);
  }
  return {};
}

void CsvRecordReader::consume_lines(std::size_t line_count) {
  record_line_number_ = lines_.get_line_number() - lookahead_.size() + 1;
  text_.clear();
  for (std::size_t index = 0; index < line_count; ++index, lookahead_.pop_front()) {
    (text_ += index == 0 ? "" : "\n") += lookahead_.front();
  }
}

}  // namespace kestrel::import_file
