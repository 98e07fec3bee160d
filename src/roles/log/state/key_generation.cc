#include "roles/log/state/key_generation.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace kestrel::log {
namespace {

constexpr std::size_t kKeysPerBucket = 4;

}  // namespace

KeyGeneration::KeyGeneration(const pb::KeyGeneration& stored) {
  const auto& values = stored.values();
  for (int index = 0; index + 4 <= values.size(); index += 4) {
    writes_[{values[index], values[index + 1]}] = {values[index + 2], values[index + 3]};
  }
  for (const pb::KeyedStaleItems& items : stored.stale_items()) {
    add_stale_items({items.key_low(), items.key_high()},
                    StaleIndexes(items.indexes().begin(), items.indexes().end()));
  }
}

void KeyGeneration::pack_keys() {
  min_position_ = UINT64_MAX;
  for (const auto& [key, write] : writes_)
    min_position_ = std::min(min_position_, write.last_position);
  // A key that follows an import's reservation of billions of positions stays in the tree.
  const auto is_packable = [&](const AcceptedWrite& write) {
    return write.last_position - min_position_ <= UINT32_MAX;
  };
  bucket_starts_.resize(writes_.size() / kKeysPerBucket + 2);
  for (const auto& [key, write] : writes_) {
    if (is_packable(write)) ++bucket_starts_[get_bucket_index(key)];
  }
  std::partial_sum(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
  packed_keys_.resize(bucket_starts_.back());
  for (const auto& [key, write] : std::exchange(writes_, {})) {
    if (is_packable(write)) {
      packed_keys_[--bucket_starts_[get_bucket_index(key)]] = {
          key[0], key[1], write.fingerprint,
          static_cast<std::uint32_t>(write.last_position - min_position_)};
    } else {
      writes_[key] = write;
    }
  }
}

std::span<const KeyGeneration::PackedKey> KeyGeneration::get_bucket(const Hash128& key) const {
  if (bucket_starts_.empty()) return {};
  const std::size_t index = get_bucket_index(key);
  return {packed_keys_.data() + bucket_starts_[index],
          packed_keys_.data() + bucket_starts_[index + 1]};
}

std::optional<AcceptedWrite> KeyGeneration::find_write(const Hash128& key) const {
  for (const PackedKey& packed : get_bucket(key)) {
    if (packed.key_low == key[0] && packed.key_high == key[1]) {
      return AcceptedWrite{packed.fingerprint, min_position_ + packed.position_offset};
    }
  }
  const auto entry = writes_.find(key);
  return entry == writes_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<Hash128> KeyGeneration::list_keys(std::uint64_t key_low) const {
  std::vector<Hash128> keys;
  for (const PackedKey& packed : get_bucket({key_low, 0})) {
    if (packed.key_low == key_low) keys.push_back({key_low, packed.key_high});
  }
  for (auto entry = writes_.lower_bound({key_low, 0});
       entry != writes_.end() && entry->first[0] == key_low; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

const StaleIndexes* KeyGeneration::find_stale_items(const Hash128& key) const {
  const auto entry = stale_items_.find(key);
  return entry == stale_items_.end() ? nullptr : &entry->second;
}

void KeyGeneration::export_keys(pb::KeyGeneration& stored) const {
  for (const auto& [key, indexes] : stale_items_) {
    pb::KeyedStaleItems& items = *stored.add_stale_items();
    items.set_key_low(key[0]);
    items.set_key_high(key[1]);
    items.mutable_indexes()->Add(indexes.begin(), indexes.end());
  }
  const auto add_values = [&](const std::array<std::uint64_t, 4>& values) {
    stored.mutable_values()->Add(values.begin(), values.end());
  };
  for (const PackedKey& packed : packed_keys_) {
    add_values({packed.key_low, packed.key_high, packed.fingerprint,
                min_position_ + packed.position_offset});
  }
  for (const auto& [key, write] : writes_) {
    add_values({key[0], key[1], write.fingerprint, write.last_position});
  }
}

}  // namespace kestrel::log
