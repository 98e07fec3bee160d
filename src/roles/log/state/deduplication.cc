#include "roles/log/state/deduplication.h"

#include <cstring>

#include "cluster/manifest/feature_level.h"

namespace kestrel::log {
namespace {

constexpr TimeMs kKeyRetentionMs = 24 * kHourMs;
constexpr TimeMs kMaxIdleMs = std::chrono::milliseconds(KeyTable::kMaxIdleDuration).count();
// The newest generation is never much older than kMaxIdleMs at the previous command.
constexpr TimeMs kMinTimeJumpMs = 3 * kMaxIdleMs;
// Just fills a hash table of 2^18 slots.
constexpr std::size_t kMaxGenerationSize = 229'000;

Hash128 load_hash(const std::string& bytes) {
  Hash128 hash{};
  std::memcpy(hash.data(), bytes.data(), std::min(bytes.size(), sizeof(hash)));
  return hash;
}

// The first half selects the bucket, so the keys of all owners share cache lines.
Hash128 load_key(const pb::AppendIdentity& identity, std::uint64_t owner) {
  Hash128 key = load_hash(identity.key_hash());
  key[1] ^= owner;
  return key;
}

// A key that was stored below kRequestFingerprintLevel has the fingerprint of its write.
bool is_same_request(const pb::AppendIdentity& identity, const AcceptedWrite& write) {
  return write.fingerprint == identity.fingerprint() ||
         (identity.request_fingerprint() != 0 &&
          write.fingerprint == identity.request_fingerprint());
}

pb::AppendResponse make_response(const pb::AppendIdentity& identity, const AcceptedWrite& write,
                                 const StaleIndexes* stale_indexes) {
  pb::AppendResponse response;
  if (!is_same_request(identity, write)) {
    response.set_outcome(pb::APPEND_OUTCOME_KEY_CONFLICT);
    response.set_message("Idempotency-Key was already used with another request");
    return response;
  }
  response.set_outcome(pb::APPEND_OUTCOME_ACCEPTED);
  response.set_last_position(write.last_position);
  if (stale_indexes != nullptr) {
    response.set_are_all_items_stale(stale_indexes->empty());
    response.mutable_stale_indexes()->Add(stale_indexes->begin(), stale_indexes->end());
  }
  return response;
}

}  // namespace

bool RequestTable::is_expired(const pb::AppendIdentity& identity, TimeMs time_ms,
                              std::uint64_t entry_index) {
  return time_ms > identity.deadline_ms() || entry_index > identity.deadline_entry_index();
}

const pb::AppendResponse* RequestTable::find_response(const pb::AppendIdentity& identity) const {
  const auto iterator = responses_.find(load_hash(identity.request_id()));
  return iterator == responses_.end() ? nullptr : iterator->second;
}

void RequestTable::add_request(pb::RememberedRequest request) {
  const auto& added =
      requests_.emplace_back(std::make_shared<pb::RememberedRequest>(std::move(request)));
  responses_[load_hash(added->identity().request_id())] = &added->response();
}

void RequestTable::expire_requests(TimeMs time_ms, std::uint64_t entry_index) {
  while (!requests_.empty() && is_expired(requests_.front()->identity(), time_ms, entry_index)) {
    responses_.erase(load_hash(requests_.front()->identity().request_id()));
    requests_.pop_front();
  }
}

SnapshotPart RequestTable::capture_snapshot() const {
  return make_snapshot_part(
      requests_, 10'000, [](const auto& request, auto& block) { *block.add_requests() = request; });
}

std::optional<pb::AppendResponse> KeyTable::find_response(
    const pb::AppendIdentity& identity) const {
  const std::array keys{load_key(identity, identity.key_owner()), load_key(identity, 0)};
  for (const auto& generation : generations_) {
    for (const Hash128& key : keys) {
      if (const auto write = generation.keys->find_write(key))
        return make_response(identity, *write, generation.keys->find_stale_items(key));
    }
  }
  return std::nullopt;
}

std::vector<KeyTable::OwnedWrite> KeyTable::list_equal_writes(
    const pb::AppendIdentity& identity) const {
  const Hash128 hash = load_key(identity, 0);
  std::vector<OwnedWrite> writes;
  for (const auto& generation : generations_) {
    for (const Hash128& key : generation.keys->list_keys(hash[0])) {
      const std::optional<AcceptedWrite> write = generation.keys->find_write(key);
      if (write && is_same_request(identity, *write))
        writes.push_back({key[1] ^ hash[1], write->last_position});
    }
  }
  return writes;
}

std::size_t KeyTable::get_charge() const {
  std::size_t charge = size_;
  for (const auto& generation : generations_) charge += generation.keys->get_stale_index_charge();
  return charge;
}

void KeyTable::add_key(const pb::AppendIdentity& identity, const pb::AppendResponse& acceptance,
                       TimeMs time_ms, std::uint32_t feature_level) {
  if (generations_.empty() || generations_.back().keys->get_size() >= kMaxGenerationSize ||
      time_ms - generations_.back().first_time_ms >= kHourMs) {
    add_generation({}, time_ms, time_ms);
  }
  const std::uint64_t owner = feature_level >= manifest::kKeyOwnerLevel ? identity.key_owner() : 0;
  const Hash128 key = load_key(identity, owner);
  KeyGeneration& keys = *generations_.back().keys;
  size_ -= keys.get_size();
  const bool stores_request =
      feature_level >= manifest::kRequestFingerprintLevel && identity.request_fingerprint() != 0;
  keys.add_key(key, {stores_request ? identity.request_fingerprint() : identity.fingerprint(),
                     acceptance.last_position()});
  const auto& indexes = acceptance.stale_indexes();
  if (acceptance.are_all_items_stale() || !indexes.empty())
    keys.add_stale_items(key, StaleIndexes(indexes.begin(), indexes.end()));
  size_ += keys.get_size();
  generations_.back().last_time_ms = time_ms;
}

void KeyTable::expire_keys(TimeMs time_ms) {
  while (!generations_.empty() && time_ms - generations_.front().last_time_ms > kKeyRetentionMs) {
    size_ -= generations_.front().keys->get_size();
    generations_.pop_front();
  }
}

void KeyTable::skip_time_jump(TimeMs time_ms) {
  if (size_ == 0) return;
  const TimeMs step_ms = time_ms - generations_.back().last_time_ms;
  if (step_ms >= kMinTimeJumpMs) {
    for (Generation& generation : generations_) {
      generation.first_time_ms += step_ms;
      generation.last_time_ms += step_ms;
    }
  } else if (step_ms >= kMaxIdleMs) {
    add_generation({}, time_ms, time_ms);  // Records that this much time has passed in steps.
  }
}

SnapshotPart KeyTable::capture_snapshot() const {
  std::vector<std::optional<Generation>> generations(generations_.begin(), generations_.end());
  if (!generations.empty()) {
    generations.back()->keys = std::make_shared<KeyGeneration>(*generations.back()->keys);
  }
  return make_snapshot_part(std::move(generations), 1, [](const auto& generation, auto& block) {
    pb::KeyGeneration& stored = *block.mutable_key_generation();
    stored.set_first_time_ms(generation.first_time_ms);
    stored.set_last_time_ms(generation.last_time_ms);
    generation.keys->export_keys(stored);
  });
}

void KeyTable::restore_generation(const pb::KeyGeneration& stored) {
  add_generation(KeyGeneration(stored), stored.first_time_ms(), stored.last_time_ms());
}

void KeyTable::add_generation(KeyGeneration keys, TimeMs first_time_ms, TimeMs last_time_ms) {
  if (!generations_.empty()) generations_.back().keys->pack_keys();
  size_ += keys.get_size();
  generations_.push_back(
      {std::make_shared<KeyGeneration>(std::move(keys)), first_time_ms, last_time_ms});
}

}  // namespace kestrel::log
