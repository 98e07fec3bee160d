#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/row_change.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Applies masks and listing changes to the rows of one index. Repeating a change costs only the
// rows that were added since. Borrows `data`. Not thread-safe.
class ChangeApplier {
 public:
  explicit ChangeApplier(IndexData& data) : data_(data) {}

  // Positions must ascend from call to call. Returns false only if the change has no effect.
  bool apply_change(RowChange change, std::uint64_t id, LogPosition position);
  // Masks the rows of a merchant or product, except those of index::RowChangeRun::kept_ids. Returns
  // the images of the rows that were not masked before.
  std::vector<ImageId> mask_partially(RowChange change, std::uint64_t id, LogPosition position,
                                      std::span<const std::uint64_t> kept_ids);

 private:
  bool mask_image(ImageId image_id, LogPosition position);
  // Calls visit(row_index) for the rows of the merchant or product that `change` may affect.
  template <typename Visit>
  void visit_rows(RowChange change, std::uint64_t id, const Visit& visit) const;

  IndexData& data_;
  // For large products and merchants: the change has no further effect on the rows below this.
  absl::flat_hash_map<std::pair<RowChange, std::uint64_t>, std::uint32_t> changed_row_ends_;
};

}  // namespace kestrel::hot
