// Suspends the garbage collection of one manifest's objects. The pin expires if the process dies.
#pragma once

#include <thread>

#include "cluster/log_client/log_client.h"

namespace kestrel::backup {

// Renews the pin `name` while it exists, and removes it on destruction. Not thread-safe.
class ManifestPin {
 public:
  ManifestPin(log_client::LogClient& client, std::string name);
  ~ManifestPin();

  // Creates the pin. Returns a manifest whose committed segments are all pinned, with its position.
  // Returns kFailedPrecondition if the object store is an outdated copy.
  Result<pb::ManifestResponse> pin_manifest();
  // Postpones the expiry. Returns kNotFound if the pin does not exist.
  Status renew_pin();
  // Destruction then leaves the pin to other processes, until it expires.
  void keep_pin() { is_kept_ = true; }
  const std::string& get_name() const { return name_; }

 private:
  Result<pb::Manifest> write_pin(bool should_replace);

  log_client::LogClient& client_;
  const std::string name_;
  bool is_kept_ = false;
  std::jthread renewal_thread_;
};

// Call after reading the records up to the pinned `position`. Returns kAborted if a later erasure
// may have redacted them, which is possible once the pin has expired.
Status check_records_not_redacted(log_client::LogClient& client, LogPosition position);

// Returns nullptr if there is no such pin.
pb::Pin* find_pin(pb::Manifest& manifest, std::string_view name);

}  // namespace kestrel::backup
