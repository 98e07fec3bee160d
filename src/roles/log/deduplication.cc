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

std::optional<AcceptedWrite> KeyTable::find_write(const std::string& key_hash) const {
  const Hash128 key = load_hash(key_hash);
  for (const auto& generation : generations_) {
    if (const auto write = generation->find_write(key)) return write;
  }
  return std::nullopt;
}

void KeyTable::add_key(const std::string& key_hash, AcceptedWrite write, TimeMs time_ms) {
  if (generations_.empty() || generations_.back()->get_size() >= kMaxGenerationSize ||
      time_ms - generations_.back()->get_first_time_ms() >= kHourMs) {
    add_generation(KeyGeneration(time_ms));
  }
  generations_.back()->add_key(load_hash(key_hash), write, time_ms);
  ++size_;
}

void KeyTable::expire_keys(TimeMs time_ms) {
  while (!generations_.empty() &&
         time_ms - generations_.front()->get_last_time_ms() > kKeyRetentionMs) {
    size_ -= generations_.front()->get_size();
    generations_.pop_front();
  }
}

SnapshotPart KeyTable::capture_snapshot() const {
  auto generations = generations_;
  if (!generations.empty()) {
    generations.back() = std::make_shared<KeyGeneration>(*generations.back());
  }
  return make_snapshot_part(std::move(generations), 1, [](const auto& generation, auto& block) {
    generation.export_keys(*block.mutable_key_generation());
  });
}

void KeyTable::restore_generation(const pb::KeyGeneration& stored) {
  add_generation(KeyGeneration(stored));
}

void KeyTable::add_generation(KeyGeneration generation) {
  if (!generations_.empty()) generations_.back()->pack_keys();
  size_ += generation.get_size();
  generations_.push_back(std::make_shared<KeyGeneration>(std::move(generation)));
}

}  // namespace kestrel::log
