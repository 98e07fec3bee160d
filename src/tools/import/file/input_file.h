// What the readers of all text formats share.
#pragma once

#include <bitset>

#include "tools/import/file/attribute_parser.h"

namespace kestrel::import_file {

// The referenced objects must outlive the file's reader.
struct FileContext {
  std::optional<Field> find_imported_field(std::string_view name) const {
    const std::optional<Field> field = schema.find_field(name);
    return field && ignored_fields[*field] ? std::nullopt : field;
  }
  Result<ImageRow> parse_row(const RawRow& raw, AttributeParser& attribute_parser) const {
    ASSIGN_OR_RETURN(ImageRow row, import_file::parse_row(raw, path_values, options));
    RETURN_IF_ERROR(attribute_parser.parse_values(raw, row));
    return row;
  }
  void add_unknown_field(std::string_view name, std::uint64_t line_number) const {
    unknown_fields.add_field(name, file_name, line_number);
  }

  const std::string& file_name;
  const PathValues& path_values;
  const ParseOptions& options;
  UnknownFields& unknown_fields;
  ImportSchema& schema;
  std::bitset<kMaxFieldCount> ignored_fields;  // The optional ones that --ignore-field names.
};

// The unparsed rows of a block.
class TextRecords {
 public:
  // Bounds a block's memory, however long its rows are.
  bool is_full(std::size_t max_count) const {
    constexpr std::size_t kMaxBytes = 1 << 20;
    return get_count() >= max_count || text_.size() >= kMaxBytes;
  }
  void add_record(std::string_view text, std::uint64_t line_number) {
    records_.push_back({text_.size(), text.size(), line_number});
    text_ += text;
  }
  std::size_t get_count() const { return records_.size(); }
  std::string_view get_text(std::size_t index) const {
    return std::string_view(text_).substr(records_[index].offset, records_[index].size);
  }
  // The line on which the record starts.
  std::uint64_t get_line_number(std::size_t index) const { return records_[index].line_number; }
  std::uint64_t get_last_line_number() const {
    return records_.empty() ? 0 : records_.back().line_number;
  }

 private:
  struct Record {
    std::size_t offset;
    std::size_t size;
    std::uint64_t line_number;
  };

  std::string text_;
  std::vector<Record> records_;
};

}  // namespace kestrel::import_file
