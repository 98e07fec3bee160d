#include "roles/log/state/level_3_rules.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "cluster/manifest/key_id.h"
#include "cluster/record/versions.h"

namespace kestrel::log::level_3 {
namespace {

bool is_redundant(const pb::Write& write, const VersionTable& versions,
                  const ProductSet& delisted_products) {
  if (!write.versions().empty()) {
    const auto stale_indexes = versions.find_stale_items(write);
    return stale_indexes.ok() && std::ssize(*stale_indexes) == write.versions_size();
  }
  const auto is_delisted = [&](ProductId id) { return delisted_products.contains(id); };
  if (write.has_delist_products())
    return std::ranges::all_of(write.delist_products().ids(), is_delisted);
  return write.has_relist_products() &&
         std::ranges::none_of(write.relist_products().ids(), is_delisted);
}

// The stored versions of write.product_owners that may be unindexed, with their products, by owner.
using OwnedVersions =
    absl::flat_hash_map<MerchantId, std::vector<std::pair<ProductId, std::uint64_t>>>;

OwnedVersions find_owned_versions(const VersionTable& table, const pb::Write& write) {
  OwnedVersions versions;
  // The write of a higher version replaced its product's images, and the index has all it saved.
  const std::uint64_t max_version = table.get_replacements()->get_max_unindexed_version();
  const pb::ProductOwners& owners = write.product_owners();
  for (int index = 0; index < std::min(owners.owner_ids_size(), owners.product_ids_size());
       ++index) {
    const auto version = table.find_product_version(owners.product_ids(index));
    if (version && *version <= max_version)
      versions[owners.owner_ids(index)].emplace_back(owners.product_ids(index), *version);
  }
  return versions;
}

}  // namespace

Result<record::KeptProductLists> find_kept_products(const VersionTable& table,
                                                    const pb::Write& write) {
  record::KeptProductLists lists;
  const ReplacementIndex* replacements = table.get_replacements();
  if (replacements == nullptr || !write.has_delete_merchants()) return lists;
  // Of a repeated ID, the last item has the highest version.
  absl::btree_map<MerchantId, std::uint64_t> versions;
  for (int index = 0; const MerchantId id : record::list_versioned_ids(write))
    versions[id] = write.versions(index++);
  OwnedVersions owned_versions = find_owned_versions(table, write);
  std::size_t remaining_count = record::kMaxProductOwnerCount;
  for (const auto& [merchant_id, version] : versions) {
    const auto ids = replacements->list_newer_products(merchant_id, version, remaining_count);
    if (!ids) {
      return make_error(StatusCode::kResourceExhausted,
                        "version={} of merchant_id={} precedes those of more than the {} products "
                        "that one write can keep",
                        version, merchant_id, record::kMaxProductOwnerCount);
    }
    remaining_count -= ids->size();
    absl::btree_set<ProductId> product_ids(ids->begin(), ids->end());
    for (const auto& [product_id, product_version] : owned_versions[merchant_id]) {
      if (product_version > version) product_ids.insert(product_id);
    }
    if (product_ids.empty()) continue;
    pb::KeptProducts& list = *lists.Add();
    list.set_merchant_id(merchant_id);
    list.mutable_product_ids()->Add(product_ids.begin(), product_ids.end());
  }
  return lists;
}

std::optional<LogPosition> find_revoked_write(const pb::LogCommand& command,
                                              const pb::Manifest& manifest, const KeyTable& keys,
                                              const VersionTable& versions,
                                              const ProductSet& delisted_products) {
  std::optional<LogPosition> latest;
  for (const auto& [owner, position] : keys.list_equal_writes(command.identity())) {
    if (!manifest::has_api_key(manifest, owner) && latest < position) latest = position;
  }
  // A retry must not change anything, and another client's write must not succeed without its
  // effect. Only a redundant write satisfies both.
  return latest && is_redundant(command.write(), versions, delisted_products) ? std::nullopt
                                                                              : latest;
}

}  // namespace kestrel::log::level_3
