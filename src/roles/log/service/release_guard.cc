#include "roles/log/service/release_guard.h"

#include "cluster/config/access_policy.h"

namespace kestrel::log {

Status ReleaseGuard::check_stated_level(const rpc::Principal& caller, std::uint32_t level) {
  if (std::max(level, caller.feature_level) >= kPreviousFeatureLevel) return {};
  return config::refuse_older_peer(caller, kPreviousFeatureLevel);
}

void ReleaseGuard::record_heartbeat(const rpc::Principal& caller, std::uint32_t level) {
  const std::lock_guard lock(mutex_);
  levels_by_serial_[caller.serial] = level;
}

Status ReleaseGuard::check_read(const rpc::Principal& caller) const {
  return caller.feature_level > 0
             ? Status()
             : check_stated_level(caller, find_level(caller).value_or(kPreviousFeatureLevel));
}

Status ReleaseGuard::check_append(const rpc::Principal& caller, const pb::Write& write) const {
  // Release 0.1.0 has no deltas. They identify operator commands, which send no heartbeats.
  if (caller.feature_level > 0 || write.update_manifest().has_delta()) return {};
  if (caller.role == config::kOperatorName) return config::refuse_older_peer(caller, kFeatureLevel);
  if (const auto level = find_level(caller)) return check_stated_level(caller, *level);
  return make_error(StatusCode::kUnavailable,
                    "the release of {} is unknown until its next heartbeat", caller.name);
}

std::optional<std::uint32_t> ReleaseGuard::find_level(const rpc::Principal& caller) const {
  const std::lock_guard lock(mutex_);
  const auto entry = levels_by_serial_.find(caller.serial);
  return entry == levels_by_serial_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace kestrel::log
