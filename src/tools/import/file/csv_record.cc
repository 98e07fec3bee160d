#include "tools/import/file/csv_record.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "tools/import/file/user_text.h"

namespace kestrel::import_file {

std::size_t count_used_cells(const Cells& cells) {
  std::size_t count = cells.size();
  while (count > 0 && trim_whitespace(cells[count - 1]).empty()) --count;
  return count;
}

void CsvRecord::split_text(std::string_view text, CsvDialect dialect) {
  dialect_ = dialect;
  cells_.clear();
  is_in_quotes_ = has_quoted_cell_ = false;
  stray_cell_number_ = 0;
  read_cells(text);
}

void CsvRecord::add_line(std::string_view line) {
  cells_.back() += '\n';
  read_cells(line);
}

void CsvRecord::read_cells(std::string_view text) {
  while (true) {
    if (!is_in_quotes_) {
      cells_.emplace_back();
      text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
      is_in_quotes_ = is_last_cell_quoted_ = text.starts_with('"');
      has_quoted_cell_ |= is_in_quotes_;
      if (is_in_quotes_) text.remove_prefix(1);
    }
    read_quoted_text(text);
    const std::string_view rest = text.substr(0, text.find(dialect_.delimiter));
    cells_.back() += rest;
    const bool is_stray = is_last_cell_quoted_ ? !trim_whitespace(rest).empty()
                                               : rest.find('"') != std::string_view::npos;
    if (is_stray && stray_cell_number_ == 0) stray_cell_number_ = cells_.size();
    if (rest.size() == text.size()) return;
    text.remove_prefix(rest.size() + 1);
  }
}

void CsvRecord::read_quoted_text(std::string_view& text) {
  while (is_in_quotes_ && !text.empty()) {
    const std::size_t size = std::min(
        dialect_.uses_backslash ? text.find_first_of(R"("\)") : text.find('"'), text.size());
    cells_.back() += text.substr(0, size);
    text.remove_prefix(size);
    if (text.empty()) return;
    const bool is_escape =
        text.starts_with(R"("")") || text.starts_with(R"(\")") || text.starts_with(R"(\\)");
    if (is_escape) text.remove_prefix(1);
    is_in_quotes_ = is_escape || text[0] != '"';
    if (is_in_quotes_) cells_.back() += text[0];
    text.remove_prefix(1);
  }
}

std::string CsvRecord::format_text() const {
  std::string text;
  for (const std::string& cell : cells_) {
    const bool is_last = &cell == &cells_.back();
    text += is_last && !is_last_cell_quoted_
                ? cell
                : '"' + absl::StrReplaceAll(cell, {{R"(")", R"("")"}}) + '"';
    if (!is_last) text += dialect_.delimiter;
  }
  return text;
}

}  // namespace kestrel::import_file
