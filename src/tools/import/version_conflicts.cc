#include "tools/import/version_conflicts.h"

#include "cluster/record/versions.h"

namespace kestrel::bulk_import {
namespace {

// By pb::VersionKind.
constexpr std::array<std::string_view, pb::VersionKind_ARRAYSIZE> kItemNames = {
    "product", "product", "merchant", "image", "merchant", "merchant", "bucket"};

}  // namespace

VersionConflicts::VersionConflicts(const CatalogState& state,
                                   const absl::flat_hash_set<MerchantId>& kept_merchant_ids)
    : kept_merchant_ids_(kept_merchant_ids) {
  for (const pb::Write& write : state.writes) {
    const pb::VersionList& list = write.import_versions();
    if (!list.ids().empty()) lists_by_last_item_[{list.kind(), *list.ids().rbegin()}] = &list;
  }
}

void VersionConflicts::add_write(const pb::Write& write) {
  for (int index = 0; const std::uint64_t id : record::list_versioned_ids(write)) {
    const Item item{record::get_version_kind(write), id};
    if (const std::uint64_t version = write.versions(index++);
        version < find_imported_version(item)) {
      conflicting_versions_[item] = version;
    } else {
      conflicting_versions_.erase(item);
    }
  }
  const pb::VersionList& earlier = write.import_versions();
  for (int index = 0; index < earlier.ids_size(); ++index) {
    const Item item{earlier.kind(), earlier.ids(index)};
    if (const auto version = find_imported_version(item);
        version && version != earlier.versions(index)) {
      conflicting_versions_[item] = earlier.versions(index);
    }
  }
}

Status VersionConflicts::check_conflicts() const {
  if (conflicting_versions_.empty()) return {};
  const auto& [item, version] = *conflicting_versions_.begin();
  const std::uint64_t imported_version = find_imported_version(item).value_or(0);
  return make_error(StatusCode::kInvalidArgument,
                    "the lower version of {} items would win: {}_id={} has version={} in the "
                    "cluster and version={} in the files. If a client wrote it, apply the change "
                    "feed up to the files' versions, and run the command again. If an earlier "
                    "import did, send the changes through the API. No image was imported",
                    conflicting_versions_.size(), kItemNames[item.first], item.second, version,
                    imported_version);
}

std::optional<std::uint64_t> VersionConflicts::find_imported_version(const Item& item) const {
  if (record::is_rule_version(item.first) && kept_merchant_ids_.contains(item.second))
    return std::nullopt;
  const auto entry = lists_by_last_item_.lower_bound(item);
  if (entry == lists_by_last_item_.end() || entry->first.first != item.first) return std::nullopt;
  const pb::VersionList& list = *entry->second;
  const auto match = std::ranges::lower_bound(list.ids(), item.second);
  if (*match != item.second) return std::nullopt;
  return list.versions(match - list.ids().begin());
}

}  // namespace kestrel::bulk_import
