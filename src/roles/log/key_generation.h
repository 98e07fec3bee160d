#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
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
    stale_items_[key] = std::move(indexes);
  }
  // Moves the keys from a hash table, at 38 to 76 bytes each, into an array at 29. Call it once,
  // after the last add_key.
  void pack_keys();

  std::optional<AcceptedWrite> find_write(const Hash128& key) const;
  // Null if the write had none.
  const StaleIndexes* find_stale_items(const Hash128& key) const;
  void export_keys(pb::KeyGeneration& stored) const;
  // A key with stale items counts for its memory, as three.
  std::size_t get_size() const {
    return writes_.size() + packed_keys_.size() + 2 * stale_items_.size();
  }

 private:
  struct [[gnu::packed]] PackedKey {
    std::uint64_t key_low;
    std::uint64_t key_high;
    std::uint64_t fingerprint;
    std::uint32_t position_offset;  // From min_position_.
  };

  std::size_t get_bucket_index(const Hash128& key) const {
    return key[0] % (bucket_starts_.size() - 1);
  }

  absl::flat_hash_map<Hash128, AcceptedWrite> writes_;
  absl::flat_hash_map<Hash128, StaleIndexes> stale_items_;
  LogPosition min_position_ = 0;
  std::vector<PackedKey> packed_keys_;        // Grouped by bucket.
  std::vector<std::uint32_t> bucket_starts_;  // Empty, or ending with the key count.
};

}  // namespace kestrel::log
