#pragma once

#include <absl/container/flat_hash_map.h>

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

// Idempotency keys that expire together. Const methods are thread-safe.
class KeyGeneration {
 public:
  KeyGeneration() = default;
  explicit KeyGeneration(const pb::KeyGeneration& stored);

  // Requires a new key.
  void add_key(const Hash128& key, AcceptedWrite write) { writes_[key] = write; }
  // Moves the keys from a hash table, at 38 to 76 bytes each, into an array at 29. Call it once,
  // after the last add_key.
  void pack_keys();

  std::optional<AcceptedWrite> find_write(const Hash128& key) const;
  void export_keys(pb::KeyGeneration& stored) const;
  std::size_t get_size() const { return writes_.size() + packed_keys_.size(); }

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
  LogPosition min_position_ = 0;
  std::vector<PackedKey> packed_keys_;        // Grouped by bucket.
  std::vector<std::uint32_t> bucket_starts_;  // Empty, or ending with the key count.
};

}  // namespace kestrel::log
