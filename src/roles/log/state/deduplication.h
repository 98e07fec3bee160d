// The tables that make appends idempotent. Deterministic, and not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/types.h"
#include "roles/log/state/key_generation.h"
#include "roles/log/state/snapshot_sink.h"

namespace kestrel::log {

inline constexpr TimeMs kHourMs = 3'600'000;

// The responses to appends whose deadline has not passed, by request ID.
class RequestTable {
 public:
  static bool is_expired(const pb::AppendIdentity& identity, TimeMs time_ms,
                         std::uint64_t entry_index);

  const pb::AppendResponse* find_response(const pb::AppendIdentity& identity) const;
  void add_request(pb::RememberedRequest request);
  void expire_requests(TimeMs time_ms, std::uint64_t entry_index);

  std::size_t get_size() const { return requests_.size(); }
  SnapshotPart capture_snapshot() const;

 private:
  std::deque<std::shared_ptr<const pb::RememberedRequest>> requests_;  // In log order.
  absl::flat_hash_map<Hash128, const pb::AppendResponse*> responses_;
};

// The idempotency keys of accepted writes, for 24 to 25 hours, at about 29 bytes each.
class KeyTable {
 public:
  // Returns the response to a repeat of the key, if it is stored. A key that was added without its
  // owner, or below kKeyOwnerLevel, matches every owner.
  std::optional<pb::AppendResponse> find_response(const pb::AppendIdentity& identity) const;
  struct OwnedWrite {
    std::uint64_t key_owner;
    LogPosition last_position;
  };
  // Only for feature level 3. Returns the equal writes of all owners with this key, in any order.
  std::vector<OwnedWrite> list_equal_writes(const pb::AppendIdentity& identity) const;
  void add_key(const pb::AppendIdentity& identity, const pb::AppendResponse& acceptance,
               TimeMs time_ms, std::uint32_t feature_level);
  void expire_keys(TimeMs time_ms);
  // Call it for each command, before expire_keys. A step of log time that no idle period explains
  // is a corrected clock or an outage, and does not age the keys.
  void skip_time_jump(TimeMs time_ms);

  // A leader commits a command at least this often.
  static constexpr std::chrono::minutes kMaxIdleDuration{10};

  std::size_t get_size() const { return size_; }
  // get_size(), plus the memory of long lists of stale items, in keys.
  std::size_t get_charge() const;
  SnapshotPart capture_snapshot() const;
  void restore_generation(const pb::KeyGeneration& stored);

 private:
  struct Generation {
    std::shared_ptr<KeyGeneration> keys;
    TimeMs first_time_ms;
    TimeMs last_time_ms;
  };

  void add_generation(KeyGeneration keys, TimeMs first_time_ms, TimeMs last_time_ms);

  // Keys expire a generation at a time. Only the newest generation changes.
  std::deque<Generation> generations_;
  std::size_t size_ = 0;
};

}  // namespace kestrel::log
