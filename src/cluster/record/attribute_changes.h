// The net effect of consecutive attribute changes on rows. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/row_batch.h"

namespace kestrel::record {

class AttributeChangeSet {
 public:
  // Requires log order.
  void add_change(ProductId product_id, LogPosition position, AttributeSpan words);
  // Each takes about as much memory as a mask.
  std::size_t get_entry_count() const { return word_count_; }

  // Gives each row the values of the changes that follow it, and replaces `attributes` by a table
  // of the rows' values alone. Applying changes that the rows already reflect is harmless if every
  // later change follows.
  void apply_to_rows(std::span<ImageRow> rows, AttributeTable& attributes) const;

 private:
  // A word of the last change of its attribute.
  struct ChangedWord {
    LogPosition position;
    AttributeWord word;
  };

  // Each list is ordered as AttributeValues is.
  absl::flat_hash_map<ProductId, absl::InlinedVector<ChangedWord, 1>> words_by_product_;
  std::size_t word_count_ = 0;
};

}  // namespace kestrel::record
