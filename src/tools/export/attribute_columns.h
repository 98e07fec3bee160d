// The CSV columns of the product attributes. docs/formats/export.md describes them.
#pragma once

#include <string>
#include <vector>

#include "base/attribute_values.h"
#include "cluster/proto/attributes.pb.h"

namespace kestrel::catalog_export {

// Immutable. Each text starts with a comma, or is empty if no product attribute is declared.
class AttributeColumns {
 public:
  explicit AttributeColumns(const pb::AttributeSchema& schema);

  const std::string& get_header() const { return header_; }
  // The schema must describe `values`.
  void append_cells(AttributeSpan values, std::string& text) const;

 private:
  struct Column {
    std::size_t attribute;
    std::vector<std::size_t> tag_ranks;    // By tag index: its index in sorted_tags.
    std::vector<std::string> sorted_tags;  // As JSON strings inside a quoted cell.
  };

  static void append_tags(const Column& column, AttributeSpan words, std::string& text);

  std::string header_;
  std::vector<Column> columns_;
};

}  // namespace kestrel::catalog_export
