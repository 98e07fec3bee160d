// The net effect of consecutive log records on existing rows. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/image_row.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::builder {

class ChangeSet {
 public:
  // Requires ascending positions. `manifest` says which deletes override a bulk import.
  void add_record(const pb::Record& record, const pb::Manifest& manifest);
  std::size_t get_entry_count() const;

  // Removes the rows that a later delete or upload masks, and sets the listing state of the rest.
  // Applying records that the rows already reflect is harmless if every later record follows.
  void apply_to_rows(std::vector<ImageRow>& rows) const;

 private:
  using MaskPositions = absl::flat_hash_map<std::uint64_t, LogPosition>;

  MaskPositions image_masks_;
  MaskPositions product_masks_;
  MaskPositions merchant_masks_;
  absl::flat_hash_map<ProductId, bool> delisted_states_;
};

}  // namespace kestrel::builder
