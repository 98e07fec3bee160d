#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "cluster/proto/log_storage.pb.h"

namespace kestrel::log {

using Hash128 = std::array<std::uint64_t, 2>;

struct AcceptedWrite {
  std::uint64_t fingerprint;
  LogPosition last_position;
};

// The stale items of a versioned write. Empty if they are all of its items.
using StaleIndexes = absl::InlinedVector<std::uint16_t, 8>;

// Idempotency keys that expire together. Const methods are thread-safe.
class KeyGeneration {
 public:
  KeyGeneration() = default;
  explicit KeyGeneration(const pb::KeyGeneration& stored);

  // Requires a new key.
  void add_key(const Hash128& key, AcceptedWrite write) { writes_[key] = write; }
  void add_stale_items(const Hash128& key, StaleIndexes indexes) {
    stale_index_count_ += indexes.size();
    stale_items_[key] = std::move(indexes);
  }
  // Moves the keys from a tree, at about 45 bytes each, into an array at 29. Call it once,
  // after the last add_key.
  void pack_keys();

  std::optional<AcceptedWrite> find_write(const Hash128& key) const;
  // Returns the keys with this first half, in no particular order.
  std::vector<Hash128> list_keys(std::uint64_t key_low) const;
  // Null if the write had none.
  const StaleIndexes* find_stale_items(const Hash128& key) const;
  void export_keys(pb::KeyGeneration& stored) const;
  // A key with stale items counts for its memory, as three.
  std::size_t get_size() const {
    return writes_.size() + packed_keys_.size() + 2 * stale_items_.size();
  }
  // The memory of the stale indexes, which get_size omits, in keys.
  std::size_t get_stale_index_charge() const {
    return stale_index_count_ * sizeof(StaleIndexes::value_type) / sizeof(PackedKey);
  }

 private:
  struct [[gnu::packed]] PackedKey {
    std::uint64_t key_low;
    std::uint64_t key_high;
    std::uint64_t fingerprint;
    std::uint32_t position_offset;  // From min_position_.
  };

  std::span<const PackedKey> get_bucket(const Hash128& key) const;
  std::size_t get_bucket_index(const Hash128& key) const {
    return key[0] % (bucket_starts_.size() - 1);
  }

  absl::btree_map<Hash128, AcceptedWrite> writes_;
  absl::flat_hash_map<Hash128, StaleIndexes> stale_items_;
  std::size_t stale_index_count_ = 0;
  LogPosition min_position_ = 0;
  std::vector<PackedKey> packed_keys_;        // Grouped by bucket.
  std::vector<std::uint32_t> bucket_starts_;  // Empty, or ending with the key count.
};

}  // namespace kestrel::log
