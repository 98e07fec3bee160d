#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kestrel::import_file {

using Cells = std::vector<std::string>;

// Ignores trailing blank cells.
std::size_t count_used_cells(const Cells& cells);

struct CsvDialect {
  char delimiter = ',';
  // A quote in a quoted cell is doubled (RFC 4180). With this, it may also follow a backslash, as
  // Spark, MySQL and PHP write it.
  bool uses_backslash = false;
};

// The cells of one record of a CSV file. Not thread-safe.
class CsvRecord {
 public:
  // Starts a new record. A line feed in `text` is an ordinary character.
  void split_text(std::string_view text, CsvDialect dialect);
  // Requires needs_line().
  void add_line(std::string_view line);

  // True while a quoted cell continues on the next line.
  bool needs_line() const { return is_in_quotes_; }
  // Returns the first cell, from 1, with a quote that neither encloses it nor is escaped, or 0. In
  // a record that quotes no cell, a quote is an ordinary character.
  std::size_t find_stray_quote() const { return has_quoted_cell_ ? stray_cell_number_ : 0; }
  const Cells& get_cells() const { return cells_; }
  // Returns the record in RFC 4180 form. It ends in a quote if the last cell was quoted.
  std::string format_text() const;

 private:
  void read_cells(std::string_view text);
  // Consumes `text` through the closing quote, or all of it.
  void read_quoted_text(std::string_view& text);

  CsvDialect dialect_;
  Cells cells_;
  bool is_in_quotes_ = false;
  bool is_last_cell_quoted_ = false;
  bool has_quoted_cell_ = false;
  std::size_t stray_cell_number_ = 0;
};

}  // namespace kestrel::import_file
