#include "roles/log/pending_writes.h"

namespace kestrel::log {

PendingWrites::Responder PendingWrites::add_attempt(const pb::AppendIdentity& identity,
                                                    Responder respond) {
  if (identity.key_hash().empty()) return respond;
  Key key{identity.key_hash(), identity.key_owner(), identity.fingerprint()};
  const std::lock_guard lock(mutex_);
  if (const auto [entry, is_first] = retries_.try_emplace(key); !is_first) {
    entry->second.push_back(std::move(respond));
    return nullptr;
  }
  return [this, key = std::move(key),
          respond = std::move(respond)](Result<pb::AppendResponse> response) {
    std::unique_lock retry_lock(mutex_);
    const auto entry = retries_.extract(key);
    retry_lock.unlock();
    respond(response);
    // The log remembers a rejection only for the request ID of the first attempt.
    if (response.ok() && response->outcome() != pb::APPEND_OUTCOME_ACCEPTED) {
      response->clear_log_time_ms();
      response->clear_entry_index();
    }
    for (const Responder& respond_to_retry : entry.mapped()) respond_to_retry(response);
  };
}

}  // namespace kestrel::log
