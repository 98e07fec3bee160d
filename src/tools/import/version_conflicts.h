#pragma once

#include <map>

#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

// Finds the items for which an import would let the lower version win: a client's write always
// overrides the import, and the import always replaces the rows of an earlier one. Not thread-safe.
class VersionConflicts {
 public:
  // `state` must outlive this.
  explicit VersionConflicts(const CatalogState& state);

  // Takes the writes that have applied, in the log's order.
  void add_write(const pb::Write& write);
  // Returns kInvalidArgument, which names an item, if there is a conflict.
  Status check_conflicts() const;

 private:
  using Item = std::pair<pb::VersionKind, std::uint64_t>;

  std::optional<std::uint64_t> find_imported_version(const Item& item) const;

  std::map<Item, const pb::VersionList*> lists_by_last_item_;
  std::map<Item, std::uint64_t> conflicting_versions_;
};

}  // namespace kestrel::bulk_import
