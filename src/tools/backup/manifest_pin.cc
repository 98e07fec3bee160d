#include "tools/backup/manifest_pin.h"

#include "base/sleep.h"
#include "cluster/log_client/store_check.h"
#include "cluster/manifest/retention.h"
#include "io/store/object_store.h"

namespace kestrel::backup {
namespace {

using namespace std::chrono_literals;

constexpr auto kPinTimeout = 15s;
constexpr std::chrono::milliseconds kPinDuration = 30min;
constexpr auto kRenewalInterval = 5min;

}  // namespace

// Errors are harmless here: a lost pin can only make a read fail, and a leftover one expires.
ManifestPin::ManifestPin(log_client::LogClient& client, std::string name)
    : client_(client),
      name_(std::move(name)),
      renewal_thread_([this](const std::stop_token& token) {
        while (sleep_unless_stopped(token, kRenewalInterval)) renew_pin().IgnoreError();
      }) {}

ManifestPin::~ManifestPin() {
  renewal_thread_ = {};
  if (is_kept_) return;
  const auto remove_pin = [&](pb::ManifestUpdate& update) {
    manifest::remove_pin(*update.mutable_manifest(), name_);
    return Status();
  };
  client_.update_manifest(remove_pin, make_deadline(kPinTimeout)).IgnoreError();
}

Result<pb::ManifestResponse> ManifestPin::pin_manifest() {
  RETURN_IF_ERROR(log_client::check_store_not_outdated(client_, make_deadline(kPinTimeout)));
  while (true) {
    ASSIGN_OR_RETURN(const pb::Manifest pinned, write_pin(/*should_replace=*/true));
    ASSIGN_OR_RETURN(pb::ManifestResponse latest, client_.get_manifest(make_deadline(kPinTimeout)));
    // Neither a restored cluster nor an export needs jobs and pins.
    latest.mutable_manifest()->clear_jobs();
    latest.mutable_manifest()->clear_pins();
    if (std::ranges::includes(manifest::list_needed_build_ids(pinned),
                              manifest::list_needed_build_ids(latest.manifest()))) {
      return latest;
    }
  }
}

Status ManifestPin::renew_pin() { return write_pin(/*should_replace=*/false).status(); }

Result<pb::Manifest> ManifestPin::write_pin(bool should_replace) {
  ASSIGN_OR_RETURN(const auto confirmation, client_.confirm_commit(make_deadline(kPinTimeout)));
  const auto add_pin = [&](pb::ManifestUpdate& update) {
    pb::Manifest& next = *update.mutable_manifest();
    if (should_replace) {
      manifest::remove_pin(next, name_);
    } else if (find_pin(next, name_) == nullptr) {
      return make_error(StatusCode::kNotFound, "pin {} does not exist", name_);
    }
    manifest::add_pin(next, name_, confirmation.log_time_ms() + kPinDuration.count());
    return Status();
  };
  return client_.update_manifest(add_pin, make_deadline(kPinTimeout));
}

Status check_records_not_redacted(log_client::LogClient& client, LogPosition position) {
  ASSIGN_OR_RETURN(const auto latest, client.get_manifest(make_deadline(store::kLongRetryTimeout)));
  const LogPosition erasure_position = latest.manifest().erasure().rebuilt_position();
  if (erasure_position <= position) return {};
  return make_error(StatusCode::kAborted,
                    "the pin of position={} has expired, and the erasure at position={} has "
                    "redacted its records; repeat the command",
                    position, erasure_position);
}

pb::Pin* find_pin(pb::Manifest& manifest, std::string_view name) {
  const auto pin = std::ranges::find(*manifest.mutable_pins(), name, &pb::Pin::name);
  return pin == manifest.mutable_pins()->end() ? nullptr : &*pin;
}

}  // namespace kestrel::backup
