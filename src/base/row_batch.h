// Rows with their attribute values, and changes of those values.
#pragma once

#include <memory_resource>
#include <optional>
#include <string>
#include <vector>

#include "base/attribute_values.h"
#include "base/image_row.h"

namespace kestrel {

// The values that the attribute_id of some rows refer to. Const methods are thread-safe.
class AttributeTable {
 public:
  AttributeTable() = default;
  // `memory` must outlive the table. A copy uses the default resource.
  explicit AttributeTable(std::pmr::memory_resource* memory) : words_(memory), ends_(memory) {}
  std::pmr::memory_resource* get_memory() const { return words_.get_allocator().resource(); }

  // Returns the ID of the values: 0 for none, and the last ID again if that has the same.
  // `values` must not borrow from this table.
  std::uint32_t add_values(AttributeSpan values);
  AttributeSpan get_values(std::uint32_t id) const {
    if (id == 0) return {};
    return {words_.data() + (id == 1 ? 0 : ends_[id - 2]), words_.data() + ends_[id - 1]};
  }
  AttributeSpan get_values(const ImageRow& row) const { return get_values(row.attribute_id); }
  // Returns `row`, whose values `source` holds, with an ID of this table.
  ImageRow adopt_row(ImageRow row, const AttributeTable& source) {
    row.attribute_id = add_values(source.get_values(row));
    return row;
  }
  // The highest ID.
  std::size_t get_size() const { return ends_.size(); }

  // Stores each entry as a 16-bit word count and its words.
  std::string encode() const;
  // Returns nothing unless `bytes` is a valid table for `rows`.
  static std::optional<AttributeTable> decode(std::string_view bytes,
                                              std::span<const ImageRow> rows);

  bool operator==(const AttributeTable&) const = default;

 private:
  std::pmr::vector<AttributeWord> words_;
  std::pmr::vector<std::size_t> ends_;
};

struct RowBatch {
  std::vector<ImageRow> rows;
  AttributeTable attributes;

  void add_rows(std::span<const ImageRow> source_rows, const AttributeTable& source) {
    for (const ImageRow& row : source_rows) rows.push_back(attributes.adopt_row(row, source));
  }
  bool operator==(const RowBatch&) const = default;
};

// Applies to the product's rows with lower positions.
struct AttributeChange {
  ProductId product_id;
  LogPosition position;
  AttributeValues words;

  bool operator==(const AttributeChange&) const = default;
};

// Append and remove one entry in the encoding of AttributeTable. The second returns nothing for
// invalid bytes.
void append_attribute_words(AttributeSpan words, std::string& bytes);
std::optional<AttributeValues> take_attribute_words(std::string_view& bytes);

}  // namespace kestrel
