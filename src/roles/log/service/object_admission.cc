#include "roles/log/service/object_admission.h"

#include <algorithm>

#include "cluster/manifest/retention.h"
#include "cluster/manifest/update.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {
namespace {

constexpr std::size_t kMaxVerifiedKeyCount = 50'000;

}  // namespace

ObjectAdmission::Keys ObjectAdmission::list_unverified_keys(const pb::Manifest& current,
                                                            const pb::Write& write) const {
  if (!write.has_update_manifest()) return {};
  // check_admission rejects an update that cannot be expanded.
  const auto next = manifest::expand_update(current, write.update_manifest());
  if (!next.ok()) return {};
  Keys keys = manifest::list_written_keys(current, **next);
  remove_verified_keys(keys);
  return keys;
}

void ObjectAdmission::remove_verified_keys(Keys& keys) const {
  const MutexLock lock(mutex_);
  for (auto key = keys.begin(); key != keys.end();) {
    key = verified_keys_.contains(*key) ? keys.erase(key) : std::next(key);
  }
}

std::optional<pb::AppendResponse> ObjectAdmission::verify_keys(Keys keys) {
  // Retries of one update may have waited behind its first attempt.
  remove_verified_keys(keys);
  if (keys.empty()) return std::nullopt;
  const std::string& first_key = *keys.begin();
  const std::string prefix(first_key.begin(), std::ranges::mismatch(first_key, *keys.rbegin()).in1);
  const auto objects = list_current_objects(prefix);
  if (!objects.ok()) {
    return make_rejection(pb::APPEND_OUTCOME_UPLOAD_LIMIT, get_message(objects.status()));
  }
  for (const std::string& key : keys) {
    if (std::ranges::binary_search(*objects, key, {}, &store::ObjectInfo::key)) continue;
    return make_rejection(
        pb::APPEND_OUTCOME_INVALID,
        fmt::format("the log's object store lacks key={}, which was deleted or written to a copy "
                    "of the store; check store.url and its mount on every machine",
                    key));
  }
  const MutexLock lock(mutex_);
  if (verified_keys_.size() > kMaxVerifiedKeyCount) verified_keys_.clear();
  verified_keys_.insert(keys.begin(), keys.end());
  return std::nullopt;
}

// The store can be exchanged in either direction between two requests.
Result<std::vector<store::ObjectInfo>> ObjectAdmission::list_current_objects(
    const std::string& prefix) {
  RETURN_IF_ERROR(check_store_());
  ASSIGN_OR_RETURN(auto objects, store_.list_objects(prefix));
  RETURN_IF_ERROR(check_store_());
  return objects;
}

}  // namespace kestrel::log
