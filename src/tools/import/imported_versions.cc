#include "tools/import/imported_versions.h"

namespace kestrel::bulk_import {

ImportedVersions::ImportedVersions(const CatalogState& state) {
  for (const pb::Write& write : state.writes) {
    const pb::VersionList& list = write.import_versions();
    if (!list.ids().empty()) lists_by_last_item_[{list.kind(), *list.ids().rbegin()}] = &list;
  }
}

std::optional<std::uint64_t> ImportedVersions::find_version(const Item& item) const {
  const auto entry = lists_by_last_item_.lower_bound(item);
  if (entry == lists_by_last_item_.end() || entry->first.first != item.first) return std::nullopt;
  const pb::VersionList& list = *entry->second;
  const auto match = std::ranges::lower_bound(list.ids(), item.second);
  if (*match != item.second) return std::nullopt;
  return list.versions(match - list.ids().begin());
}

}  // namespace kestrel::bulk_import
