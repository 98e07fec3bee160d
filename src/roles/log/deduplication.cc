#include "roles/log/deduplication.h"

#include <cstring>

namespace kestrel::log {
namespace {

constexpr TimeMs kHourMs = 3'600'000;
constexpr TimeMs kKeyRetentionMs = 24 * kHourMs;
// Just fills a hash table of 2^18 slots.
constexpr std::size_t kMaxGenerationSize = 229'000;

Hash128 load_hash(const std::string& bytes) {
  Hash128 hash{};
  std::memcpy(hash.data(), bytes.data(), std::min(bytes.size(), sizeof(hash)));
  return hash;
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

const KeyTable::AcceptedWrite* KeyTable::find_write(const std::string& key_hash) const {
  const Hash128 key = load_hash(key_hash);
  for (const auto& generation : generations_) {
    const auto iterator = generation->writes.find(key);
    if (iterator != generation->writes.end()) return &iterator->second;
  }
  return nullptr;
}

void KeyTable::add_key(const std::string& key_hash, AcceptedWrite write, TimeMs time_ms) {
  if (generations_.empty() || generations_.back()->writes.size() >= kMaxGenerationSize ||
      time_ms - generations_.back()->first_time_ms >= kHourMs) {
    generations_.push_back(std::make_shared<Generation>(Generation{time_ms, time_ms}));
  }
  generations_.back()->last_time_ms = time_ms;
  generations_.back()->writes[load_hash(key_hash)] = write;
  ++size_;
}

void KeyTable::expire_keys(TimeMs time_ms) {
  while (!generations_.empty() && time_ms - generations_.front()->last_time_ms > kKeyRetentionMs) {
    size_ -= generations_.front()->writes.size();
    generations_.pop_front();
  }
}

SnapshotPart KeyTable::capture_snapshot() const {
  auto generations = generations_;
  if (!generations.empty()) generations.back() = std::make_shared<Generation>(*generations.back());
  return make_snapshot_part(std::move(generations), 1, [](const auto& generation, auto& block) {
    pb::KeyGeneration& stored = *block.mutable_key_generation();
    stored.set_first_time_ms(generation.first_time_ms);
    stored.set_last_time_ms(generation.last_time_ms);
    for (const auto& [key, write] : generation.writes) {
      const std::array values = {key[0], key[1], write.fingerprint, write.last_position};
      stored.mutable_values()->Add(values.begin(), values.end());
    }
  });
}

void KeyTable::restore_generation(const pb::KeyGeneration& stored) {
  Generation generation{stored.first_time_ms(), stored.last_time_ms()};
  const auto& values = stored.values();
  generation.writes.reserve(values.size() / 4);
  for (int index = 0; index + 4 <= values.size(); index += 4) {
    generation.writes[{values[index], values[index + 1]}] = {values[index + 2], values[index + 3]};
  }
  size_ += generation.writes.size();
  generations_.push_back(std::make_shared<Generation>(std::move(generation)));
}

}  // namespace kestrel::log
