// Imported rules and delistings are older than every other write, but reach the log later. They
// only add items, so leaving out those that another write has removed gives the same state as
// applying them first.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <utility>
#include <vector>

#include "cluster/proto/record.pb.h"

namespace kestrel::record {

struct ImportedItem {
  enum Kind : std::uint8_t { kDelisting, kMode, kApproval, kBlock, kExclusion };

  Kind kind;
  std::uint64_t owner_id;  // A product in a delisting, and otherwise a merchant.
  std::uint64_t buyer_id = 0;
  std::string_view region = {};
};

// Whether `write` only delists products, stores versions, or sets modes and adds to lists.
bool is_valid_imported_write(const pb::Write& write);

// Calls `is_removed` once for each item of such a write, in a fixed order that stored indexes
// depend on. Returns the ascending indexes of the removed items.
std::vector<std::uint32_t> remove_imported_items(
    pb::Write& write, absl::FunctionRef<bool(const ImportedItem&)> is_removed);

// Returns the relistings, removals from lists and replacements of `write`, without the rest.
pb::Write extract_overrides(const pb::Write& write);

// The items that some writes have removed, whether or not they existed. Not thread-safe.
class OverrideSet {
 public:
  void add_write(const pb::Write& write);
  // False for a mode: no write removes one, so the rules show whether a merchant ever got one.
  bool contains(const ImportedItem& item) const;

 private:
  absl::flat_hash_set<std::uint64_t> relisted_product_ids_;
  absl::flat_hash_set<std::uint64_t> replaced_merchant_ids_;
  absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> revocations_;
  absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> unblocks_;
  absl::flat_hash_set<std::pair<std::uint64_t, std::string>> inclusions_;
};

}  // namespace kestrel::record
