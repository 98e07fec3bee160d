#include "roles/log/admission/pending_writes.h"

namespace kestrel::log {

PendingWrites::Responder PendingWrites::add_attempt(const pb::AppendIdentity& identity,
                                                    Responder respond) {
  if (identity.key_hash().empty()) return respond;
  Key key{identity.key_hash(), identity.key_owner(), identity.fingerprint(),
          identity.request_fingerprint()};
  const MutexLock lock(mutex_);
  if (const auto [entry, is_first] = retries_.try_emplace(key); !is_first) {
    entry->second.push_back(std::move(respond));
    return nullptr;
  }
  return [this, key = std::move(key),
          respond = std::move(respond)](Result<pb::AppendResponse> response) {
    const std::vector<Responder> retries = take_retries(key);
    respond(response);
    // The log remembers a rejection only for the request ID of the first attempt.
    if (response.ok() && response->outcome() != pb::APPEND_OUTCOME_ACCEPTED) {
      response->clear_log_time_ms();
      response->clear_entry_index();
    }
    for (const Responder& respond_to_retry : retries) respond_to_retry(response);
  };
}

std::vector<PendingWrites::Responder> PendingWrites::take_retries(const Key& key) {
  const MutexLock lock(mutex_);
  return std::move(retries_.extract(key).mapped());
}

}  // namespace kestrel::log
