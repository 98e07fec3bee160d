#include "tools/import/versions_pin.h"

#include "cluster/manifest/retention.h"

namespace kestrel::bulk_import {
namespace {

constexpr const char* kVersionsPinName = "import-versions";
// A pin delays erasures too, so that of a killed command must expire.
constexpr std::chrono::milliseconds kVersionsPinDuration = std::chrono::hours(25);
constexpr std::chrono::milliseconds kMinVersionsPinDuration = std::chrono::hours(24);
constexpr auto kVersionsPinTimeout = std::chrono::seconds(60);

bool is_renewal_due(const pb::Manifest& manifest, TimeMs log_time_ms) {
  const auto pin = std::ranges::find(manifest.pins(), kVersionsPinName, &pb::Pin::name);
  if (pin == manifest.pins().end())
    return manifest.has_pending_import() && !manifest.pending_import().is_append();
  return pin->expires_at_ms() < log_time_ms + kMinVersionsPinDuration.count();
}

}  // namespace

void add_versions_pin(TimeMs log_time_ms, pb::Manifest& manifest) {
  remove_versions_pin(manifest);
  pb::Pin& pin = *manifest.add_pins();
  pin.set_name(kVersionsPinName);
  pin.set_expires_at_ms(log_time_ms + kVersionsPinDuration.count());
}

void remove_versions_pin(pb::Manifest& manifest) {
  manifest::remove_pin(manifest, kVersionsPinName);
}

Status renew_versions_pin(log_client::LogClient& client, const pb::ManifestResponse& state) {
  if (!is_renewal_due(state.manifest(), state.log_time_ms())) return {};
  const auto renew_pin = [&](pb::ManifestUpdate& update) {
    if (is_renewal_due(update.manifest(), state.log_time_ms()))
      add_versions_pin(state.log_time_ms(), *update.mutable_manifest());
    return Status();
  };
  return client.update_manifest(renew_pin, make_deadline(kVersionsPinTimeout)).status();
}

}  // namespace kestrel::bulk_import
