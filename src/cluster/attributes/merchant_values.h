// The attributes of all merchants at one log position.
#pragma once

#include "base/persistent_set.h"
#include "base/types.h"
#include "cluster/attributes/values.h"

namespace kestrel::attributes {

// Every log replica, gateway and search node holds the values. This admits 40,000 merchants with
// 32 attributes each, or a million with one.
inline constexpr std::uint64_t kMaxMerchantValueBytes = 256 << 20;

// The log rejects a write by this estimate, so it must not change between releases.
inline std::uint64_t estimate_entry_bytes(const pb::AttributeChange* change) {
  return change == nullptr ? 0 : 160 + 96 * std::uint64_t(change->values_size());
}

// Immutable, so any thread reads it without locks. Versions share what did not change.
class MerchantValues {
 public:
  struct Entry {
    MerchantId merchant_id = 0;
    // The sum of the merchant's changes, with their highest version. It names the attributes that
    // they have unset too, so that an import does not set them again.
    std::shared_ptr<const pb::AttributeChange> change;

    bool operator<(const Entry& other) const { return merchant_id < other.merchant_id; }
  };
  using EntrySet = PersistentSet<Entry>;

  // Returns the version that follows `changes`. Imported changes are older than all others, so they
  // set only the attributes that no change has named.
  [[nodiscard]] std::shared_ptr<const MerchantValues> apply_changes(
      const pb::AttributeChanges& changes, bool are_imported = false) const;

  // Returns null for a merchant without changes. The result lives as long as this object.
  const pb::AttributeChange* find_merchant(MerchantId merchant_id) const;
  const EntrySet& get_entries() const { return entries_; }
  std::uint64_t estimate_memory_bytes() const { return memory_bytes_; }

  // Appends a bounded number of merchants from index `cursor` on, and returns the next cursor, or 0
  // after the last page. Applying every page to an empty object recreates this one.
  std::uint64_t export_page(std::uint64_t cursor, pb::AttributeChanges& output) const;

 private:
  EntrySet entries_;
  std::uint64_t memory_bytes_ = 0;
};

using SharedMerchantValues = std::shared_ptr<const MerchantValues>;

}  // namespace kestrel::attributes
