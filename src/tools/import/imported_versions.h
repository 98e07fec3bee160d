#pragma once

#include <map>

#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

// Looks up the versions in an import's files. Immutable.
class ImportedVersions {
 public:
  using Item = std::pair<pb::VersionKind, std::uint64_t>;

  // `state` must outlive this.
  explicit ImportedVersions(const CatalogState& state);

  std::optional<std::uint64_t> find_version(const Item& item) const;

 private:
  std::map<Item, const pb::VersionList*> lists_by_last_item_;
};

}  // namespace kestrel::bulk_import
