#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "tools/import/file/csv_record.h"
#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {

// Finds the dialect, the header and the records of a CSV file. Not thread-safe.
//
// A file starts with the escapes of RFC 4180. If a record with \" then has a stray quote or too few
// cells, and the other escapes leave neither, those apply from that record on.
class CsvRecordReader {
 public:
  explicit CsvRecordReader(LineReader lines) : lines_(std::move(lines)) {}

  // Skips title rows until a record satisfies `is_header` with some delimiter. Returns false if
  // none does.
  Result<bool> read_header(absl::FunctionRef<bool(const Cells&)> is_header);
  // Returns the next record that is neither blank nor a repeated header, in RFC 4180 form, or
  // nothing at the end of the file. The view is valid until the next call. An error names the row.
  Result<std::optional<std::string_view>> read_record();

  const Cells& get_header() const { return header_; }
  char get_delimiter() const { return dialect_.delimiter; }
  // The line on which the last returned record starts.
  std::uint64_t get_line_number() const { return record_line_number_; }
  // `text` must be the last returned record.
  std::size_t count_cells(std::string_view text) const;
  // False if the file ends within the last returned record.
  bool is_record_terminated() const { return !lookahead_.empty() || lines_.is_line_terminated(); }

 private:
  struct Attempt {
    CsvRecord record;
    std::size_t line_count = 0;
    bool has_backslash_quote = false;
  };

  // Returns false if the file ends before lookahead_ has `line_count` lines.
  Result<bool> fill_lookahead(std::size_t line_count);
  // Splits the record that starts lookahead_, which must not be empty.
  Status split_lookahead(CsvDialect dialect, Attempt& attempt);
  bool is_well_formed(const CsvRecord& record) const;
  // Sets attempt_, and switches the escapes if that is needed.
  Status split_next_record();
  void consume_lines(std::size_t line_count);

  LineReader lines_;
  std::deque<std::string> lookahead_;
  CsvDialect dialect_;
  Cells header_;
  Attempt attempt_;
  std::string text_;
  std::uint64_t record_line_number_ = 0;
};

}  // namespace kestrel::import_file
