// Lets a manifest name a new object only after the leader has listed it in a store that is current.
// A builder or an import may have written to an outdated copy, which the operator will discard.
// Thread-safe.
#pragma once

#include <optional>
#include <set>

#include "base/mutex.h"
#include "cluster/proto/log.pb.h"
#include "io/store/object_store.h"

namespace kestrel::log {

class ObjectAdmission {
 public:
  using Keys = std::set<std::string>;

  // `store` must outlive this. `check_store` fails unless it is current, and may block.
  ObjectAdmission(store::ObjectStore& store, std::function<Status()> check_store)
      : store_(store), check_store_(std::move(check_store)) {}

  // Returns the keys that `write` adds to `current`, and that verify_keys has not accepted.
  Keys list_unverified_keys(const pb::Manifest& current, const pb::Write& write) const;
  // Blocks on the store. The rejection is APPEND_OUTCOME_INVALID if the current store lacks a key,
  // and APPEND_OUTCOME_UPLOAD_LIMIT while the store is outdated or fails.
  std::optional<pb::AppendResponse> verify_keys(Keys keys);

 private:
  void remove_verified_keys(Keys& keys) const;
  Result<std::vector<store::ObjectInfo>> list_current_objects(const std::string& prefix);

  store::ObjectStore& store_;
  const std::function<Status()> check_store_;
  mutable Mutex mutex_;
  // Other updates commit during a check. Without these, its retry would lose that race again.
  Keys verified_keys_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log
